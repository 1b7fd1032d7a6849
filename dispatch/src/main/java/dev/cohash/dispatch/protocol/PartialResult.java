package dev.cohash.dispatch.protocol;

import dev.cohash.common.catalog.Buckets;
import dev.cohash.common.query.GroupSample;
import dev.cohash.common.query.SamplingUnit;
import dev.cohash.common.vector.Batch;
import dev.cohash.rpc.Address;
import dev.cohash.rpc.cluster.PartitionSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The result of a fragment over all or some buckets of {@code partitions}, each bucket counted at
 * most once. Only its held results can be split off.
 *
 * @param units the counted units of the bucketed partitions; any other partition is counted whole
 * @param cutOff the partitions that lack a bucket which was abandoned while it ran
 * @param rows an encoded batch for the partitions outside {@code held}; empty if there are none
 * @param sample of the rows of {@code held}; null if there are none, or some were split off
 */
public record PartialResult(
    PartitionSet partitions,
    List<SamplingUnit> units,
    PartitionSet cutOff,
    byte[] rows,
    List<HeldResult> held,
    @Nullable GroupSample sample) {
  public PartialResult(
      PartitionSet partitions, List<SamplingUnit> units, PartitionSet cutOff, byte[] rows) {
    this(partitions, units, cutOff, rows, List.of(), null);
  }

  /** Creates the result of partitions that are not bucketed. */
  public PartialResult(PartitionSet partitions, byte[] rows) {
    this(partitions, List.of(), PartitionSet.EMPTY, rows);
  }

  /** Returns the union of {@code results}, which count no bucket twice, given its rows. */
  public static PartialResult combineResults(
      List<PartialResult> results, byte[] mergedRows, @Nullable GroupSample sample) {
    return new PartialResult(
        PartitionSet.collectUnion(results, PartialResult::partitions),
        results.stream().flatMap(result -> result.units.stream()).toList(),
        PartitionSet.collectUnion(results, PartialResult::cutOff),
        mergedRows,
        results.stream().flatMap(result -> result.held.stream()).toList(),
        sample);
  }

  /** Returns this result after {@code holder} has stored its rows under {@code id}. */
  public PartialResult replaceRows(Address holder, long id, long byteCount) {
    List<HeldResult> allHeld = new ArrayList<>(held);
    allHeld.add(
        new HeldResult(
            holder,
            id,
            partitions.minus(PartitionSet.collectUnion(held, HeldResult::partitions)),
            byteCount));
    return new PartialResult(partitions, units, cutOff, new byte[0], allHeld, sample);
  }

  /** Returns this result without the partitions whose rows are on {@code holders}. */
  public PartialResult removeHolders(Set<Address> holders) {
    PartitionSet remaining =
        partitions.minus(
            PartitionSet.collectUnion(
                held,
                part -> holders.contains(part.holder()) ? part.partitions() : PartitionSet.EMPTY));
    return new PartialResult(
        remaining,
        units.stream().filter(unit -> remaining.contains(unit.partitionIndex())).toList(),
        cutOff.intersectWith(remaining),
        rows,
        held.stream().filter(part -> !holders.contains(part.holder())).toList(),
        null);
  }

  /** Returns the memory that {@link #rows} needs once it is decoded. */
  public long getByteCount() {
    return rows.length == 0 ? 0 : Batch.getDecodedByteCount(rows);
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
  public long countBuckets(PartitionSet subset) {
    return listAllUnits().stream()
        .filter(unit -> subset.contains(unit.partitionIndex()))
        .mapToLong(SamplingUnit::bucketCount)
        .sum();
  }
}
