package dev.cohash.node.replication;

import dev.cohash.rpc.EventLoop;
import dev.cohash.rpc.Transport;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * The environment of one node's replication, which a simulation replaces.
 *
 * @param diskExecutor runs the blocking calls to {@code storage}
 */
public record ReplicationContext(
    int nodeId,
    Transport transport,
    ReplicaStorage storage,
    Executor diskExecutor,
    RandomGenerator random) {

  EventLoop getEventLoop() {
    return transport.getEventLoop();
  }

  /** Runs {@code task} on the disk executor, and completes on the event loop. */
  <T> CompletableFuture<T> callOnDisk(Supplier<T> task) {
    return CompletableFuture.supplyAsync(task, diskExecutor)
        .whenCompleteAsync((_, _) -> {}, getEventLoop());
  }

  CompletableFuture<Void> runOnDisk(Runnable task) {
    return CompletableFuture.runAsync(task, diskExecutor)
        .whenCompleteAsync((_, _) -> {}, getEventLoop());
  }

  /** Opens a writer, fills it asynchronously, finishes it if that succeeds, and closes it. */
  <T> CompletableFuture<Void> writeToDisk(
      Supplier<ReplicaStorage.Writer<T>> opener,
      Function<ReplicaStorage.Writer<T>, CompletableFuture<Void>> filler) {
    return callOnDisk(opener)
        .thenCompose(
            writer -> {
              CompletableFuture<Void> finished =
                  filler.apply(writer).thenCompose(_ -> runOnDisk(writer::finishWrite));
              return finished
                  .exceptionally(_ -> null)
                  .thenCompose(_ -> runOnDisk(writer::close))
                  .thenCompose(_ -> finished);
            });
  }
}
