package dev.cohash.system.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.google.common.base.Splitter;
import com.google.common.collect.Streams;
import dev.cohash.bench.depth.TpchWorkload;
import dev.cohash.system.Sql;
import dev.cohash.system.TestCluster;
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
    new TpchWorkload(SCALE_FACTOR, 2).loadCluster(connection);
    Sql.execute(connection, "SET cohash.answer_mode = exact");
  }

  @AfterAll
  static void stopCluster() throws IOException, SQLException {
    connection.close();
    cluster.close();
  }

  static IntStream listQueryNumbers() {
    return IntStream.rangeClosed(1, TpchWorkload.QUERY_COUNT);
  }

  @ParameterizedTest
  @MethodSource("listQueryNumbers")
  void matchesAnswerSet(int queryNumber) throws SQLException {
    List<List<String>> rows =
        ResultTable.executeQuery(connection, TpchWorkload.getQuerySql(queryNumber)).rows();
    List<String> expectedLines = TpchWorkload.readResource(queryNumber, "result").lines().toList();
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
}
