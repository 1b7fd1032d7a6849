package dev.cohash.dispatch.exchange;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.memory.MemoryAccount;
import dev.cohash.rpc.EventLoop;
import dev.cohash.rpc.RemoteError;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The state that the parts of a {@link NodeExchange} share. Confined to the event loop. */
final class GenerationContext {
  private static final int MAX_RELAY_BLOCK_BYTES = 256 << 10;

  final ExchangeEnvironment environment;
  final EventLoop eventLoop;
  final GenerationId generationId;
  final ExchangeSettings settings;

  final MemoryAccount account;
  final long incarnation;
  final int cellCount;
  final int cellIndex;
  final List<Integer> cell;
  final int nodeIndex;

  /** The credit of a stream to a relay, which carries the rows of many ranges. */
  final int relayBlockBytes;

  /** Receives the blocks that this node sends to itself, which bypass the transport. */
  Function<PushBlock, CompletableFuture<PushBlock.Status>> localReceiver =
      _ -> CompletableFuture.completedFuture(PushBlock.Status.UNKNOWN);

  /** The bytes of the rows in outbound streams and in consumers' memory. */
  long bufferedBytes;

  private final Map<Long, CompletableFuture<?>> pendingFutures = new LinkedHashMap<>();
  private long futureCount;
  private volatile @Nullable SqlException failure;

  GenerationContext(
      ExchangeEnvironment environment,
      Generation generation,
      ExchangeSettings settings,
      MemoryAccount account) {
    this.environment = environment;
    this.settings = settings;
    this.account = account;
    eventLoop = environment.transport().getEventLoop();
    generationId = generation.id();
    long rangesPerNode =
        generation.rangeIndexes().size() / generation.cells().stream().mapToLong(List::size).sum();
    relayBlockBytes =
        Math.max(
            settings.blockBytes(),
            (int) Math.min(MAX_RELAY_BLOCK_BYTES, rangesPerNode * settings.blockBytes()));
    incarnation = environment.random().nextLong();
    cellCount = generation.cells().size();
    cellIndex = generation.findCellIndex(environment.nodeId());
    cell = generation.cells().get(cellIndex);
    nodeIndex = cell.indexOf(environment.nodeId());
  }

  boolean hasFailed() {
    return failure != null;
  }

  /** Thread-safe. */
  void checkFailure() {
    SqlException cause = failure;
    if (cause != null) {
      throw cause;
    }
  }

  /** Releases the memory, and fails all pending and later futures with the first {@code cause}. */
  void failGeneration(SqlException cause) {
    if (failure == null) {
      failure = cause;
      account.close();
      List.copyOf(pendingFutures.values()).forEach(future -> future.completeExceptionally(cause));
    }
  }

  /** Returns a future that fails if the generation does. */
  <T> CompletableFuture<T> createFuture() {
    if (failure != null) {
      return CompletableFuture.failedFuture(failure);
    }
    CompletableFuture<T> future = new CompletableFuture<>();
    long futureId = futureCount++;
    pendingFutures.put(futureId, future);
    var _ = future.whenComplete((_, _) -> pendingFutures.remove(futureId));
    return future;
  }

  void addFailureListener(Runnable listener) {
    var _ = createFuture().whenComplete((_, _) -> listener.run());
  }

  /** If the pool is full, fails its largest holder with SQLSTATE 54000, which may be this one. */
  void reserveBytes(long byteCount) {
    if (byteCount > 0 && !hasFailed() && !account.tryClaimBytes(byteCount)) {
      failGeneration(
          account.createExhaustionError(
              "an exchange needs at least %d bytes of memory on node %d, and only %d are available"
                  .formatted(
                      account.getReservedBytes() + byteCount,
                      environment.nodeId(),
                      account.getReservedBytes()
                          + Math.max(0, account.getPool().getAvailableBytes()))));
    }
  }

  /** Runs {@code work} off the event loop, and completes on it. An error fails the generation. */
  <T> CompletableFuture<T> submitWork(Supplier<T> work) {
    CompletableFuture<T> future = createFuture();
    var _ =
        CompletableFuture.supplyAsync(work, environment.workExecutor())
            .whenCompleteAsync(
                (result, error) -> {
                  if (error == null) {
                    future.complete(result);
                  } else {
                    failGeneration(RemoteError.fromThrowable(error).toException());
                  }
                },
                eventLoop);
    return future;
  }

  /** Fails the generation if {@code future}, which completes on the event loop, fails. */
  void propagateFailure(CompletableFuture<?> future) {
    var _ =
        future.whenComplete(
            (_, error) -> {
              if (error != null) {
                failGeneration(RemoteError.fromThrowable(error).toException());
              }
            });
  }
}
