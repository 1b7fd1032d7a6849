package dev.cohash.bench.verify;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The tables of a run, parents first. In SQL text, {@code @} stands for the run's name prefix. */
enum ModelTable {
  REGIONS(
      "region_id, rate", "region_id bigint PRIMARY KEY, rate bigint) DISTRIBUTED REPLICATED", 1),
  ACCOUNTS(
      "tenant, number, region_id, balance",
      """
      tenant text, number bigint, region_id bigint REFERENCES @regions, balance bigint,
        PRIMARY KEY (tenant, number)) DISTRIBUTED BY (tenant, number)""",
      2),
  CONTACTS(
      "tenant, number, contact_index, score",
      """
      tenant text, number bigint, contact_index bigint, score bigint,
        PRIMARY KEY (tenant, number, contact_index)) COLOCATE WITH @accounts (tenant, number) ON DELETE CASCADE""",
      3),
  INVOICES(
      "invoice_id, tenant, number, category, amount",
      """
      invoice_id text PRIMARY KEY, tenant text, number bigint, category text, amount bigint)
        COLOCATE WITH @accounts (tenant, number) ON DELETE CASCADE""",
      1),
  LINES(
      "invoice_id, line_number, quantity",
      """
      invoice_id text, line_number bigint, quantity bigint, PRIMARY KEY (invoice_id, line_number))
        COLOCATE WITH @invoices (invoice_id) ON DELETE CASCADE""",
      2),
  /** Unlike those of ACCOUNTS, its keys can be split. */
  SELLERS(
      "seller_id, rating",
      "seller_id text PRIMARY KEY, rating bigint) DISTRIBUTED BY (seller_id) WITH (split_threshold = 20)",
      1),
  SALES(
      "sale_id, seller_id, amount",
      "sale_id text PRIMARY KEY, seller_id text, amount bigint) COLOCATE WITH @sellers (seller_id) ON DELETE CASCADE",
      1),
  ITEMS(
      "sale_id, item_number, quantity",
      """
      sale_id text, item_number bigint, quantity bigint, PRIMARY KEY (sale_id, item_number))
        COLOCATE WITH @sales (sale_id) ON DELETE CASCADE""",
      2),
  /** Has no primary key, so a batch that is applied twice shows. */
  EVENTS("batch_index, value", "batch_index bigint, value bigint) DISTRIBUTED BY (value)", 0);

  private final String columnList;
  private final String definition;
  private final int keyColumnCount;

  ModelTable(String columnList, String definition, int keyColumnCount) {
    this.columnList = columnList;
    this.definition = definition;
    this.keyColumnCount = keyColumnCount;
  }

  String getName() {
    return "@" + name().toLowerCase(Locale.ROOT);
  }

  String formatDefinition() {
    return "CREATE TABLE IF NOT EXISTS %s (%s".formatted(getName(), definition);
  }

  List<String> getColumnNames() {
    return Arrays.asList(columnList.split(", ", -1));
  }

  /** The primary key is this many leading columns. */
  int getKeyColumnCount() {
    return keyColumnCount;
  }

  @Nullable ModelTable getParent() {
    return switch (this) {
      case CONTACTS, INVOICES -> ACCOUNTS;
      case LINES -> INVOICES;
      case SALES -> SELLERS;
      case ITEMS -> SALES;
      case REGIONS, ACCOUNTS, SELLERS, EVENTS -> null;
    };
  }

  Row getKey(Row row) {
    return row.selectColumns(0, keyColumnCount);
  }

  /** Returns the primary key of the row's parent, or null if it has none. */
  @Nullable Row getParentKey(Row row) {
    Row key =
        switch (this) {
          case CONTACTS -> row.selectColumns(0, 2);
          case INVOICES -> row.selectColumns(1, 3);
          case SALES -> row.selectColumns(1, 2);
          case LINES, ITEMS -> row.selectColumns(0, 1);
          case REGIONS, ACCOUNTS, SELLERS, EVENTS -> null;
        };
    return key == null || key.values().contains(null) ? null : key;
  }
}
