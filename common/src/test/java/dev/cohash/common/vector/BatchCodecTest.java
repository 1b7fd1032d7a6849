package dev.cohash.common.vector;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.common.type.DataType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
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
    for (int trial = 0; trial < 500; trial++) {
      int width = random.nextInt(65);
      int shift = random.nextInt(64);
      long base = random.nextLong();
      double nullShare = random.nextInt(3) / 2.0;
      int meanRunLength = random.nextBoolean() ? 1 : 100;
      double divisor = Math.pow(10, random.nextInt(-1, 6));
      List<List<Object>> rows = new ArrayList<>();
      long value = base;
      for (int remaining = random.nextInt(1500); remaining > 0; remaining--) {
        if (width > 0 && random.nextInt(meanRunLength) == 0) {
          value = base + (random.nextLong() >>> -width << shift);
        }
        rows.add(
            random.nextDouble() < nullShare
                ? Arrays.asList(null, null, null)
                : List.of(
                    value,
                    divisor < 1 ? Double.longBitsToDouble(value) : (int) value / divisor,
                    "text " + value));
      }
      assertThat(Batch.fromBytes(Batch.fromRows(TYPES, rows).toPackedBytes()).toRows())
          .as("trial %d", trial)
          .isEqualTo(rows);
    }
  }

  @Test
  void smallBatchesCanBePacked() {
    List<List<Object>> rows = new ArrayList<>();
    for (long index = 0; index < 40; index++) {
      rows.add(
          Arrays.asList(
              index, Math.sqrt((double) index), index == 0 ? null : "text".repeat((int) index)));
      assertThat(Batch.fromBytes(Batch.fromRows(TYPES, rows).toPackedBytes(1)).toRows())
          .isEqualTo(rows);
    }
    Batch integers = Batch.fromRows(TYPES, rows).selectColumns(List.of(0));
    assertThat(integers.toPackedBytes(1)).hasSizeLessThan(integers.toPackedBytes().length / 3);
  }

  @Test
  void packedSizeFollowsTheRangeOfValues() {
    assertThat(packColumn(LongStream.range(0, 8000).map(index -> 5000 + index % 256)).length)
        .isBetween(8000, 8100);
  }

  @Test
  void packedDoublesKeepNegativeZeroAndInfinity() {
    for (double special : new double[] {-0.0, Double.NaN, Double.NEGATIVE_INFINITY, 1e300}) {
      List<List<Double>> rows = new ArrayList<>(Collections.nCopies(300, List.of(1.25)));
      rows.add(List.of(special));
      Batch batch = Batch.fromRows(List.of(DataType.DOUBLE), rows);
      assertThat(Batch.fromBytes(batch.toPackedBytes()).toRows()).isEqualTo(rows);
    }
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
