package dev.cohash.engine;

import static dev.cohash.common.manifest.PartitionEntry.REPLICATED_PARTITION_INDEX;

import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.catalog.Column;
import dev.cohash.common.catalog.Distribution;
import dev.cohash.common.catalog.ForeignKey;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.storage.delta.DeltaEncoder;
import dev.cohash.storage.partition.PartitionSnapshot;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Random retail rows, both in a replica store and as lists for the reference executor. */
final class TestDatabase implements AutoCloseable {
  static final Table PRODUCTS =
      new Table(
          1,
          "products",
          List.of(
              new Column("product_id", DataType.INTEGER, false),
              new Column("label", DataType.TEXT, true),
              new Column("amount", DataType.createNumeric(12, 2), true)),
          List.of(0),
          List.of(),
          new Distribution.Replicated());
  static final Table CUSTOMERS =
      new Table(
          2,
          "customers",
          List.of(
              new Column("customer_id", DataType.TEXT, false),
              new Column("label", DataType.TEXT, true),
              new Column("score", DataType.DOUBLE, true)),
          List.of(0),
          List.of(),
          new Distribution.Hashed(List.of(0)));
  static final Table ORDERS =
      createChildTable(
          3,
          "orders",
          List.of(0),
          new ForeignKey(List.of(1), CUSTOMERS.id()),
          new Column("order_id", DataType.BIGINT, false),
          new Column("customer_id", DataType.TEXT, true),
          new Column("order_date", DataType.DATE, false),
          new Column("product_id", DataType.INTEGER, true));
  static final Table LINES =
      createChildTable(
          4,
          "lines",
          List.of(0, 1),
          new ForeignKey(List.of(0), ORDERS.id()),
          new Column("order_id", DataType.BIGINT, false),
          new Column("line_number", DataType.INTEGER, false),
          new Column("product_id", DataType.INTEGER, false),
          new Column("amount", DataType.createNumeric(12, 2), true),
          new Column("large_integer", DataType.BIGINT, true),
          new Column("wide_numeric", DataType.createNumeric(30, 2), true),
          new Column("note", DataType.TEXT, true));
  static final List<Table> TABLES = List.of(PRODUCTS, CUSTOMERS, ORDERS, LINES);

  private static final int PRODUCT_COUNT = 300;

  private final Random random = new Random(1);
  private final TestStore store;
  private final DeltaEncoder encoder = new DeltaEncoder(new Catalog(16, TABLES, List.of()));

  private final Map<List<Integer>, List<List<@Nullable Object>>> rowsByPartitionAndTable =
      new HashMap<>();

  private long nextOrderId;

  TestDatabase(Path directory) {
    store = new TestStore(directory);
    List<List<@Nullable Object>> products = new ArrayList<>();
    for (long productId = 0; productId < PRODUCT_COUNT; productId++) {
      products.add(Arrays.asList(productId, createLabel(7), createAmount()));
    }
    loadRows(REPLICATED_PARTITION_INDEX, Map.of(PRODUCTS, products));
  }

  /** Adds products whose label is their id. */
  void loadProducts(long firstId, int count) {
    loadRows(
        REPLICATED_PARTITION_INDEX,
        Map.of(
            PRODUCTS,
            LongStream.range(firstId, firstId + count)
                .mapToObj(id -> Arrays.<@Nullable Object>asList(id, Long.toString(id), null))
                .toList()));
  }

  /** Loads a batch whose orders and lines may refer to rows of earlier batches. */
  void loadBatch(int partitionIndex, int orderCount) {
    List<List<@Nullable Object>> customers = new ArrayList<>();
    int customerCount = getRows(partitionIndex, CUSTOMERS.id()).size();
    for (int index = 0; index <= orderCount / 4; index++) {
      Double score = random.nextInt(9) == 0 ? null : (random.nextInt(40) - 20) / 4.0;
      customers.add(Arrays.asList(partitionIndex + "-" + customerCount++, createLabel(4), score));
    }
    List<List<@Nullable Object>> orders = new ArrayList<>();
    List<List<@Nullable Object>> lines = new ArrayList<>();
    for (int index = 0; index < orderCount; index++) {
      nextOrderId += 1 + random.nextInt(5000);
      orders.add(
          Arrays.asList(
              nextOrderId,
              random.nextInt(20) == 0 ? null : partitionIndex + "-" + random.nextInt(customerCount),
              LocalDate.of(2024, 1, 1).plusDays(random.nextInt(100)),
              random.nextInt(9) == 0 ? null : (long) random.nextInt(2 * PRODUCT_COUNT)));
      for (long lineNumber = random.nextInt(6); lineNumber > 0; lineNumber--) {
        lines.add(createLine(nextOrderId, lineNumber));
      }
    }
    for (List<@Nullable Object> earlierOrder : getRows(partitionIndex, ORDERS.id())) {
      if (partitionIndex % 2 == 1 && random.nextInt(10) == 0) {
        lines.add(createLine(earlierOrder.getFirst(), 100 + store.getLoadVersion()));
      }
    }
    loadRows(partitionIndex, Map.of(CUSTOMERS, customers, ORDERS, orders, LINES, lines));
  }

  /** Deletes a random tenth of the orders, with their lines. */
  void deleteOrders(int partitionIndex) {
    Set<List<@Nullable Object>> keys = new LinkedHashSet<>();
    for (List<@Nullable Object> order : getRows(partitionIndex, ORDERS.id())) {
      if (random.nextInt(10) == 0) {
        keys.add(order.subList(0, 1));
      }
    }
    for (Table table : List.of(ORDERS, LINES)) {
      getRows(partitionIndex, table.id()).removeIf(row -> keys.contains(row.subList(0, 1)));
    }
    Batch deletedKeys = Batch.fromRows(List.of(DataType.BIGINT), List.copyOf(keys));
    store.applyDelta(
        partitionIndex, encoder.encodeDelta(Map.of(), Set.of(), Map.of(ORDERS.id(), deletedKeys)));
  }

  PartitionSnapshot getSnapshot(int partitionIndex) {
    return store.getSnapshot(partitionIndex);
  }

  List<List<@Nullable Object>> getRows(int partitionIndex, int tableId) {
    int holderIndex = tableId == PRODUCTS.id() ? REPLICATED_PARTITION_INDEX : partitionIndex;
    return rowsByPartitionAndTable.computeIfAbsent(
        List.of(holderIndex, tableId), _ -> new ArrayList<>());
  }

  @Override
  public void close() {
    store.close();
  }

  private static Table createChildTable(
      int id, String name, List<Integer> primaryKey, ForeignKey parentKey, Column... columns) {
    return new Table(
        id,
        name,
        List.of(columns),
        primaryKey,
        List.of(parentKey),
        new Distribution.Colocated(parentKey));
  }

  private List<@Nullable Object> createLine(@Nullable Object orderId, long lineNumber) {
    long largeInteger =
        random.nextInt(5) == 0 ? Long.MIN_VALUE + random.nextInt(3) : random.nextLong() >> 1;
    BigDecimal wideNumeric = BigDecimal.valueOf(largeInteger, 2);
    return Arrays.asList(
        orderId,
        lineNumber,
        (long) random.nextInt(1 + random.nextInt(PRODUCT_COUNT)),
        createAmount(),
        random.nextInt(9) == 0 ? null : largeInteger,
        random.nextInt(2000) == 0 ? wideNumeric.multiply(BigDecimal.TEN) : wideNumeric,
        createLabel(20_000));
  }

  private @Nullable String createLabel(int distinctCount) {
    return random.nextInt(9) == 0 ? null : "label é " + random.nextInt(distinctCount);
  }

  private @Nullable BigDecimal createAmount() {
    return random.nextInt(9) == 0 ? null : BigDecimal.valueOf(random.nextInt(400) - 100, 2);
  }

  private void loadRows(int partitionIndex, Map<Table, List<List<@Nullable Object>>> rowsByTable) {
    Map<Integer, Batch> batches = new HashMap<>();
    rowsByTable.forEach(
        (table, rows) -> {
          batches.put(table.id(), Batch.fromRows(table.getColumnTypes(), rows));
          getRows(partitionIndex, table.id()).addAll(rows);
        });
    store.applyDelta(partitionIndex, encoder.encodeDelta(batches));
  }
}
