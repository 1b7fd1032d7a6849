package dev.cohash.system.sql;

import static java.util.stream.Collectors.joining;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;

/** Seeded tables, parents first, that are loaded in {@code batchCount} transactions. */
record SyntheticSchema(String name, List<SyntheticTable> tables, int batchCount) {
  /** A retailer with guest orders, two child tables on each level and nested dimensions. */
  static SyntheticSchema createRetailSchema(long seed) {
    Random random = new Random(seed);
    SyntheticTable regions =
        new SyntheticTable("regions", 6, random)
            .addKey("region_id", "integer")
            .addChoice("country", "text", 0, "DE", "FR", "US");
    SyntheticTable stores =
        new SyntheticTable("stores", 10, random)
            .addKey("store_id", "integer")
            .addReference(regions, 10, "region_id")
            .addChoice("format", "varchar(12)", 0, "outlet", "flagship", "kiosk")
            .addDouble("floor_area", 10);
    SyntheticTable products =
        new SyntheticTable("products", 20, random)
            .addKey("product_id", "integer")
            .addChoice("category", "text", 10, "Audio", "Garden", "Kitchen", "Toys", "Tools")
            .addChoice("brand", "text", 0, "Acme", "Bolt & Co", "acme_pro", "Zenith 100%")
            .addDecimal("list_price", 0, 4_000, 9_000)
            .addDecimal("unit_cost", 10, 500, 4_500)
            .addChoice("discontinued", "boolean", 10, "true", "false", "false");
    SyntheticTable promotions =
        new SyntheticTable("promotions", 12, random)
            .addKey("promotion_id", "integer")
            .addReference(products, 10, "product_id")
            .addDate("starts_on", 0)
            .addInteger("day_count", "integer", 0, 20, 120)
            .addInteger("percent_off", "smallint", 0, 5, 40);
    SyntheticTable customers =
        new SyntheticTable("customers", 40, random)
            .addKey("customer_id", "bigint")
            .distributeBy("customer_id")
            .addChoice("segment", "text", 10, "consumer", "business", "education")
            .addReference(regions, 10, "region_id")
            .addDate("signup_date", 0)
            .addInteger("loyalty_points", "integer", 15, 0, 60);
    SyntheticTable orders =
        new SyntheticTable("orders", 140, random)
            .addKey("order_id", "bigint")
            .addParentKey(customers, 12, "customer_id")
            .addReference(stores, 25, "store_id")
            .addDate("order_date", 0)
            .addTimestamp("paid_at", 10)
            .addChoice("channel", "text", 0, "web", "web", "store", "app")
            .addDecimal("shipping_fee", 20, 0, 1_500);
    SyntheticTable lineItems =
        new SyntheticTable("line_items", 380, random)
            .addParentKey(orders, 0, "order_id")
            .addKey("line_number", "integer", "order_id")
            .addReference(products, 3, "product_id")
            .addInteger("quantity", "integer", 0, 1, 9)
            .addDecimal("unit_price", 0, 2_500, 9_500)
            .addDecimal("discount", 20, 0, 30);
    SyntheticTable refunds =
        new SyntheticTable("refunds", 45, random)
            .addKey("refund_id", "bigint")
            .addParentKey(orders, 10, "order_id")
            .addChoice("reason", "text", 15, "damaged", "late", "price match")
            .addDecimal("amount", 0, 500, 12_000);
    SyntheticTable tickets =
        new SyntheticTable("tickets", 35, random)
            .addKey("ticket_id", "bigint")
            .addParentKey(customers, 10, "customer_id")
            .addDate("opened_on", 0)
            .addInteger("priority", "smallint", 10, 1, 4);
    return new SyntheticSchema(
        "retail",
        List.of(
            regions, stores, products, promotions, customers, orders, lineItems, refunds, tickets),
        3);
  }

  /** Four levels with text and composite keys, in which a parent key can be partly NULL. */
  static SyntheticSchema createCompositeKeySchema(long seed) {
    Random random = new Random(seed);
    SyntheticTable currencies =
        new SyntheticTable("currencies", 6, random)
            .addKey("code", "varchar(4)")
            .addDouble("rate", 15);
    SyntheticTable tariffs =
        new SyntheticTable("tariffs", 12, random)
            .addReference(currencies, 0, "code")
            .addKey("tier", "smallint", "code")
            .addDecimal("fee", 10, -200, 900);
    SyntheticTable tenants =
        new SyntheticTable("tenants", 14, random)
            .addKey("tenant", "text")
            .distributeBy("tenant")
            .addChoice("plan", "text", 20, "", "free", "Pro", "prö")
            .addReference(currencies, 20, "code");
    SyntheticTable accounts =
        new SyntheticTable("accounts", 40, random)
            .addParentKey(tenants, 0, "tenant")
            .addKey("account_number", "integer", "tenant")
            .addReference(tariffs, 20, "code", "tier")
            .addChoice("active", "boolean", 20, "true", "false");
    SyntheticTable invoices =
        new SyntheticTable("invoices", 110, random)
            .addKey("invoice", "text")
            .addParentKey(accounts, 20, "tenant", "account_number")
            .addDate("issued_on", 10)
            .addDecimal("total", 10, -1_000, 5_000);
    SyntheticTable payments =
        new SyntheticTable("payments", 160, random)
            .addParentKey(invoices, 15, "invoice")
            .addInteger("attempt_count", "smallint", 20, -2, 5)
            .addTimestamp("paid_at", 20)
            .addDouble("score", 20);
    SyntheticTable contacts =
        new SyntheticTable("contacts", 60, random)
            .addParentKey(accounts, 0, "tenant", "account_number")
            .addKey("contact_number", "integer", "tenant", "account_number")
            .addChoice("kind", "varchar(8)", 10, "billing", "legal", "support");
    return new SyntheticSchema(
        "composite",
        List.of(currencies, tariffs, tenants, accounts, invoices, payments, contacts),
        25);
  }

  /** A root hashed on part of its key, no NULL in any partitioned table, and empty tables. */
  static SyntheticSchema createSparseSchema(long seed) {
    Random random = new Random(seed);
    SyntheticTable models =
        new SyntheticTable("models", 8, random)
            .addKey("model_id", "smallint")
            .addChoice("vendor", "text", 0, "a", "b", "c");
    SyntheticTable recalls =
        new SyntheticTable("recalls", 0, random)
            .addKey("recall_id", "integer")
            .addReference(models, 0, "model_id");
    SyntheticTable devices =
        new SyntheticTable("devices", 30, random)
            .addInteger("site", "integer", 0, 1, 9)
            .addKey("slot", "integer", "site")
            .distributeBy("site")
            .addReference(models, 0, "model_id")
            .addDate("installed_on", 0);
    SyntheticTable readings =
        new SyntheticTable("readings", 200, random)
            .addKey("reading_id", "bigint")
            .addParentKey(devices, 0, "site", "slot")
            .addDouble("level", 0)
            .addInteger("error_count", "bigint", 0, 0, 3);
    SyntheticTable alarms =
        new SyntheticTable("alarms", 0, random)
            .addKey("alarm_id", "bigint")
            .addParentKey(readings, 0, "reading_id")
            .addDecimal("cost", 0, 0, 100);
    SyntheticTable repairs =
        new SyntheticTable("repairs", 4, random)
            .addParentKey(devices, 0, "site", "slot")
            .addDecimal("cost", 0, 0, 9_000);
    return new SyntheticSchema(
        "sparse", List.of(models, recalls, devices, readings, alarms, repairs), 1);
  }

  /**
   * Three hierarchies that are hashed on a product, by keys of three widths, and one that is not.
   */
  static SyntheticSchema createMultipleRootSchema(long seed) {
    Random random = new Random(seed);
    SyntheticTable sellers =
        new SyntheticTable("sellers", 6, random)
            .addKey("seller_id", "integer")
            .addChoice("country", "text", 10, "DE", "FR", "US");
    SyntheticTable products =
        new SyntheticTable("products", 30, random)
            .addKey("sku", "integer")
            .distributeBy("sku")
            .addChoice("category", "text", 10, "Audio", "Garden", "Toys");
    SyntheticTable sales =
        new SyntheticTable("sales", 90, random)
            .addKey("sale_id", "bigint")
            .addParentKey(products, 10, "sku")
            .addReference(sellers, 10, "seller_id")
            .addDate("sold_on", 5)
            .addDecimal("amount", 10, 100, 9_000);
    SyntheticTable listings =
        new SyntheticTable("listings", 36, random)
            .addKey("sku", "bigint")
            .distributeBy("sku")
            .declareJoinKey(products, "sku")
            .addInteger("stock", "integer", 10, 0, 9);
    SyntheticTable reviews =
        new SyntheticTable("reviews", 70, random)
            .addKey("review_id", "integer")
            .addParentKey(listings, 10, "sku")
            .declareJoinKey(products, "sku")
            .addInteger("stars", "smallint", 10, 1, 5);
    SyntheticTable offers =
        new SyntheticTable("offers", 80, random)
            .addInteger("sku", "smallint", 10, 1, 40)
            .distributeBy("sku")
            .declareJoinKey(products, "sku")
            .addReference(sellers, 0, "seller_id")
            .addDate("seen_on", 5)
            .addDecimal("price", 10, 100, 9_000);
    SyntheticTable shipments =
        new SyntheticTable("shipments", 60, random)
            .addKey("shipment_id", "integer")
            .distributeBy("shipment_id")
            .addInteger("sku", "integer", 10, 1, 35)
            .declareJoinKey(products, "sku")
            .addInteger("sale_id", "bigint", 10, 1, 100)
            .declareJoinKey(sales, "sale_id")
            .addDouble("weight", 10);
    return new SyntheticSchema(
        "multiple roots",
        List.of(sellers, products, sales, listings, reviews, offers, shipments),
        3);
  }

  boolean hasSplitKeys() {
    return tables.stream().anyMatch(SyntheticTable::hasSplitThreshold);
  }

  /** Returns this schema after making each key with {@code rowCount} children a split key. */
  SyntheticSchema splitKeys(int rowCount) {
    tables.forEach(table -> table.setSplitThreshold(rowCount));
    return new SyntheticSchema(name + " with split keys", tables, batchCount);
  }

  /** Creates and loads the tables; {@code distributed} says whether the database is Cohash. */
  void loadTables(Connection connection, boolean distributed) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      for (String sql : listStatements(distributed)) {
        statement.execute(sql);
      }
    }
  }

  /** Returns the statements that {@link #loadTables} executes. */
  List<String> listStatements(boolean distributed) {
    List<String> statements = new ArrayList<>();
    tables.forEach(table -> statements.add(table.formatDefinition(distributed)));
    Map<SyntheticTable, int[]> batchIndexes = assignBatches();
    for (int batchIndex = 0; batchIndex < batchCount; batchIndex++) {
      statements.add("BEGIN");
      for (SyntheticTable table : tables) {
        String rows = formatBatch(table, batchIndexes.get(table), batchIndex);
        if (!rows.isEmpty()) {
          statements.add("INSERT INTO %s VALUES %s".formatted(table.name, rows));
        }
      }
      statements.add("COMMIT");
    }
    return statements;
  }

  private static String formatBatch(SyntheticTable table, int[] batchIndexes, int batchIndex) {
    return IntStream.range(0, table.rowCount)
        .filter(rowIndex -> batchIndexes[rowIndex] == batchIndex)
        .mapToObj(table::formatRow)
        .collect(joining(", "));
  }

  /** Puts each row in the batch of its latest parent or in a later one. */
  private Map<SyntheticTable, int[]> assignBatches() {
    Random random = new Random(batchCount);
    Map<SyntheticTable, int[]> batchIndexes = new HashMap<>();
    for (SyntheticTable table : tables) {
      int[] indexes = new int[table.rowCount];
      for (int rowIndex = 0; rowIndex < table.rowCount; rowIndex++) {
        int earliest = 0;
        for (SyntheticTable.Reference reference : table.references) {
          int parentRow = reference.parentRows().get(rowIndex);
          earliest = Math.max(earliest, batchIndexes.get(reference.parent())[parentRow]);
        }
        int firstDraw = random.nextInt(batchCount);
        indexes[rowIndex] = Math.max(earliest, Math.min(firstDraw, random.nextInt(batchCount)));
      }
      batchIndexes.put(table, indexes);
    }
    return batchIndexes;
  }

  @Override
  public String toString() {
    return name;
  }
}
