package dev.cohash.estimation.manifest;

import static dev.cohash.estimation.bounds.DoubleExpressions.isAbsent;

import dev.cohash.common.analysis.ColumnReference;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.manifest.ColumnStatistics;
import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.plan.Variable;
import dev.cohash.estimation.bounds.ValueEncoding;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;

/**
 * Estimates the largest sum of a product of columns under one root key. The proven bound gives
 * every row the largest factor of any, such as the highest cost of all products, and is often 100
 * times too high. But a table usually stores a column that is proportional to the product, as an
 * amount is to a quantity times a cost. A root key whose product is large then stands out in it.
 */
record ProportionalColumns(RowSource source, RowCountBounds rowCounts) {
  /** A column counts as proportional if its mean is within this factor of the product's. */
  private static final double MAX_MEAN_RATIO = 3;

  /**
   * Returns the estimate over the rows of {@code node}, or infinity without a proportional column.
   */
  double estimateAbsoluteSum(PlanNode node, Call product, PartitionSummary summary) {
    List<Expression> factors = new ArrayList<>();
    collectFactors(product, factors);
    ToDoubleFunction<Expression> maxOf = factor -> source.getRange(factor, summary).getMagnitude();
    double estimate = Double.POSITIVE_INFINITY;
    for (int first = 0; first < factors.size(); first++) {
      for (int second = first + 1; second < factors.size(); second++) {
        List<Expression> others = new ArrayList<>(factors);
        List<Expression> pair = List.of(others.remove(second), others.remove(first));
        double sum =
            Math.max(estimatePairSum(node, pair, factors, summary), multiplyAll(pair, maxOf))
                * multiplyAll(others, maxOf);
        estimate = sum < estimate ? sum : estimate;
      }
    }
    return estimate;
  }

  /**
   * The proven bound of a quotient gives every row the smallest divisor of any. Two proportional
   * columns, such as a price and a list price, are instead assumed to stay within {@link
   * #MAX_MEAN_RATIO} of each other on average, in all rows but one. Returns infinity for any other
   * operands.
   */
  double estimateQuotientSum(
      PlanNode node, Call quotient, double dividendSum, PartitionSummary summary) {
    List<Expression> operands = quotient.arguments().stream().map(this::traceValue).toList();
    List<ColumnReference> columns = findColumns(operands);
    if (columns.size() < operands.size()
        || !isProportional(columns.getFirst(), getMean(columns.getLast()))) {
      return Double.POSITIVE_INFINITY;
    }

    return MAX_MEAN_RATIO
            * Math.max(
                rowCounts.getMaxRowCount(node, summary, Extent.ROOT_KEY),
                dividendSum / getMean(columns.getLast()))
        + source.getRange(quotient, summary).getMagnitude();
  }

  /** Removes the casts, guards against zero and offsets in a window that keep a column's values. */
  private Expression traceValue(Expression value) {
    if (value instanceof Variable variable) {
      return source.getFacts().findAdjacentValue(variable).map(this::traceValue).orElse(value);
    }
    if (value instanceof Call call) {
      List<Expression> operands = call.arguments();
      boolean keepsValues =
          switch (call.function()) {
            case CAST -> ValueEncoding.isSmoothCast(call);
            case CASE -> operands.size() == 3 && isAbsent(operands.get(1)).equals(Literal.TRUE);
            default -> false;
          };
      return keepsValues ? traceValue(operands.getLast()) : value;
    }
    return value;
  }

  private boolean isProportional(ColumnReference column, double mean) {
    return Math.abs(Math.log(getMean(column) / mean)) < Math.log(MAX_MEAN_RATIO);
  }

  /** Takes the largest share that a root key has of a factor or of a proportional column. */
  private double estimatePairSum(
      PlanNode node, List<Expression> pair, List<Expression> factors, PartitionSummary summary) {
    List<ColumnReference> pairColumns = findColumns(pair);
    Optional<PlanNode.Scan> scan =
        pair.stream()
            .flatMap(factor -> findScan(factor).stream())
            .filter(candidate -> rowCounts.getMaxRepetitions(node, candidate, summary) == 1)
            .findFirst();
    // No stored column is proportional to a square, whatever its mean.
    if (Set.copyOf(pairColumns).size() < pair.size() || scan.isEmpty()) {
      return Double.POSITIVE_INFINITY;
    }
    Table table = source.getCatalog().getTable(scan.get().tableId());
    double mean = getMean(pairColumns.getFirst()) * getMean(pairColumns.getLast());
    // A product is large where either factor is, which a column with a similar mean need not be.
    double relativeMaximum =
        pairColumns.stream().mapToDouble(this::getRelativeMaximum).max().orElseThrow();
    List<ColumnReference> factorColumns = findColumns(factors);
    List<ColumnReference> columns = new ArrayList<>();
    IntStream.range(0, table.columns().size())
        .filter(index -> isMeasurement(table, index))
        .mapToObj(index -> new ColumnReference(table.id(), index))
        .filter(column -> !factorColumns.contains(column))
        .filter(column -> isProportional(column, mean))
        .filter(column -> MAX_MEAN_RATIO * getRelativeMaximum(column) >= relativeMaximum)
        .forEach(columns::add);
    if (columns.isEmpty()) {
      return Double.POSITIVE_INFINITY;
    }
    pairColumns.stream().filter(column -> column.tableId() == table.id()).forEach(columns::add);
    return columns.stream()
        .mapToDouble(
            column ->
                summary.getColumn(table.id(), column.columnIndex()).maxFamilyAbsoluteSum()
                    * mean
                    / getMean(column))
        .max()
        .orElseThrow();
  }

  /** An integer may be an identifier, whose mean resembles that of a product only by chance. */
  private static boolean isMeasurement(Table table, int columnIndex) {
    return table.columns().get(columnIndex).type().kind().isNumber()
        && !table.columns().get(columnIndex).type().kind().isInteger();
  }

  /** Returns the mean of the non-NULL values of a column; NaN if they may cancel each other. */
  private double getMean(ColumnReference column) {
    PartitionSummary summary = getTableSummary(column);
    ColumnStatistics statistics = summary.getColumn(column.tableId(), column.columnIndex());
    double valueCount =
        (double) (summary.getRowCount(column.tableId(), Extent.TOTAL) - statistics.nullCount());
    return statistics.min() >= 0 ? statistics.sum() / valueCount : Double.NaN;
  }

  private double getRelativeMaximum(ColumnReference column) {
    return getTableSummary(column).getColumn(column.tableId(), column.columnIndex()).max()
        / getMean(column);
  }

  private PartitionSummary getTableSummary(ColumnReference column) {
    return source.getCatalog().getTable(column.tableId()).isReplicated()
        ? PartitionSummary.describePartition(
            source.getManifest().replicated().statistics()::getTable)
        : source.getProfile().getOverallSummary();
  }

  private List<ColumnReference> findColumns(List<Expression> factors) {
    return factors.stream()
        .flatMap(
            factor ->
                findScan(factor).stream()
                    .map(
                        scan ->
                            new ColumnReference(
                                scan.tableId(), PlanFacts.getColumnIndex(scan, (Variable) factor))))
        .toList();
  }

  private Optional<PlanNode.Scan> findScan(Expression factor) {
    return factor instanceof Variable variable
            && source.getFacts().getDefiningNode(variable) instanceof PlanNode.Scan scan
        ? Optional.of(scan)
        : Optional.empty();
  }

  private static void collectFactors(Expression expression, List<Expression> factors) {
    if (expression instanceof Call call
        && call.type().kind().isNumber()
        && (call.function() == ScalarFunction.MULTIPLY
            || (call.function() == ScalarFunction.CAST && ValueEncoding.isSmoothCast(call)))) {
      call.arguments().forEach(operand -> collectFactors(operand, factors));
    } else {
      factors.add(expression);
    }
  }

  private static double multiplyAll(List<Expression> factors, ToDoubleFunction<Expression> values) {
    return factors.stream().mapToDouble(values).reduce(1, (left, right) -> left * right);
  }
}
