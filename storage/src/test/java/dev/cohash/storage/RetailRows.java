package dev.cohash.storage;

import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.catalog.Distribution;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.common.vector.VectorBuilder;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * Generates the rows of one of 4,000 partitions of a retailer, in time order: sparse ascending
 * keys, four lines an order, and skewed customers and products.
 */
final class RetailRows {
  static final int CUSTOMERS = 1;
  static final int ORDERS = 2;
  static final int LINES = 3;
  static final int DAY_COUNT = 1095;
  static final DataType MONEY = DataType.createNumeric(12, 2);

  static final Catalog CATALOG =
      new Catalog(
          4000,
          List.of(
              new Table(
                  CUSTOMERS,
                  "customers",
                  TestSchema.createColumns(3, DataType.BIGINT, DataType.TEXT, DataType.TEXT),
                  List.of(0),
                  List.of(),
                  new Distribution.Hashed(List.of(0))),
              TestSchema.createChild(
                  ORDERS,
                  CUSTOMERS,
                  List.of(0),
                  List.of(1),
                  TestSchema.createColumns(
                      1,
                      DataType.BIGINT,
                      DataType.BIGINT,
                      DataType.DATE,
                      DataType.TEXT,
                      DataType.INTEGER)),
              TestSchema.createChild(
                  LINES,
                  ORDERS,
                  List.of(0, 1),
                  List.of(0),
                  TestSchema.createColumns(
                      7,
                      DataType.BIGINT,
                      DataType.INTEGER,
                      DataType.INTEGER,
                      DataType.INTEGER,
                      MONEY,
                      MONEY,
                      DataType.DOUBLE))),
          List.of());

  private static final int ORDERS_PER_CUSTOMER = 20;
  private static final int KEY_STRIDE = 4000;

  private final SplittableRandom random;
  private final long totalOrderCount;
  private final Map<Integer, List<VectorBuilder>> builders = new HashMap<>();
  private long orderCount;
  private long customerCount;

  RetailRows(long seed, long totalOrderCount) {
    this.random = new SplittableRandom(seed);
    this.totalOrderCount = totalOrderCount;
  }

  /** Returns the next orders with their lines and new customers, by table id. */
  Map<Integer, Batch> generateOrders(int count) {
    CATALOG
        .tables()
        .forEach(
            table ->
                builders.put(
                    table.id(), table.getColumnTypes().stream().map(VectorBuilder::new).toList()));
    for (int index = 0; index < count; index++) {
      if (orderCount % ORDERS_PER_CUSTOMER == 0) {
        appendRow(
            CUSTOMERS,
            createKey(customerCount++),
            "segment " + random.nextInt(5),
            "region " + random.nextInt(50));
      }
      long orderId = createKey(orderCount);
      Long customerId =
          random.nextInt(50) == 0
              ? null
              : createKey((long) (customerCount * Math.pow(random.nextDouble(), 1.5)));
      appendRow(
          ORDERS,
          orderId,
          customerId,
          orderCount++ * DAY_COUNT / totalOrderCount,
          "channel " + random.nextInt(4),
          random.nextLong(1000));
      for (long line = 1, lineCount = random.nextInt(1, 8); line <= lineCount; line++) {
        long productId = (long) Math.pow(100_000, random.nextDouble());
        appendRow(
            LINES,
            orderId,
            line,
            productId,
            random.nextLong(1, 11),
            productId * 7919 % 50_000,
            random.nextLong(31),
            random.nextInt(5000) / 100.0);
      }
    }
    Map<Integer, Batch> batches = new HashMap<>();
    builders.forEach(
        (tableId, columns) ->
            batches.put(
                tableId,
                new Batch(
                    CATALOG.getTable(tableId).getColumnTypes(),
                    columns.stream().map(VectorBuilder::build).toList(),
                    columns.getFirst().getRowCount())));
    builders.clear();
    return batches;
  }

  private static long createKey(long sequenceNumber) {
    return sequenceNumber * KEY_STRIDE + new SplittableRandom(sequenceNumber).nextInt(KEY_STRIDE);
  }

  private void appendRow(int tableId, Object... values) {
    for (int columnIndex = 0; columnIndex < values.length; columnIndex++) {
      VectorBuilder column = builders.get(tableId).get(columnIndex);
      if (values[columnIndex] instanceof Long encoded) {
        column.appendLong(encoded);
      } else {
        column.appendValue(values[columnIndex]);
      }
    }
  }
}
