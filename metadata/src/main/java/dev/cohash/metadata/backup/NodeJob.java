package dev.cohash.metadata.backup;

import dev.cohash.common.error.SqlException;
import dev.cohash.rpc.Futures;
import dev.cohash.rpc.backup.JobStatus;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Polls a job on a node until it ends, exceeds the stall timeout, or is closed. Thread-safe. */
final class NodeJob implements AutoCloseable {
  private final int nodeId;
  private final CompletableFuture<JobStatus> result = new CompletableFuture<>();
  private volatile JobStatus status = JobStatus.createRunning(Duration.ZERO);

  private NodeJob(int nodeId) {
    this.nodeId = nodeId;
  }

  /** {@code poller} sends the request that starts the job and returns its status. */
  static NodeJob startJob(int nodeId, Supplier<CompletableFuture<JobStatus>> poller) {
    NodeJob job = new NodeJob(nodeId);
    Thread.startVirtualThread(() -> job.pollStatus(poller));
    return job;
  }

  int getNodeId() {
    return nodeId;
  }

  boolean hasEnded() {
    return result.isDone();
  }

  boolean isStalled() {
    return status.isStalled();
  }

  /** Blocks until the job has ended. Its error names the node. */
  JobStatus getResult() {
    try {
      return Futures.awaitResult(result);
    } catch (SqlException failure) {
      throw MaintenanceContext.describeFailure(nodeId, failure);
    }
  }

  /** Stops the polls. The node does not stop the job. */
  @Override
  public void close() {
    result.cancel(false);
  }

  private void pollStatus(Supplier<CompletableFuture<JobStatus>> poller) {
    try {
      while (!result.isDone()) {
        status = Futures.awaitResult(poller.get());
        StallChecker.checkStallTime(status.stallMillis());
        if (status.isDone()) {
          result.complete(status);
        }
      }
    } catch (RuntimeException failure) {
      result.completeExceptionally(failure);
    }
  }
}
