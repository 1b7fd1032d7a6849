package dev.cohash.bench.verify;

import static dev.cohash.bench.verify.ModelTable.ACCOUNTS;
import static dev.cohash.bench.verify.ModelTable.CONTACTS;
import static dev.cohash.bench.verify.ModelTable.EVENTS;
import static dev.cohash.bench.verify.ModelTable.INVOICES;
import static dev.cohash.bench.verify.ModelTable.ITEMS;
import static dev.cohash.bench.verify.ModelTable.LINES;
import static dev.cohash.bench.verify.ModelTable.REGIONS;
import static dev.cohash.bench.verify.ModelTable.SALES;
import static dev.cohash.bench.verify.ModelTable.SELLERS;
import static java.util.stream.Collectors.joining;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A query, as SQL and as a function of the model. Each returns a count and a sum per group.
 *
 * @param grouping null for a query without GROUP BY, whose one group is {@link #ALL_ROWS}
 * @param minRowCount the bound of the HAVING clause; 0 if there is none
 * @param classifier maps a row of {@code table} to its group and value, or null to omit it
 */
record ModelQuery(
    String name,
    @Nullable String grouping,
    String value,
    String source,
    long minRowCount,
    ModelTable table,
    BiFunction<Model, Row, @Nullable Fact> classifier) {
  static final String ALL_ROWS = "all";

  record Fact(String groupKey, long value) {}

  /** {@code total} is null if {@code rowCount} is 0. */
  record Aggregate(long rowCount, @Nullable Long total) {}

  static final ModelQuery EVENT_TOTAL =
      new ModelQuery(
          "event_total",
          null,
          "value",
          "@events",
          0,
          EVENTS,
          (_, row) -> new Fact(ALL_ROWS, row.getLastValue()));

  static final ModelQuery LINES_BY_CATEGORY =
      new ModelQuery(
          "lines_by_category",
          "category",
          "quantity",
          "@lines JOIN @invoices USING (invoice_id)",
          0,
          LINES,
          (model, row) -> new Fact(getParent(model, LINES, row).getText(3), row.getLastValue()));

  static final ModelQuery FREQUENT_CATEGORIES =
      new ModelQuery(
          "frequent_categories",
          "category",
          "amount",
          "@invoices",
          100,
          INVOICES,
          (_, row) -> new Fact(row.getText(3), row.getLastValue()));

  /** The queries that clients send during the faults. */
  static final List<ModelQuery> ANALYSES =
      List.of(
          EVENT_TOTAL,
          LINES_BY_CATEGORY,
          FREQUENT_CATEGORIES,
          new ModelQuery(
              "balance_by_region",
              "region_id",
              "balance * rate",
              "@accounts JOIN @regions USING (region_id)",
              0,
              ACCOUNTS,
              ModelQuery::classifyBalance),
          new ModelQuery(
              "contacts_by_tenant",
              "tenant",
              "score + balance",
              "@contacts JOIN @accounts USING (tenant, number)",
              0,
              CONTACTS,
              (model, row) ->
                  new Fact(
                      row.getText(0),
                      row.getLastValue() + getParent(model, CONTACTS, row).getLastValue())),
          new ModelQuery(
              "invoices_by_tenant",
              "coalesce(a.tenant, 'guest')",
              "amount",
              "@invoices i LEFT JOIN @accounts a ON (a.tenant, a.number) = (i.tenant, i.number)",
              0,
              INVOICES,
              (_, row) ->
                  new Fact(Objects.toString(row.values().get(1), "guest"), row.getLastValue())),
          new ModelQuery(
              "busy_sellers",
              "seller_id",
              "amount * rating",
              "@sales JOIN @sellers USING (seller_id)",
              15,
              SALES,
              (model, row) ->
                  new Fact(
                      row.getText(1),
                      row.getLastValue() * getParent(model, SALES, row).getLastValue())),
          new ModelQuery(
              "seller_total",
              null,
              "rating",
              "@sellers",
              0,
              SELLERS,
              (_, row) -> new Fact(ALL_ROWS, row.getLastValue())),
          new ModelQuery(
              "items_by_rating",
              "rating % 3",
              "quantity",
              "@items JOIN @sales USING (sale_id) JOIN @sellers USING (seller_id)",
              0,
              ITEMS,
              ModelQuery::classifyItem),
          new ModelQuery(
              "hot_lines",
              null,
              "quantity",
              "@lines WHERE invoice_id LIKE 'hot%'",
              0,
              LINES,
              (_, row) ->
                  row.getText(0).startsWith("hot")
                      ? new Fact(ALL_ROWS, row.getLastValue())
                      : null));

  /** For each table, a query with one group for each distinct row. */
  static final List<ModelQuery> DUMPS =
      Arrays.stream(ModelTable.values()).map(ModelQuery::createDump).toList();

  String formatSql() {
    return "SELECT %s AS group_key, count(*) AS row_count, sum(%s) AS total FROM %s%s%s"
        .formatted(
            grouping == null ? "'" + ALL_ROWS + "'" : grouping,
            value,
            source,
            grouping == null ? "" : " GROUP BY 1",
            minRowCount == 0 ? "" : " HAVING count(*) >= " + minRowCount);
  }

  /** Returns the aggregates of all groups, including those that fail the HAVING clause. */
  Map<String, Aggregate> aggregateGroups(Model model) {
    Map<String, Aggregate> groups = new HashMap<>();
    for (Row row : model.getRows(table)) {
      Fact fact = classifier.apply(model, row);
      if (fact != null) {
        groups.merge(
            fact.groupKey(),
            new Aggregate(1, fact.value()),
            (sum, _) ->
                new Aggregate(
                    sum.rowCount() + 1, Objects.requireNonNull(sum.total()) + fact.value()));
      }
    }
    if (grouping == null) {
      groups.putIfAbsent(ALL_ROWS, new Aggregate(0, null));
    }
    return groups;
  }

  private static ModelQuery createDump(ModelTable table) {
    return new ModelQuery(
        "dump_" + table.getName().substring(1),
        "concat_ws('|', %s)".formatted(String.join(", ", table.getColumnNames())),
        table.getColumnNames().getLast(),
        table.getName(),
        0,
        table,
        (_, row) ->
            new Fact(
                row.values().stream()
                    .flatMap(Stream::ofNullable)
                    .map(Object::toString)
                    .collect(joining("|")),
                row.getLastValue()));
  }

  private static Fact classifyBalance(Model model, Row account) {
    Row region = Objects.requireNonNull(model.findRow(REGIONS, account.selectColumns(2, 3)));
    return new Fact(account.getText(2), account.getLastValue() * region.getLastValue());
  }

  private static Fact classifyItem(Model model, Row item) {
    Row seller = getParent(model, SALES, getParent(model, ITEMS, item));
    return new Fact(String.valueOf(seller.getLastValue() % 3), item.getLastValue());
  }

  private static Row getParent(Model model, ModelTable table, Row row) {
    return Objects.requireNonNull(
        model.findRow(Objects.requireNonNull(table.getParent()), table.getParentKey(row)));
  }
}
