package dev.cohash.system.sql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.google.common.base.Splitter;
import com.google.common.collect.Streams;
import com.google.common.io.Resources;
import dev.cohash.system.Sql;
import dev.cohash.system.TestCluster;
import io.trino.tpch.TpchColumn;
import io.trino.tpch.TpchTable;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs the 22 TPC-H queries, unchanged, against the answers that come with their generator. */
final class TpchTest {
  private static final double SCALE_FACTOR = 0.01;

  private static TestCluster cluster;
  private static Connection connection;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException, SQLException {
    cluster = TestCluster.start(directory, 3, 32);
    connection = cluster.openConnection();
    loadTable(TpchTable.REGION, "PRIMARY KEY (r_regionkey)) DISTRIBUTED REPLICATED");
    loadTable(TpchTable.NATION, "PRIMARY KEY (n_nationkey)) DISTRIBUTED REPLICATED");
    loadTable(TpchTable.PART, "PRIMARY KEY (p_partkey)) DISTRIBUTED REPLICATED");
    loadTable(TpchTable.SUPPLIER, "PRIMARY KEY (s_suppkey)) DISTRIBUTED REPLICATED");
    loadTable(
        TpchTable.PART_SUPPLIER, "PRIMARY KEY (ps_partkey, ps_suppkey)) DISTRIBUTED REPLICATED");
    loadTable(TpchTable.CUSTOMER, "PRIMARY KEY (c_custkey)) DISTRIBUTED BY (c_custkey)");
    loadTable(
        TpchTable.ORDERS,
        """
        PRIMARY KEY (o_orderkey), FOREIGN KEY (o_custkey) REFERENCES customer (c_custkey))
        COLOCATE WITH customer (o_custkey)""");
    loadTable(
        TpchTable.LINE_ITEM,
        """
        PRIMARY KEY (l_orderkey, l_linenumber),
        FOREIGN KEY (l_orderkey) REFERENCES orders (o_orderkey),
        FOREIGN KEY (l_partkey) REFERENCES part (p_partkey),
        FOREIGN KEY (l_suppkey) REFERENCES supplier (s_suppkey))
        COLOCATE WITH orders (l_orderkey)""");
    Sql.execute(connection, "SET cohash.answer_mode = exact");
  }

  @AfterAll
  static void stopCluster() throws IOException, SQLException {
    connection.close();
    cluster.close();
  }

  static IntStream listQueryNumbers() {
    return IntStream.rangeClosed(1, 22);
  }

  @ParameterizedTest
  @MethodSource("listQueryNumbers")
  void matchesAnswerSet(int queryNumber) throws IOException, SQLException {
    List<String> statements =
        Splitter.on(';')
            .trimResults()
            .omitEmptyStrings()
            .splitToList(readResource(queryNumber, "sql"));
    for (String definition : statements.subList(0, statements.size() - 1)) {
      Sql.execute(connection, definition);
    }
    List<List<String>> rows = ResultTable.executeQuery(connection, statements.getLast()).rows();

    List<String> expectedLines = readResource(queryNumber, "result").lines().toList();
    assertThat(rows).hasSameSizeAs(expectedLines);
    for (int rowIndex = 0; rowIndex < rows.size(); rowIndex++) {
      List<String> expected =
          Splitter.on('|').splitToList(expectedLines.get(rowIndex).replaceFirst("\\|$", ""));
      assertThat(rows.get(rowIndex)).hasSameSizeAs(expected);
      Streams.forEachPair(
          rows.get(rowIndex).stream(), expected.stream(), TpchTest::assertSameValue);
    }
  }

  /** The answer set rounds each number to the digits that it prints. */
  private static void assertSameValue(String actual, String expected) {
    if (expected.matches("-?\\d+(\\.\\d+)?")) {
      BigDecimal number = new BigDecimal(expected);
      assertThat(new BigDecimal(actual))
          .isCloseTo(number, within(number.ulp().divide(BigDecimal.TWO)));
    } else {
      assertThat(actual.strip())
          .isEqualTo(expected.equals("null") ? ResultTable.NULL_TEXT : expected.strip());
    }
  }

  private static String readResource(int queryNumber, String extension) throws IOException {
    return Resources.toString(
            Resources.getResource("io/trino/tpch/queries/q%d.%s".formatted(queryNumber, extension)),
            UTF_8)
        .lines()
        .filter(line -> !line.startsWith("--") && !line.isBlank())
        .collect(joining("\n"));
  }

  private static void loadTable(TpchTable<?> table, String constraints)
      throws IOException, SQLException {
    String columns =
        table.getColumns().stream()
            .map(column -> column.getColumnName() + " " + getSqlType(column))
            .collect(joining(", "));
    Sql.execute(
        connection,
        "CREATE TABLE %s (%s, %s".formatted(table.getTableName(), columns, constraints));
    String lines =
        Streams.stream(table.createGenerator(SCALE_FACTOR, 1, 1))
            .map(row -> row.toLine().replaceFirst("\\|$", "\n"))
            .collect(joining());
    Sql.copyIn(
        connection, "COPY %s FROM STDIN (DELIMITER '|')".formatted(table.getTableName()), lines);
  }

  private static String getSqlType(TpchColumn<?> column) {
    return switch (column.getType().getBase()) {
      case IDENTIFIER -> "bigint";
      case INTEGER -> "integer";
      case DATE -> "date";
      case DOUBLE -> "numeric(15,2)";
      case VARCHAR -> "varchar(%d)".formatted(column.getType().getPrecision().orElseThrow());
    };
  }
}
