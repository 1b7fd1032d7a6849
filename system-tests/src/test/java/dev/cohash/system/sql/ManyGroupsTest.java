package dev.cohash.system.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.system.Sql;
import dev.cohash.system.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.BitSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ManyGroupsTest {
  private static final int GROUP_COUNT = 1_000_000;

  @Test
  void returnsOneMillionGroups(@TempDir Path directory) throws IOException, SQLException {
    try (TestCluster cluster = TestCluster.start(directory, 3, 64);
        Connection connection = cluster.openConnection()) {
      Sql.execute(
          connection,
          "CREATE TABLE events (event_id bigint PRIMARY KEY, bucket integer) DISTRIBUTED BY (event_id)");
      StringBuilder rows = new StringBuilder();
      for (int eventId = 0; eventId < 2 * GROUP_COUNT; eventId++) {
        rows.append(eventId).append('\t').append(eventId % GROUP_COUNT).append('\n');
      }
      Sql.copyIn(connection, "COPY events FROM STDIN", rows.toString());

      // Each bucket has two events, usually in different partitions.
      assertEveryGroup(
          connection,
          "SELECT bucket, sum(event_id) - 2 * bucket FROM events GROUP BY bucket",
          GROUP_COUNT);
      // Each of these groups is complete in one partition.
      assertEveryGroup(
          connection,
          "SELECT event_id, count(*) FROM events WHERE event_id < %d GROUP BY event_id"
              .formatted(GROUP_COUNT),
          1);
    }
  }

  private static void assertEveryGroup(Connection connection, String sql, long expectedValue)
      throws SQLException {
    BitSet keys = new BitSet();
    int rowCount = 0;
    try (Statement statement = connection.createStatement();
        ResultSet result = statement.executeQuery(sql)) {
      for (; result.next(); rowCount++) {
        if (result.getLong(2) == expectedValue && result.getString("_answer").equals("exact")) {
          keys.set(result.getInt(1));
        }
      }
    }
    assertThat(rowCount).isEqualTo(GROUP_COUNT);
    assertThat(keys.nextClearBit(0)).as("first key without a correct row").isEqualTo(GROUP_COUNT);
  }
}
