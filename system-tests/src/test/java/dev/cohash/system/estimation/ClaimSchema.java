package dev.cohash.system.estimation;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * The tables of {@link ClaimQueryGenerator}. They have split keys, a NaN, empty tables, keys of
 * several types, and huge values that were replaced or deleted.
 */
final class ClaimSchema {
  static final int PARTITION_COUNT = 24;
  static final int CUSTOMER_COUNT = 150;
  private static final int ORDER_COUNT = 400;
  private static final int PRODUCT_COUNT = 30;
  private static final List<String> TABLES =
      List.of(
          "products (product_id integer PRIMARY KEY, category integer, list_price numeric(8,2)) DISTRIBUTED REPLICATED",
          "overrides (product_id integer PRIMARY KEY, price numeric(8,2)) DISTRIBUTED REPLICATED",
          "calendar (day timestamp PRIMARY KEY, week integer) DISTRIBUTED REPLICATED",
          "accounts (customer_id numeric(12,0) PRIMARY KEY, tier integer) DISTRIBUTED REPLICATED",
          "customers (customer_id integer PRIMARY KEY, segment integer, score double precision) DISTRIBUTED BY (customer_id) WITH (split_threshold = %s)",
          "orders (order_id bigint PRIMARY KEY, customer_id integer, day date, months integer, status text, fee numeric(8,2)) COLOCATE WITH customers (customer_id)",
          "lines (order_id bigint, line_number integer, product_id integer NOT NULL REFERENCES products, quantity bigint, amount numeric(8,2) NOT NULL, weight double precision, PRIMARY KEY (order_id, line_number)) COLOCATE WITH orders (order_id)",
          "refunds (order_id bigint PRIMARY KEY, amount numeric(8,2)) COLOCATE WITH orders (order_id)",
          "visits (day date, product_id integer, duration integer) DISTRIBUTED BY (day)",
          "costs (cost_id integer PRIMARY KEY, product_id integer, unit_cost numeric(8,2)) DISTRIBUTED BY (cost_id)");

  private final SplittableRandom random;

  private ClaimSchema(long seed) {
    random = new SplittableRandom(seed);
  }

  /** Keys are split if {@code seed} is even. */
  static InProcessWarehouse createWarehouse(Path directory, long seed) {
    InProcessWarehouse warehouse =
        new InProcessWarehouse(
            directory,
            PARTITION_COUNT,
            TABLES.stream()
                .map(table -> "CREATE TABLE " + table.replace("%s", seed % 2 == 0 ? "20" : "off"))
                .toList());
    new ClaimSchema(seed).loadTables(warehouse);
    return warehouse;
  }

  private void loadTables(InProcessWarehouse warehouse) {
    int nanCustomer = random.nextInt(CUSTOMER_COUNT);
    warehouse.loadBatch(
        Map.of(
            "products",
            listRows(PRODUCT_COUNT, id -> id + "," + orNull(id % 4) + "," + drawAmount()),
            "calendar",
            listRows(28, day -> "2024-01-%02d,%d".formatted(day + 1, day / 7)),
            "accounts",
            listRows(40, id -> id + "," + id % 3),
            "customers",
            listRows(
                CUSTOMER_COUNT,
                id ->
                    "%d,%s,%s"
                        .formatted(
                            id,
                            orNull(random.nextInt(1 + random.nextInt(6))),
                            id == nanCustomer ? "NaN" : orNull(drawAmount()))),
            "orders",
            listRows(ORDER_COUNT, this::createOrder),
            "lines",
            listRows(2 * ORDER_COUNT, index -> createLine(index, index % 9 == 0)),
            "visits",
            listRows(
                300, _ -> orNull(drawDay()) + "," + drawProduct() + "," + random.nextInt(1, 100)),
            "costs",
            listRows(PRODUCT_COUNT - 3, id -> (100 + id) + "," + id + "," + drawAmount())));
    warehouse.executeStatement("DELETE FROM lines WHERE quantity > 1000");
    warehouse.loadBatch(
        Map.of("lines", listRows(ORDER_COUNT / 9, index -> createLine(18 * index, false))));
    warehouse.executeStatement("DELETE FROM orders WHERE order_id % 17 = 3");
  }

  private String createOrder(int id) {
    return "%d,%s,%s,%s,%s,%s"
        .formatted(
            id,
            orNull(id % 4 == 0 ? id % 8 / 4 : random.nextInt(CUSTOMER_COUNT)),
            orNull(drawDay()),
            orNull(6 * random.nextInt(7)),
            orNull(random.nextInt(8) == 0 ? "returned" : "paid"),
            orNull(random.nextInt(-500, 2000) / 100.0));
  }

  private String createLine(int index, boolean hasPlaceholders) {
    return "%d,%d,%d,%s,%s,%s"
        .formatted(
            index / 2,
            1 + index % 2,
            drawProduct(),
            hasPlaceholders ? Long.MAX_VALUE : orNull(random.nextInt(1, 6)),
            drawAmount(),
            hasPlaceholders ? "3.4e38" : orNull(drawAmount()));
  }

  private int drawProduct() {
    return random.nextInt(1 + random.nextInt(PRODUCT_COUNT));
  }

  private String drawDay() {
    return "2024-01-%02d".formatted(random.nextInt(1, 32));
  }

  private double drawAmount() {
    return random.nextInt(100, 9000) / 100.0;
  }

  private String orNull(Object value) {
    return random.nextInt(15) == 0 ? "" : value.toString();
  }

  private static List<String> listRows(int rowCount, IntFunction<String> rows) {
    return IntStream.range(0, rowCount).mapToObj(rows).toList();
  }
}
