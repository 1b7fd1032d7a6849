package dev.cohash.load.digest;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Maps;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * What a batch id retains of the session in which its writes ran.
 *
 * @param roleHash covers the roles and search paths under which the writes ran, in their order
 * @param dependsOnRole whether the same writes may store other values under another {@code
 *     roleHash}, which is stored only then
 * @param schemaMasksByPathHash for each search path, a bit for each of its schemas that existed
 * @param valueHashesByNameHash for each setting, its successive values
 * @param readNameHashes the settings that a write has read, whose values alone are stored
 */
public record SessionHashes(
    long roleHash,
    boolean dependsOnRole,
    ImmutableMap<Integer, Long> schemaMasksByPathHash,
    ImmutableMap<Integer, Long> valueHashesByNameHash,
    ImmutableSet<Integer> readNameHashes) {
  public static final SessionHashes EMPTY =
      new SessionHashes(0, false, ImmutableMap.of(), ImmutableMap.of(), ImmutableSet.of());

  static SessionHashes parseDigest(String digest) {
    List<String> parts = Splitter.on('_').splitToList(digest);
    List<String> fields = Splitter.on('.').splitToList(parts.getFirst());
    ImmutableMap<Integer, Long> valueHashes =
        parts.size() == 1
            ? ImmutableMap.of()
            : parseEntries(Splitter.on('.').splitToList(parts.getLast()));
    return new SessionHashes(
        HexFormat.fromHexDigitsToLong(fields.getFirst()),
        !fields.getFirst().isEmpty(),
        parseEntries(fields),
        valueHashes,
        valueHashes.keySet());
  }

  String formatDigest() {
    return (dependsOnRole ? Long.toHexString(roleHash) : "")
        + formatEntries(schemaMasksByPathHash)
        + (readNameHashes.isEmpty()
            ? ""
            : "_"
                + formatEntries(Maps.filterKeys(valueHashesByNameHash, readNameHashes::contains)));
  }

  boolean matchesResend(SessionHashes resend) {
    return (!dependsOnRole || roleHash == resend.roleHash)
        && resend.valueHashesByNameHash.entrySet().containsAll(valueHashesByNameHash.entrySet());
  }

  private static String formatEntries(Map<Integer, Long> entries) {
    return entries.entrySet().stream()
        .map(entry -> ".%x.%x".formatted(entry.getKey(), entry.getValue()))
        .collect(Collectors.joining());
  }

  /** The first of {@code fields} precedes the entries. */
  private static ImmutableMap<Integer, Long> parseEntries(List<String> fields) {
    ImmutableMap.Builder<Integer, Long> entries = ImmutableMap.builder();
    for (int index = 1; index < fields.size(); index += 2) {
      entries.put(
          HexFormat.fromHexDigits(fields.get(index)),
          HexFormat.fromHexDigitsToLong(fields.get(index + 1)));
    }
    return entries.buildOrThrow();
  }
}
