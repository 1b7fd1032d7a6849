package dev.cohash.coordinator.dispatch;

import com.google.common.collect.Sets;
import dev.cohash.common.vector.Batch;
import dev.cohash.rpc.query.PartialResult;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Merges large results while their round still waits for others, so that little merging remains
 * after it. The round may later replace or drop a result; a merge that contains it is then unused.
 * Confined to one thread at a time. See journal/large-results.md.
 */
final class EarlyMerger {
  /** A round with fewer bytes is merged faster than another thread could start. */
  static final long MIN_RESULT_BYTES = 8 << 20;

  /** This many waiting inputs start a merge although another is running. */
  private static final int PARALLEL_INPUT_COUNT = 6;

  record Merge(List<PartialResult> results, CompletableFuture<Batch> rows) {}

  private final Function<List<Batch>, Batch> merger;
  private final Executor executor;

  /** The merges that no other merge contains. */
  private final List<Merge> merges = new ArrayList<>();

  /** The finished merge with most results among those that another merge contains. */
  private @Nullable Merge largestConsumed;

  EarlyMerger(Function<List<Batch>, Batch> merger, Executor executor) {
    this.merger = merger;
    this.executor = executor;
  }

  /** Starts a merge, if one is worthwhile, given all the results that the round now has. */
  void observeResults(List<PartialResult> results) {
    List<PartialResult> unmerged = findUnmerged(results);
    List<Merge> finished = merges.stream().filter(merge -> merge.rows().isDone()).toList();
    int inputCount = unmerged.size() + finished.size();
    if (inputCount >= (finished.size() == merges.size() ? 2 : PARALLEL_INPUT_COUNT)) {
      merges.removeAll(finished);
      largestConsumed = findLargestFinished(finished, results).orElse(null);
      merges.add(
          new Merge(
              Stream.concat(
                      unmerged.stream(),
                      finished.stream().flatMap(merge -> merge.results().stream()))
                  .toList(),
              CompletableFuture.supplyAsync(
                  () -> merger.apply(readRows(unmerged, finished)), executor)));
    }
  }

  /** Returns batches that together count each of the round's final {@code results} once. */
  List<Batch> collectRows(List<PartialResult> results) {
    return readRows(findUnmerged(results), merges);
  }

  /** Starts to merge all that remains of the round's final {@code results}. */
  CompletableFuture<Batch> startFinalMerge(List<PartialResult> results) {
    List<PartialResult> unmerged = findUnmerged(results);
    List<Merge> inputs = List.copyOf(merges);
    return CompletableFuture.supplyAsync(() -> merger.apply(readRows(unmerged, inputs)), executor);
  }

  /** Returns whether the round was large enough for a merge to start. */
  boolean hasMerges() {
    return !merges.isEmpty();
  }

  /** Returns the finished merge that has most of {@code results}, and no other result. */
  Optional<Merge> findLargestFinished(List<PartialResult> results) {
    return findLargestFinished(merges, results);
  }

  private Optional<Merge> findLargestFinished(List<Merge> candidates, List<PartialResult> results) {
    return Stream.concat(candidates.stream(), Stream.ofNullable(largestConsumed))
        .filter(merge -> merge.rows().state() == Future.State.SUCCESS)
        .filter(merge -> results.containsAll(merge.results()))
        .max(Comparator.comparingInt(merge -> merge.results().size()));
  }

  /** Drops the merges with an input outside {@code results}, and returns those in no merge. */
  private List<PartialResult> findUnmerged(List<PartialResult> results) {
    Set<PartialResult> remaining = Sets.newIdentityHashSet();
    remaining.addAll(results);
    merges.removeIf(merge -> !remaining.containsAll(merge.results()));
    merges.forEach(merge -> merge.results().forEach(remaining::remove));
    return results.stream().filter(remaining::contains).toList();
  }

  private static List<Batch> readRows(List<PartialResult> results, List<Merge> merges) {
    long byteCount = results.stream().mapToLong(PartialResult::getByteCount).sum();
    List<Batch> decoded =
        (byteCount < MIN_RESULT_BYTES ? results.stream() : results.parallelStream())
            .map(result -> Batch.fromBytes(result.rows()))
            .toList();
    return Stream.concat(merges.stream().map(merge -> merge.rows().join()), decoded.stream())
        .toList();
  }
}
