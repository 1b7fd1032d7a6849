package dev.cohash.metadata.backup;

import com.google.common.base.Stopwatch;
import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.rpc.backup.StallDetector;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;

/**
 * Accesses a backup's files on other threads, so that a statement ends if their file system hangs.
 * An operation that makes progress has no time limit.
 *
 * @param path names the backup in errors
 */
record DirectoryAccess(Path path, BooleanSupplier isCancelled, Duration stallTimeout) {
  /** A cancellation awaits an operation that may be healthy, since it could publish a backup. */
  private static final Duration CANCELLATION_STALL_TIME = Duration.ofSeconds(5);

  private static final Duration CLEANUP_TIMEOUT = Duration.ofSeconds(5);

  @FunctionalInterface
  interface Operation<T> {
    T runOperation() throws IOException;
  }

  DirectoryAccess(Path path, MaintenanceContext context) {
    this(path, context.isCancelled(), StallChecker.STALL_TIMEOUT);
  }

  /** Fails with 55000 after a stall of {@code stallTimeout}, and with 57014 on cancellation. */
  <T> T callOperation(Operation<T> operation) throws IOException {
    StallDetector detector = new StallDetector(() -> Duration.ZERO);
    FutureTask<T> task = new FutureTask<>(operation::runOperation);
    startThread(() -> detector.runWithShortWaits(task));
    try {
      while (!awaitTask(task)) {
        checkStallTime(detector.measureStall());
      }
      return task.resultNow();
    } finally {
      var _ = task.cancel(true);
    }
  }

  /** Leaves {@code operation} running if it takes over {@link #CLEANUP_TIMEOUT}. */
  void runCleanup(Operation<?> operation) throws IOException {
    FutureTask<?> task = new FutureTask<>(operation::runOperation);
    startThread(task);
    Stopwatch stopwatch = Stopwatch.createStarted();
    while (!awaitTask(task)) {
      if (stopwatch.elapsed().compareTo(CLEANUP_TIMEOUT) >= 0) {
        return;
      }
    }
  }

  private void checkStallTime(Duration stallTime) {
    if (stallTime.compareTo(CANCELLATION_STALL_TIME) >= 0) {
      MaintenanceContext.checkCancellation(isCancelled);
    }
    if (stallTime.compareTo(stallTimeout) >= 0) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "%s has not responded to this coordinator for %d s"
              .formatted(path, stallTime.toSeconds()),
          "Check the coordinator's disks and mounts, or repeat the statement on another coordinator.");
    }
  }

  /** Only a platform thread has the CPU time by which {@link StallDetector} sees progress. */
  private static void startThread(Runnable task) {
    Thread.ofPlatform().daemon().name("backup-directory").start(task);
  }

  /** Returns whether {@code task} has succeeded after a short wait, or throws its failure. */
  private static boolean awaitTask(FutureTask<?> task) throws IOException {
    try {
      var _ =
          Uninterruptibles.getUninterruptibly(task, MaintenanceContext.CANCELLATION_CHECK_INTERVAL);
      return true;
    } catch (TimeoutException _) {
      return false;
    } catch (ExecutionException _) {
      Throwable failure = task.exceptionNow();
      Throwables.throwIfInstanceOf(failure, IOException.class);
      Throwables.throwIfUnchecked(failure);
      throw new IllegalStateException(failure);
    }
  }
}
