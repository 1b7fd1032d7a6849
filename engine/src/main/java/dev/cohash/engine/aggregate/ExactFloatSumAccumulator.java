package dev.cohash.engine.aggregate;

import com.google.common.base.Suppliers;
import dev.cohash.common.plan.AggregateCall;
import dev.cohash.common.plan.AggregateFunction;
import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.type.DataType;
import dev.cohash.common.type.TypeKind;
import dev.cohash.common.vector.DoubleVector;
import dev.cohash.common.vector.Vector;
import dev.cohash.engine.column.ColumnAppender;
import dev.cohash.engine.column.ColumnSource;
import dev.cohash.engine.column.ExecutionLimits;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * Sums doubles exactly, so that the order of rows has no effect. A floating-point result is rounded
 * once, at the end. A numeric result is the sum of one EXACT_NUMERIC, or of the product of two.
 */
final class ExactFloatSumAccumulator implements Accumulator {
  private final DataType outputType;
  private final int factorCount;
  private final EmptyGroups emptyGroups;
  private final ExactFloatSums sums;
  private final Supplier<SlicedFloatSums> slicedSums;
  private final ColumnAppender results;
  private final ExecutionLimits limits;
  private boolean[] nulls = {};
  private double[] roundedSums = {};

  ExactFloatSumAccumulator(DataType outputType, int factorCount, ExecutionLimits limits) {
    this.outputType = outputType;
    this.factorCount = factorCount;
    this.limits = limits;
    emptyGroups = new EmptyGroups(limits);
    ExactFloatSums exactSums = new ExactFloatSums(limits);
    sums = exactSums;
    slicedSums = Suppliers.memoize(() -> new SlicedFloatSums(exactSums));
    results = new ColumnAppender(outputType, limits);
  }

  /** Returns the doubles whose exact product {@code call} sums; none for any other call. */
  static List<Expression> findFactors(AggregateCall call) {
    if (call.function() != AggregateFunction.SUM
        || call.distinct()
        || !(call.arguments().getFirst() instanceof Call term)) {
      return List.of();
    }
    List<Expression> factors = new ArrayList<>();
    for (Expression factor :
        term.function() == ScalarFunction.MULTIPLY ? term.arguments() : List.of(term)) {
      if (!(factor instanceof Call exact && exact.function() == ScalarFunction.EXACT_NUMERIC)) {
        return List.of();
      }
      factors.add(exact.arguments().getFirst());
    }
    return List.copyOf(factors);
  }

  @Override
  public void addRows(GroupedRows rows, ColumnSource arguments) {
    DoubleVector first = (DoubleVector) arguments.getColumn(0);
    DoubleVector last = (DoubleVector) arguments.getColumn(factorCount - 1);
    int rowCount = rows.rowCount();
    boolean[] rowNulls = null;
    if (first.nulls() != null || last.nulls() != null) {
      nulls = limits.growArray(nulls, rowCount);
      rowNulls = nulls;
      for (int row = 0; row < rowCount; row++) {
        rowNulls[row] = first.isNull(row) || last.isNull(row);
      }
    }
    sums.reserveGroups(rows.groupCount());
    emptyGroups.markRows(rows, rowNulls);
    if (SlicedFloatSums.isWorthwhile(rows)
        && (factorCount == 2
            ? slicedSums.get().addProducts(rows, first.values(), last.values(), rowNulls)
            : slicedSums.get().addValues(rows, first.values(), rowNulls))) {
      return;
    }
    int[] groups = rows.getGroups();
    boolean keepsNonFinite = outputType.kind().isFloatingPoint();
    for (int row = 0; row < rowCount; row++) {
      if (rowNulls != null && rowNulls[row]) {
        continue;
      }
      double value = first.values()[row];
      if (factorCount == 2) {
        sums.addProduct(groups[row], value, last.values()[row]);
      } else if (keepsNonFinite || Double.isFinite(value)) {
        sums.addValue(groups[row], value);
      }
    }
  }

  @Override
  public Vector computeResults(int groupCount) {
    sums.reserveGroups(groupCount);
    boolean[] isEmpty = emptyGroups.getNulls(groupCount);
    if (outputType.kind().isFloatingPoint()) {
      roundedSums = limits.growArray(roundedSums, groupCount);
      for (int group = 0; group < groupCount; group++) {
        double sum = sums.roundSum(group);
        roundedSums[group] = outputType.kind() == TypeKind.REAL ? (float) sum : sum;
      }
      return new DoubleVector(roundedSums, isEmpty);
    }
    results.clearRows();
    for (int group = 0; group < groupCount; group++) {
      results.appendValue(isEmpty != null && isEmpty[group] ? null : sums.getExactSum(group));
    }
    return results.getVector();
  }

  @Override
  public void clearGroups(int groupCount) {
    emptyGroups.clearGroups();
    sums.clearGroups(groupCount);
  }
}
