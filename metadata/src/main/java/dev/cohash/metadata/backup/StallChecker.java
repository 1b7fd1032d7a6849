package dev.cohash.metadata.backup;

import com.google.common.base.Stopwatch;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.rpc.Futures;
import dev.cohash.rpc.backup.MeasureStall;
import java.time.Duration;
import java.util.Set;

/** Ends a statement's wait for replicas if a node answers its polls, but has a hanging disk. */
final class StallChecker {
  static final Duration STALL_TIMEOUT = Duration.ofSeconds(60);
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(5);

  private final MaintenanceContext context;
  private final Stopwatch sinceCheck = Stopwatch.createStarted();

  StallChecker(MaintenanceContext context) {
    this.context = context;
  }

  /** Fails with 55000 if {@code stallMillis} has reached {@link #STALL_TIMEOUT}. */
  static void checkStallTime(long stallMillis) {
    if (stallMillis >= STALL_TIMEOUT.toMillis()) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "no progress for %d s, because a disk or network file system does not respond"
              .formatted(stallMillis / 1000),
          "Check the node's disk and mounts, or decommission it, and repeat the statement.");
    }
  }

  /** Call it in each iteration of the wait. Ignores the nodes that do not respond. */
  void checkNodes(Set<Integer> nodeIds) {
    if (sinceCheck.elapsed().compareTo(CHECK_INTERVAL) < 0) {
      return;
    }
    sinceCheck.reset().start();
    Futures.awaitResult(
            Futures.collectSuccesses(
                nodeIds, nodeId -> context.sendRequest(nodeId, new MeasureStall())))
        .forEach(
            (nodeId, response) -> {
              try {
                checkStallTime(response.stallMillis());
              } catch (SqlException failure) {
                throw MaintenanceContext.describeFailure(nodeId, failure);
              }
            });
  }
}
