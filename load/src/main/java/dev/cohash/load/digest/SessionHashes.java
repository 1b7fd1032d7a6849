package dev.cohash.load.digest;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableMap;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Collectors;

/**
 * What a batch id retains of the session in which its writes ran.
 *
 * @param roleHash covers the roles and search paths under which the writes ran, in their order
 * @param dependsOnRole whether the same writes may store other values under another {@code
 *     roleHash}, which is stored only then
 * @param schemaMasksByPathHash for each search path, a bit for each of its schemas that existed
 */
public record SessionHashes(
    long roleHash, boolean dependsOnRole, ImmutableMap<Integer, Long> schemaMasksByPathHash) {
  public static final SessionHashes EMPTY = new SessionHashes(0, false, ImmutableMap.of());

  static SessionHashes parseDigest(String digest) {
    List<String> fields = Splitter.on('.').splitToList(digest);
    ImmutableMap.Builder<Integer, Long> masks = ImmutableMap.builder();
    for (int index = 1; index < fields.size(); index += 2) {
      masks.put(
          HexFormat.fromHexDigits(fields.get(index)),
          HexFormat.fromHexDigitsToLong(fields.get(index + 1)));
    }
    return new SessionHashes(
        HexFormat.fromHexDigitsToLong(fields.getFirst()),
        !fields.getFirst().isEmpty(),
        masks.buildOrThrow());
  }

  String formatDigest() {
    return (dependsOnRole ? Long.toHexString(roleHash) : "")
        + schemaMasksByPathHash.entrySet().stream()
            .map(entry -> ".%x.%x".formatted(entry.getKey(), entry.getValue()))
            .collect(Collectors.joining());
  }

  boolean matchesResend(SessionHashes resend) {
    return !dependsOnRole || roleHash == resend.roleHash;
  }
}
