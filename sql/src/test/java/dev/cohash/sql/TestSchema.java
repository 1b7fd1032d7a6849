package dev.cohash.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.google.common.collect.Iterables;
import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.catalog.CatalogChange;
import dev.cohash.common.catalog.RelationName;
import dev.cohash.common.catalog.Role;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.catalog.View;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.plan.QueryPlan;
import dev.cohash.sql.context.BindContext;
import dev.cohash.sql.statement.Statement;
import dev.cohash.sql.syntax.ParsedStatement;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** A catalog that tests extend with DDL, and bind statements against. */
final class TestSchema {
  private final List<Table> tables = new ArrayList<>();
  private final List<View> views = new ArrayList<>();

  TestSchema() {
    executeDdl(
        """
        CREATE TABLE products (product_id integer PRIMARY KEY, name varchar(20), price numeric(8,2))
          DISTRIBUTED REPLICATED;
        CREATE TABLE customers (customer_id bigint PRIMARY KEY, segment text)
          DISTRIBUTED BY (customer_id);
        CREATE TABLE orders (order_id bigint PRIMARY KEY, customer_id bigint, order_date date,
          total numeric(12,2)) COLOCATE WITH customers (customer_id)
        """);
  }

  static ParsedStatement parseStatement(String sql) {
    return Iterables.getOnlyElement(SqlParser.parseStatements(sql));
  }

  BindContext createContext() {
    return new BindContext(
        new Catalog(16, List.copyOf(tables), List.copyOf(views)),
        ZoneOffset.UTC,
        Instant.EPOCH,
        Role.BOOTSTRAP.name(),
        Map.of(),
        List.of());
  }

  Statement bindStatement(String sql) {
    return Binder.bindStatement(parseStatement(sql), createContext());
  }

  QueryPlan bindQuery(String sql) {
    return ((Statement.Query) bindStatement(sql)).plan();
  }

  SqlException catchError(String sql) {
    SqlException error = catchThrowableOfType(SqlException.class, () -> bindStatement(sql));
    assertThat(error).as("the error of %.200s", sql).isNotNull();
    return error;
  }

  Table getTable(String name) {
    return createContext().catalog().findTable(RelationName.createPublic(name)).orElseThrow();
  }

  void addView(View view) {
    views.add(view);
  }

  /** Runs CREATE TABLE and CREATE VIEW statements. */
  void executeDdl(String sql) {
    for (ParsedStatement parsed : SqlParser.parseStatements(sql)) {
      switch (((Statement.ChangeCatalog) Binder.bindStatement(parsed, createContext())).change()) {
        case CatalogChange.CreateTable(Table table, _, _) ->
            tables.add(table.withId(tables.size()));
        case CatalogChange.CreateView(View view, _, _) -> views.add(view);
        default -> throw new IllegalArgumentException("unsupported DDL " + parsed.sql());
      }
    }
  }
}
