package dev.cohash.load;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.metadata.MetadataService;
import dev.cohash.rpc.Address;
import dev.cohash.rpc.Request;
import dev.cohash.rpc.Transport;
import dev.cohash.rpc.cluster.NodeInfo;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;

/**
 * The services that one batch uses.
 *
 * @param cpuExecutor runs tasks that never wait for a node; shared by all batches
 * @param transferKibibytes bounds the deltas that all batches have in flight
 * @param availabilityTimeout how long a batch waits for the nodes that it needs
 */
record LoadContext(
    MetadataService metadata,
    Transport transport,
    IntPredicate isNodeUp,
    Path spoolDirectory,
    Executor cpuExecutor,
    int parallelism,
    Semaphore transferKibibytes,
    Duration availabilityTimeout,
    BooleanSupplier isCancelled) {
  static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(60);

  /** Sends {@code request} to the latest known address of a node. */
  <R> CompletableFuture<R> sendRequest(int nodeId, Request<R> request) {
    NodeInfo node = metadata.getLastKnownState().getNode(nodeId);
    return transport.sendRequest(new Address(node.host(), node.port()), request, REQUEST_TIMEOUT);
  }

  /** Returns how many tasks a batch submits ahead, so that no thread waits for its consumer. */
  int getWindowSize() {
    return 2 * parallelism;
  }

  void checkCancellation() {
    if (isCancelled.getAsBoolean()) {
      throw new SqlException(SqlState.QUERY_CANCELED, "canceling statement due to user request");
    }
  }

  /** Waits until {@code completions} has a permit, or at most the poll interval. */
  void awaitCompletion(Semaphore completions) {
    checkCancellation();
    var _ = Uninterruptibles.tryAcquireUninterruptibly(completions, POLL_INTERVAL);
    completions.drainPermits();
  }

  static SqlException createRetryableError(String problem) {
    return new SqlException(
        SqlState.SERIALIZATION_FAILURE, problem, "Nothing was loaded. Send the batch again.");
  }
}
