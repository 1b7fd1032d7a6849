package dev.cohash.bench.peak;

import dev.cohash.launcher.LocalCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.sql.SQLException;
import java.util.SplittableRandom;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;

/** The killed and paused nodes of the peak scenario, without its other faults, until closed. */
public final class NodeOutages implements AutoCloseable {
  private final LocalTarget target;
  private final FaultLog log;
  private final FaultInjector injector;
  private final ScheduledExecutorService faultThread = Executors.newSingleThreadScheduledExecutor();
  private final ScheduledFuture<?> faults;

  /** Keeps {@code downPercent} of the nodes down, and draws others every {@code downSeconds}. */
  public NodeOutages(LocalCluster cluster, double downPercent, int downSeconds, long seed)
      throws IOException, SQLException {
    PeakOptions options = new PeakOptions();
    options.downPercent = downPercent;
    options.downSeconds = downSeconds;
    options.slowPercent = 0;
    target = new LocalTarget(cluster);
    log = FaultLog.createLog(cluster.getSqlUrls().getFirst());
    injector = new FaultInjector(target, options, log, new SplittableRandom(seed));
    faults =
        faultThread.scheduleAtFixedRate(
            this::runStep, 0, FaultInjector.STEP_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
  }

  /** Returns whether every partition had a replica that was up and current in the given time. */
  public boolean isEveryPartitionHealthy(long startNanos, long endNanos) {
    return log.isEveryPartitionHealthy(startNanos, endNanos);
  }

  @Override
  public void close() throws IOException {
    try (target;
        injector;
        faultThread) {
      if (faults.isDone()) {
        throw new IOException(
            "fault injection stopped early: " + faults.exceptionNow(), faults.exceptionNow());
      }
    }
  }

  private void runStep() {
    try {
      injector.runStep();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
