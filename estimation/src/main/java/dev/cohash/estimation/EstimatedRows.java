package dev.cohash.estimation;

import static dev.cohash.common.plan.Expressions.createCast;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.ONE;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.isLess;

import dev.cohash.common.plan.Assignment;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.estimation.bounds.relation.BoundedPlan;
import dev.cohash.estimation.bounds.relation.BoundingContext;
import dev.cohash.estimation.bounds.value.BoundedValue;
import dev.cohash.estimation.bounds.value.ValueEncoding;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The executed rows of a {@link BoundedPlan}, with the bounds of each output as arrays. */
final class EstimatedRows {
  /**
   * One output. The bounds are NaN where the true value is certainly NULL.
   *
   * @param isUnseen and the later arrays hold 1 for true
   */
  record Column(
      DataType type,
      double[] encodedEstimates,
      double[] lows,
      double[] highs,
      double[] isUnseen,
      double[] isCertain,
      double[] isUnvalidated,
      double[] lacksSupport) {}

  private static final int PART_COUNT = 7;

  private final Batch estimates;

  /** Null for an output that is certain in every row. */
  private final List<@Nullable Column> columns = new ArrayList<>();

  private final double[] isEstimated;
  private final double[] isCertain;

  EstimatedRows(BoundedPlan plan, List<Variable> outputs, BoundingContext context) {
    List<Expression> expressions = new ArrayList<>();
    outputs.forEach(
        output -> expressions.add(createCast(plan.getValue(output).estimate(), output.type())));
    expressions.addAll(List.of(plan.state().estimated(), plan.state().certain()));
    for (Variable output : outputs) {
      if (plan.isUncertain(output)) {
        BoundedValue value = plan.getValue(output);
        expressions.addAll(
            List.of(
                ValueEncoding.encodeExpression(value.estimate()),
                value.low(),
                value.high(),
                value.unseen(),
                value.isCertain(),
                value.unvalidated(),
                isLess(value.support(), ONE)));
      }
    }
    Batch rows =
        context.executePlan(
            new PlanNode.Project(
                plan.node(),
                expressions.stream()
                    .map(
                        item -> new Assignment(context.createVariable("output", item.type()), item))
                    .toList()));
    estimates = rows.selectColumns(IntStream.range(0, outputs.size()).boxed().toList());
    isEstimated = ValueEncoding.encodeColumn(rows, outputs.size());
    isCertain = ValueEncoding.encodeColumn(rows, outputs.size() + 1);
    int nextIndex = outputs.size() + 2;
    for (int index = 0; index < outputs.size(); index++) {
      Column column = null;
      if (plan.isUncertain(outputs.get(index))) {
        List<double[]> parts =
            IntStream.range(nextIndex, nextIndex + PART_COUNT)
                .mapToObj(part -> ValueEncoding.encodeColumn(rows, part))
                .toList();
        column =
            new Column(
                outputs.get(index).type(),
                parts.get(0),
                parts.get(1),
                parts.get(2),
                parts.get(3),
                parts.get(4),
                parts.get(5),
                parts.get(6));
        nextIndex += PART_COUNT;
      }
      columns.add(column);
    }
  }

  /** Returns the estimates of the outputs. */
  Batch getEstimates() {
    return estimates;
  }

  int getRowCount() {
    return estimates.rowCount();
  }

  @Nullable Column getUncertainColumn(int outputIndex) {
    return columns.get(outputIndex);
  }

  boolean isEstimated(int rowIndex) {
    return isEstimated[rowIndex] == 1;
  }

  boolean isCertain(int rowIndex) {
    return isCertain[rowIndex] == 1;
  }
}
