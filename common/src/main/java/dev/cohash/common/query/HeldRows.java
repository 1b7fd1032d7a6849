package dev.cohash.common.query;

import dev.cohash.common.plan.Fragment;
import dev.cohash.common.vector.Batch;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * The rows of a {@link FragmentResult} that are too many for a coordinator. They stay on the nodes
 * until the query ends, and are merged there by hash ranges of their keys.
 */
public interface HeldRows {
  int getRangeCount();

  /** Returns the decoded size of the rows before they are merged. */
  long getByteCount();

  /**
   * Merges the groups range by range, and returns the result of {@code ownerFragment} on each
   * range. Every range counts the same units. May fail with a {@link ResultLostException}.
   *
   * @param sampleDivisor a power of two; only the groups with one in this many hashes are merged
   * @param ownerFragment reads replicated tables, and as its input 0 the merged rows of one range
   */
  CompletableFuture<List<Batch>> mergeRanges(Fragment ownerFragment, int sampleDivisor);

  /**
   * Merges the samples that came with the round's results, so it depends on no node. A replacement
   * returns the sample of the fragment's first result, whose units may differ from its own.
   */
  GroupSample mergeSample();

  /** Once some rows are lost, returns a result in which they are computed again or left out. */
  Optional<CompletableFuture<FragmentResult>> findReplacement();
}
