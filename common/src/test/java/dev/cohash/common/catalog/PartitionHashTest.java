package dev.cohash.common.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.common.vector.TextDictionary;
import dev.cohash.common.vector.TextVector;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PartitionHashTest {
  private static final int PARTITION_COUNT = 4000;

  @Test
  void keepsTheStoredMapping() {
    assertThat(
            List.of(
                PartitionHash.computePartition(
                    List.of(DataType.BIGINT), List.of(42L), PARTITION_COUNT),
                PartitionHash.computePartition(
                    List.of(DataType.TEXT), List.of("größe"), PARTITION_COUNT),
                PartitionHash.computePartition(
                    List.of(DataType.TEXT, DataType.INTEGER),
                    Arrays.asList(null, 7L),
                    PARTITION_COUNT)))
        .containsExactly(680, 366, 3626);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, PARTITION_COUNT, 1L << 32})
  void spreadsArithmeticSequencesUniformly(long stride) {
    int keysPerPartition = 100;
    Batch keys =
        Batch.fromRows(
            List.of(DataType.BIGINT),
            LongStream.range(0, (long) PARTITION_COUNT * keysPerPartition)
                .mapToObj(index -> List.of(index * stride))
                .toList());
    int[] counts = new int[PARTITION_COUNT];
    Arrays.stream(PartitionHash.computePartitions(keys, PARTITION_COUNT))
        .forEach(partition -> counts[partition]++);

    double chiSquare =
        Arrays.stream(counts)
            .mapToDouble(count -> Math.pow(count - keysPerPartition, 2) / keysPerPartition)
            .sum();

    // The mean is 3,999 and the standard deviation is 89.
    assertThat(chiSquare).isBetween(3640.0, 4360.0);
  }

  @Test
  void hashesRepeatedDictionaryEntriesLikeSingleRows() {
    List<DataType> types = List.of(DataType.TEXT);
    TextDictionary dictionary =
        new TextDictionary(new byte[] {'a', 'b', 'c'}, new int[] {0, 0, 1, 3}, 3);
    boolean[] nulls = {false, false, true, false, false, false};
    Batch keys =
        new Batch(
            types, List.of(new TextVector(new int[] {2, 0, 0, 1, 2, 0}, nulls, dictionary)), 6);

    long[] expected =
        keys.toRows().stream()
            .mapToLong(key -> PartitionHash.hashKeys(Batch.fromRows(types, List.of(key)))[0])
            .toArray();

    assertThat(PartitionHash.hashKeys(keys)).isEqualTo(expected);
  }

  @Test
  void ignoresTheVectorEncoding() {
    List<DataType> types = List.of(DataType.createNumeric(38, 2));
    List<BigDecimal> key = List.of(new BigDecimal("1.50"));
    Batch wideKeys = Batch.fromRows(types, List.of(key, List.of(new BigDecimal("1e30"))));

    assertThat(PartitionHash.computePartitions(wideKeys, PARTITION_COUNT)[0])
        .isEqualTo(PartitionHash.computePartition(types, key, PARTITION_COUNT));
  }
}
