package dev.cohash.dispatch.coordinator;

import com.google.common.collect.Maps;
import dev.cohash.common.plan.Fragment;
import dev.cohash.common.query.FragmentResult;
import dev.cohash.common.query.Shuffle;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.dispatch.exchange.WriterReceipt;
import dev.cohash.engine.Engine;
import dev.cohash.rpc.EventLoop;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.DoubleFunction;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;

/**
 * Encodes and decodes for a {@link ShuffleDispatch}, off the event loop. Thread-safe.
 *
 * @param query runs the producers, and is closed with the shuffle
 * @param queries opens rounds on a share of the partitions
 */
record DispatchedShuffle(
    CompletableFuture<ShuffleDispatch> dispatch,
    DispatchedQuery query,
    DoubleFunction<DispatchedQuery> queries,
    EventLoop eventLoop)
    implements Shuffle {
  @Override
  public CompletableFuture<Long> openExchange(List<DataType> types, int rangeCount) {
    return runStep(started -> started.openExchange(types, rangeCount));
  }

  @Override
  public CompletableFuture<FragmentResult> runProducer(Fragment fragment, long deadlineNanos) {
    CompletableFuture<FragmentResult> result = query.runFragment(fragment, deadlineNanos);
    return runStep(_ -> result);
  }

  @Override
  public CompletableFuture<FragmentResult> runSample(
      Fragment fragment, double share, long deadlineNanos) {
    DispatchedQuery sample = queries.apply(share);
    CompletableFuture<FragmentResult> result =
        sample.runFragment(fragment.toPilot(), deadlineNanos);
    return runStep(_ -> result).whenComplete((_, _) -> sample.close());
  }

  @Override
  public CompletableFuture<?> commitExchange(long exchangeId, List<Batch> receipts) {
    List<WriterReceipt> decoded =
        receipts.stream().flatMap(batch -> WriterReceipt.fromBatch(batch).stream()).toList();
    return runStep(started -> started.commitExchange(exchangeId, decoded));
  }

  @Override
  public CompletableFuture<List<Batch>> consumeRanges(
      List<Integer> rangeIndexes, IntFunction<Fragment> fragments, List<Long> exchangeIds) {
    return runRanges(rangeIndexes, fragments, exchangeIds, false, this::decodePages);
  }

  @Override
  public CompletableFuture<List<Supplier<CompletableFuture<byte[]>>>> holdRanges(
      List<Integer> rangeIndexes, IntFunction<Fragment> fragments, List<Long> exchangeIds) {
    return runRanges(
        rangeIndexes,
        fragments,
        exchangeIds,
        true,
        (_, pages) -> CompletableFuture.completedFuture(pages));
  }

  /** Reads one page at a time, so that the memory of the query bounds those in flight. */
  private CompletableFuture<List<Batch>> decodePages(
      byte[] rows, List<Supplier<CompletableFuture<byte[]>>> pages) {
    List<Batch> batches = new ArrayList<>();
    CompletableFuture<Void> reads = query.decodeResult(rows).thenAccept(batches::add);
    for (Supplier<CompletableFuture<byte[]>> page : pages) {
      reads =
          reads
              .thenCompose(_ -> page.get())
              .thenCompose(query::decodeResult)
              .thenAccept(batches::add);
    }
    return reads.thenApply(_ -> batches);
  }

  private <T> CompletableFuture<List<T>> runRanges(
      List<Integer> rangeIndexes,
      IntFunction<Fragment> fragments,
      List<Long> exchangeIds,
      boolean holdsResults,
      BiFunction<byte[], List<Supplier<CompletableFuture<byte[]>>>, CompletableFuture<List<T>>>
          decoder) {
    IdentityHashMap<Fragment, byte[]> encodings = new IdentityHashMap<>();
    Map<Integer, byte[]> fragmentsByRange =
        Maps.toMap(
            rangeIndexes,
            index ->
                encodings.computeIfAbsent(
                    fragments.apply(index),
                    fragment -> Engine.optimizeFragment(fragment).toBytes()));
    return runStep(
            started -> started.consumeRanges(fragmentsByRange, exchangeIds, holdsResults, decoder))
        .thenApply(results -> results.stream().flatMap(List::stream).toList());
  }

  @Override
  public void close() {
    query.close();
    var _ = dispatch.thenAcceptAsync(ShuffleDispatch::closeDispatch, eventLoop);
  }

  private <T> CompletableFuture<T> runStep(Function<ShuffleDispatch, CompletableFuture<T>> step) {
    return dispatch.thenComposeAsync(
        started -> started.runStep(() -> step.apply(started)), eventLoop);
  }
}
