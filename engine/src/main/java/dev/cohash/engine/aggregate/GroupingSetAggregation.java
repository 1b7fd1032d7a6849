package dev.cohash.engine.aggregate;

import static dev.cohash.engine.aggregate.ValueSetPlan.isNull;

import dev.cohash.common.plan.AggregateCall;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.Variable;
import dev.cohash.engine.column.BufferMemory;
import dev.cohash.engine.column.Chunks;
import dev.cohash.engine.column.ExecutionLimits;
import dev.cohash.engine.operator.BatchOperator;
import dev.cohash.engine.operator.ExpandOperator;
import dev.cohash.engine.operator.ForwardingOperator;
import dev.cohash.engine.operator.Layouts;
import dev.cohash.engine.operator.Operator;
import dev.cohash.engine.operator.ProjectOperator;
import dev.cohash.engine.operator.UnionOperator;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/**
 * Aggregates the rows of an Expand with a table per grouping set. Each table has only the keys and
 * calls that its set does not make NULL, so a row costs what it would in separate queries.
 */
public final class GroupingSetAggregation extends ForwardingOperator {
  /**
   * The row indexes and packed keys of a chunk, in the table, the calls and the output of a set.
   */
  private static final long SET_BUFFER_BYTES = 32L * Chunks.CHUNK_SIZE;

  private final ExpandOperator input;
  private final List<HashAggregation> sets = new ArrayList<>();
  private final Operator results;

  /** Returns whether a constant key tells the groups of each projection from all others. */
  public static boolean hasDisjointSets(PlanNode.Aggregate aggregate, PlanNode.Expand expand) {
    return aggregate.keys().stream()
        .filter(key -> key.type().kind().isInteger())
        .map(expand.outputs()::indexOf)
        .anyMatch(
            index ->
                expand.projections().stream()
                        .map(projection -> projection.get(index))
                        .filter(value -> value instanceof Literal && !isNull(value))
                        .distinct()
                        .count()
                    == expand.projections().size());
  }

  public GroupingSetAggregation(
      ExpandOperator input,
      PlanNode.Aggregate aggregate,
      DistinctScope distinctScope,
      ExecutionLimits limits) {
    this.input = input;
    PlanNode.Expand expand = (PlanNode.Expand) aggregate.input();
    List<Operator> outputs = new ArrayList<>();
    for (List<Expression> projection : expand.projections()) {
      BufferMemory.reserveBytes(SET_BUFFER_BYTES);
      PlanNode.Aggregate set =
          reduceAggregate(aggregate, column -> projection.get(expand.outputs().indexOf(column)));
      HashAggregation aggregation = new HashAggregation(input, set, distinctScope, limits);
      sets.add(aggregation);
      Operator groups =
          new BatchOperator(
              Layouts.getTypes(set.getOutputs()),
              () -> BatchOperator.Rows.wrapBatch(aggregation.computeResult()),
              limits);
      outputs.add(new ProjectOperator(groups, set.getOutputs(), listOutputs(aggregate, set)));
    }
    results = new UnionOperator(outputs);
  }

  @Override
  public void openCursor() {
    sets.forEach(HashAggregation::clearGroups);
    input.openCursor();
    for (int rowCount = input.nextChunk(); rowCount > 0; rowCount = input.nextChunk()) {
      sets.get(input.getProjectionIndex()).addChunk(rowCount);
    }
    results.openCursor();
  }

  @Override
  public int nextChunk() {
    return results.nextChunk();
  }

  @Override
  protected Operator getDelegate() {
    return results;
  }

  private static PlanNode.Aggregate reduceAggregate(
      PlanNode.Aggregate aggregate, Function<Variable, Expression> definitions) {
    return new PlanNode.Aggregate(
        aggregate.input(),
        aggregate.keys().stream().filter(key -> !isNull(definitions.apply(key))).toList(),
        aggregate.calls().stream()
            .filter(
                call ->
                    !ValueSetPlan.ignoresRows(
                        Plans.mapExpressions(
                            call,
                            item ->
                                item instanceof Variable input ? definitions.apply(input) : item)))
            .toList());
  }

  /** Returns the outputs of {@code aggregate}, with constants for those that {@code set} omits. */
  private static List<Expression> listOutputs(
      PlanNode.Aggregate aggregate, PlanNode.Aggregate set) {
    List<Expression> outputs = new ArrayList<>();
    for (Variable key : aggregate.keys()) {
      outputs.add(set.keys().contains(key) ? key : Expressions.createNull(key.type()));
    }
    for (AggregateCall call : aggregate.calls()) {
      outputs.add(set.calls().contains(call) ? call.output() : ValueSetPlan.getEmptyResult(call));
    }
    return outputs;
  }
}
