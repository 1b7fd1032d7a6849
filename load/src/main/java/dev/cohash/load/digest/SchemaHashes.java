package dev.cohash.load.digest;

import com.google.common.base.Splitter;
import com.google.common.collect.Iterators;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Collectors;

/**
 * The content of a {@link BatchDigest#schemaDigest}.
 *
 * @param hashSum covers the statements that a resend must repeat
 * @param creationHashes one for each statement that a resend may omit
 */
public record SchemaHashes(long hashSum, List<Integer> creationHashes) {
  /** Bounds the memory per batch id. More creations share one hash, and are omitted together. */
  private static final int MAX_CREATION_COUNT = 32;

  public static SchemaHashes parseDigest(String digest) {
    List<String> fields = Splitter.on('.').splitToList(digest.isEmpty() ? "0" : digest);
    return new SchemaHashes(
        HexFormat.fromHexDigitsToLong(fields.getFirst()),
        fields.stream().skip(1).map(HexFormat::fromHexDigits).toList());
  }

  public static int hashCreation(String text) {
    return Long.hashCode(HashSum.hashText(text));
  }

  /** Empty if there is no statement. */
  public String formatDigest() {
    List<Integer> hashes =
        creationHashes.size() > MAX_CREATION_COUNT
            ? List.of(hashCreation(creationHashes.toString()))
            : creationHashes;
    return hashSum == 0 && hashes.isEmpty()
        ? ""
        : Long.toHexString(hashSum)
            + hashes.stream()
                .map(hash -> "." + Integer.toHexString(hash))
                .collect(Collectors.joining());
  }

  /** Returns whether {@code resend} has the same statements, except for omitted creations. */
  public boolean matchesResend(SchemaHashes resend) {
    Iterator<Integer> remainingHashes = creationHashes.iterator();
    return hashSum == resend.hashSum
        && resend.creationHashes.stream()
            .allMatch(hash -> Iterators.contains(remainingHashes, hash));
  }
}
