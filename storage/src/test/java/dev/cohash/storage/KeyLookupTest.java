package dev.cohash.storage;

import static dev.cohash.common.type.DataType.INTEGER;
import static dev.cohash.common.type.DataType.TEXT;
import static dev.cohash.storage.TestSchema.CUSTOMERS;
import static dev.cohash.storage.TestSchema.LINES;
import static dev.cohash.storage.TestSchema.ORDERS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.storage.delta.DeltaEncoder;
import dev.cohash.storage.file.Disk;
import dev.cohash.storage.key.KeyLookup;
import dev.cohash.storage.partition.BucketPolicy;
import dev.cohash.storage.partition.PartitionSnapshot;
import dev.cohash.storage.table.TableSnapshot;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Searches for text keys, which block bounds cannot narrow. */
class KeyLookupTest {
  /** With 400,000 absent keys, about ten have the 32-bit hash of one of these. */
  private static final int ORDER_COUNT = 100_000;

  private static final Catalog CATALOG =
      new Catalog(
          1,
          List.of(
              TestSchema.createSingleTable(TEXT).getTable(CUSTOMERS),
              TestSchema.createChild(
                  ORDERS,
                  CUSTOMERS,
                  List.of(0),
                  List.of(1),
                  TestSchema.createColumns(1, TEXT, TEXT)),
              TestSchema.createChild(
                  LINES,
                  ORDERS,
                  List.of(1, 0),
                  List.of(0),
                  TestSchema.createColumns(2, TEXT, INTEGER))),
          List.of());

  private final TestLoader loader = new TestLoader();

  @ParameterizedTest
  @ValueSource(longs = {1, Long.MAX_VALUE})
  void findsExactlyTheLiveRowsWithTheKeys(long minBucketedRowCount, @TempDir Path directory) {
    try (ReplicaStore store =
        new ReplicaStore(directory, new Disk(), new BucketPolicy(minBucketedRowCount))) {
      loadDelta(store, Map.of(CUSTOMERS, createRows(0, 100, id -> List.of("c" + id))), Map.of());
      for (int start = 0; start < ORDER_COUNT; start += ORDER_COUNT / 4) {
        int end = start + ORDER_COUNT / 4;
        loadDelta(
            store,
            Map.of(
                ORDERS,
                createRows(start, end, id -> List.of("o" + id, "c" + id % 100)),
                LINES,
                createRows(2 * start, 2 * end, id -> List.of("o" + id / 2, id % 2L))),
            Map.of());
      }
      loadDelta(store, Map.of(), Map.of(ORDERS, createRows(0, 10, id -> List.of("o" + id))));
      assertLookups(loader.getSnapshot(store, 0));
      store.compactReplicas();
      assertLookups(loader.getSnapshot(store, 0));
    }
  }

  private static void assertLookups(PartitionSnapshot snapshot) {
    TableSnapshot orders = snapshot.getTable(ORDERS);
    TableSnapshot lines = snapshot.getTable(LINES);
    assertThat(orders.getSegment(0).findKeyIndex()).isNotNull();
    assertThat(lines.getSegment(0).findKeyIndex()).isNull();
    assertThat(
            findKeyIndexes(
                orders, List.of(0), createRows(0, 5 * ORDER_COUNT, id -> List.of("o" + id))))
        .isEqualTo(IntStream.range(10, ORDER_COUNT).toArray());
    assertThat(findKeyIndexes(orders, List.of(0), createRows(9, 11, id -> List.of("o" + id))))
        .containsExactly(1);
    assertThat(findKeyIndexes(orders, List.of(1), createRows(5, 6, id -> List.of("c" + id))))
        .hasSize(ORDER_COUNT / 100 - 1);
    assertThat(findKeyIndexes(lines, List.of(0), createRows(9, 12, id -> List.of("o" + id))))
        .containsExactly(1, 1, 2, 2);
    assertThat(
            findKeyIndexes(lines, List.of(1, 0), createRows(0, 3, id -> List.of((long) id, "o77"))))
        .containsExactly(0, 1);
  }

  private static int[] findKeyIndexes(TableSnapshot table, List<Integer> keyColumns, Batch keys) {
    return Arrays.stream(
            new KeyLookup(keys).findRows(table, keyColumns, Integer.MAX_VALUE).keyRowIndexes())
        .sorted()
        .toArray();
  }

  private void loadDelta(
      ReplicaStore store, Map<Integer, Batch> rows, Map<Integer, Batch> deletedKeys) {
    loader.loadBatch(
        store,
        Map.of(0, List.of(new DeltaEncoder(CATALOG).encodeDelta(rows, Set.of(), deletedKeys))));
  }

  private static Batch createRows(int start, int end, IntFunction<List<?>> row) {
    List<DataType> types =
        row.apply(start).stream().map(value -> value instanceof String ? TEXT : INTEGER).toList();
    return Batch.fromRows(types, IntStream.range(start, end).mapToObj(row).toList());
  }
}
