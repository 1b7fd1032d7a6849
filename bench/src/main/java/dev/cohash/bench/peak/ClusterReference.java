package dev.cohash.bench.peak;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.cohash.demo.client.ResultTable;
import dev.cohash.launcher.SqlUrl;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Asks the cluster itself again, after the faults, for the exact result at the same load version.
 * This finds wrong intervals, labels and counts under faults, but not a bug that every execution of
 * a query shares.
 */
final class ClusterReference implements Reference {
  private static final int QUERIES_PER_COORDINATOR = 4;

  /** With {@link #RETRY_DELAY}, longer than a node that the benchmark paused stays paused. */
  private static final int MAX_ATTEMPT_COUNT = 30;

  private static final Duration RETRY_DELAY = Duration.ofSeconds(3);

  private final List<String> sqlUrls;
  private final AtomicInteger queryCount = new AtomicInteger();
  private volatile long loadVersion;

  ClusterReference(List<String> sqlUrls) {
    this.sqlUrls = sqlUrls;
  }

  @Override
  public void advanceToVersion(long loadVersion) {
    this.loadVersion = loadVersion;
  }

  @Override
  public ResultTable runQuery(String sql) throws SQLException {
    int firstUrlIndex = queryCount.getAndIncrement();
    for (int attemptCount = 1; ; attemptCount++) {
      String sqlUrl = sqlUrls.get((firstUrlIndex + attemptCount) % sqlUrls.size());
      try (Connection connection = SqlUrl.openConnection(sqlUrl, Duration.ofMinutes(1));
          Statement statement = connection.createStatement()) {
        statement.execute(
            "SET cohash.answer_mode = exact; SET cohash.deadline = '30s'; SET cohash.load_version = "
                + loadVersion);
        return ResultTable.runQuery(connection, sql);
      } catch (SQLException e) {

        if (attemptCount == MAX_ATTEMPT_COUNT || exceedsLimit(e)) {
          throw e;
        }
        Uninterruptibles.sleepUninterruptibly(RETRY_DELAY);
      }
    }
  }

  static boolean exceedsLimit(SQLException error) {
    return "54000".equals(error.getSQLState());
  }

  @Override
  public int getConcurrency() {
    return QUERIES_PER_COORDINATOR * sqlUrls.size();
  }

  @Override
  public void close() {}
}
