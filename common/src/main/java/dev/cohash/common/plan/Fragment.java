package dev.cohash.common.plan;

import dev.cohash.common.catalog.Table;
import dev.cohash.common.vector.Batch;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The work of one round on the data nodes.
 *
 * @param plan computes a partial result for any set of partitions; if it has no {@link
 *     PlanNode.ForEachPartition}, it reads only replicated tables and runs once, on any node
 * @param mergePlan combines the concatenated partial results of disjoint sets of partitions, its
 *     input 0, into a partial result with the same columns; null if concatenation suffices
 * @param tables the definitions of the tables that {@code plan} scans, of the parents that they
 *     reference by a padded key, and if they are of several hierarchies, of their ancestors
 * @param inputs the batches that the {@link PlanNode.Input} nodes of {@code plan} read
 * @param minUnitsPerPartition a node cuts what it reads of a bucketed partition into at least about
 *     this many sampling units
 * @param rangeKeyIndexes some outputs of {@code plan}, which are keys of the Aggregate that {@code
 *     mergePlan} is. A large result stays on its node, split by their hash; without any, every
 *     result is sent to the coordinator.
 * @param isPilot whether a few buckets of each large partition suffice
 * @param sink if not null, it receives the rows of {@code plan}, and {@code mergePlan} is null
 */
public record Fragment(
    PlanNode plan,
    @Nullable PlanNode mergePlan,
    List<Table> tables,
    List<Batch> inputs,
    int minUnitsPerPartition,
    List<Integer> rangeKeyIndexes,
    boolean isPilot,
    @Nullable ExchangeSink sink) {

  /** The hint of an error about {@code inputs} that are too large. */
  public static final String BROADCAST_LIMIT_HINT =
      "A subquery, or one input of a join that is not co-located, is sent to every node. Filter it,"
          + " select fewer of its columns, or group it by the join keys in a subquery. Tables of any"
          + " size join if both are DISTRIBUTED BY the join key.";

  /** Creates a fragment whose result needs no particular number of units. */
  public Fragment(
      PlanNode plan, @Nullable PlanNode mergePlan, List<Table> tables, List<Batch> inputs) {
    this(plan, mergePlan, tables, inputs, 1, List.of());
  }

  public Fragment(
      PlanNode plan,
      @Nullable PlanNode mergePlan,
      List<Table> tables,
      List<Batch> inputs,
      int minUnitsPerPartition,
      List<Integer> rangeKeyIndexes) {
    this(plan, mergePlan, tables, inputs, minUnitsPerPartition, rangeKeyIndexes, false, null);
  }

  public Fragment toPilot() {
    return new Fragment(
        plan, mergePlan, tables, inputs, minUnitsPerPartition, rangeKeyIndexes, true, sink);
  }

  /** Returns a fragment that writes the rows of {@code plan} to {@code newSink}. */
  public Fragment writeToSink(ExchangeSink newSink) {
    return new Fragment(plan, null, tables, inputs, 1, List.of(), false, newSink);
  }
}
