package dev.cohash.common.query;

import dev.cohash.common.plan.Fragment;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.Supplier;

/**
 * One attempt to run the hash and range exchanges of a query, on a fixed set of nodes. A range
 * index has the same consumer in all of them. If a node is lost, every future fails with a {@link
 * ResultLostException}, and nothing of the shuffle is used again. Thread-safe.
 */
public interface Shuffle extends AutoCloseable {
  /** Opens an exchange of rows of {@code types} on every node, and returns its id. */
  CompletableFuture<Long> openExchange(List<DataType> types, int rangeCount);

  /** As {@link FragmentRunner#runFragment}, for a fragment whose sink is an open exchange. */
  CompletableFuture<FragmentResult> runProducer(Fragment fragment, long deadlineNanos);

  /** Runs {@code fragment} as a pilot on a random {@code share} of the partitions. */
  CompletableFuture<FragmentResult> runSample(Fragment fragment, double share, long deadlineNanos);

  /**
   * Makes the ranges of an exchange readable, with the rows of exactly the given writers.
   *
   * @param receipts the results of the fragments that have written to the exchange
   */
  CompletableFuture<?> commitExchange(long exchangeId, List<Batch> receipts);

  /**
   * Runs a fragment on each of {@code rangeIndexes}, and returns the results in that order. A large
   * one is several batches.
   *
   * @param fragments by range index
   * @param exchangeIds their ranges are the inputs of a plan that follow those of its fragment
   */
  CompletableFuture<List<Batch>> consumeRanges(
      List<Integer> rangeIndexes, IntFunction<Fragment> fragments, List<Long> exchangeIds);

  /**
   * As {@link #consumeRanges}, but the results stay on the nodes. Returns their pages in order,
   * each of which reads an encoded batch of a few megabytes until the shuffle is closed.
   */
  CompletableFuture<List<Supplier<CompletableFuture<byte[]>>>> holdRanges(
      List<Integer> rangeIndexes, IntFunction<Fragment> fragments, List<Long> exchangeIds);

  /** Stops all work of the shuffle, and releases its memory and spill files. */
  @Override
  void close();
}
