package dev.cohash.common.analysis;

import com.google.common.collect.Lists;
import dev.cohash.common.catalog.PartitionHash;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntBinaryOperator;

/**
 * Finds the only partitions in which a plan can return rows, because its filters name values of a
 * distribution key. NULL and split keys determine no partition, so they prune none.
 */
public final class PartitionPruner {
  private final PropertyDeriver deriver;
  private final int partitionCount;

  public PartitionPruner(PropertyDeriver deriver, int partitionCount) {
    this.deriver = deriver;
    this.partitionCount = partitionCount;
  }

  /** Returns the partitions that can contribute to the result of {@code fragmentPlan}. */
  public BitSet findRelevantPartitions(PlanNode fragmentPlan) {
    BitSet relevant = new BitSet();
    if (!(fragmentPlan instanceof PlanNode.ForEachPartition loop)) {
      fragmentPlan.getInputs().forEach(input -> relevant.or(findRelevantPartitions(input)));
      return relevant;
    }
    int[] keyCounts = countNamedKeys(loop.input()).orElse(null);
    if (keyCounts == null) {
      relevant.set(0, partitionCount);
      return relevant;
    }
    for (int partitionIndex = 0; partitionIndex < partitionCount; partitionIndex++) {
      if (keyCounts[partitionIndex] > 0) {
        relevant.set(partitionIndex);
      }
    }
    return relevant;
  }

  /**
   * Returns for each partition the most distribution keys that the rows of {@code node} have there,
   * or empty if its filters do not limit them. {@code node} runs separately in each partition.
   */
  public Optional<int[]> countNamedKeys(PlanNode node) {
    return switch (node) {
      case PlanNode.Filter filter ->
          intersectCounts(countNamedKeys(filter.input()), countFilterKeys(filter));
      case PlanNode.Join join ->
          switch (join.type()) {
            case INNER ->
                intersectCounts(countNamedKeys(join.left()), countNamedKeys(join.right()));
            case SEMI -> countNamedKeys(join.left()).or(() -> countNamedKeys(join.right()));
            case LEFT, ANTI -> countNamedKeys(join.left());
            case FULL -> sumInputCounts(join);
          };
      case PlanNode.UnionAll _ -> sumInputCounts(node);
      // One without keys is a partial aggregate, whose row for an empty input adds nothing.
      case PlanNode.Aggregate aggregate -> countNamedKeys(aggregate.input());
      case PlanNode.Project _,
          PlanNode.Expand _,
          PlanNode.Window _,
          PlanNode.Sort _,
          PlanNode.Limit _,
          PlanNode.ForEachBucket _ ->
          countNamedKeys(node.getInputs().getFirst());
      default -> Optional.empty();
    };
  }

  private Optional<int[]> countFilterKeys(PlanNode.Filter filter) {
    for (PartitionKey key : deriver.getProperties(filter).getPartitionKeys()) {
      Optional<Batch> keyRows =
          key.hashTypes().isEmpty() || key.kind() == PartitionKey.Kind.SPLIT_KEY
              ? Optional.empty()
              : listKeys(filter, key);
      if (keyRows.isPresent()) {
        int[] keyCounts = new int[partitionCount];
        for (int partitionIndex : PartitionHash.computePartitions(keyRows.get(), partitionCount)) {
          keyCounts[partitionIndex]++;
        }
        return Optional.of(keyCounts);
      }
    }
    return Optional.empty();
  }

  /** Returns a superset of the values of {@code key} that pass {@code filter}. */
  private static Optional<Batch> listKeys(PlanNode.Filter filter, PartitionKey key) {
    List<List<Object>> valuesByColumn = new ArrayList<>();
    long keyCount = 1;
    for (int columnIndex = 0; columnIndex < key.columns().size(); columnIndex++) {
      DataType hashType = key.hashTypes().get(columnIndex);
      Optional<Set<Object>> values =
          new KeyValues(key.columns().get(columnIndex), hashType).findValues(filter.predicate());
      keyCount *= values.map(Set::size).orElse(1);
      if (values.isEmpty() || keyCount > KeyValues.MAX_KEY_COUNT) {
        return Optional.empty();
      }
      valuesByColumn.add(List.copyOf(values.get()));
    }
    return Optional.of(Batch.fromRows(key.hashTypes(), Lists.cartesianProduct(valuesByColumn)));
  }

  private Optional<int[]> sumInputCounts(PlanNode node) {
    Optional<int[]> sums = Optional.of(new int[partitionCount]);
    for (PlanNode input : node.getInputs()) {
      sums =
          sums.flatMap(
              first ->
                  countNamedKeys(input).map(second -> combineCounts(first, second, Integer::sum)));
    }
    return sums;
  }

  private static Optional<int[]> intersectCounts(Optional<int[]> first, Optional<int[]> second) {
    return first.isPresent() && second.isPresent()
        ? Optional.of(combineCounts(first.get(), second.get(), Math::min))
        : first.or(() -> second);
  }

  private static int[] combineCounts(int[] first, int[] second, IntBinaryOperator operator) {
    int[] combined = new int[first.length];
    Arrays.setAll(combined, index -> operator.applyAsInt(first[index], second[index]));
    return combined;
  }
}
