package dev.cohash.load;

import com.google.common.hash.Hashing;
import dev.cohash.common.catalog.PartitionHash;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.concurrent.atomic.LongAdder;

/** A 128-bit digest of a multiset of rows: the sum of their hashes. Thread-safe. */
final class ContentDigest {
  private final LongAdder low = new LongAdder();
  private final LongAdder high = new LongAdder();

  void addRows(RowChunk chunk) {
    long seed =
        Hashing.farmHashFingerprint64()
            .hashString(chunk.table().id() + " " + chunk.onConflict(), StandardCharsets.UTF_8)
            .asLong();
    low.add(Arrays.stream(PartitionHash.hashRows(chunk.rows(), seed)).sum());
    high.add(Arrays.stream(PartitionHash.hashRows(chunk.rows(), ~seed)).sum());
  }

  String formatDigest() {
    return "%016x%016x".formatted(high.sum(), low.sum());
  }
}
