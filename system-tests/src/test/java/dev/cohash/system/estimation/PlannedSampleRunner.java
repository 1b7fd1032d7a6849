package dev.cohash.system.estimation;

import com.google.common.collect.Maps;
import dev.cohash.common.plan.Fragment;
import dev.cohash.common.query.FragmentResult;
import dev.cohash.common.query.FragmentRunner;
import dev.cohash.common.query.MissingReason;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Runs the fragments of one query on a sample of whole partitions that includes its stratum. */
final class PlannedSampleRunner implements FragmentRunner {
  private final InProcessNodes nodes;
  private final int sampleSize;
  private final BitSet down;
  private final List<Integer> permutation;

  PlannedSampleRunner(
      InProcessNodes nodes,
      int partitionCount,
      int sampleSize,
      BitSet down,
      SplittableRandom random) {
    this.nodes = nodes;
    this.sampleSize = sampleSize;
    this.down = down;
    permutation = new ArrayList<>(IntStream.range(0, partitionCount).boxed().toList());
    Collections.shuffle(permutation, random);
  }

  @Override
  public OptionalInt findSampleSize() {
    return OptionalInt.of(sampleSize);
  }

  @Override
  public void requirePartitions(BitSet partitions) {
    permutation.sort(Comparator.comparing(partition -> !partitions.get(partition)));
  }

  @Override
  public CompletableFuture<FragmentResult> runFragment(Fragment fragment, long deadlineNanos) {
    BitSet skipped = new BitSet();
    permutation.subList(sampleSize, permutation.size()).forEach(skipped::set);
    skipped.andNot(down);
    return CompletableFuture.completedFuture(
        nodes.runFragment(
            fragment,
            Maps.filterValues(
                Map.of(MissingReason.SAMPLED, skipped, MissingReason.DOWN, down),
                partitions -> !partitions.isEmpty())));
  }
}
