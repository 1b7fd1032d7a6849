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
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntFunction;

/**
 * Encodes and decodes for a {@link ShuffleDispatch}, off the event loop. Thread-safe.
 *
 * @param query runs the producers, and is closed with the shuffle
 */
record DispatchedShuffle(
    CompletableFuture<ShuffleDispatch> dispatch, DispatchedQuery query, EventLoop eventLoop)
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
  public CompletableFuture<?> commitExchange(long exchangeId, List<Batch> receipts) {
    List<WriterReceipt> decoded =
        receipts.stream().flatMap(batch -> WriterReceipt.fromBatch(batch).stream()).toList();
    return runStep(started -> started.commitExchange(exchangeId, decoded));
  }

  @Override
  public CompletableFuture<List<Batch>> consumeRanges(
      List<Integer> rangeIndexes, IntFunction<Fragment> fragments, List<Long> exchangeIds) {
    IdentityHashMap<Fragment, byte[]> encodings = new IdentityHashMap<>();
    Map<Integer, byte[]> fragmentsByRange =
        Maps.toMap(
            rangeIndexes,
            index ->
                encodings.computeIfAbsent(
                    fragments.apply(index),
                    fragment -> Engine.optimizeFragment(fragment).toBytes()));
    return runStep(
        started -> started.consumeRanges(fragmentsByRange, exchangeIds, query::decodeResult));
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
