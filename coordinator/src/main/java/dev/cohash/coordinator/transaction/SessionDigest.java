package dev.cohash.coordinator.transaction;

import com.google.common.collect.ImmutableMap;
import dev.cohash.common.catalog.Schema;
import dev.cohash.load.digest.HashSum;
import dev.cohash.load.digest.SessionHashes;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Collects the roles and search paths under which the writes of one transaction run. */
final class SessionDigest {
  /** Bounds the memory per batch id. */
  private static final int MAX_PATH_COUNT = 8;

  private final Map<Integer, Long> schemaMasksByPathHash = new LinkedHashMap<>();
  private String lastScopeText = "";
  private long roleHash;
  private boolean dependsOnRole;

  /** Returns the text for the search path of {@code scope} in the digests of format 4. */
  static String formatExistingSchemas(StatementScope scope) {
    return formatSchemas(scope.schemaNames().stream().filter(scope::containsSchema).toList());
  }

  /** Called for each write statement. */
  void addScope(StatementScope scope) {
    String text =
        List.of(scope.role().name(), scope.sessionUserName(), scope.schemaNames()).toString();
    if (!text.equals(lastScopeText)) {
      lastScopeText = text;
      roleHash = HashSum.hashText(roleHash + text);
    }
  }

  void recordRoleDependence() {
    dependsOnRole = true;
  }

  /**
   * Returns the text by which the digests cover the search path of {@code scope}: those of its
   * schemas that existed when the first attempt first used it.
   *
   * @param firstAttempt empty unless the transaction is a resend
   */
  String formatSearchPath(StatementScope scope, SessionHashes firstAttempt) {
    List<String> names = scope.listUsableSchemaNames();
    int pathHash = Long.hashCode(HashSum.hashText(names.toString()));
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
    return new SessionHashes(roleHash, dependsOnRole, ImmutableMap.copyOf(schemaMasksByPathHash));
  }

  /** Empty if unqualified names mean what they did before there were schemas. */
  private static String formatSchemas(List<String> names) {
    return names.equals(List.of(Schema.PUBLIC)) ? "" : names.toString();
  }
}
