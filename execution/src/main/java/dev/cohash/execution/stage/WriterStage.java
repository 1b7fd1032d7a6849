package dev.cohash.execution.stage;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import dev.cohash.common.analysis.PropertyDeriver;
import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.manifest.Manifest;
import dev.cohash.common.plan.Assignment;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.Fragment;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.QueryPlan;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.common.vector.LongVector;
import dev.cohash.dispatch.protocol.Task;
import dev.cohash.engine.Engine;
import dev.cohash.estimation.round.QueryScope;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * The last stage of a large write. It runs in every partition, and passes its rows to the node's
 * table writer instead of a gather.
 *
 * @param partitionRows the rows that each partition computes
 * @param coordinatorRows the others, such as those of groups that span partitions
 */
public record WriterStage(
    QueryScope scope, PlanNode partitionRows, List<PlanNode> coordinatorRows) {
  /** What the writer needs once the inputs of the stage have run; {@code fragment} is encoded. */
  public record Inputs(byte[] fragment, Batch coordinatorRows) {}

  /**
   * Returns the stage for the planned query of a write; empty if no partition computes final rows.
   * If {@code keepsOrder}, sorted rows count as the coordinator's.
   */
  public static Optional<WriterStage> planStage(
      QueryPlan plan, Catalog catalog, Manifest manifest, boolean keepsOrder) {
    QueryScope scope = new QueryScope(plan.root(), plan.variables(), catalog, manifest, false);
    PropertyDeriver properties = scope.createPropertyDeriver();
    List<PlanNode> partitioned = new ArrayList<>();
    List<PlanNode> others = new ArrayList<>();
    for (PlanNode branch : listBranches(plan.root(), keepsOrder)) {
      if (branch instanceof PlanNode.Gather(PlanNode input)
          && properties.getProperties(input).isPartitioned()) {
        partitioned.add(input);
      } else {
        others.add(branch);
      }
    }
    return partitioned.isEmpty()
        ? Optional.empty()
        : Optional.of(new WriterStage(scope, createUnion(partitioned, scope), others));
  }

  /**
   * Computes the broadcasts of the stage and its coordinator's rows, with one call of {@code
   * executor} at most.
   */
  public Inputs runInputs(Function<PlanNode, Batch> executor) {
    List<PlanNode> plans = new ArrayList<>();
    PlanNode rows = replaceBroadcasts(partitionRows, plans);
    int broadcastCount = plans.size();
    if (!coordinatorRows.isEmpty()) {
      plans.add(createUnion(coordinatorRows, scope));
    }
    List<Batch> results =
        plans.size() <= 1
            ? plans.stream().map(executor).toList()
            : executeTogether(plans, executor);
    Fragment fragment =
        scope.createFragment(
            new PlanNode.ForEachPartition(rows, List.of()),
            null,
            results.subList(0, broadcastCount));
    byte[] bytes = Engine.optimizeFragment(fragment).toBytes();
    if (bytes.length > Task.MAX_FRAGMENT_BYTES) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "the statement sends %d bytes to every node; the limit is %d"
              .formatted(bytes.length, Task.MAX_FRAGMENT_BYTES),
          Fragment.BROADCAST_LIMIT_HINT);
    }
    return new Inputs(
        bytes,
        coordinatorRows.isEmpty()
            ? Batch.fromRows(Lists.transform(rows.getOutputs(), Variable::type), List.of())
            : results.getLast());
  }

  /**
   * Returns plans whose union has the rows of {@code node}, in any order, with each Gather as high
   * as it can be.
   */
  private static List<PlanNode> listBranches(PlanNode node, boolean keepsOrder) {
    return switch (node) {
      case PlanNode.Sort sort when !keepsOrder -> listBranches(sort.input(), keepsOrder);
      case PlanNode.Project _, PlanNode.Filter _ ->
          listBranches(node.getInputs().getFirst(), keepsOrder).stream()
              .map(
                  branch ->
                      branch instanceof PlanNode.Gather(PlanNode input)
                          ? new PlanNode.Gather(node.replaceInputs(List.of(input)))
                          : node.replaceInputs(List.of(branch)))
              .toList();
      case PlanNode.UnionAll union ->
          union.inputs().stream()
              .map(
                  input ->
                      new PlanNode.Project(
                          input,
                          Streams.zip(
                                  union.outputs().stream(),
                                  input.getOutputs().stream(),
                                  Assignment::new)
                              .toList()))
              .flatMap(input -> listBranches(input, keepsOrder).stream())
              .toList();
      default -> List.of(node);
    };
  }

  /** {@code branches} may define the same variables, so the union has copies with new ones. */
  private static PlanNode createUnion(List<PlanNode> branches, QueryScope scope) {
    if (branches.size() == 1) {
      return branches.getFirst();
    }
    UnaryOperator<Variable> copyVariable =
        variable -> scope.variables().createVariable(variable.name(), variable.type());
    return new PlanNode.UnionAll(
        branches.stream().map(branch -> Plans.renameVariables(branch, copyVariable)).toList(),
        branches.getFirst().getOutputs().stream().map(copyVariable).toList());
  }

  /** Replaces each Broadcast by an Input, whose index is that of its plan in {@code plans}. */
  private static PlanNode replaceBroadcasts(PlanNode node, List<PlanNode> plans) {
    if (!(node instanceof PlanNode.Broadcast(PlanNode input))) {
      return Plans.mapInputs(node, child -> replaceBroadcasts(child, plans));
    }
    int inputIndex =
        Lists.transform(plans, Plans::renumberVariables).indexOf(Plans.renumberVariables(input));
    if (inputIndex < 0) {
      inputIndex = plans.size();
      plans.add(input);
    }
    return new PlanNode.Input(inputIndex, input.getOutputs());
  }

  /**
   * Executes {@code plans} as one union, in which each has its own columns, so that they share the
   * evaluation of equal subplans as the planner expects.
   */
  private List<Batch> executeTogether(List<PlanNode> plans, Function<PlanNode, Batch> executor) {
    List<PlanNode> branches = new ArrayList<>();
    for (int planIndex = 0; planIndex < plans.size(); planIndex++) {
      List<Expression> values = Lists.newArrayList(new Literal(DataType.BIGINT, (long) planIndex));
      for (int otherIndex = 0; otherIndex < plans.size(); otherIndex++) {
        for (Variable output : plans.get(otherIndex).getOutputs()) {
          values.add(otherIndex == planIndex ? output : Expressions.createNull(output.type()));
        }
      }
      branches.add(
          new PlanNode.Project(
              plans.get(planIndex),
              values.stream()
                  .map(
                      value ->
                          new Assignment(
                              scope.variables().createVariable("input", value.type()), value))
                  .toList()));
    }
    Batch union = executor.apply(createUnion(branches, scope));
    long[] planIndexes = ((LongVector) union.columns().getFirst()).values();
    List<Batch> results = new ArrayList<>();
    for (int start = 1, end; results.size() < plans.size(); start = end) {
      end = start + plans.get(results.size()).getOutputs().size();
      results.add(
          union
              .selectColumns(IntStream.range(start, end).boxed().toList())
              .selectRows(
                  IntStream.range(0, union.rowCount())
                      .filter(rowIndex -> planIndexes[rowIndex] == results.size())
                      .toArray()));
    }
    return results;
  }
}
