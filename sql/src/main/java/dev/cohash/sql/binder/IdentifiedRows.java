package dev.cohash.sql.binder;

import dev.cohash.common.plan.Assignment;
import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.JoinType;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.plan.WindowCall;
import dev.cohash.common.type.DataType;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A plan whose rows differ in {@code identity}. The identity of a row does not depend on the order
 * in which a replica stores it, so every evaluation derives the same random numbers from it.
 */
record IdentifiedRows(PlanNode plan, List<Variable> identity) {
  /** Returns the rows of {@code plan}, with further outputs where its own are not unique. */
  static IdentifiedRows identifyRows(StatementContext context, PlanNode plan) {
    return switch (plan) {
      case PlanNode.Scan scan
          when !context.getCatalog().getTable(scan.tableId()).primaryKey().isEmpty() ->
          new IdentifiedRows(
              scan,
              context.getCatalog().getTable(scan.tableId()).primaryKey().stream()
                  .map(index -> scan.outputs().get(scan.columnIndexes().indexOf(index)))
                  .toList());
      case PlanNode.Values values -> numberValues(context, values);
      case PlanNode.Aggregate aggregate -> new IdentifiedRows(aggregate, aggregate.keys());
      case PlanNode.Window window when numbersEqualRows(window) ->
          new IdentifiedRows(window, window.getOutputs());
      case PlanNode.Project project -> {
        IdentifiedRows input = identifyRows(context, project.input());
        List<Variable> dropped = new ArrayList<>(input.identity());
        dropped.removeAll(project.getOutputs());
        List<Assignment> assignments = new ArrayList<>(project.assignments());
        assignments.addAll(Plans.createIdentityAssignments(dropped));
        yield new IdentifiedRows(
            new PlanNode.Project(input.plan(), List.copyOf(assignments)), input.identity());
      }
      case PlanNode.Join join
          when join.type() == JoinType.INNER || join.type() == JoinType.LEFT -> {
        IdentifiedRows left = identifyRows(context, join.left());
        IdentifiedRows right = identifyRows(context, join.right());
        yield new IdentifiedRows(
            join.replaceInputs(List.of(left.plan(), right.plan())),
            Stream.concat(left.identity().stream(), right.identity().stream()).toList());
      }
      case PlanNode.Filter _, PlanNode.Sort _, PlanNode.Limit _, PlanNode.Window _ -> {
        IdentifiedRows input = identifyRows(context, plan.getInputs().getFirst());
        yield new IdentifiedRows(plan.replaceInputs(List.of(input.plan())), input.identity());
      }
      default -> {
        PlanNode numbered =
            WindowBinder.numberRows(
                plan,
                plan.getOutputs(),
                List.of(),
                context.createVariable("ordinal", DataType.BIGINT));
        yield new IdentifiedRows(numbered, numbered.getOutputs());
      }
    };
  }

  /** Returns a number in [0, 1) for each row, independent of those of any other {@code seed}. */
  Expression createRandomNumber(long seed) {
    List<Expression> arguments = new ArrayList<>(List.of(Expressions.createBigint(seed)));
    arguments.addAll(identity);
    return new Call(DataType.DOUBLE, ScalarFunction.RANDOM, List.copyOf(arguments));
  }

  private static boolean numbersEqualRows(PlanNode.Window window) {
    return window.partitionBy().equals(window.input().getOutputs())
        && window.calls().size() == 1
        && window.calls().getFirst().function() == WindowCall.Function.ROW_NUMBER;
  }

  private static IdentifiedRows numberValues(StatementContext context, PlanNode.Values values) {
    if (values.rows().rowCount() <= 1) {
      return new IdentifiedRows(values, List.of());
    }
    Variable ordinal = context.createVariable("ordinal", DataType.BIGINT);
    List<List<@Nullable Object>> rows = new ArrayList<>();
    for (List<@Nullable Object> row : values.rows().toRows()) {
      List<@Nullable Object> numbered = new ArrayList<>(row);
      numbered.add((long) rows.size());
      rows.add(numbered);
    }
    return new IdentifiedRows(
        Plans.createValues(
            Stream.concat(values.outputs().stream(), Stream.of(ordinal)).toList(), rows),
        List.of(ordinal));
  }
}
