package dev.cohash.system.estimation;

import com.google.common.base.Suppliers;
import dev.cohash.common.manifest.PartitionEntry;
import dev.cohash.common.plan.Fragment;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.query.FragmentResult;
import dev.cohash.common.query.MissingReason;
import dev.cohash.common.vector.Batch;
import dev.cohash.engine.Engine;
import dev.cohash.engine.ExecutionContext;
import dev.cohash.engine.OptimizedFragment;
import dev.cohash.engine.PreparedFragment;
import dev.cohash.storage.PartitionSnapshot;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Runs the fragments of one query on chosen partitions. It keeps each partition's result of a
 * fragment without inputs, so that a further sample costs only the merge. Thread-safe.
 */
final class InProcessNodes {
  private final int partitionCount;
  private final IntFunction<PartitionSnapshot> snapshots;
  private final ExecutionContext execution;
  private final Map<PlanNode, Map<Integer, Batch>> resultsByPlan = new ConcurrentHashMap<>();

  InProcessNodes(
      int partitionCount, IntFunction<PartitionSnapshot> snapshots, ExecutionContext execution) {
    this.partitionCount = partitionCount;
    this.snapshots = snapshots;
    this.execution = execution;
  }

  FragmentResult runFragment(Fragment fragment, Map<MissingReason, BitSet> missing) {
    Supplier<PreparedFragment> prepared = Suppliers.memoize(() -> prepareFragment(fragment));
    if (!Plans.containsMatch(fragment.plan(), PlanNode.ForEachPartition.class::isInstance)) {
      return new FragmentResult(
          List.of(prepared.get().execute(List.of())), new BitSet(), Map.of(), 1, 0);
    }
    BitSet included = new BitSet();
    included.set(0, partitionCount);
    missing.values().forEach(included::andNot);
    List<Batch> results;
    if (fragment.inputs().isEmpty()) {
      Map<Integer, Batch> cache =
          resultsByPlan.computeIfAbsent(
              Plans.renumberVariables(fragment.plan()), _ -> new ConcurrentHashMap<>());
      results =
          included.stream()
              .mapToObj(
                  partition ->
                      cache.computeIfAbsent(
                          partition,
                          _ -> prepared.get().execute(List.of(snapshots.apply(partition)))))
              .toList();
    } else {
      results = List.of(prepared.get().execute(included.stream().mapToObj(snapshots).toList()));
    }
    // Two partial results, so that the merge plan runs too.
    List<Batch> partialResults =
        results.isEmpty()
            ? List.of()
            : Stream.of(results.subList(0, 1), results.subList(1, results.size()))
                .map(part -> Batch.concatenateBatches(results.getFirst().types(), part))
                .toList();
    return new FragmentResult(partialResults, included, missing, included.cardinality(), 0);
  }

  private PreparedFragment prepareFragment(Fragment fragment) {
    OptimizedFragment optimized =
        OptimizedFragment.fromBytes(Engine.optimizeFragment(fragment).toBytes());
    return Engine.prepareFragment(
        optimized.deferAggregation().orElse(optimized),
        snapshots.apply(PartitionEntry.REPLICATED_PARTITION_INDEX),
        execution);
  }
}
