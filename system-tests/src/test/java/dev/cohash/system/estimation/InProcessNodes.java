package dev.cohash.system.estimation;

import com.google.common.base.Suppliers;
import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import dev.cohash.common.catalog.Buckets;
import dev.cohash.common.manifest.PartitionEntry;
import dev.cohash.common.plan.Fragment;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.query.FragmentResult;
import dev.cohash.common.query.MissingReason;
import dev.cohash.common.query.SamplingUnit;
import dev.cohash.common.vector.Batch;
import dev.cohash.engine.Engine;
import dev.cohash.engine.ExecutionContext;
import dev.cohash.engine.OptimizedFragment;
import dev.cohash.engine.PreparedFragment;
import dev.cohash.engine.operator.UnitSource;
import dev.cohash.storage.partition.PartitionSnapshot;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs the fragments of one query on chosen partitions. It keeps each partition's result of a
 * fragment without inputs, so that a further sample costs only the merge. Thread-safe.
 */
final class InProcessNodes {
  private final int partitionCount;
  private final IntFunction<PartitionSnapshot> snapshots;

  private final Map<PlanNode, Map<Integer, Batch>> resultsByPlan = new ConcurrentHashMap<>();

  InProcessNodes(int partitionCount, IntFunction<PartitionSnapshot> snapshots) {
    this.partitionCount = partitionCount;
    this.snapshots = snapshots;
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

  /**
   * Returns the counted buckets of each partition, {@code percent} of all. As under overload, some
   * partitions get several times as far as others.
   */
  List<List<Integer>> drawBuckets(double percent, SplittableRandom random) {
    int totalCount = partitionCount * Buckets.COUNT;
    double[] speeds = random.doubles(partitionCount, 1, 4).toArray();
    List<List<Integer>> buckets = new ArrayList<>();
    int[] counts = new int[partitionCount];
    IntStream.range(0, totalCount)
        .boxed()
        .sorted(
            Comparator.comparingDouble(
                index -> (index % Buckets.COUNT + 1) / speeds[index / Buckets.COUNT]))
        .limit(Math.min(totalCount - 1, (long) Math.ceil(totalCount * percent / 100)))
        .forEach(index -> counts[index / Buckets.COUNT]++);
    for (int count : counts) {
      List<Integer> order = IntStream.range(0, Buckets.COUNT).boxed().collect(Collectors.toList());
      Collections.shuffle(order, random);
      buckets.add(order.subList(0, count));
    }
    return buckets;
  }

  /**
   * Runs on {@code buckets}, a result of {@link #drawBuckets}; the others are late, or abandoned.
   */
  FragmentResult runBuckets(Fragment fragment, List<List<Integer>> buckets, int[] abandonedCounts) {
    if (!Plans.containsMatch(fragment.plan(), PlanNode.ForEachPartition.class::isInstance)) {
      return runFragment(fragment, Map.of());
    }
    PreparedFragment prepared = prepareFragment(fragment);
    List<Batch> results = new ArrayList<>();
    List<SamplingUnit> units = new ArrayList<>();
    BitSet late = new BitSet();
    BitSet cutOff = new BitSet();
    for (int partition = 0; partition < partitionCount; partition++) {
      List<Integer> counted = buckets.get(partition);
      late.set(partition, counted.size() < Buckets.COUNT);
      int abandonedCount = abandonedCounts[partition];
      cutOff.set(partition, abandonedCount > 0);
      for (List<Integer> unit :
          Lists.partition(counted, Math.max(1, counted.size() / fragment.minUnitsPerPartition()))) {
        results.add(
            prepared.execute(
                new SingleUnit(List.of(snapshots.apply(partition)).iterator(), unit.iterator())));
        units.add(new SamplingUnit(partition, unit.size(), abandonedCount));
        abandonedCount = 0;
      }
    }
    late.andNot(cutOff);
    return new FragmentResult(
        results,
        units,
        cutOff.isEmpty()
            ? Map.of(MissingReason.LATE, late)
            : Map.of(MissingReason.LATE, late, MissingReason.CUT_OFF, cutOff),
        partitionCount,
        0);
  }

  private record SingleUnit(Iterator<PartitionSnapshot> partition, Iterator<Integer> buckets)
      implements UnitSource {
    @Override
    public @Nullable PartitionSnapshot nextUnit() {
      return Iterators.getNext(partition, null);
    }

    @Override
    public int nextBucket() {
      return Iterators.getNext(buckets, NO_BUCKET);
    }
  }

  private PreparedFragment prepareFragment(Fragment fragment) {
    OptimizedFragment optimized =
        OptimizedFragment.fromBytes(Engine.optimizeFragment(fragment).toBytes());
    return Engine.prepareFragment(
        optimized.deferAggregation().orElse(optimized),
        snapshots.apply(PartitionEntry.REPLICATED_PARTITION_INDEX),
        ExecutionContext.createSerial(() -> false, InProcessWarehouse.MEMORY_LIMIT_BYTES));
  }
}
