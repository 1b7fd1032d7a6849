package dev.cohash.dispatch.node;

import dev.cohash.dispatch.protocol.PartialResult;
import dev.cohash.dispatch.protocol.Task;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** Reduces results to one that is small enough to be reported. Confined to the event loop. */
interface ResultCombiner {
  /** Returns the union of {@code results}, which count no bucket twice. */
  CompletableFuture<PartialResult> combineResults(
      Task task, List<PartialResult> results, BooleanSupplier cancellation);
}
