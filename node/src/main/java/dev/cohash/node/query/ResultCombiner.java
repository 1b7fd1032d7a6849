package dev.cohash.node.query;

import dev.cohash.rpc.query.PartialResult;
import dev.cohash.rpc.query.Task;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** Reduces results to one that is small enough to be reported. Confined to the event loop. */
interface ResultCombiner {
  /** Returns the union of {@code results}, which count no bucket twice. */
  CompletableFuture<PartialResult> combineResults(
      Task task, List<PartialResult> results, BooleanSupplier cancellation);
}
