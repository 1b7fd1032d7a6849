package dev.cohash.estimation.manifest;

import static dev.cohash.estimation.bounds.value.DoubleExpressions.ONE;

import com.google.common.primitives.Doubles;
import dev.cohash.common.manifest.ColumnStatistics;
import dev.cohash.common.manifest.TableStatistics;
import dev.cohash.common.plan.AggregateCall;
import dev.cohash.common.plan.AggregateFunction;
import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.type.DataType;
import dev.cohash.estimation.bounds.relation.PlanFacts;
import dev.cohash.estimation.bounds.value.Range;
import dev.cohash.estimation.bounds.value.ValueEncoding;
import java.util.List;
import java.util.Optional;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;

/** Bounds the sum of an expression over any subset of the rows of a per-partition plan. */
record SumBounds(RowSource rows, PlanFacts facts, RowCountBounds rowCounts) {
  Range getSumRange(PlanNode node, Expression argument, PartitionSummary summary, Extent extent) {
    Expression inlined = facts.inlineProjections(argument);
    Range range =
        rows.getRange(argument, summary)
            .spanRange(Range.ZERO)
            .scaleRange(rowCounts.getMaxRowCount(node, summary, extent));
    double magnitude = getAbsoluteSum(node, inlined, summary, extent);
    range = range.intersectRange(new Range(-magnitude, magnitude));
    if (inlined instanceof Call call
        && call.type().kind().isNumber()
        && (call.function() == ScalarFunction.ADD || call.function() == ScalarFunction.SUBTRACT)
        && call.arguments().getFirst().type().kind().isNumber()) {
      Range second = getSumRange(node, call.arguments().getLast(), summary, extent);
      if (call.type().kind().isFloatingPoint() && second.high() == Double.POSITIVE_INFINITY) {
        // It may be NaN, which stays above every number when it is subtracted.
        return range;
      }
      return getSumRange(node, call.arguments().getFirst(), summary, extent)
          .addRange(second.scaleRange(call.function() == ScalarFunction.ADD ? 1 : -1))
          .intersectRange(range);
    }
    return range;
  }

  /** Returns an upper bound of the sum of the absolute values of an inlined expression. */
  private double getAbsoluteSum(
      PlanNode node, Expression expression, PartitionSummary summary, Extent extent) {
    double byRowCount =
        multiplyBounds(
            rows.getRange(expression, summary).getMagnitude(),
            rowCounts.getMaxRowCount(node, summary, extent));
    ToDoubleFunction<Expression> sumOf = operand -> getAbsoluteSum(node, operand, summary, extent);
    ToDoubleFunction<Expression> maxOf = operand -> rows.getRange(operand, summary).getMagnitude();
    if (expression instanceof Variable variable) {
      PlanNode source = facts.getDefiningNode(variable);
      return Math.min(
          byRowCount,
          multiplyBounds(
              rowCounts.getMaxRepetitions(node, source, summary),
              getAbsoluteSum(source, variable, summary, extent, byRowCount)));
    }
    if (!(expression instanceof Call call) || !call.type().kind().isNumber()) {
      return byRowCount;
    }
    List<Expression> operands = call.arguments();
    Expression first = operands.getFirst();
    Expression last = operands.getLast();
    double byOperands =
        switch (call.function()) {
          case NEGATE, ABS, EXACT_NUMERIC -> sumOf.applyAsDouble(first);
          case CAST -> ValueEncoding.isSmoothCast(call) ? sumOf.applyAsDouble(first) : byRowCount;
          case SUBTRACT ->
              Doubles.min(
                  sumOf.applyAsDouble(first) + sumOf.applyAsDouble(last),
                  multiplyBounds(
                      maxOf.applyAsDouble(call),
                      countTelescopingSums(node, first, last, summary, extent)),
                  multiplyBounds(
                      maxOf.applyAsDouble(call),
                      countTelescopingSums(node, last, first, summary, extent)));
          case ADD, COALESCE, GREATEST, LEAST -> operands.stream().mapToDouble(sumOf).sum();
          case MULTIPLY ->
              Math.min(
                  multiplyBounds(sumOf.applyAsDouble(first), maxOf.applyAsDouble(last)),
                  multiplyBounds(maxOf.applyAsDouble(first), sumOf.applyAsDouble(last)));
          case DIVIDE -> sumOf.applyAsDouble(first) / getMinDivisor(last, summary);
          case CASE ->
              IntStream.range(0, operands.size())
                  .filter(index -> index % 2 == 1 || index == operands.size() - 1)
                  .mapToObj(operands::get)
                  .mapToDouble(sumOf)
                  .sum();
          default -> byRowCount;
        };
    return byOperands < byRowCount ? byOperands : byRowCount;
  }

  /** A divisor of zero raises an error, so a discrete one is at least one step from zero. */
  private double getMinDivisor(Expression divisor, PartitionSummary summary) {
    Range range = rows.getRange(divisor, summary);
    Expression operand = divisor;
    while (operand instanceof Call call
        && call.function() == ScalarFunction.CAST
        && ValueEncoding.isSmoothCast(call)) {
      operand = call.arguments().getFirst();
    }
    DataType type = operand.type();
    return Doubles.max(
        range.low(), -range.high(), type.hasLongEncoding() ? Math.pow(10, -type.scale()) : 0);
  }

  /**
   * If {@code neighbor} is the adjacent {@code value} in a window that is sorted by it, their
   * differences add up to at most the largest possible one in each window partition. Returns the
   * number of those partitions, and otherwise infinity.
   */
  private double countTelescopingSums(
      PlanNode node,
      Expression value,
      Expression neighbor,
      PartitionSummary summary,
      Extent extent) {
    if (!(Expressions.stripLosslessCasts(neighbor) instanceof Variable variable)
        || !(facts.getDefiningNode(variable) instanceof PlanNode.Window window)
        || window.orderBy().isEmpty()) {
      return Double.POSITIVE_INFINITY;
    }
    Expression sortKey = facts.inlineProjections(window.orderBy().getFirst().variable());
    boolean isAdjacent =
        Expressions.stripLosslessCasts(value).equals(sortKey)
            && facts.findAdjacentValue(variable).equals(Optional.of(sortKey));
    return isAdjacent
        ? multiplyBounds(
            rowCounts.getMaxRepetitions(node, window, summary),
            rowCounts.getMaxGroupCount(window.input(), window.partitionBy(), summary, extent))
        : Double.POSITIVE_INFINITY;
  }

  /** Like the other overload, over the rows of the node that defines {@code variable}. */
  private double getAbsoluteSum(
      PlanNode source,
      Variable variable,
      PartitionSummary summary,
      Extent extent,
      double otherwise) {
    int index = source.getOutputs().indexOf(variable);
    return switch (source) {
      case PlanNode.Scan scan when variable.type().kind().isNumber() -> {
        ColumnStatistics column = rows.getColumnStatistics(scan, variable, summary);
        double rowCount = rowCounts.getTableRowCount(scan.tableId(), summary, Extent.TOTAL);
        double total =
            Math.min(
                    column.sum() + 2 * multiplyBounds(Math.max(0, -column.min()), rowCount),
                    2 * multiplyBounds(Math.max(0, column.max()), rowCount) - column.sum())
                + rows.getSumError(scan, variable, summary);
        double padded =
            (extent == Extent.TOTAL ? total : column.maxFamilyAbsoluteSum())
                * (1 + TableStatistics.SUM_ROUNDING_ERROR);
        yield Double.isNaN(padded) ? otherwise : padded;
      }
      case PlanNode.Project project ->
          getAbsoluteSum(
              project.input(),
              facts.inlineProjections(project.assignments().get(index).expression()),
              summary,
              extent);
      case PlanNode.Aggregate aggregate -> {
        AggregateCall call = aggregate.calls().get(index - aggregate.keys().size());
        Expression argument =
            call.function() == AggregateFunction.COUNT
                ? ONE
                : facts.inlineProjections(call.arguments().getFirst());
        yield getAbsoluteSum(aggregate.input(), argument, summary, extent);
      }
      case PlanNode.UnionAll _, PlanNode.Expand _ -> {
        List<Expression> values = Plans.getBranchValues(source, index);
        double sum = 0;
        for (int branch = 0; branch < values.size(); branch++) {
          PlanNode input = source.getInputs().get(source instanceof PlanNode.Expand ? 0 : branch);
          sum +=
              getAbsoluteSum(input, facts.inlineProjections(values.get(branch)), summary, extent);
        }
        yield sum;
      }
      default -> otherwise;
    };
  }

  private static double multiplyBounds(double left, double right) {
    return left == 0 || right == 0 ? 0 : left * right;
  }
}
