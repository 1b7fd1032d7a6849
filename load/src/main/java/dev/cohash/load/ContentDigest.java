package dev.cohash.load;

import com.google.common.hash.Hashing;
import dev.cohash.common.catalog.PartitionHash;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.codec.Cbor;
import dev.cohash.common.plan.QueryPlan;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.concurrent.atomic.LongAdder;

/** A 128-bit digest of a multiset of rows and statements: the sum of their hashes. Thread-safe. */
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

  /** Adds a statement that writes the result of {@code query} to {@code table}. */
  void addStatement(String command, Table table, QueryPlan query) {
    ByteBuffer hash =
        ByteBuffer.wrap(
            Hashing.murmur3_128()
                .newHasher()
                .putUnencodedChars(command)
                .putInt(table.id())
                .putBytes(Cbor.encodeValue(query.root()))
                .hash()
                .asBytes());
    low.add(hash.getLong());
    high.add(hash.getLong());
  }

  String formatDigest() {
    return "%016x%016x".formatted(high.sum(), low.sum());
  }
}
