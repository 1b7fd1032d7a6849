package dev.cohash.engine;

import static java.util.stream.Collectors.toMap;

import dev.cohash.common.catalog.Table;
import dev.cohash.common.expression.Variable;
import dev.cohash.common.manifest.PartitionEntry;
import dev.cohash.common.plan.Fragment;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.vector.Batch;
import dev.cohash.engine.operator.Layouts;
import dev.cohash.engine.rewrite.ColumnPruner;
import dev.cohash.engine.rewrite.FragmentRewriter;
import dev.cohash.storage.PartitionSnapshot;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Executes plans. A failure of the query is a {@code SqlException}. */
public final class Engine {
  private Engine() {}

  /** Executes a plan that scans no table; its {@code Input} nodes read {@code inputs}. */
  public static Batch executePlan(PlanNode plan, List<Batch> inputs, ExecutionContext context) {
    PartitionSnapshot noTables =
        PartitionSnapshot.createEmpty(PartitionEntry.REPLICATED_PARTITION_INDEX);
    return new SharedState(Map.of(), inputs, noTables, context)
        .getRows(ColumnPruner.prunePlan(plan));
  }

  /**
   * Prepares {@code fragment} for any number of executions. Work that does not depend on the
   * partition, such as building lookups of replicated tables, is done once, on first use.
   */
  public static PreparedFragment prepareFragment(
      Fragment fragment, PartitionSnapshot replicated, ExecutionContext context) {
    Map<Integer, Table> tablesById =
        fragment.tables().stream().distinct().collect(toMap(Table::id, table -> table));
    SharedState shared = new SharedState(tablesById, fragment.inputs(), replicated, context);
    return new PreparedFragment(
        FragmentRewriter.rewritePlan(fragment.plan(), shared::getTable), shared);
  }

  /** Combines partial results of disjoint sets of partitions into one with the same columns. */
  public static Batch mergeResults(
      Fragment fragment, List<Batch> partialResults, ExecutionContext context) {
    PlanNode mergePlan = fragment.mergePlan();
    if (mergePlan == null || partialResults.size() == 1) {
      return Batch.concatenateBatches(
          Layouts.getTypes(fragment.plan().getOutputs()), partialResults);
    }
    return executePlan(
        Plans.transformBottomUp(
            mergePlan,
            node -> node instanceof PlanNode.Input input ? readAll(input, partialResults) : node),
        List.of(),
        context);
  }

  /** Returns a plan that reads {@code batches} one after another, without copying them. */
  private static PlanNode readAll(PlanNode.Input input, List<Batch> batches) {
    List<Variable> outputs = input.outputs();
    Batch noRows = Batch.fromRows(Layouts.getTypes(outputs), List.of());
    return new PlanNode.UnionAll(
        Stream.concat(Stream.of(noRows), batches.stream())
            .<PlanNode>map(batch -> new PlanNode.Values(outputs, batch))
            .toList(),
        outputs);
  }
}
