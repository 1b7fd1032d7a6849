package dev.cohash.coordinator.settings;

import com.google.common.base.Ascii;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.format.TimeZones;
import dev.cohash.sql.context.BindContext;
import dev.cohash.sql.context.SearchPath;
import java.util.Arrays;
import java.util.Locale;
import java.util.function.UnaryOperator;

/** The run-time parameters of a session. Each checks a value and converts it to canonical text. */
@SuppressWarnings("ImmutableEnumChecker") // The normalizers are pure functions.
public enum Setting {
  DEADLINE("cohash.deadline", "3s", SettingValues::normalizeDeadline),
  MAX_DEADLINE("cohash.max_deadline", "1h", SettingValues::normalizeDeadline),
  ANSWER_MODE(
      "cohash.answer_mode",
      "best_effort",
      SettingValues.requireChoice("best_effort", "exact", "explicit")),
  SAMPLE_PERCENT("cohash.sample_percent", "100", SettingValues::normalizeSamplePercent),
  MAX_ERROR("cohash.max_error", SettingValues.OFF, SettingValues::normalizeMaxError),
  MAX_MISSING_GROUPS("cohash.max_missing_groups", "20", SettingValues.requireInteger(0, 100_000)),
  LOAD_VERSION("cohash.load_version", SettingValues.LATEST, SettingValues::normalizeLoadVersion),
  BATCH_ID("cohash.batch_id", "", SettingValues::normalizeBatchId),
  BATCH_FILES("cohash.batch_files", "", SettingValues::normalizeBatchFiles),
  HISTORY_TABLES("cohash.history_tables", "", SettingValues::normalizeOids),
  HISTORY_PATHS("cohash.history_paths", "", UnaryOperator.identity()),
  CHECK_ONLY("cohash.check_only", "off", SettingValues::normalizeBoolean),
  TIME_ZONE("TimeZone", "UTC", TimeZones::normalizeSessionZone),
  DATE_STYLE("DateStyle", "ISO, YMD", SettingValues::normalizeDateStyle),
  CLIENT_MIN_MESSAGES(
      "client_min_messages",
      "notice",
      SettingValues.requireChoice(
          "debug5", "debug4", "debug3", "debug2", "debug1", "log", "notice", "warning", "error")),
  DEFAULT_READ_ONLY("default_transaction_read_only", "off", SettingValues::normalizeBoolean),
  TRANSACTION_READ_ONLY("transaction_read_only", "off", SettingValues::normalizeBoolean),
  ROLE("role", "none", UnaryOperator.identity()),
  SEARCH_PATH("search_path", SearchPath.DEFAULT_TEXT, SettingValues::normalizeSearchPath),
  APPLICATION_NAME("application_name", "", UnaryOperator.identity()),

  // Clients set these routinely. They have one supported value, or no effect.
  CLIENT_ENCODING("client_encoding", "UTF8", SettingValues::normalizeEncoding),
  INTERVAL_STYLE("IntervalStyle", "postgres", SettingValues.requireChoice("postgres")),
  STANDARD_STRINGS("standard_conforming_strings", "on", SettingValues.requireChoice("on")),
  EXTRA_FLOAT_DIGITS("extra_float_digits", "1", SettingValues.requireInteger(-15, 3)),
  STATEMENT_TIMEOUT("statement_timeout", "0", UnaryOperator.identity()),
  JIT("jit", "off", SettingValues::normalizeBoolean),
  LOCK_TIMEOUT("lock_timeout", "0", UnaryOperator.identity()),
  IDLE_TRANSACTION_TIMEOUT("idle_in_transaction_session_timeout", "0", UnaryOperator.identity()),
  DEFAULT_ISOLATION(
      "default_transaction_isolation",
      "read committed",
      SettingValues.requireChoice("read committed")),
  ISOLATION(
      "transaction_isolation", "read committed", SettingValues.requireChoice("read committed")),

  SERVER_VERSION("server_version", BindContext.SERVER_VERSION),
  SERVER_VERSION_NUMBER("server_version_num", "150000"),
  SERVER_ENCODING("server_encoding", "UTF8"),
  INTEGER_DATETIMES("integer_datetimes", "on"),
  IN_HOT_STANDBY("in_hot_standby", "off"),
  MAX_IDENTIFIER_LENGTH("max_identifier_length", "63"),
  MAX_INDEX_KEYS("max_index_keys", "32"),
  PASSWORD_ENCRYPTION("password_encryption", "scram-sha-256"),
  ACCESS_METHOD("default_table_access_method", "columnar"),
  COLLATION("lc_collate", "C");

  private static final int MAX_QUOTED_CHARS = 1024;

  private final String displayName;
  private final String defaultValue;
  private final UnaryOperator<String> normalizer;

  Setting(String displayName, String defaultValue, UnaryOperator<String> normalizer) {
    this.displayName = displayName;
    this.defaultValue = defaultValue;
    this.normalizer = normalizer;
  }

  Setting(String displayName, String fixedValue) {
    this(
        displayName,
        fixedValue,
        _ -> {
          throw new IllegalArgumentException("it cannot be changed");
        });
  }

  public static Setting parseName(String name) {
    return Arrays.stream(values())
        .filter(setting -> setting.displayName.equalsIgnoreCase(name))
        .findFirst()
        .orElseThrow(
            () ->
                new SqlException(
                    SqlState.UNDEFINED_OBJECT,
                    "unrecognized configuration parameter \"%s\"".formatted(name),
                    "SHOW ALL lists the parameters."));
  }

  /**
   * Returns whether the setting describes one batch or its files, and so must end with its
   * transaction.
   */
  boolean isBatchScoped() {
    return this == BATCH_ID || isFileList();
  }

  /** Returns whether the value may be long, and so counts as memory of its transaction. */
  public boolean isFileList() {
    return this == BATCH_FILES || this == HISTORY_PATHS;
  }

  public String getDisplayName() {
    return displayName;
  }

  public String getLowerCaseName() {
    return displayName.toLowerCase(Locale.ROOT);
  }

  public String getDefaultValue() {
    return defaultValue;
  }

  public String normalizeValue(String value) {
    try {
      return normalizer.apply(value);
    } catch (IllegalArgumentException e) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "invalid value \"%s\" for parameter \"%s\": %s"
              .formatted(
                  Ascii.truncate(value, MAX_QUOTED_CHARS, "..."), displayName, e.getMessage()),
          null,
          e);
    }
  }
}
