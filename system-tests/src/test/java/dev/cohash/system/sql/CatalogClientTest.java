package dev.cohash.system.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.base.Splitter;
import dev.cohash.system.Sql;
import dev.cohash.system.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Inspects a schema with real clients. A test is skipped if its client is not installed. */
final class CatalogClientTest {
  private static TestCluster cluster;
  private static Connection connection;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException, SQLException {
    cluster = TestCluster.start(directory, 2, 4);
    connection = cluster.openConnection();
    for (String sql :
        List.of(
            "CREATE TABLE products (product_id integer PRIMARY KEY, \"order\" varchar(20))"
                + " DISTRIBUTED REPLICATED",
            "CREATE TABLE orders (order_id bigint PRIMARY KEY) DISTRIBUTED BY (order_id)",
            "CREATE TABLE line_items (order_id bigint, line_number smallint,"
                + " product_id integer REFERENCES products, amount numeric(12,2),"
                + " PRIMARY KEY (order_id, line_number)) COLOCATE WITH orders (order_id)",
            "CREATE VIEW revenue AS SELECT sum(amount) AS total FROM line_items",
            "INSERT INTO orders VALUES (1)",
            "INSERT INTO line_items VALUES (1, 1, NULL, 9.5)")) {
      Sql.execute(connection, sql);
    }
  }

  @AfterAll
  static void stopCluster() throws IOException, SQLException {
    connection.close();
    cluster.close();
  }

  @Test
  void jdbcDescribesTables() throws SQLException {
    DatabaseMetaData metadata = connection.getMetaData();
    assertThat(
            readRows(
                metadata.getTables(null, null, "%", new String[] {"TABLE", "VIEW"}),
                "TABLE_SCHEM TABLE_NAME TABLE_TYPE"))
        .contains("public line_items TABLE", "public orders TABLE", "public revenue VIEW");
    assertThat(
            readRows(
                metadata.getColumns(null, "public", "line_items", "%"),
                "COLUMN_NAME TYPE_NAME COLUMN_SIZE DECIMAL_DIGITS IS_NULLABLE"))
        .containsExactly(
            "order_id int8 19 0 NO",
            "line_number int2 5 0 NO",
            "product_id int4 10 0 YES",
            "amount numeric 12 2 YES");
    assertThat(readRows(metadata.getSchemas(), "TABLE_SCHEM")).contains("public", "pg_catalog");
    assertThat(readRows(metadata.getCatalogs(), "TABLE_CAT")).containsExactly("cohash");
    assertThat(readRows(metadata.getTypeInfo(), "TYPE_NAME DATA_TYPE"))
        .contains("numeric 2", "_int4 2003");
    assertThat(readRows(metadata.getFunctions(null, "public", "%"), "FUNCTION_NAME")).isEmpty();
    assertThat(readRows(metadata.getUDTs(null, null, "%", null), "TYPE_NAME")).isEmpty();
    assertThat(metadata.getSQLKeywords()).contains("ilike");
  }

  @Test
  void jdbcDescribesKeys() throws SQLException {
    DatabaseMetaData metadata = connection.getMetaData();
    assertThat(
            readRows(metadata.getPrimaryKeys(null, "public", "line_items"), "KEY_SEQ COLUMN_NAME"))
        .containsExactly("1 order_id", "2 line_number");
    assertThat(
            readRows(
                metadata.getImportedKeys(null, "public", "line_items"),
                "FKCOLUMN_NAME PKTABLE_NAME PKCOLUMN_NAME"))
        .containsExactly("order_id orders order_id", "product_id products product_id");
    assertThat(
            readRows(
                metadata.getIndexInfo(null, "public", "line_items", false, false),
                "INDEX_NAME COLUMN_NAME ASC_OR_DESC"))
        .containsExactly("line_items_pkey order_id A", "line_items_pkey line_number A");
    assertThat(
            readRows(
                metadata.getBestRowIdentifier(null, "public", "orders", 0, true), "COLUMN_NAME"))
        .containsExactly("order_id");
  }

  @Test
  void psqlDescribesObjects() throws IOException, InterruptedException {
    assumeTrue(canRun("psql --version"));
    assertThat(runPsql("\\dt+"))
        .contains("line_items|table|admin", "COLOCATE WITH orders (order_id)");
    assertThat(runPsql("\\d+ line_items"))
        .contains(
            "amount|numeric(12,2)",
            "\"line_items_pkey\" PRIMARY KEY, btree (order_id, line_number)",
            "FOREIGN KEY (product_id) REFERENCES products(product_id)");
    assertThat(runPsql("\\d products"))
        .contains("order|character varying(20)", "TABLE \"line_items\" CONSTRAINT");
    assertThat(runPsql("\\d orders_pkey")).contains("order_id|bigint|yes|order_id");
    assertThat(runPsql("\\dv")).contains("public|revenue|view");
    assertThat(runPsql("\\sv revenue")).contains("SELECT sum(amount) AS total FROM line_items");
    assertThat(runPsql("\\di")).contains("orders_pkey|index");
    assertThat(runPsql("\\dn")).contains("public|admin");
    assertThat(runPsql("\\l")).contains("cohash|admin|UTF8");
    assertThat(runPsql("\\du")).contains("admin|");
  }

  @Test
  void sqlAlchemyReflectsSchema() throws IOException, InterruptedException {
    // Distributions install their Python packages for this interpreter.
    assumeTrue(canRun("/usr/bin/python3 -c 'import pandas, psycopg2, sqlalchemy'"));
    assertThat(
            cluster.runClient("/usr/bin/python3", "src/test/resources/clients/reflect_schema.py"))
        .contains(
            "line_items ['order_id BIGINT', 'line_number SMALLINT', 'product_id INTEGER',"
                + " 'amount NUMERIC(12, 2)'] ['order_id', 'line_number']"
                + " ['orders.order_id', 'products.product_id']",
            "revenue ['total NUMERIC'] [] []",
            "[[9.5, 9.5, 'exact']]");
  }

  /** The constructs that the catalog queries of Metabase and DBeaver use. */
  @Test
  void answersQueriesOfBrowsingTools() throws SQLException {
    assertThat(
            Sql.queryColumn(
                connection,
                """
                SELECT concat_ws(' ', c.column_name, format('%s', c.udt_name), k.ordinal_position,
                  col_description(CAST(CAST(format('%I.%I', table_schema, table_name) AS regclass) AS oid),
                    c.ordinal_position))
                FROM information_schema.columns c
                LEFT JOIN (information_schema.key_column_usage
                  NATURAL JOIN information_schema.table_constraints) k
                  USING (table_schema, table_name, column_name)
                WHERE table_name = 'products' AND table_schema !~ '^pg_'
                  AND has_any_column_privilege(current_user, table_name, 'select')
                ORDER BY c.ordinal_position
                """))
        .containsExactly("product_id int4 1", "order varchar");
    assertThat(
            Sql.queryColumn(
                connection,
                """
                SELECT c.confrelid::regclass || '.' || a.attname
                FROM pg_constraint c JOIN pg_attribute a ON a.attrelid = c.confrelid
                LEFT JOIN pg_description d ON d.objoid = c.oid AND d.classoid = 'pg_constraint'::regclass
                WHERE c.contype = 'f'::char AND a.attnum = ANY (c.confkey) ORDER BY 1
                """))
        .containsExactly("orders.order_id", "products.product_id");
    assertThat(
            Sql.queryRows(
                connection,
                """
                SELECT i.*, pg_get_expr(i.indpred, i.indrelid), pg_get_partkeydef(i.indrelid),
                  pg_relation_size(i.indexrelid)
                FROM pg_index i WHERE indrelid = 'public.line_items'::regclass
                """))
        .singleElement()
        .extracting(row -> row.get("indkey"))
        .isEqualTo("1 2");
    assertThat(
            Sql.queryColumn(
                connection,
                """
                SELECT typinput = 'pg_catalog.array_in'::regproc FROM pg_type
                LEFT JOIN (SELECT n.oid, s.r FROM pg_namespace n
                  JOIN generate_series(1, array_upper(current_schemas(false), 1)) s (r)
                  ON nspname = (current_schemas(false))[s.r]) path ON path.oid = typnamespace
                WHERE pg_type.oid = '_int2'::regtype
                """))
        .containsExactly("t");
  }

  /** Returns each row as the values of the space-separated {@code columnNames}. */
  private static List<String> readRows(ResultSet result, String columnNames) throws SQLException {
    try (result) {
      List<String> rows = new ArrayList<>();
      while (result.next()) {
        List<String> values = new ArrayList<>();
        for (String name : Splitter.on(' ').split(columnNames)) {
          values.add(result.getString(name));
        }
        rows.add(String.join(" ", values));
      }
      return rows;
    }
  }

  private static String runPsql(String command) throws IOException, InterruptedException {
    return cluster
        .runClient("psql", "--no-psqlrc", "--command", command, cluster.getSqlUrl())
        .replaceAll(" *\\| *", "|");
  }

  private static boolean canRun(String shellCommand) throws IOException, InterruptedException {
    return new ProcessBuilder("sh", "-c", shellCommand).start().waitFor() == 0;
  }
}
