package dev.cohash.system.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.system.NodeWrites;
import dev.cohash.system.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs each file of src/test/resources/scenarios on a new, empty cluster. Its first record is
 * {@code cluster node_count=N partition_count=N [node_writes=all]}. The others are {@link
 * SqlLogicRecord}s, which may interleave sessions and may fail transactions. Each is sent as one
 * simple query.
 */
final class SqlScenarioTest {
  private static final Pattern CLUSTER_DIRECTIVE =
      Pattern.compile("cluster node_count=(\\d+) partition_count=(\\d+)( node_writes=all)?");

  /** {@code -Dscenarios=REGEX} selects the files whose names contain a match. */
  static List<Path> listFiles() throws IOException {
    Pattern filter = Pattern.compile(System.getProperty("scenarios", ""));
    return SqlLogicRecord.listFiles(Path.of("src/test/resources/scenarios")).stream()
        .filter(file -> filter.matcher(file.getFileName().toString()).find())
        .toList();
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("listFiles")
  void producesExpectedResults(Path file, @TempDir Path directory)
      throws IOException, SQLException {
    List<SqlLogicRecord> records = SqlLogicRecord.readFile(file);
    assertThat(records.getFirst().directive()).matches(CLUSTER_DIRECTIVE);
    MatchResult counts =
        CLUSTER_DIRECTIVE
            .matcher(records.getFirst().directive())
            .results()
            .findFirst()
            .orElseThrow();
    Map<String, Connection> connections = new HashMap<>();
    try (NodeWrites nodeWrites = new NodeWrites();
        TestCluster cluster =
            TestCluster.start(
                directory, Integer.parseInt(counts.group(1)), Integer.parseInt(counts.group(2)))) {
      nodeWrites.setForced(counts.group(3) != null);
      for (SqlLogicRecord record : records.subList(1, records.size())) {
        if (!connections.containsKey(record.getConnectionName())) {
          connections.put(record.getConnectionName(), openConnection(cluster));
        }
        Connection connection = connections.get(record.getConnectionName());
        if (record.isQuery()) {
          checkQuery(connection, record);
        } else {
          record.checkStatement(connection);
        }
      }
    } catch (AssertionError | SQLException failure) {
      throw new AssertionError(file.getFileName() + ": " + failure.getMessage(), failure);
    } finally {
      for (Connection connection : connections.values()) {
        connection.close();
      }
    }
  }

  /** Compares the text of each value. Of the label columns, it reads only the first, _answer. */
  private static void checkQuery(Connection connection, SqlLogicRecord record) throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet result = statement.executeQuery(record.sql())) {
      ResultSetMetaData columns = result.getMetaData();
      int columnCount = 1;
      while (columnCount < columns.getColumnCount()
          && !columns.getColumnLabel(columnCount).equals("_answer")) {
        columnCount++;
      }
      ResultTable actual = ResultTable.readResult(result, columnCount);
      assertThat(record.isOrdered() ? actual : actual.sortRows())
          .as("%s", record.sql())
          .isEqualTo(record.getExpectedResult());
    }
  }

  private static Connection openConnection(TestCluster cluster) throws SQLException {
    Properties properties = new Properties();
    properties.setProperty("preferQueryMode", "simple");
    return cluster.openConnection(properties);
  }
}
