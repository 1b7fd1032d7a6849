package dev.cohash.engine.column;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.LongVector;
import dev.cohash.common.vector.Vector;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GatherBufferTest {
  private static final int SOURCE_ROW_COUNT = 50;

  @ParameterizedTest
  @CsvSource({
    "7, 0",
    "-5, 1000",
    "-9223372036854775808, 2147483647",
    "9223372034707292160, 2147483647",
    "0, 2147483648"
  })
  void gathersRepeatedRowsWithNulls(long min, long span) {
    Random random = new Random(span);
    long[] values = new long[SOURCE_ROW_COUNT];
    boolean[] nulls = new boolean[SOURCE_ROW_COUNT];
    for (int row = 0; row < SOURCE_ROW_COUNT; row++) {
      nulls[row] = row % 7 == 6;
      values[row] = nulls[row] ? random.nextLong() : min + span * (row % 3) / 2;
    }
    LongVector source = new LongVector(values, nulls, min, min + span);
    GatherBuffer buffer = new GatherBuffer();
    for (int rowCount : new int[] {20, 99, 100, 301, Chunks.CHUNK_SIZE}) {
      for (int rowLimit : new int[] {6, SOURCE_ROW_COUNT}) {
        int[] rows = random.ints(rowCount, 0, rowLimit).toArray();
        if (rowCount > 100) {
          Arrays.sort(rows);
        }
        Vector result = buffer.gatherRows(source, rows, rowCount);
        for (int row = 0; row < rowCount; row++) {
          assertThat(result.getValue(DataType.BIGINT, row))
              .as("row %d of %d", row, rowCount)
              .isEqualTo(source.getValue(DataType.BIGINT, rows[row]));
        }
      }
    }
  }
}
