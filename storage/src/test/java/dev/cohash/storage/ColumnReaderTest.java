package dev.cohash.storage;

import static dev.cohash.storage.SnapshotAssertions.readRows;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.common.vector.LongVector;
import dev.cohash.common.vector.TextVector;
import dev.cohash.storage.delta.Delta;
import dev.cohash.storage.delta.DeltaEncoder;
import dev.cohash.storage.kernel.BitUnpacker;
import dev.cohash.storage.kernel.DecodingWorkload;
import dev.cohash.storage.table.ColumnReader;
import dev.cohash.storage.table.OffsetReader;
import dev.cohash.storage.table.ParentReader;
import dev.cohash.storage.table.TableSnapshot;
import dev.cohash.storage.table.ValueBounds;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Every encoding at its boundaries. The build runs it with and without the Vector API. */
class ColumnReaderTest {
  private static final int TABLE_ID = TestSchema.CUSTOMERS;

  private final Random random = new Random(1);
  private final TestLoader loader = new TestLoader();
  private ReplicaStore store;
  private int lastPartitionIndex;

  @BeforeEach
  void openStore(@TempDir Path directory) {
    DecodingWorkload.TIERING.skipWarmUp();
    store = new ReplicaStore(directory, new TestDisk());
  }

  @AfterEach
  void closeStore() {
    store.close();
  }

  @Test
  void readsIntegersOfEveryWidth() {
    for (int width = 0; width <= Long.SIZE; width++) {
      long mask = width == 0 ? 0 : -1L >>> (Long.SIZE - width);
      long base = width % 2 == 0 ? Long.MIN_VALUE : Long.MAX_VALUE - mask;
      assertRoundTrip(
          DataType.BIGINT,
          2100,
          index -> base + (index % 50 < 2 ? index % 2 * mask : random.nextLong() & mask));
    }
  }

  @Test
  void readsNullsInAnyDensity() {
    for (int percent : new int[] {1, 50, 100}) {
      assertRoundTrip(
          DataType.INTEGER, 3000, index -> random.nextInt(100) < percent ? null : (long) index);
      assertRoundTrip(
          DataType.TEXT, 3000, index -> random.nextInt(100) < percent ? null : "v" + index % 7);
    }
    assertRoundTrip(DataType.INTEGER, 5000, index -> index / 1024 == 1 ? null : (long) -index);
  }

  @Test
  void readsDoublesBitForBit() {
    List<Double> specials =
        List.of(
            -0.0,
            Double.NaN,
            Double.POSITIVE_INFINITY,
            Double.NEGATIVE_INFINITY,
            Double.MIN_VALUE,
            Double.MAX_VALUE,
            0x1p51,
            0x1p51 - 1,
            1 - 0x1p51,
            0.1 + 0.2);
    for (double special : specials) {
      assertRoundTrip(DataType.DOUBLE, 1100, index -> index == 9 ? special : index - 500.0);
    }
    assertRoundTrip(
        DataType.DOUBLE, 12_000, index -> (random.nextInt() >> 8) / Math.pow(10, index >> 10));
    assertRoundTrip(DataType.REAL, 2100, _ -> (double) (random.nextFloat() - 0.5f));
  }

  @Test
  void readsTextOfAnyCardinalityAndLength() {
    for (int distinctCount : new int[] {1, 16, 17, 5000, 40_000, 150_000}) {
      assertRoundTrip(
          DataType.TEXT,
          Math.max(3000, distinctCount * 3 / 2),
          index -> "value " + index % distinctCount);
    }
    assertRoundTrip(DataType.TEXT, 300, index -> "x".repeat(index == 7 ? 3 << 20 : index));
  }

  @Test
  void sharesOneDictionaryBetweenPartitions() {
    TableSnapshot first = assertRoundTrip(DataType.TEXT, 10, index -> "v" + index % 3);
    TableSnapshot second = assertRoundTrip(DataType.TEXT, 10, index -> "v" + (2 - index % 3));

    TextVector firstRows = (TextVector) new ColumnReader(1, DataType.TEXT).readRange(first, 0, 10);
    TextVector secondRows =
        (TextVector) new ColumnReader(1, DataType.TEXT).readRange(second, 0, 10);
    assertThat(secondRows.dictionary()).isSameAs(firstRows.dictionary());
    assertThat(firstRows.dictionary().getEntryCount()).isEqualTo(3);
  }

  @Test
  void readsJoinIndexesAndBoundsThatPruneByDate() {
    RetailRows rows = new RetailRows(1, 20_000);
    DeltaEncoder encoder = new DeltaEncoder(RetailRows.CATALOG);
    Map<Integer, Batch> earlier = rows.generateOrders(10_000);
    loader.loadBatch(
        store,
        Map.of(
            0,
            List.of(
                encoder.encodeDelta(rows.generateOrders(10_000)), encoder.encodeDelta(earlier))));
    TableSnapshot orders = loader.getSnapshot(store, 0).getTable(RetailRows.ORDERS);
    TableSnapshot lines = loader.getSnapshot(store, 0).getTable(RetailRows.LINES);

    assertThat(new ColumnReader(2, DataType.DATE).readBounds(orders, 0, 1024).max())
        .isLessThan(RetailRows.DAY_COUNT / 15);
    assertThat(new ParentReader().readBounds(lines, 0, 1024).max()).isLessThan(400);
    List<List<Object>> orderRows = readRows(orders, List.of(DataType.BIGINT));
    int[] parents = new ParentReader().readRange(lines, 0, lines.getOrdinalCount());
    assertThat(readRows(lines, List.of(DataType.BIGINT)))
        .isEqualTo(
            IntStream.of(parents).limit(lines.getOrdinalCount()).mapToObj(orderRows::get).toList());
  }

  /** Loads a new partition in three batches of unequal size, and reads it in every way. */
  private TableSnapshot assertRoundTrip(DataType type, int rowCount, IntFunction<Object> values) {
    Catalog catalog = TestSchema.createSingleTable(DataType.INTEGER, type);
    List<DataType> types = catalog.getTable(TABLE_ID).getColumnTypes();
    List<List<Object>> rows = new ArrayList<>();
    IntStream.range(0, rowCount)
        .forEach(index -> rows.add(Arrays.asList((long) index, values.apply(index))));
    int partitionIndex = ++lastPartitionIndex;
    for (List<List<Object>> part :
        List.of(
            rows.subList(0, rowCount - 4),
            rows.subList(rowCount - 4, rowCount - 3),
            rows.subList(rowCount - 3, rowCount))) {
      Delta delta =
          new DeltaEncoder(catalog).encodeDelta(Map.of(TABLE_ID, Batch.fromRows(types, part)));
      loader.loadBatch(store, Map.of(partitionIndex, List.of(delta)));
    }
    TableSnapshot table = loader.getSnapshot(store, partitionIndex).getTable(TABLE_ID);
    assertThat(readRows(table, types).equals(rows))
        .as("%d rows of %s in partition %d", rowCount, type, partitionIndex)
        .isTrue();
    assertOffsets(table, type);
    return table;
  }

  /** Selects and reads random ranges as offsets, where they have that form. */
  private void assertOffsets(TableSnapshot table, DataType type) {
    ColumnReader reader = new ColumnReader(1, type);
    OffsetReader offsetReader = reader.createOffsetReader();
    for (int round = 0; offsetReader != null && round < 5; round++) {
      int start = random.nextInt(table.getOrdinalCount());
      int count =
          round == 0
              ? table.getOrdinalCount() - start
              : 1 + random.nextInt(table.getOrdinalCount() - start);
      ValueBounds bounds = offsetReader.openRange(table, start, count);
      if (bounds == null) {
        continue;
      }
      LongVector column = (LongVector) reader.readRange(table, start, count);
      long[] values = column.values();
      boolean[] nulls = new boolean[count];
      offsetReader.readNulls(nulls);
      assertThat(IntStream.range(0, count)).allMatch(row -> nulls[row] == column.isNull(row));
      long low = Math.clamp(values[random.nextInt(count)], bounds.min(), bounds.max());
      long high = Math.clamp(values[random.nextInt(count)], low, bounds.max());
      boolean[] flags = new boolean[count];
      IntStream.range(0, count).forEach(row -> flags[row] = random.nextInt(4) > 0 && !nulls[row]);
      int[] expected =
          IntStream.range(0, count)
              .filter(row -> flags[row] && values[row] >= low && values[row] <= high)
              .map(row -> (int) (values[row] - bounds.min()))
              .toArray();
      int[] offsets = new int[count + BitUnpacker.ARRAY_PADDING];

      assertThat(offsetReader.selectRange(low, high, flags)).isEqualTo(expected.length);
      offsetReader.readOffsets(flags, offsets);
      assertThat(Arrays.copyOf(offsets, expected.length)).isEqualTo(expected);
    }
  }
}
