package dev.cohash.bench.peak;

import dev.cohash.demo.retail.RetailGenerator;
import dev.cohash.demo.retail.RetailLoader;
import dev.cohash.launcher.SqlUrl;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * Loads the live batches in order, through each coordinator in turn. A failed one is sent again.
 */
final class LiveLoader {
  private final List<String> sqlUrls;
  private final RetailGenerator generator;
  private final long batchLineCount;
  private final int earlierBatchCount;
  private final List<Duration> latencies = new CopyOnWriteArrayList<>();
  private final List<String> failures = new CopyOnWriteArrayList<>();

  LiveLoader(
      List<String> sqlUrls, RetailGenerator generator, long batchLineCount, int earlierBatchCount) {
    this.earlierBatchCount = earlierBatchCount;
    this.sqlUrls = sqlUrls;
    this.generator = generator;
    this.batchLineCount = batchLineCount;
  }

  void loadNextBatch() {
    long startNanos = System.nanoTime();
    try (Connection connection =
        SqlUrl.openConnection(
            sqlUrls.get((latencies.size() + failures.size()) % sqlUrls.size()),
            Duration.ofMinutes(2))) {
      RetailLoader.loadBatch(
          connection,
          generator,
          generator.getSpec().getLiveBatch(earlierBatchCount + latencies.size(), batchLineCount));
      latencies.add(Duration.ofNanos(System.nanoTime() - startNanos));
    } catch (SQLException | IOException e) {
      failures.add(String.valueOf(e.getMessage()));
    }
  }

  int getAcknowledgedCount() {
    return latencies.size();
  }

  /** Returns the time from connecting to the acknowledgement, for each acknowledged batch. */
  List<Duration> getLatencies() {
    return latencies;
  }

  List<String> getFailures() {
    return failures;
  }
}
