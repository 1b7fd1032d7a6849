package dev.cohash.rpc.query;

import dev.cohash.common.catalog.Buckets;
import dev.cohash.common.query.SamplingUnit;
import dev.cohash.common.vector.Batch;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The result of a fragment over all or some buckets of {@code partitions}, each bucket counted at
 * most once. It cannot be split.
 *
 * @param units the counted units of the bucketed partitions; any other partition is counted whole
 * @param cutOff the partitions that lack a bucket which was abandoned while it ran
 * @param rows an encoded batch
 */
public record PartialResult(
    PartitionSet partitions, List<SamplingUnit> units, PartitionSet cutOff, byte[] rows) {
  /** Creates the result of partitions that are not bucketed. */
  public PartialResult(PartitionSet partitions, byte[] rows) {
    this(partitions, List.of(), PartitionSet.EMPTY, rows);
  }

  /** Returns the union of {@code results}, which count no bucket twice, given its rows. */
  public static PartialResult combineResults(List<PartialResult> results, byte[] mergedRows) {
    return new PartialResult(
        PartitionSet.collectUnion(results, PartialResult::partitions),
        results.stream().flatMap(result -> result.units.stream()).toList(),
        PartitionSet.collectUnion(results, PartialResult::cutOff),
        mergedRows);
  }

  /** Returns the memory that the rows need once they are decoded. */
  public long getByteCount() {
    return Batch.getDecodedByteCount(rows);
  }

  /** Returns every counted unit, with one for each partition that is not bucketed. */
  public List<SamplingUnit> listAllUnits() {
    List<SamplingUnit> allUnits = new ArrayList<>(units);
    PartitionSet bucketed =
        PartitionSet.fromIndexes(units.stream().mapToInt(SamplingUnit::partitionIndex).toArray());
    for (int partitionIndex : partitions.minus(bucketed).toIndexes()) {
      allUnits.add(new SamplingUnit(partitionIndex, Buckets.COUNT));
    }
    return allUnits;
  }

  /** Returns the partitions of which every bucket is counted. */
  public PartitionSet findCompletePartitions() {
    Map<Integer, Integer> bucketCounts = new HashMap<>();
    units.forEach(
        unit -> bucketCounts.merge(unit.partitionIndex(), unit.bucketCount(), Integer::sum));
    return partitions.filterIndexes(
        index -> bucketCounts.getOrDefault(index, Buckets.COUNT) == Buckets.COUNT);
  }

  /** Returns the number of counted buckets of {@code subset}. */
  long countBuckets(PartitionSet subset) {
    return listAllUnits().stream()
        .filter(unit -> subset.contains(unit.partitionIndex()))
        .mapToLong(SamplingUnit::bucketCount)
        .sum();
  }
}
