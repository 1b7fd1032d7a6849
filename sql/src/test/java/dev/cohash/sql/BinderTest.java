package dev.cohash.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import dev.cohash.common.catalog.Column;
import dev.cohash.common.catalog.RelationName;
import dev.cohash.common.catalog.View;
import dev.cohash.common.codec.Cbor;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.load.ColumnDefaults;
import dev.cohash.common.load.ConflictAction;
import dev.cohash.common.load.CopyOptions;
import dev.cohash.common.plan.ColumnRole;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.QueryPlan;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.type.DataType;
import dev.cohash.common.type.TypeKind;
import dev.cohash.sql.statement.Statement;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Tests what a comparison of results with PostgreSQL cannot show; system-tests has those. */
final class BinderTest {
  private final TestSchema schema = new TestSchema();

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      quoteCharacter = '`',
      textBlock =
          """
          SELECT * FROM orders WHERE order_date >= $1 AND total < $2 LIMIT $3 => [date, numeric, bigint]
          SELECT $2, $1 + 1 => [integer, text]
          SELECT $1 UNION SELECT $2 UNION SELECT 'xy'::char(5) => [text, text]
          SELECT $1 UNION SELECT NULL UNION SELECT 'xy'::char(5) => [text]
          SELECT 'ab' UNION SELECT $1 UNION SELECT 'xy'::char(5) UNION SELECT $2 => [text, text]
          SELECT $1 UNION SELECT total FROM orders UNION SELECT 1 FROM orders WHERE order_id = $1 => [numeric]
          SELECT 1.5 UNION SELECT 1 UNION SELECT $1 UNION SELECT 1 FROM orders WHERE order_id = $1 => [numeric]
          SELECT 1 FROM orders WHERE $1 IS NULL OR order_id = ANY ($2) OR total = $1 => [numeric, bigint[]]
          SELECT date_trunc($1, order_date), round(total, $2) FROM orders => [text, integer]
          SELECT percentile_cont($1) WITHIN GROUP (ORDER BY total) FROM orders => [double precision]
          SELECT sum(total) OVER (ROWS $1 PRECEDING) FROM orders WHERE $2 => [bigint, boolean]
          SELECT * FROM generate_series($1, $2, interval '1 month') => [timestamp with time zone, timestamp with time zone]
          SELECT $1::regclass, $2::date - $3::int => [text, date, integer]
          SELECT CASE WHEN total > 0 THEN $1::timestamp WHEN order_date < $1 THEN order_date END FROM orders => [timestamp without time zone]
          SELECT date_trunc($1, order_date), grouping(date_trunc($1, order_date)) FROM orders GROUP BY ROLLUP (1) => [text]
          SELECT array_agg(DISTINCT order_id / $1 ORDER BY order_id / $1) FROM orders GROUP BY ROLLUP (total) => [bigint]
          INSERT INTO products VALUES ($1, $2, $3) => [integer, character varying, numeric]
          INSERT INTO orders (order_id, order_date) SELECT $1, $2 => [bigint, date]
          INSERT INTO orders (order_id, customer_id) VALUES ($1, $1) => [bigint]
          INSERT INTO orders (order_id, total) VALUES (1, $1), ($1, DEFAULT) => [numeric]
          INSERT INTO orders (order_id, total) VALUES ($1, 1), (2, $1 + 0.5) => [bigint]
          UPDATE orders SET total = $1 WHERE customer_id = $1 => [bigint]
          """)
  void infersParameterTypes(String sql, String expectedTypes) {
    StatementDescription description =
        Binder.describeStatement(TestSchema.parseStatement(sql), schema.createContext(), List.of());
    assertThat(description.parameterTypes()).hasToString(expectedTypes);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO orders (order_id, total) VALUES ($1, $1)",
        "INSERT INTO orders (order_id, total) SELECT $1, $1",
        "UPDATE orders SET customer_id = $1, total = $1",
        "UPDATE labels SET code = $1, title = $1",
        "INSERT INTO labels VALUES (1, $1, $1)",
        "INSERT INTO orders (order_id) VALUES (1) ON CONFLICT (order_id) DO UPDATE SET customer_id = $1, total = $1"
      })
  void refusesOneParameterForColumnsOfDifferentTypes(String sql) {
    schema.executeDdl("CREATE TABLE labels (id integer PRIMARY KEY, code char(5), title text)");
    assertThatThrownBy(
            () ->
                Binder.describeStatement(
                    TestSchema.parseStatement(sql), schema.createContext(), List.of()))
        .hasMessage("inconsistent types deduced for parameter $1");
  }

  @Test
  void keepsRelationsOfFormat3ViewWhoseTablesHaveSystemNames() {
    schema.executeDdl(
        "CREATE TABLE pg_auth_members (id integer); CREATE TABLE pg_default_acl (code integer)");
    // Format 3 has pg_catalog.pg_auth_members, but no pg_catalog.pg_default_acl.
    String query =
        """
        SELECT id FROM public.pg_auth_members own, pg_auth_members builtin, pg_default_acl
        WHERE builtin.admin_option AND code = id""";
    Map<String, Object> stored =
        Map.ofEntries(
            Map.entry("name", "stored"),
            Map.entry("columns", List.of(new Column("id", DataType.INTEGER, true))),
            Map.entry("querySql", query),
            Map.entry("dependencyColumnCounts", Map.of("pg_auth_members", 1, "pg_default_acl", 1)));
    schema.addView(Cbor.decodeValue(Cbor.encodeValue(stored), View.class));

    assertThat(schema.bindQuery("SELECT * FROM stored").root().getOutputs())
        .extracting(Variable::name)
        .containsExactly("id");
  }

  @Test
  void keepsColumnTypesOfViewFromEarlierRelease() {
    DataType charType = new DataType(TypeKind.CHAR, DataType.UNSPECIFIED, 0, null);
    schema.addView(
        new View(
            0,
            RelationName.createPublic("stored"),
            List.of(
                new Column("day", DataType.TIMESTAMP, true), new Column("code", charType, true)),
            """
            SELECT nullif(date '2024-01-02', timestamp '2024-01-01'), code
            FROM (SELECT 'a' AS code UNION SELECT 'b' UNION SELECT 'c'::char(3)) AS codes
            """,
            List.of(),
            List.of(),
            null,
            List.of(),
            true,
            null));
    assertThat(schema.bindQuery("SELECT * FROM stored").root().getOutputs())
        .extracting(Variable::type)
        .containsExactly(DataType.TIMESTAMP, DataType.PADDED_CHAR);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT CASE WHEN product_id > 0 THEN # END FROM products",
        "SELECT greatest(#, NULL) FROM products",
        "SELECT # FROM products UNION ALL SELECT NULL",
        "SELECT NULL EXCEPT SELECT # FROM products",
        "SELECT item FROM products, LATERAL (VALUES (#), (NULL)) AS items (item)",
        "SELECT unnest(ARRAY[#]) FROM products",
        "SELECT (ARRAY[#, NULL])[1] FROM products",
        "SELECT (ARRAY[#] || #)[1] FROM products",
        "SELECT (array_remove(ARRAY[#], NULL))[1] FROM products",
        "SELECT (array_agg(#))[1] FROM products",
        "SELECT lag(#) OVER () FROM products",
        "SELECT first_value(#) OVER () FROM products",
        "SELECT mode() WITHIN GROUP (ORDER BY #) FROM products",
        "SELECT (percentile_disc(ARRAY[0.5]) WITHIN GROUP (ORDER BY #))[1] FROM products"
      })
  void createsComputedColumnWithoutModifier(String query) {
    assertThat(bindCreatedType(query.replace("#", "price"))).isEqualTo(DataType.NUMERIC);
    assertThat(bindCreatedType(query.replace("#", "name"))).hasToString("character varying");
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      textBlock =
          """
          coalesce(price, price) => numeric(8,2)
          nullif(price, 1) => numeric(8,2)
          coalesce(price, NULL)::numeric(8,2) => numeric(8,2)
          (ARRAY[name])[1] => character varying(20)
          nullif(name, name) => character varying
          """)
  void keepsModifierWherePostgresDoes(String value, String expectedType) {
    assertThat(bindCreatedType("SELECT %s FROM products".formatted(value)))
        .hasToString(expectedType);
  }

  private DataType bindCreatedType(String query) {
    Statement statement = schema.bindStatement("CREATE TABLE created AS " + query);
    return ((Statement.CreateTableAs) statement).source().root().getOutputs().getFirst().type();
  }

  @Test
  void replacesViewWhoseModifierAnEarlierReleaseDerived() {
    List<Column> columns = List.of(new Column("price", DataType.createNumeric(8, 2), true));
    String query = "SELECT price FROM products UNION SELECT NULL";
    RelationName products = RelationName.createPublic("products");
    List<View.Dependency> dependencies =
        List.of(
            new View.Dependency(
                products, true, products, schema.getTable("products").columns().size()));
    schema.addView(
        new View(
            0,
            RelationName.createPublic("computed"),
            columns,
            query,
            dependencies,
            List.of(),
            null,
            List.of(),
            true,
            null));
    schema.addView(
        new View(
            0,
            RelationName.createPublic("declared"),
            columns,
            "SELECT price FROM products",
            dependencies,
            List.of(),
            null,
            List.of(),
            true,
            null));
    assertThat(schema.bindStatement("CREATE OR REPLACE VIEW computed AS " + query))
        .isInstanceOf(Statement.ChangeCatalog.class);
    assertThatThrownBy(() -> schema.bindStatement("CREATE OR REPLACE VIEW declared AS " + query))
        .hasMessageContaining("change the type of view column");
  }

  @Test
  void describesResultWithInferredTypes() {
    StatementDescription description =
        Binder.describeStatement(
            TestSchema.parseStatement("SELECT $1 FROM orders WHERE order_id = $1"),
            schema.createContext(),
            List.of());
    assertThat(((Statement.Query) description.statement()).plan().root().getOutputs())
        .extracting(Variable::type)
        .containsExactly(DataType.BIGINT);
  }

  @Test
  void namesColumnsAsPostgresDoes() {
    QueryPlan plan =
        schema.bindQuery(
            """
        SELECT 1::bigint, total::text, -total, CASE WHEN true THEN 1 END,
          CASE WHEN true THEN 1 ELSE total END, (SELECT 1 AS one), EXISTS (SELECT 1), trim(' a'),
          extract(year FROM order_date), now() AT TIME ZONE 'UTC', 1 AS Order, 2 "Mixed ""Case"" Name"
        FROM orders
        """);
    assertThat(plan.columns())
        .extracting(QueryPlan.OutputColumn::name)
        .containsExactly(
            "int8",
            "total",
            "?column?",
            "case",
            "total",
            "one",
            "exists",
            "btrim",
            "extract",
            "timezone",
            "order",
            "Mixed \"Case\" Name");
  }

  @Test
  void keepsDeclaredParameterTypes() {
    StatementDescription description =
        Binder.describeStatement(
            TestSchema.parseStatement("SELECT $1 + $2"),
            schema.createContext(),
            Arrays.asList(null, DataType.DOUBLE));
    assertThat(description.parameterTypes()).containsExactly(DataType.DOUBLE, DataType.DOUBLE);
    assertThat(schema.catchError("SELECT $1").getSqlState())
        .isEqualTo(SqlState.UNDEFINED_PARAMETER);
  }

  @Test
  void keepsNumericScalesFixed() {
    Statement statement =
        Binder.bindStatement(
            TestSchema.parseStatement(
                """
                SELECT total * (1 - $1), total + '0.125', total::numeric, order_id::numeric,
                  CASE WHEN total > 1 THEN total ELSE 0 END, coalesce(NULL, total),
                  round(total / 3, 1 + 3), total / 3
                FROM orders
                """),
            schema.createContext(),
            List.of(new Literal(DataType.NUMERIC, new BigDecimal("0.1"))));
    assertThat(((Statement.Query) statement).plan().root().getOutputs())
        .extracting(output -> output.type().scale())
        .containsExactly(3, 3, 2, 0, 2, 2, 4, DataType.UNSPECIFIED);
  }

  @Test
  void marksColumnsThatDependOnAggregates() {
    QueryPlan plan =
        schema.bindQuery(
            """
            WITH totals AS (SELECT customer_id, avg(total) AS mean FROM orders GROUP BY 1)
            SELECT customer_id, mean + 1, rank() OVER (ORDER BY customer_id),
              (SELECT max(price) FROM products), (SELECT price FROM products LIMIT 1)
            FROM totals UNION ALL SELECT 1, 2, 3, 4, 5
            """);
    assertThat(plan.columns())
        .extracting(QueryPlan.OutputColumn::dependsOnAggregate)
        .containsExactly(false, true, true, true, false);
  }

  @Test
  void labelsOnlyQueriesOfUserTables() {
    schema.executeDdl("CREATE VIEW recent AS SELECT * FROM orders");
    assertThat(schema.bindQuery("SELECT 1 WHERE EXISTS (TABLE recent)").readsUserTable()).isTrue();
    assertThat(schema.bindQuery("SELECT 'orders'::regclass FROM pg_class").readsUserTable())
        .isFalse();
  }

  @Test
  void bindsRoleFunctions() {
    QueryPlan plan =
        schema.bindQuery(
            """
            SELECT order_date, cohash_answer(), cohash_low(sum(total)) AS low,
              cohash_high(sum(total)), cohash_load_version()
            FROM orders GROUP BY 1, 2, cohash_load_version() ORDER BY sum(total)
            """);
    assertThat(plan.columns())
        .extracting(QueryPlan.OutputColumn::name, QueryPlan.OutputColumn::role)
        .containsExactly(
            tuple("order_date", ColumnRole.VALUE),
            tuple("cohash_answer", ColumnRole.ANSWER),
            tuple("low", ColumnRole.LOW),
            tuple("cohash_high", ColumnRole.HIGH),
            tuple("cohash_load_version", ColumnRole.LOAD_VERSION));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT cohash_low(sum(total)) + 1 FROM orders",
        "SELECT cohash_low(sum(total)) AS low FROM orders ORDER BY low",
        "SELECT * FROM (SELECT cohash_answer() FROM orders) t",
        "SELECT cohash_answer() FROM orders UNION SELECT 'x'",
        "SELECT 1 FROM orders WHERE cohash_status() = 'present'",
        "SELECT 'exact' IN (SELECT cohash_answer() FROM orders)",
        "INSERT INTO customers SELECT 1, cohash_answer() FROM orders",
        "CREATE VIEW v AS SELECT cohash_answer() FROM orders",
      })
  void refusesRoleFunctionsOutsideResult(String sql) {
    assertThat(schema.catchError(sql).getSqlState()).isEqualTo(SqlState.FEATURE_NOT_SUPPORTED);
  }

  @Test
  void suggestsSimilarNames() {
    assertThat(schema.catchError("SELECT totl FROM orders").getHint()).contains("\"total\"");
    assertThat(schema.catchError("SELECT * FROM \"Orders\"").getHint()).contains("\"orders\"");
    assertThat(schema.catchError("SELECT weight FROM orders").getHint()).isNull();
  }

  @Test
  void readsStoredRowsOnlyForPartialUpsert() {
    String upsert =
        "INSERT INTO products VALUES (1, 'a', 2) ON CONFLICT (product_id) DO UPDATE SET ";
    Statement.Insert whole =
        (Statement.Insert)
            schema.bindStatement(upsert + "name = excluded.name, price = excluded.price");
    Statement.Insert partial =
        (Statement.Insert) schema.bindStatement(upsert + "price = excluded.price");
    assertThat(List.of(whole, partial))
        .extracting(Statement.Insert::onConflict, insert -> insert.source().readsUserTable())
        .containsExactly(tuple(ConflictAction.REPLACE, false), tuple(ConflictAction.REPLACE, true));
    assertThat(partial.source().root().getOutputs())
        .extracting(Variable::type)
        .isEqualTo(schema.getTable("products").getColumnTypes());
  }

  @Test
  void bindsCopyOptions() {
    Statement expected =
        new Statement.CopyFrom(
            schema.getTable("orders"),
            List.of(3, 0),
            ColumnDefaults.NONE,
            List.of(),
            new CopyOptions(
                CopyOptions.Format.CSV,
                CopyOptions.Header.PRESENT,
                ';',
                "NA",
                '"',
                '"',
                Set.of(),
                Set.of()),
            ConflictAction.ERROR);
    String copy = "COPY orders (total, order_id) FROM STDIN ";
    assertThat(schema.bindStatement(copy + "(FORMAT csv, HEADER, DELIMITER ';', NULL 'NA')"))
        .isEqualTo(expected)
        .isEqualTo(schema.bindStatement(copy + "WITH DELIMITER AS ';' NULL 'NA' CSV HEADER"));
    assertThat(schema.catchError(copy + "(DELIMITER ';;')")).hasMessageContaining("one-byte");
    assertThat(schema.catchError(copy + "(FREEZE true)")).hasMessageContaining("freeze");
    assertThat(schema.catchError(copy + "(ON_CONFLICT 'update')"))
        .hasMessageContaining("some columns");
    assertThat(schema.bindStatement("COPY orders FROM STDIN (ON_CONFLICT update)"))
        .hasFieldOrPropertyWithValue("onConflict", ConflictAction.REPLACE);
  }
}
