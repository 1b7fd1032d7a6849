package dev.cohash.coordinator.transaction;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ImmutableSet;
import dev.cohash.common.catalog.Schema;
import dev.cohash.common.format.InputSettings;
import dev.cohash.load.digest.HashSum;
import dev.cohash.load.digest.SessionHashes;
import dev.cohash.sql.context.DependenceListener;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Collects the roles, search paths and settings under which the writes of one transaction run. */
final class SessionDigest implements DependenceListener {
  /** Bounds the memory per batch id. */
  private static final int MAX_PATH_COUNT = 8;

  /** Stands for the result of {@link #formatSearchPath} among the names of settings. */
  private static final String SCHEMAS_NAME = "*schemas";

  /** Stand for the time zones and the date orders of the session and of the texts that it binds. */
  private static final String TIME_ZONES_NAME = "*zones";

  private static final String DATE_ORDERS_NAME = "*orders";

  private final Map<Integer, Long> schemaMasksByPathHash = new LinkedHashMap<>();
  private final Map<String, ValueSequence> sequencesByName = new HashMap<>();
  private final Set<String> readNames = new HashSet<>();

  /** What the last write has read, which matters only if it is compared by its text. */
  private final Set<String> statementNames = new HashSet<>();

  private final ValueSequence roles = new ValueSequence();
  private boolean dependsOnRole;

  /** The hash of the successive values of one part of the session. */
  private static final class ValueSequence {
    private @Nullable String lastValue;
    private long hash;

    void addValue(String value) {
      if (!value.equals(lastValue)) {
        lastValue = value;
        hash = HashSum.hashText(hash + value);
      }
    }
  }

  /** Returns the text for the search path of {@code scope} in the digests of format 4. */
  static String formatExistingSchemas(StatementScope scope) {
    return formatSchemas(scope.schemaNames().stream().filter(scope::containsSchema).toList());
  }

  /** Called for each write statement. */
  void addScope(
      StatementScope scope,
      String schemasText,
      Map<String, String> settings,
      List<InputSettings> inputSettings) {
    statementNames.clear();
    addValue(
        TIME_ZONES_NAME,
        inputSettings.stream().map(InputSettings::timeZone).distinct().toList().toString());
    addValue(
        DATE_ORDERS_NAME,
        inputSettings.stream().map(InputSettings::dateOrder).distinct().toList().toString());
    roles.addValue(
        List.of(scope.role().name(), scope.sessionUserName(), scope.schemaNames()).toString());
    addValue(SCHEMAS_NAME, schemasText);
    addValue(ANY_SETTING, settings.toString());
    settings.forEach(this::addValue);
  }

  private void addValue(String name, String value) {
    sequencesByName.computeIfAbsent(name, _ -> new ValueSequence()).addValue(value);
  }

  @Override
  public void recordRole() {
    dependsOnRole = true;
  }

  @Override
  public void recordSearchPath() {
    readNames.add(SCHEMAS_NAME);
  }

  @Override
  public void recordTimeZone() {
    statementNames.add(TIME_ZONES_NAME);
  }

  @Override
  public void recordDateOrder() {
    statementNames.add(DATE_ORDERS_NAME);
  }

  /** Called after the binding of a write that is compared by its text, and not by its rows. */
  void recordTextComparison() {
    readNames.addAll(statementNames);
    recordSetting("cohash.load_version");
  }

  @Override
  public void recordSetting(String lowerCaseName) {
    if (sequencesByName.containsKey(lowerCaseName)) {
      readNames.add(lowerCaseName);
    }
  }

  /**
   * Returns the text by which the digests cover the search path of {@code scope}: those of its
   * schemas that existed when the first attempt first used it.
   *
   * @param firstAttempt empty unless the transaction is a resend
   */
  String formatSearchPath(StatementScope scope, SessionHashes firstAttempt) {
    List<String> names = scope.listUsableSchemaNames();
    int pathHash = hashName(names.toString());
    if (names.size() > Long.SIZE
        || (schemaMasksByPathHash.size() == MAX_PATH_COUNT
            && !schemaMasksByPathHash.containsKey(pathHash))) {
      return formatSchemas(names.stream().filter(scope::containsSchema).toList());
    }
    long currentMask =
        IntStream.range(0, names.size())
            .filter(index -> scope.containsSchema(names.get(index)))
            .mapToLong(index -> 1L << index)
            .sum();
    long mask =
        schemaMasksByPathHash.computeIfAbsent(
            pathHash,
            _ -> firstAttempt.schemaMasksByPathHash().getOrDefault(pathHash, currentMask));
    // The text then omits a schema that the transaction has created, so the paths must be equal.
    dependsOnRole |= (currentMask & ~mask) != 0;
    return formatSchemas(
        IntStream.range(0, names.size())
            .filter(index -> (mask >>> index & 1) != 0)
            .mapToObj(names::get)
            .toList());
  }

  SessionHashes getHashes() {
    ImmutableMap.Builder<Integer, Long> valueHashes = ImmutableMap.builder();
    sequencesByName.forEach((name, sequence) -> valueHashes.put(hashName(name), sequence.hash));
    return new SessionHashes(
        roles.hash,
        dependsOnRole,
        ImmutableMap.copyOf(schemaMasksByPathHash),
        valueHashes.buildOrThrow(),
        readNames.stream().map(SessionDigest::hashName).collect(ImmutableSet.toImmutableSet()));
  }

  private static int hashName(String name) {
    return Long.hashCode(HashSum.hashText(name));
  }

  /** Empty if unqualified names mean what they did before there were schemas. */
  private static String formatSchemas(List<String> names) {
    return names.equals(List.of(Schema.PUBLIC)) ? "" : names.toString();
  }
}
