package dev.cohash.load.context;

import com.google.common.collect.Queues;
import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.load.KeyRanges;
import dev.cohash.metadata.MetadataService;
import dev.cohash.rpc.Address;
import dev.cohash.rpc.Request;
import dev.cohash.rpc.Transport;
import dev.cohash.rpc.cluster.NodeInfo;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The services that one batch uses.
 *
 * @param cpuExecutor runs tasks that never wait for a node; shared by all batches
 * @param transferKibibytes bounds the deltas that all batches have in flight
 * @param availabilityTimeout how long a batch waits for the nodes that it needs
 * @param stagedKeys by table id, covers the primary keys in the batch's own steps; a concurrent map
 * @param roleName the role to which the nodes charge its jobs; null if it has none
 */
public record LoadContext(
    MetadataService metadata,
    Transport transport,
    WriteEndpoint writes,
    NodeSuspicions nodes,
    Path spoolDirectory,
    Executor cpuExecutor,
    int parallelism,
    Semaphore transferKibibytes,
    Duration availabilityTimeout,
    BooleanSupplier isCancelled,
    Map<Integer, KeyRanges> stagedKeys,
    @Nullable String roleName) {
  public static final int MAX_TRANSFER_KIBIBYTES = 64 << 10;

  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(60);

  /** Sends {@code request} to the latest known address of a node. */
  public <R> CompletableFuture<R> sendRequest(int nodeId, Request<R> request) {
    NodeInfo node = metadata.getLastKnownState().getNode(nodeId);
    return transport.sendRequest(new Address(node.host(), node.port()), request, REQUEST_TIMEOUT);
  }

  public LoadContext withAvailabilityTimeout(Duration timeout) {
    return new LoadContext(
        metadata,
        transport,
        writes,
        nodes,
        spoolDirectory,
        cpuExecutor,
        parallelism,
        transferKibibytes,
        timeout,
        isCancelled,
        stagedKeys,
        roleName);
  }

  /** Returns how many tasks a batch submits ahead, so that no thread waits for its consumer. */
  public int getWindowSize() {
    return 2 * parallelism;
  }

  /**
   * Returns ranges that cover the keys of a table in any committed batch, or any step of this one.
   */
  public KeyRanges getWrittenKeys(int tableId) {
    KeyRanges staged = stagedKeys.get(tableId);
    return staged == null
        ? metadata.getWrittenKeys(tableId)
        : metadata.getWrittenKeys(tableId).computeUnion(staged);
  }

  public void checkCancellation() {
    if (isCancelled.getAsBoolean()) {
      throw new SqlException(SqlState.QUERY_CANCELED, "canceling statement due to user request");
    }
  }

  /** Removes the elements of {@code completions}, waiting at most the poll interval for one. */
  public <T> List<T> awaitCompletions(BlockingQueue<T> completions) {
    checkCancellation();
    List<T> completed = new ArrayList<>();
    Queues.drainUninterruptibly(completions, completed, 1, POLL_INTERVAL);
    completions.drainTo(completed);
    return completed;
  }

  /** Rows that were spooled for {@code table} stay valid until it gains a column or is dropped. */
  public static void checkTableUnchanged(Table table, Catalog catalog) {
    if (catalog.tables().stream()
        .noneMatch(
            other ->
                other.id() == table.id() && other.columns().size() == table.columns().size())) {
      throw createRetryableError(
          "table \"%s\" was altered or dropped during the load".formatted(table.name()));
    }
  }

  /** Throws the failure of {@code request} if it is 54000, which any retry would repeat. */
  public static void checkWithinLimits(CompletableFuture<?> request) {
    if (request.state() == Future.State.FAILED
        && request.exceptionNow() instanceof SqlException failure
        && failure.getSqlState() == SqlState.PROGRAM_LIMIT_EXCEEDED) {
      throw failure;
    }
  }

  public static SqlException createRetryableError(String problem) {
    return new SqlException(
        SqlState.SERIALIZATION_FAILURE, problem, "Nothing was loaded. Send the batch again.");
  }

  /** Returns once {@code future} is done, or fails if the statement is cancelled. */
  public void awaitCompletion(CompletableFuture<?> future) {
    BlockingQueue<Boolean> completions = new LinkedBlockingQueue<>();
    var _ = future.whenComplete((_, _) -> completions.add(true));
    while (!future.isDone()) {
      var _ = awaitCompletions(completions);
    }
  }
}
