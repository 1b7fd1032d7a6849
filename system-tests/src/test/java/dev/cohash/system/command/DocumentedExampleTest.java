package dev.cohash.system.command;

import static com.google.common.collect.MoreCollectors.onlyElement;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.base.Splitter;
import dev.cohash.system.Sql;
import dev.cohash.system.TestCluster;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs the code blocks of docs/clients.md and docs/loading.md on the tables of docs/sql.md. Only
 * the deadline differs from the default settings, because the machine may be busy.
 */
class DocumentedExampleTest {
  private static final String PYTHON = System.getProperty("clients.python", "/usr/bin/python3");
  private static final Pattern CODE_BLOCK = Pattern.compile("```\\w*\n(.*?)```", Pattern.DOTALL);
  private static final Pattern COPY_LINE = Pattern.compile("COPY (\\w+) FROM STDIN.*");
  private static final Map<String, String> COPY_DATA_BY_TABLE =
      Map.of(
          "products", "1,toys\n",
          "orders", "42,7,2027-01-05\n43,8,2027-01-05\n",
          "line_items", "42,1,1,5.00\n43,1,1,6.00\n");

  /** Defines what docs/clients.md leaves to the reader, and allows {@code await} in an example. */
  private static final String PYTHON_RUNNER =
      """
      import ast, asyncio, sys
      url, rows = sys.argv[2], [(3, 4.75)]
      coroutine = eval(compile(sys.argv[1], "example", "exec", flags=ast.PyCF_ALLOW_TOP_LEVEL_AWAIT))
      if coroutine:
          asyncio.run(coroutine)
      """;

  @TempDir static Path directory;
  private static TestCluster cluster;
  private static String roleUrl;

  @BeforeAll
  static void startCluster() throws IOException, SQLException {
    cluster = TestCluster.start(directory.resolve("cluster"), 2, 8);
    executeSql(
        "CREATE ROLE maria PASSWORD '%s' ACCESS admin IN ROLE analysts; ALTER ROLE maria SET cohash.deadline = '2min'"
            .formatted(TestCluster.PASSWORD));
    roleUrl = cluster.getSqlUrl().replace("//admin:", "//maria:");
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @BeforeEach
  void createTables() throws IOException, SQLException {
    executeSql(
        "DROP TABLE IF EXISTS line_items, orders, customers, products, returns, competitor_prices");
    executeSql(findExample("sql.md", "CREATE TABLE line_items"));
    executeSql(
        "INSERT INTO products VALUES (1, 'books'); INSERT INTO customers VALUES (7, 'retail'), (8, 'retail')");
  }

  /** Fails when a page gets an example, which then needs a test here. */
  @Test
  void coversEveryCodeBlock() throws IOException {
    assertThat(listExamples("loading.md")).hasSize(6);
    assertThat(listExamples("clients.md")).hasSize(5 + 1); // The last one runs this test.
  }

  @Test
  void loadsABatchOnce() throws Exception {
    runSqlExample("cohash.batch_id");

    assertThat(runSqlExample("cohash.batch_id")).contains("already committed");
    assertThat(queryValues("SELECT sum(amount) FROM line_items")).containsExactly("11.00");
  }

  @Test
  void createsAColocatedTableFromAQuery() throws Exception {
    executeSql(
        "INSERT INTO orders VALUES (42, 7, '2027-01-04'); INSERT INTO line_items VALUES (42, 1, 1, 5), (42, 2, 1, 6)");

    runSqlExample("large_lines");

    assertThat(queryValues("SELECT amount FROM large_lines")).containsExactly("6.00");
    executeSql("DROP TABLE large_lines");
  }

  @Test
  void updatesAndUpsertsRows() throws Exception {
    executeSql("INSERT INTO orders VALUES (42, 7, '2027-01-04')");

    runSqlExample("DO UPDATE");

    assertThat(
            queryValues("SELECT order_id || ' ' || customer_id || ' ' || order_date FROM orders"))
        .containsExactlyInAnyOrder("42 8 2027-01-04", "43 8 2027-01-05");
    assertThat(queryValues("SELECT segment FROM customers")).containsOnly("retail", "wholesale");
    assertThat(queryValues("SELECT category FROM products")).containsExactly("toys");
  }

  @Test
  void replacesABadLoad() throws Exception {
    executeSql(
        """
        INSERT INTO orders VALUES (41, 7, '2027-01-04'), (42, 7, '2027-01-05'), (43, 7, '2027-01-05'), (44, 7, '2027-01-05');
        INSERT INTO line_items VALUES (41, 1, 1, 4), (42, 1, 1, 50), (43, 1, 1, 60), (44, 1, 1, 70)""");

    runSqlExample("DELETE FROM orders");

    assertThat(queryValues("SELECT order_id FROM orders"))
        .containsExactlyInAnyOrder("41", "42", "43");
    assertThat(queryValues("SELECT amount FROM line_items"))
        .containsExactlyInAnyOrder("4.00", "5.00", "6.00");
  }

  @Test
  void createsATableWithoutSplitting() throws Exception {
    runSqlExample("split_threshold");

    assertThat(queryValues("SELECT count(*) FROM accounts")).containsExactly("0");
  }

  /** The example's size is reduced, and its URLs name the same coordinator. */
  @Test
  void generatesData() throws IOException, SQLException {
    executeSql("DROP TABLE line_items, orders, customers, products");
    List<String> words =
        Splitter.on(' ')
            .splitToList(
                findExample("loading.md", "bin/cohash generate")
                    .strip()
                    .replaceAll("URL\\d", roleUrl)
                    .replace("--lines 1000000000", "--lines 20000"));

    CommandResult result =
        CommandResult.runCommand(words.get(1), roleUrl, words.stream().skip(2).toArray());

    assertThat(result.exitCode()).as(result.errorOutput()).isZero();
    assertThat(Long.parseLong(queryValues("SELECT count(*) FROM line_items").getFirst()))
        .isBetween(19_000L, 21_000L);
  }

  @Test
  void readsAndWritesWithPandas() throws Exception {
    String example = findExample("clients.md", "pandas.read_sql");

    assertThat(runPython("pandas, psycopg2, sqlalchemy", example + "print(frame.to_csv())"))
        .contains("retail,2,2,2,exact,present");
    assertThat(queryValues("SELECT price FROM competitor_prices")).containsExactly("9.5");
  }

  @Test
  void readsAndWritesWithPolars() throws Exception {
    String example = findExample("clients.md", "polars.read_database_uri");
    createPriceTable();

    assertThat(runPython("adbc_driver_postgresql, polars", example + "print(frame.write_csv())"))
        .contains("retail,2,2,2,exact,present");
    assertThat(queryValues("SELECT price FROM competitor_prices")).containsExactly("7.25");
  }

  @Test
  void copiesWithAsyncpg() throws Exception {
    createPriceTable();

    runPython("asyncpg", findExample("clients.md", "asyncpg.create_pool"));

    assertThat(queryValues("SELECT price FROM competitor_prices")).containsExactly("4.75");
  }

  @Test
  void readsWithIbis() throws Exception {
    String example = findExample("clients.md", "ibis.connect");

    assertThat(
            runPython(
                "ibis, psycopg",
                example + "print(counts.mutate(answer=cohash_answer()).execute().to_csv())"))
        .contains("retail,2,exact");
  }

  @Test
  void connectsWithOdbc() throws Exception {
    assumeTrue(
        canRunPython("import pyodbc; assert 'PostgreSQL Unicode' in pyodbc.drivers()"),
        "pyodbc or psqlODBC is not installed");
    URI url = URI.create(cluster.getSqlUrl());
    String connectionString =
        findExample("clients.md", "Driver=")
            .strip()
            .replace("HOST", url.getHost())
            .replace("PORT", String.valueOf(url.getPort()))
            .replace("USER", "maria")
            .replace("PASSWORD", TestCluster.PASSWORD);

    assertThat(
            runPython(
                "pyodbc",
                "print(*pyodbc.connect('%s').execute('SELECT count(*) FROM customers').fetchone())"
                    .formatted(connectionString)))
        .contains("2 2 2 exact present");
  }

  private static List<String> listExamples(String fileName) throws IOException {
    return CODE_BLOCK
        .matcher(Files.readString(Path.of("../docs", fileName)))
        .results()
        .map(match -> match.group(1))
        .toList();
  }

  private static String findExample(String fileName, String substring) throws IOException {
    return listExamples(fileName).stream()
        .filter(example -> example.contains(substring))
        .collect(onlyElement());
  }

  /** Runs a block of docs/loading.md in psql, with data after each COPY, and returns the output. */
  private static String runSqlExample(String substring) throws IOException, InterruptedException {
    String script =
        COPY_LINE
            .matcher(findExample("loading.md", substring))
            .replaceAll(
                match ->
                    Matcher.quoteReplacement(
                        "%s\n%s%s\\."
                            .formatted(
                                match.group(),
                                match.group().contains("HEADER")
                                    ? formatHeader(match.group(1))
                                    : "",
                                COPY_DATA_BY_TABLE.get(match.group(1)))));
    Path file = Files.writeString(directory.resolve("example.sql"), script);
    return cluster.runClient(
        "psql", "--no-psqlrc", "--set=ON_ERROR_STOP=1", "--file=" + file, roleUrl);
  }

  private static String formatHeader(String tableName) {
    return tableName.equals("orders")
        ? "order_id,customer_id,order_date\n"
        : "order_id,line_number,product_id,amount\n";
  }

  /** Returns the output of {@code code}. Skips the test if a module is not installed. */
  private static String runPython(String moduleNames, String code)
      throws IOException, InterruptedException {
    assumeTrue(canRunPython("import " + moduleNames), PYTHON + " lacks " + moduleNames);
    return cluster.runClient(
        PYTHON, "-c", PYTHON_RUNNER, "import " + moduleNames + "\n" + code, roleUrl);
  }

  private static boolean canRunPython(String code) throws IOException, InterruptedException {
    return new ProcessBuilder(PYTHON, "-c", code)
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start()
            .waitFor()
        == 0;
  }

  /** Creates the table as the pandas example, which precedes the others, does. */
  private static void createPriceTable() throws SQLException {
    executeSql("CREATE TABLE competitor_prices (product_id bigint, price double precision)");
  }

  private static void executeSql(String sql) throws SQLException {
    try (Connection connection = cluster.openConnection()) {
      Sql.execute(connection, sql);
    }
  }

  private static List<String> queryValues(String sql) throws SQLException {
    try (Connection connection = cluster.openConnection()) {
      return Sql.queryColumn(connection, sql);
    }
  }
}
