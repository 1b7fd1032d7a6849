package dev.cohash.storage;

import static dev.cohash.storage.TestSchema.CUSTOMERS;
import static dev.cohash.storage.TestSchema.NOTES;
import static dev.cohash.storage.TestSchema.ORDERS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.common.vector.LongVector;
import dev.cohash.common.vector.Vector;
import dev.cohash.storage.delta.Delta;
import dev.cohash.storage.delta.DeltaEncoder;
import dev.cohash.storage.partition.BucketPolicy;
import dev.cohash.storage.partition.PartitionSnapshot;
import dev.cohash.storage.table.ColumnReader;
import dev.cohash.storage.table.TableSnapshot;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each operation of a store, on more text per block than the heap of the small-heap run holds. */
class LongTextTest {
  private static final int ROW_COUNT = 1_100;
  private static final int DELTA_ROW_COUNT = 20;
  private static final String PADDING = "x".repeat(120_000);

  /** Orders are sorted by parent, so their parent keys are read from the customers. */
  private static final Catalog CATALOG =
      new Catalog(
          1,
          List.of(
              TestSchema.createSingleTable(DataType.TEXT, DataType.TEXT).getTable(CUSTOMERS),
              TestSchema.createChild(
                  ORDERS,
                  CUSTOMERS,
                  List.of(0),
                  List.of(1),
                  TestSchema.createColumns(1, DataType.BIGINT, DataType.TEXT)),
              TestSchema.createChild(
                  NOTES,
                  CUSTOMERS,
                  List.of(),
                  List.of(0),
                  TestSchema.createColumns(0, DataType.TEXT, DataType.TEXT))),
          List.of());

  @TempDir Path directory;
  private final TestLoader loader = new TestLoader();
  private final DeltaEncoder encoder = new DeltaEncoder(CATALOG);
  private ReplicaStore store;

  @BeforeEach
  void openStore() {
    store = new ReplicaStore(directory, new TestDisk(), new BucketPolicy(ROW_COUNT));
  }

  @AfterEach
  void closeStore() {
    store.close();
  }

  @Test
  void compactsSmallBatchesIntoBucketOrder() {
    for (int start = 0; start < ROW_COUNT; start += DELTA_ROW_COUNT) {
      Batch rows = createRows(CUSTOMERS, start, index -> Arrays.asList("" + index, getText(index)));
      loader.loadBatch(store, Map.of(0, List.of(encoder.encodeDelta(Map.of(CUSTOMERS, rows)))));
    }
    Map<Integer, Long> expectedHashes = store.hashTables(0, loader.getContentId(0)).orElseThrow();

    store.compactReplicas();

    PartitionSnapshot snapshot = loader.getSnapshot(store, 0);
    assertThat(snapshot.getRuns()).hasSize(1);
    assertThat(snapshot.isBucketed()).isTrue();
    assertThat(store.hashTables(0, loader.getContentId(0))).contains(expectedHashes);
    assertThat(store.measureDeviation(0, loader.getContentId(0))).contains(0.0);
    TableSnapshot table = snapshot.getTable(CUSTOMERS);
    assertThat(table.getOrdinalCount()).isEqualTo(ROW_COUNT);
    for (int ordinal = 0; ordinal < ROW_COUNT; ordinal++) {
      int index = Integer.parseInt((String) readValue(table, ordinal, 0));
      assertThat(readValue(table, ordinal, 1)).isEqualTo(getText(index));
    }
  }

  @Test
  void joinsReplacesAndDeletesByLongKeys() {
    IntFunction<List<?>> customer = index -> Arrays.asList(index + PADDING, null);
    loadDeltas(start -> encodeRows(CUSTOMERS, createRows(CUSTOMERS, start, customer)));
    loadDeltas(
        start ->
            encodeRows(
                ORDERS,
                createRows(ORDERS, start, index -> List.of((long) index, index + PADDING))));
    loadDeltas(
        start ->
            encoder.encodeDelta(
                Map.of(CUSTOMERS, createRows(CUSTOMERS, start, customer)),
                Set.of(CUSTOMERS),
                Map.of()));
    store.compactReplicas();

    TableSnapshot orders = loader.getSnapshot(store, 0).getTable(ORDERS);
    assertThat(orders.getOrdinalCount()).isEqualTo(ROW_COUNT);
    ColumnReader keyReader = new ColumnReader(0, DataType.BIGINT);
    for (int ordinal = 0; ordinal < ROW_COUNT; ordinal++) {
      Object key = keyReader.readRange(orders, ordinal, 1).getValue(DataType.BIGINT, 0);
      assertThat(readValue(orders, ordinal, 1)).isEqualTo(key + PADDING);
    }

    loadDeltas(
        start ->
            encoder.encodeDelta(
                Map.of(),
                Set.of(),
                Map.of(
                    CUSTOMERS, createRows(CUSTOMERS, start, customer).selectColumns(List.of(0)))));
    assertThat(loader.getSnapshot(store, 0).getStatistics().countRows()).isZero();
  }

  @Test
  void assignsBucketsByAllValuesOfKeylessRows() {
    loadDeltas(
        start ->
            encodeRows(
                NOTES, createRows(NOTES, start, index -> Arrays.asList(null, getText(index)))));

    assertThat(loader.getSnapshot(store, 0).isBucketed()).isTrue();
    assertThat(store.measureDeviation(0, loader.getContentId(0))).contains(0.0);
  }

  /** Each delta would keep a table of 30,000 dictionary codes for each column. */
  @Test
  void appliesManyDeltasThatRepeatTheSameValues() {
    Catalog catalog =
        TestSchema.createSingleTable(
            DataType.BIGINT, DataType.TEXT, DataType.TEXT, DataType.TEXT, DataType.TEXT);
    int rowCount = 30_000;
    int deltaCount = 220;
    Vector texts =
        Batch.fromRows(
                List.of(DataType.TEXT),
                IntStream.range(0, rowCount).mapToObj(index -> List.of("" + index)).toList())
            .columns()
            .getFirst();
    DeltaEncoder factEncoder = new DeltaEncoder(catalog);
    List<Delta> deltas =
        Lists.transform(
            LongStream.range(0, deltaCount).boxed().toList(),
            index -> {
              long[] keys = LongStream.range(index * rowCount, (index + 1) * rowCount).toArray();
              List<Vector> columns =
                  List.of(new LongVector(keys, null), texts, texts, texts, texts);
              return factEncoder.encodeDelta(
                  Map.of(
                      CUSTOMERS,
                      new Batch(catalog.getTable(CUSTOMERS).getColumnTypes(), columns, rowCount)));
            });

    loader.loadBatch(store, Map.of(0, deltas));

    assertThat(loader.getSnapshot(store, 0).getRowCount()).isEqualTo((long) deltaCount * rowCount);
  }

  private static String getText(int index) {
    return index % 11 == 0 ? null : index + PADDING;
  }

  private static Object readValue(TableSnapshot table, int ordinal, int columnIndex) {
    return new ColumnReader(columnIndex, DataType.TEXT)
        .readRange(table, ordinal, 1)
        .getValue(DataType.TEXT, 0);
  }

  private static Batch createRows(int tableId, int start, IntFunction<List<?>> rowFactory) {
    return Batch.fromRows(
        CATALOG.getTable(tableId).getColumnTypes(),
        IntStream.range(start, start + DELTA_ROW_COUNT).mapToObj(rowFactory).toList());
  }

  private Delta encodeRows(int tableId, Batch rows) {
    return encoder.encodeDelta(Map.of(tableId, rows));
  }

  /** Loads one batch, whose deltas are encoded one at a time from their first row index. */
  private void loadDeltas(IntFunction<Delta> deltaFactory) {
    List<Integer> starts =
        IntStream.range(0, ROW_COUNT / DELTA_ROW_COUNT)
            .map(index -> index * DELTA_ROW_COUNT)
            .boxed()
            .toList();
    loader.loadBatch(store, Map.of(0, Lists.transform(starts, deltaFactory::apply)));
  }
}
