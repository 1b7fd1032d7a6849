package dev.cohash.metadata.backup;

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
  private static final Duration CANCELLATION_CHECK_INTERVAL = Duration.ofMillis(50);

  /**
   * Polls each node's job until all have ended. Returns the results, and adds the errors to {@code
   * failures}.
   */
  Map<Integer, JobStatus> runJobs(
      Map<Integer, ? extends Request<JobStatus>> requests, Map<Integer, SqlException> failures) {
    Map<Integer, CompletableFuture<JobStatus>> jobs = new TreeMap<>();
    requests.forEach((nodeId, request) -> jobs.put(nodeId, pollJob(nodeId, request)));
    Map<Integer, JobStatus> results = new TreeMap<>();
    jobs.forEach(
        (nodeId, job) -> {
          while (!job.isDone()) {
            pauseFor(CANCELLATION_CHECK_INTERVAL);
          }
          try {
            results.put(nodeId, Futures.awaitResult(job));
          } catch (SqlException failure) {
            failures.put(nodeId, describeFailure(nodeId, failure));
          }
        });
    return results;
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

  void pauseFor(Duration duration) {
    if (isCancelled.getAsBoolean()) {
      throw createCancellation();
    }
    Futures.awaitResult(Futures.createDelay(transport.getEventLoop(), duration));
  }

  private static SqlException createCancellation() {
    return new SqlException(SqlState.QUERY_CANCELED, "canceling statement due to user request");
  }

  private CompletableFuture<JobStatus> pollJob(int nodeId, Request<JobStatus> request) {
    CompletableFuture<JobStatus> result = new CompletableFuture<>();
    Thread.startVirtualThread(
        () -> {
          try {
            JobStatus status;
            do {
              status = Futures.awaitResult(sendRequest(nodeId, request));
            } while (!status.isDone() && !isCancelled.getAsBoolean());
            if (!status.isDone()) {
              throw createCancellation();
            }
            result.complete(status);
          } catch (RuntimeException failure) {
            result.completeExceptionally(failure);
          }
        });
    return result;
  }
}
