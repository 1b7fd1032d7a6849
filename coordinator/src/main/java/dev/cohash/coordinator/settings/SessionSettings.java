package dev.cohash.coordinator.settings;

import com.google.common.base.Splitter;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.format.DateOrder;
import dev.cohash.common.format.TimeZones;
import dev.cohash.coordinator.history.FileRequest;
import dev.cohash.coordinator.history.HistorySelection;
import dev.cohash.estimation.AnswerMode;
import dev.cohash.pgwire.ClientSession;
import dev.cohash.pgwire.Notice;
import dev.cohash.sql.context.SearchPath;
import java.time.Duration;
import java.time.ZoneId;
import java.util.EnumMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The setting values of one session. As in PostgreSQL, a rollback undoes SET. */
public final class SessionSettings {
  private static final Set<String> CONNECTION_PARAMETERS = Set.of("user", "database", "options");

  /** A session keeps its values while it is idle. */
  private static final int MAX_VALUE_LENGTH = 10_000;

  private static final Pattern UNESCAPED_SPACE = Pattern.compile("(?<!\\\\)\\s+");

  private static final List<Setting> REPORTED_SETTINGS =
      List.of(
          Setting.SERVER_VERSION,
          Setting.SERVER_ENCODING,
          Setting.CLIENT_ENCODING,
          Setting.APPLICATION_NAME,
          Setting.DATE_STYLE,
          Setting.INTERVAL_STYLE,
          Setting.TIME_ZONE,
          Setting.INTEGER_DATETIMES,
          Setting.STANDARD_STRINGS,
          Setting.DEFAULT_READ_ONLY,
          Setting.IN_HOT_STANDBY);

  /** Layers of values. A later one overrides an earlier one. */
  private final Map<Setting, String> startupValues = new EnumMap<>(Setting.class);

  /** An empty value stands for the initial one, which may depend on other settings. */
  private final Map<Setting, Optional<String>> committedValues = new EnumMap<>(Setting.class);

  private final Map<Setting, Optional<String>> uncommittedValues = new EnumMap<>(Setting.class);
  private final Map<Setting, Optional<String>> localValues = new EnumMap<>(Setting.class);

  private final boolean hasLabelField;
  private boolean isAnalyst;

  /**
   * The client's {@code startupParameters} override its {@code roleDefaults}.
   *
   * @param hasLabelField whether its protocol reports the label beside the columns
   */
  public SessionSettings(
      Map<String, String> roleDefaults,
      Map<String, String> startupParameters,
      boolean hasLabelField) {
    this.hasLabelField = hasLabelField;
    roleDefaults.forEach((name, value) -> startupValues.put(Setting.parseName(name), value));
    Iterator<String> options =
        Splitter.on(UNESCAPED_SPACE)
            .omitEmptyStrings()
            .split(startupParameters.getOrDefault("options", ""))
            .iterator();
    while (options.hasNext()) {
      String option = options.next();
      String assignment =
          option.equals("-c") && options.hasNext()
              ? options.next()
              : option.replaceFirst("^(--|-c)", "");
      List<String> nameAndValue =
          Splitter.on('=').limit(2).splitToList(assignment.replace("\\ ", " "));
      setStartupValue(nameAndValue.getFirst().replace('-', '_'), nameAndValue.getLast());
    }
    boolean isShell =
        ClientSession.SHELL_APPLICATION_NAME.equals(startupParameters.get("application_name"));
    startupParameters.forEach(
        (name, value) -> {
          if (!CONNECTION_PARAMETERS.contains(name) && !(isShell && name.equals("TimeZone"))) {
            setStartupValue(name, value);
          }
        });
  }

  /**
   * Returns the schema names of {@code search_path}, for the role that logged in as {@code user}.
   */
  public List<String> expandSearchPath(String user) {
    return SearchPath.parseText(getValue(Setting.SEARCH_PATH))
        .expandNames(findRoleName().orElse(user));
  }

  /** Returns the name that SET ROLE gave. */
  public Optional<String> findRoleName() {
    return Optional.of(getValue(Setting.ROLE))
        .filter(name -> !name.equals(Setting.ROLE.getDefaultValue()));
  }

  /** Returns whether a commit only checks the keys of its batch. */
  public boolean isCheckOnly() {
    return getValue(Setting.CHECK_ONLY).equals("on");
  }

  public String getValue(Setting setting) {
    String value = getRequestedValue(setting);
    return setting == Setting.DEADLINE
            && SettingValues.parseDuration(value).compareTo(getMaxDeadline()) > 0
        ? getValue(Setting.MAX_DEADLINE)
        : value;
  }

  private String getRequestedValue(Setting setting) {
    for (Map<Setting, Optional<String>> layer :
        List.of(localValues, uncommittedValues, committedValues)) {
      if (layer.containsKey(setting)) {
        return layer.get(setting).orElseGet(() -> getInitialValue(setting));
      }
    }
    return getInitialValue(setting);
  }

  /** A null {@code value} restores the initial one. A local value ends with the transaction. */
  public void setValue(Setting setting, @Nullable String value, boolean local) {
    if (value != null) {
      checkNoRoleLimit(setting);
    }
    if (value != null && !local) {
      checkSessionScope(setting);
    }
    Optional<String> normalized =
        Optional.ofNullable(value).map(text -> normalizeValue(setting, text));
    localValues.remove(setting);
    (local || setting == Setting.TRANSACTION_READ_ONLY ? localValues : uncommittedValues)
        .put(setting, normalized);
  }

  /** RESET ALL. The transaction keeps its batch id and access mode, and the session its role. */
  public void resetValues() {
    for (Setting setting : Setting.values()) {
      if (!setting.isBatchScoped()
          && setting != Setting.TRANSACTION_READ_ONLY
          && setting != Setting.ROLE) {
        setValue(setting, null, false);
      }
    }
  }

  /** Returns an action that sets the transaction's values back to what they are now. */
  public Runnable saveTransactionValues() {
    Map<Setting, Optional<String>> savedUncommitted = Map.copyOf(uncommittedValues);
    Map<Setting, Optional<String>> savedLocal = Map.copyOf(localValues);
    return () -> {
      endTransaction(false);
      uncommittedValues.putAll(savedUncommitted);
      localValues.putAll(savedLocal);
    };
  }

  /** Returns the characters of the values that {@link #saveTransactionValues} retains. */
  public long countTransactionCharacters() {
    return Stream.concat(uncommittedValues.values().stream(), localValues.values().stream())
        .flatMap(Optional::stream)
        .mapToLong(String::length)
        .sum();
  }

  public void endTransaction(boolean committed) {
    if (committed) {
      committedValues.putAll(uncommittedValues);
    }
    uncommittedValues.clear();
    localValues.clear();
  }

  /** Returns every value by lower-case name. */
  public Map<String, String> getAllValues() {
    Map<String, String> values = new TreeMap<>();
    for (Setting setting : Setting.values()) {
      values.put(setting.getLowerCaseName(), getValue(setting));
    }
    return values;
  }

  public Map<String, String> getReportedValues() {
    Map<String, String> values = new LinkedHashMap<>();
    REPORTED_SETTINGS.forEach(setting -> values.put(setting.getDisplayName(), getValue(setting)));
    return values;
  }

  public Duration getDeadline() {
    return SettingValues.parseDuration(getValue(Setting.DEADLINE));
  }

  /** Returns the limit on every query of the session, those of writes and exports included. */
  public Duration getMaxDeadline() {
    return SettingValues.parseDuration(getValue(Setting.MAX_DEADLINE));
  }

  /** Unlike its defaults, a role's limits and memberships also apply to open sessions. */
  public void applyRole(Map<String, String> roleSettings, boolean isAnalyst) {
    this.isAnalyst = isAnalyst;
    startupValues.put(
        Setting.MAX_DEADLINE,
        roleSettings.getOrDefault(
            Setting.MAX_DEADLINE.getLowerCaseName(), Setting.MAX_DEADLINE.getDefaultValue()));
  }

  public AnswerMode getAnswerMode() {
    return AnswerMode.valueOf(getValue(Setting.ANSWER_MODE).toUpperCase(Locale.ROOT));
  }

  /**
   * Returns the precision at which a query may stop sampling, as a fraction. It saves node time in
   * proportion to the partitions that it skips, and is off by default because it makes answers
   * approximate that could be exact. Set it for exploration; see journal/estimator.md.
   */
  public OptionalDouble getMaxError() {
    String value = getValue(Setting.MAX_ERROR);
    return value.equals(SettingValues.OFF)
        ? OptionalDouble.empty()
        : OptionalDouble.of(Double.parseDouble(value.replace("%", "")) / 100);
  }

  public double getSamplePercent() {
    return Double.parseDouble(getValue(Setting.SAMPLE_PERCENT));
  }

  public int getMaxMissingGroups() {
    return Integer.parseInt(getValue(Setting.MAX_MISSING_GROUPS));
  }

  public OptionalLong getPinnedLoadVersion() {
    String value = getValue(Setting.LOAD_VERSION);
    return value.equals(SettingValues.LATEST)
        ? OptionalLong.empty()
        : OptionalLong.of(Long.parseLong(value));
  }

  public @Nullable String getBatchId() {
    return getValue(Setting.BATCH_ID).isEmpty() ? null : getValue(Setting.BATCH_ID);
  }

  /** Fails with 22023 if it is set without a batch id. */
  public @Nullable FileRequest getBatchFiles() {
    String text = getValue(Setting.BATCH_FILES);
    if (text.isEmpty()) {
      return null;
    }
    if (getBatchId() == null) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE, "cohash.batch_files needs a cohash.batch_id");
    }
    return FileRequest.parseRequest(text);
  }

  public HistorySelection getHistorySelection() {
    return new HistorySelection(
        SettingValues.parseOids(getValue(Setting.HISTORY_TABLES)),
        Set.copyOf(
            Splitter.on(' ').omitEmptyStrings().splitToList(getValue(Setting.HISTORY_PATHS))));
  }

  public ZoneId getTimeZone() {
    return TimeZones.parseSessionZone(getValue(Setting.TIME_ZONE));
  }

  public DateOrder getDateOrder() {
    return DateOrder.fromDateStyle(getValue(Setting.DATE_STYLE));
  }

  public boolean isSeverityEnabled(Notice.Severity severity) {
    return switch (getValue(Setting.CLIENT_MIN_MESSAGES)) {
      case "error" -> false;
      case "warning" -> severity == Notice.Severity.WARNING;
      default -> true;
    };
  }

  public boolean isReadOnly() {
    return getValue(Setting.TRANSACTION_READ_ONLY).equals("on");
  }

  private String getInitialValue(Setting setting) {
    if (setting == Setting.TRANSACTION_READ_ONLY) {
      return getValue(Setting.DEFAULT_READ_ONLY);
    }
    return startupValues.getOrDefault(
        setting,
        setting == Setting.ANSWER_MODE && !acceptsEstimates()
            ? "explicit"
            : setting.getDefaultValue());
  }

  /**
   * Returns whether the label of an estimate is expected to reach the user. A name that SET gave
   * cannot allow estimates, since a pooler leaves it in place for a later client without a name.
   */
  private boolean acceptsEstimates() {
    String startupName = getInitialValue(Setting.APPLICATION_NAME);
    return Stream.of(startupName, getValue(Setting.APPLICATION_NAME))
            .noneMatch(ClientNames::dropsLabel)
        && (isAnalyst || hasLabelField || ClientNames.showsLabel(startupName));
  }

  private void setStartupValue(String name, String value) {
    Setting setting = Setting.parseName(name);
    checkNoRoleLimit(setting);
    checkSessionScope(setting);
    startupValues.put(setting, normalizeValue(setting, value));
  }

  /** A DateStyle that names no field order, such as the ISO that drivers send, keeps the order. */
  private String normalizeValue(Setting setting, String value) {
    int maxLength = setting.isFileList() ? FileRequest.MAX_TEXT_CHARS : MAX_VALUE_LENGTH;
    if (value.length() > maxLength) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "the value for parameter \"%s\" has %d characters; the limit is %d"
              .formatted(setting.getDisplayName(), value.length(), maxLength));
    }
    boolean keepsOrder = setting == Setting.DATE_STYLE && value.strip().equalsIgnoreCase("ISO");
    return keepsOrder ? getValue(setting) : setting.normalizeValue(value);
  }

  private static void checkNoRoleLimit(Setting setting) {
    if (setting == Setting.MAX_DEADLINE) {
      throw new SqlException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "a session cannot set " + setting.getDisplayName(),
          "An admin sets it with ALTER ROLE.");
    }
  }

  /** A batch id that outlived its transaction would make the next batch fail or vanish. */
  public static void checkSessionScope(Setting setting) {
    if (setting.isBatchScoped()) {
      throw new SqlException(
          SqlState.NO_ACTIVE_SQL_TRANSACTION,
          setting.getDisplayName() + " can be set only by SET LOCAL in a transaction",
          "Send BEGIN, SET LOCAL %s, the rows, then COMMIT.".formatted(setting.getDisplayName()));
    }
  }
}
