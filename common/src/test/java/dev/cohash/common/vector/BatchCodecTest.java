package dev.cohash.common.vector;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.common.type.DataType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class BatchCodecTest {
  private static final List<DataType> TYPES =
      List.of(DataType.BIGINT, DataType.DOUBLE, DataType.TEXT);

  @Test
  void packedBatchesKeepEveryValue() {
    SplittableRandom random = new SplittableRandom(1);
    for (int trial = 0; trial < 2000; trial++) {
      int width = random.nextInt(65);
      int shift = random.nextInt(64);
      long base = random.nextLong();
      double nullShare = random.nextInt(3) / 2.0;
      int meanRunLength = random.nextBoolean() ? 1 : 100;
      List<List<Object>> rows = new ArrayList<>();
      long value = base;
      for (int remaining = random.nextInt(400); remaining > 0; remaining--) {
        if (width > 0 && random.nextInt(meanRunLength) == 0) {
          value = base + (random.nextLong() >>> -width << shift);
        }
        rows.add(
            random.nextDouble() < nullShare
                ? Arrays.asList(null, null, null)
                : List.of(value, Double.longBitsToDouble(value), "text " + value));
      }
      assertThat(Batch.fromBytes(Batch.fromRows(TYPES, rows).toPackedBytes()).toRows())
          .as("trial %d", trial)
          .isEqualTo(rows);
    }
  }

  @Test
  void packedSizeFollowsTheRangeOfValues() {
    assertThat(packColumn(LongStream.range(0, 8000).map(index -> 5000 + index % 256)).length)
        .isBetween(8000, 8100);
  }

  @Test
  void constantColumnReportsItsDecodedSize() {
    byte[] bytes = packColumn(LongStream.range(0, 80_000).map(_ -> 7));
    assertThat(bytes).hasSize(10_000);
    assertThat(Batch.getDecodedByteCount(bytes)).isEqualTo(640_000);
    assertThat(Batch.fromBytes(bytes).getValue(79_999, 0)).isEqualTo(7L);
  }

  private static byte[] packColumn(LongStream values) {
    return Batch.fromRows(List.of(DataType.BIGINT), values.mapToObj(List::of).toList())
        .toPackedBytes();
  }
}
