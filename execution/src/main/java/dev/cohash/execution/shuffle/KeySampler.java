package dev.cohash.execution.shuffle;

import static dev.cohash.common.plan.Expressions.createArithmetic;
import static dev.cohash.common.plan.Expressions.createBigint;
import static java.util.Objects.requireNonNull;

import com.google.common.primitives.ImmutableDoubleArray;
import dev.cohash.common.plan.AggregateCall;
import dev.cohash.common.plan.AggregateFunction;
import dev.cohash.common.plan.Assignment;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.plan.SortKey;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.plan.VariableAllocator;
import dev.cohash.common.plan.WindowCall;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.engine.Engine;
import dev.cohash.engine.ExecutionContext;
import dev.cohash.planner.shuffle.KeySample;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Builds the plans of a {@link KeySample}. */
record KeySampler(List<SortKey> keys, VariableAllocator variables, ExecutionContext execution) {
  private static final int TARGET_ROW_COUNT = 16_384;
  private static final int MIN_ROWS_PER_EXECUTION = 16;

  /**
   * Returns evenly spaced rows of {@code rows}: their keys, and the number of rows for which each
   * stands.
   *
   * @param executionCount how often the plan runs, each time on other rows
   */
  PlanNode createPlan(PlanNode rows, int executionCount) {
    Variable position = variables.createVariable("row_number", DataType.BIGINT);
    Variable rowCount = variables.createVariable("row_count", DataType.BIGINT);
    Variable step = variables.createVariable("step", DataType.BIGINT);
    PlanNode numbered =
        new PlanNode.Window(
            Plans.selectOutputs(rows, getKeyVariables()),
            List.of(),
            List.of(),
            List.of(
                WindowCall.createRankingCall(position, WindowCall.Function.ROW_NUMBER),
                new WindowCall(
                    rowCount,
                    WindowCall.Function.COUNT,
                    List.of(),
                    WindowCall.WHOLE_PARTITION_FRAME)));
    int sampleSize = Math.max(MIN_ROWS_PER_EXECUTION, TARGET_ROW_COUNT / executionCount);
    Expression stepSize =
        createArithmetic(
            ScalarFunction.ADD,
            createArithmetic(ScalarFunction.DIVIDE, rowCount, createBigint(sampleSize)),
            createBigint(1));
    // Adding the row count varies the sampled positions between executions.
    Expression phase =
        createArithmetic(
            ScalarFunction.MODULO,
            createArithmetic(ScalarFunction.ADD, position, rowCount),
            stepSize);
    PlanNode sampled =
        new PlanNode.Filter(
            numbered, Expressions.createComparison(ScalarFunction.EQUAL, phase, createBigint(0)));
    List<Assignment> outputs = new ArrayList<>(Plans.createIdentityAssignments(getKeyVariables()));
    outputs.add(new Assignment(step, stepSize));
    return new PlanNode.Project(sampled, outputs);
  }

  /** Returns {@code results} of {@link #createPlan}, which ran on {@code share} of the rows. */
  PlanNode weightResults(List<Batch> results, double share) {
    List<Variable> columns =
        getKeyVariables().stream()
            .map(key -> variables.createVariable(key.name(), key.type()))
            .toList();
    Variable step = variables.createVariable("step", DataType.BIGINT);
    List<Assignment> outputs = new ArrayList<>(Plans.createIdentityAssignments(columns));
    outputs.add(
        new Assignment(
            variables.createVariable("weight", DataType.DOUBLE),
            createArithmetic(ScalarFunction.DIVIDE, step, Expressions.createDouble(share))));
    return new PlanNode.Project(
        ShuffleStages.concatenateResults(
            Stream.concat(columns.stream(), Stream.of(step)).toList(), results),
        outputs);
  }

  /** Merges results of {@link #weightResults}. */
  KeySample mergeSamples(List<PlanNode> samples) {
    Variable weight = variables.createVariable("weight", DataType.DOUBLE);
    Variable total = variables.createVariable("weight", DataType.DOUBLE);
    PlanNode merged =
        new PlanNode.Aggregate(
            new PlanNode.UnionAll(
                samples, Stream.concat(getKeyVariables().stream(), Stream.of(weight)).toList()),
            getKeyVariables(),
            List.of(AggregateCall.createCall(total, AggregateFunction.SUM, weight)));
    Batch rows = Engine.executePlan(new PlanNode.Sort(merged, keys), List.of(), execution);
    int weightIndex = getKeyVariables().size();
    return new KeySample(
        rows.selectColumns(
            Plans.getSortVariables(keys).stream().map(getKeyVariables()::indexOf).toList()),
        ImmutableDoubleArray.copyOf(
            IntStream.range(0, rows.rowCount())
                .mapToDouble(row -> (Double) requireNonNull(rows.getValue(row, weightIndex)))));
  }

  private List<Variable> getKeyVariables() {
    return Plans.getSortVariables(keys).stream().distinct().toList();
  }
}
