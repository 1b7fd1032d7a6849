package dev.cohash.dispatch.exchange;

import dev.cohash.common.memory.MemoryPool;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.common.vector.LongVector;
import dev.cohash.common.vector.TextVector;
import dev.cohash.common.vector.VectorBuilder;
import dev.cohash.engine.column.ExecutionLimits;
import dev.cohash.engine.operator.ChunkReader;
import dev.cohash.engine.partition.HashPartitioner;
import dev.cohash.engine.slice.EncodedRows;
import dev.cohash.engine.slice.SliceBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;

/**
 * A table whose rows are a function of their partition and bucket: a key of 21 bits, an amount of
 * 17 bits and a comment.
 *
 * @param commentBytes the length of one comment in 512; the others are empty
 */
record SimulatedRows(int rowsPerBucket, int commentBytes) {
  static final List<DataType> TYPES = List.of(DataType.BIGINT, DataType.BIGINT, DataType.TEXT);
  static final int KEY_BITS = 21;
  static final int AMOUNT_BITS = 17;

  Batch generateRows(ExchangeUnit unit) {
    List<VectorBuilder> builders = TYPES.stream().map(VectorBuilder::new).toList();
    byte[] comment = new byte[commentBytes];
    BitSet buckets = BitSet.valueOf(new long[] {unit.lowBuckets(), unit.highBuckets()});
    for (int bucket : buckets.stream().toArray()) {
      SplittableRandom random =
          new SplittableRandom(ExchangeUnit.computeId(unit.getPartitionIndex(), bucket));
      for (int row = 0; row < rowsPerBucket; row++) {
        builders.get(0).appendLong(random.nextInt(1 << KEY_BITS));
        builders.get(1).appendLong(random.nextInt(1 << AMOUNT_BITS));
        builders.get(2).appendText(comment, 0, random.nextInt(512) == 0 ? commentBytes : 0);
      }
    }
    return new Batch(
        TYPES,
        builders.stream().map(VectorBuilder::build).toList(),
        buckets.cardinality() * rowsPerBucket);
  }

  /** Returns the unit of the buckets {@code [start, end)}. */
  static ExchangeUnit createUnit(int partitionIndex, int start, int end) {
    BitSet buckets = new BitSet();
    buckets.set(start, end);
    long[] words = Arrays.copyOf(buckets.toLongArray(), 2);
    return new ExchangeUnit(ExchangeUnit.computeId(partitionIndex, start), words[0], words[1]);
  }

  static int[] findRanges(Batch rows, int rangeCount, long hashSeed) {
    return new HashPartitioner(rangeCount, hashSeed).findRanges(rows.selectColumns(List.of(0)));
  }

  /** The sum of these hashes is the checksum of a multiset of rows. */
  static long hashRow(Batch rows, int row) {
    TextVector comments = (TextVector) rows.columns().get(2);
    int code = comments.codes()[row];
    int length = comments.dictionary().getEnd(code) - comments.dictionary().getStart(code);
    long bits = (getLong(rows, 0, row) << AMOUNT_BITS) | getLong(rows, 1, row);
    return new SplittableRandom(bits).nextLong() * (2L * length + 1);
  }

  static long computeChecksum(EncodedRows range) {
    long checksum = 0;
    ChunkReader reader = range.openReader(createLimits());
    for (Batch rows = reader.readChunk(); rows != null; rows = reader.readChunk()) {
      for (int row = 0; row < rows.rowCount(); row++) {
        checksum += hashRow(rows, row);
      }
    }
    return checksum;
  }

  /** Returns the argument of {@link ExchangeWriter#writeBlock}. */
  static byte[] encodeBlock(ExchangeWriter writer, Batch rows, int rangeCount, long hashSeed) {
    SliceBuffer buffer = writer.createBuffer(rangeCount, createLimits());
    buffer.appendRows(rows, findRanges(rows, rangeCount, hashSeed));
    return buffer.drainBlock();
  }

  static ExecutionLimits createLimits() {
    return new ExecutionLimits(() -> false, new MemoryPool(Long.MAX_VALUE).openAccount());
  }

  private static long getLong(Batch rows, int columnIndex, int row) {
    return ((LongVector) rows.columns().get(columnIndex)).values()[row];
  }
}
