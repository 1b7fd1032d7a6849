package dev.cohash.engine.slice;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.common.memory.MemoryPool;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.common.vector.BatchBuilder;
import dev.cohash.engine.column.ExecutionLimits;
import dev.cohash.engine.operator.ChunkReader;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class SliceBufferTest {
  private static final List<DataType> TYPES =
      List.of(
          DataType.BIGINT,
          DataType.DOUBLE,
          DataType.TEXT,
          DataType.createNumeric(30, 0),
          DataType.createArray(DataType.TEXT));
  private final ExecutionLimits limits =
      new ExecutionLimits(() -> false, new MemoryPool(Long.MAX_VALUE).openAccount());

  @Test
  void decodedRowsEqualTheAppendedRowsInRangeOrder() {
    for (int seed = 0; seed < 130; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      int rangeCount = random.nextInt(1, 9);
      int maxSliceBytes = 64 << random.nextInt(16);
      SliceBuffer buffer = new SliceBuffer(TYPES, rangeCount, 300, maxSliceBytes, limits);
      List<byte[]> blocks = new ArrayList<>();
      List<List<@Nullable Object>> expected = new ArrayList<>();
      for (int blockIndex = 0; blockIndex < 3; blockIndex++) {
        Batch rows = generateRows(random, seed % Long.SIZE);
        int[] ranges = random.ints(rows.rowCount(), 0, rangeCount).toArray();
        IntStream.range(0, ranges.length)
            .boxed()
            .sorted(Comparator.comparingInt(row -> ranges[row]))
            .forEach(row -> expected.add(rows.getRow(row)));
        buffer.appendRows(rows, ranges);
        blocks.add(buffer.drainBlock());
        for (SliceCursor cursor = new SliceCursor(blocks.getLast()); cursor.nextSlice(); ) {
          assertThat(cursor.getRowCount() == 1 || cursor.getByteCount() <= maxSliceBytes).isTrue();
        }
      }
      assertThat(decodeRows(blocks, 299)).as("seed %s", seed).isEqualTo(expected);
      assertThat(decodeRows(blocks, 300)).isEmpty();
    }
  }

  private List<List<@Nullable Object>> decodeRows(List<byte[]> blocks, long rejectedTag) {
    List<List<@Nullable Object>> rows = new ArrayList<>();
    ChunkReader reader =
        new EncodedRows(TYPES, blocks, Set.of(rejectedTag), 0, 0).openReader(limits);
    for (Batch chunk = reader.readChunk(); chunk != null; chunk = reader.readChunk()) {
      rows.addAll(chunk.toRows());
    }
    return rows;
  }

  private static Batch generateRows(SplittableRandom random, int shift) {
    double nullProbability = random.nextInt(3) / 2.0;
    BigDecimal factor = BigDecimal.TEN.pow(random.nextInt(2) * 10);
    BatchBuilder rows = new BatchBuilder(TYPES);
    for (int count = random.nextInt(1 << random.nextInt(15)); count > 0; count--) {
      long value = random.nextLong() >> shift;
      List<@Nullable Object> row =
          Arrays.<@Nullable Object>asList(
              value,
              Double.longBitsToDouble(value),
              "é%d".formatted(value).repeat(random.nextInt(3)),
              BigDecimal.valueOf(value).multiply(factor),
              List.of("element" + value));
      row.replaceAll(field -> random.nextDouble() < nullProbability ? null : field);
      rows.appendValues(row);
    }
    return rows.build();
  }
}
