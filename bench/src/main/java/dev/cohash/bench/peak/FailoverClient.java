package dev.cohash.bench.peak;

import dev.cohash.demo.client.LabeledAnswer;
import dev.cohash.launcher.SqlUrl;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;

/** One analyst's connection. When it breaks, the query is sent to the next coordinator. */
final class FailoverClient implements AutoCloseable {
  /** A coordinator that has lost power or is paused does not close its connections. */
  private static final Duration SOCKET_TIMEOUT = PeakOptions.DEADLINE.plusSeconds(2);

  private final List<String> sqlUrls;
  private int urlIndex;
  private Connection connection;

  FailoverClient(List<String> sqlUrls, int clientIndex) throws SQLException {
    this.sqlUrls = sqlUrls;
    urlIndex = clientIndex % sqlUrls.size();
    connection = SqlUrl.openLabelReader(sqlUrls.get(urlIndex), SOCKET_TIMEOUT);
  }

  LabeledAnswer runQuery(String sql) throws SQLException {
    for (int attemptCount = 1; ; attemptCount++) {
      try {
        if (connection.isClosed()) {
          urlIndex = (urlIndex + 1) % sqlUrls.size();
          connection = SqlUrl.openLabelReader(sqlUrls.get(urlIndex), SOCKET_TIMEOUT);
        }
        return LabeledAnswer.runQuery(connection, sql);
      } catch (SQLException e) {
        if (!connection.isClosed() || attemptCount >= sqlUrls.size()) {
          throw e;
        }
      }
    }
  }

  @Override
  public void close() throws SQLException {
    connection.close();
  }
}
