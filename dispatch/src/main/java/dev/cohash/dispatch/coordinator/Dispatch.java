package dev.cohash.dispatch.coordinator;

import dev.cohash.common.query.MissingReason;
import dev.cohash.common.query.SamplingUnit;
import dev.cohash.dispatch.attempt.GroupMeter;
import dev.cohash.dispatch.protocol.PartialResult;
import dev.cohash.dispatch.protocol.Usage;
import dev.cohash.rpc.RemoteError;
import dev.cohash.rpc.cluster.PartitionSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The execution of one fragment, as seen by the coordinator. Confined to the event loop. */
sealed interface Dispatch permits TreeDispatch, ReplicatedDispatch {
  /**
   * A fragment's result before its rows are decoded.
   *
   * @param missing the partitions of which no bucket is counted
   * @param layout null unless the nodes hold some results
   * @param pruned the partitions that count as complete, because they provably have no rows
   */
  record Outcome(
      List<PartialResult> results,
      PartitionSet included,
      Map<MissingReason, PartitionSet> missing,
      Usage usage,
      @Nullable MergeLayout layout,
      PartitionSet pruned) {
    Outcome(
        List<PartialResult> results,
        PartitionSet included,
        Map<MissingReason, PartitionSet> missing,
        Usage usage,
        @Nullable MergeLayout layout) {
      this(results, included, missing, usage, layout, PartitionSet.EMPTY);
    }

    /** Returns the counted units, with one for each pruned partition. */
    List<SamplingUnit> listUnits() {
      List<SamplingUnit> units = new ArrayList<>();
      results.forEach(result -> units.addAll(result.listAllUnits()));
      units.removeIf(unit -> pruned.contains(unit.partitionIndex()));
      units.addAll(new PartialResult(pruned, new byte[0]).listAllUnits());
      return units;
    }

    /**
     * Returns this outcome of a round that repeated {@code earlier} for its lost results. It may
     * have had no time to learn again why the other partitions are missing.
     */
    Outcome addEarlier(Outcome earlier) {
      PartitionSet late = missing.getOrDefault(MissingReason.LATE, PartitionSet.EMPTY);
      PartitionSet cutOff =
          earlier.missing.getOrDefault(MissingReason.CUT_OFF, PartitionSet.EMPTY).minus(included);
      PartitionSet down =
          earlier.missing.getOrDefault(MissingReason.DOWN, PartitionSet.EMPTY).intersectWith(late);
      Map<MissingReason, PartitionSet> reasons = new HashMap<>(missing);
      reasons.replaceAll((_, partitions) -> partitions.minus(cutOff).minus(down));
      reasons.merge(MissingReason.CUT_OFF, cutOff, PartitionSet::plus);
      reasons.merge(MissingReason.DOWN, down, PartitionSet::plus);
      return new Outcome(results, included, reasons, usage.plus(earlier.usage), layout, pruned);
    }
  }

  void startDispatch();

  /** Returns whether nothing more can arrive, or nothing more is needed. */
  boolean isFinished();

  @Nullable RemoteError getError();

  /** Returns the timings of its attempts. */
  List<GroupMeter> listMeters();

  /** Cancels the outstanding work and returns what has arrived. */
  Outcome closeDispatch();
}
