package dev.cohash.metadata.backup;

import com.google.common.collect.Maps;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.metadata.repair.OpenBatches;
import dev.cohash.metadata.repair.ReplicaInventory;
import dev.cohash.metadata.repair.WitnessConfirmer;
import dev.cohash.metadata.state.Command;
import dev.cohash.metadata.state.Consensus;
import dev.cohash.metadata.state.MetadataStore;
import dev.cohash.rpc.Address;
import dev.cohash.rpc.Futures;
import dev.cohash.rpc.Request;
import dev.cohash.rpc.Transport;
import dev.cohash.rpc.TransportException;
import dev.cohash.rpc.backup.JobStatus;
import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * What a backup, a restore or a purge uses. Methods block, and fail with 57014 on cancellation.
 *
 * @param inventorySupplier confirms the local state with a quorum, and polls every node
 */
public record MaintenanceContext(
    Consensus consensus,
    MetadataStore store,
    OpenBatches openBatches,
    WitnessConfirmer witnessConfirmer,
    Transport transport,
    Supplier<Collection<Address>> coordinatorAddresses,
    Supplier<ReplicaInventory> inventorySupplier,
    BooleanSupplier isCancelled) {
  static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(20);
  static final Duration CANCELLATION_CHECK_INTERVAL = Duration.ofMillis(50);

  NodeJob startJob(int nodeId, Request<JobStatus> request) {
    return NodeJob.startJob(nodeId, () -> sendRequest(nodeId, request));
  }

  /** Waits until each node's job has ended. Returns the results, or throws the first error. */
  Map<Integer, JobStatus> runJobs(Map<Integer, ? extends Request<JobStatus>> requests) {
    Map<Integer, NodeJob> jobs = new TreeMap<>();
    requests.forEach((nodeId, request) -> jobs.put(nodeId, startJob(nodeId, request)));
    try {
      while (!jobs.values().stream().allMatch(NodeJob::hasEnded)) {
        pauseFor(CANCELLATION_CHECK_INTERVAL);
      }
      return new TreeMap<>(Maps.transformValues(jobs, NodeJob::getResult));
    } finally {
      jobs.values().forEach(NodeJob::close);
    }
  }

  /**
   * A lost node is reported as 55000, since class 08 would tell a client that its own connection
   * failed.
   */
  static SqlException describeFailure(int nodeId, SqlException failure) {
    return new SqlException(
        failure instanceof TransportException
            ? SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE
            : failure.getSqlState(),
        "node %d: %s".formatted(nodeId, failure.getMessage()),
        failure.getHint());
  }

  <R> CompletableFuture<R> sendRequest(int nodeId, Request<R> request) {
    return transport.sendRequest(
        store.getState().membership().getNode(nodeId).getAddress(), request, REQUEST_TIMEOUT);
  }

  void submitCommand(Command command) {
    Futures.awaitResult(consensus.submitCommand(command, REQUEST_TIMEOUT));
  }

  static void checkCancellation(BooleanSupplier isCancelled) {
    if (isCancelled.getAsBoolean()) {
      throw new SqlException(SqlState.QUERY_CANCELED, "canceling statement due to user request");
    }
  }

  void pauseFor(Duration duration) {
    checkCancellation(isCancelled);
    Futures.awaitResult(Futures.createDelay(transport.getEventLoop(), duration));
  }
}
