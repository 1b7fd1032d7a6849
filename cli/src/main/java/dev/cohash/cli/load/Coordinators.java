package dev.cohash.cli.load;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.cohash.cli.client.ConnectionOptions;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Properties;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;

/** Spreads work over the coordinators, and repeats it after transient failures. Thread-safe. */
final class Coordinators {
  /** Connection failures, conflicts, lack of resources other than disk space, and restarts. */
  private static final Pattern TRANSIENT_STATE = Pattern.compile("080..|40...|53[03]00|57P0.");

  private static final int MAX_BACKOFF_SECONDS = 16;

  interface Work<T> {
    T runWork(Connection connection) throws IOException, SQLException;
  }

  private final ConnectionOptions options;
  private final int retryCount;
  private final Properties driverProperties = new Properties();
  private final Progress progress;
  private final AtomicInteger nextIndex = new AtomicInteger();

  /** Until then a connection failure more likely means a wrong address than an outage. */
  private volatile boolean hasConnected;

  Coordinators(ConnectionOptions options, int retryCount, int timeoutSeconds, Progress progress) {
    this.options = options;
    this.retryCount = retryCount;
    this.progress = progress;
    driverProperties.setProperty("socketTimeout", String.valueOf(timeoutSeconds));
    driverProperties.setProperty("ApplicationName", "cohash load");
  }

  /** Runs {@code work}, which must be safe to repeat, on a new connection for each attempt. */
  <T> T runWithRetries(String workName, Work<T> work) throws IOException, SQLException {
    int firstIndex = nextIndex.getAndIncrement();
    for (int attemptIndex = 0; ; attemptIndex++) {
      try (Connection connection =
          options.openConnection(firstIndex + attemptIndex, driverProperties)) {
        hasConnected = true;
        return work.runWork(connection);
      } catch (SQLException e) {
        if (!hasConnected || attemptIndex >= retryCount || !isTransient(e)) {
          throw e;
        }
        progress.printWarning(
            "%s: retrying after: %s".formatted(workName, ConnectionOptions.describeError(e)));
        Uninterruptibles.sleepUninterruptibly(
            Duration.ofSeconds((long) Math.min(MAX_BACKOFF_SECONDS, Math.pow(2, attemptIndex))));
      }
    }
  }

  static boolean isTransient(SQLException error) {
    return TRANSIENT_STATE.matcher(String.valueOf(error.getSQLState())).matches();
  }
}
