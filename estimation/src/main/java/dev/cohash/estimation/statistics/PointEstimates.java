package dev.cohash.estimation.statistics;

import static dev.cohash.common.plan.Expressions.createCast;
import static dev.cohash.common.plan.Expressions.createCoalesce;
import static dev.cohash.common.plan.Expressions.createDouble;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.ZERO;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.applyFunction;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.createDifference;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.createProduct;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.createSum;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.isLess;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.keepWhere;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.selectCase;

import dev.cohash.common.analysis.Locality;
import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.type.DataType;
import dev.cohash.common.type.TypeKind;
import dev.cohash.estimation.bounds.value.DoubleExpressions;
import dev.cohash.estimation.bounds.value.ValueEncoding;
import dev.cohash.estimation.manifest.Covariate;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;

/** {@link SampledTotal#getEstimate} as expressions, for the nodes that own the groups. */
public final class PointEstimates {
  /** A numeric of no fixed scale gets this one, if that leaves it six significant digits. */
  private static final DataType QUOTIENT_TYPE = DataType.createNumeric(18, 9);

  private static final double MIN_QUOTIENT_UNITS = 1e5;

  private PointEstimates() {}

  /**
   * Returns the estimate of each output and smooth expression; empty unless every output is a
   * scaled number or its seen value.
   */
  public static Optional<Map<Expression, Expression>> createEstimates(
      AggregateDecomposition decomposition, MomentDesign design, PartitionSample sample) {
    PlanNode.Aggregate aggregate = decomposition.getAggregate();
    if (sample.isComplete()
        || !(sample.getSource().getProperties().getLocality(aggregate.keys())
            instanceof Locality.Spanning)) {
      return Optional.empty();
    }
    Map<Expression, Expression> estimates = new LinkedHashMap<>();
    Map<Expression, Expression> unroundedTotals = new HashMap<>();
    for (Variable output : aggregate.getOutputs()) {
      Measure measure = decomposition.findMeasure(output).orElse(null);
      if (measure == null) {
        estimates.put(output, output);
      } else if (output.type().kind().isNumber()) {
        Covariate covariate =
            design.isLinearized(output) ? design.rowCovariate() : measure.covariate();
        Expression total = scaleTotal(measure, sample.getWeights(covariate).ratio());
        unroundedTotals.put(output, total);
        estimates.put(output, convertDouble(total, output.type()));
      } else {
        return Optional.empty();
      }
    }
    for (Expression smooth : design.smoothExpressions()) {
      if (unroundedTotals.keySet().containsAll(Expressions.getVariables(smooth))) {
        estimates.put(
            smooth, convertDouble(evaluateSmooth(smooth, unroundedTotals), smooth.type()));
      }
    }
    return Optional.of(estimates);
  }

  /** Returns {@link SmoothFunction#evaluateAt} as a double, which is NULL outside its domain. */
  private static Expression evaluateSmooth(Expression smooth, Map<Expression, Expression> totals) {
    Expression core = SmoothFunction.stripWrappers(smooth);
    if (!(core instanceof Call call)) {
      return totals.getOrDefault(core, ValueEncoding.encodeExpression(core));
    }
    Expression[] operands =
        call.arguments().stream()
            .map(argument -> evaluateSmooth(argument, totals))
            .toArray(Expression[]::new);
    Expression last = operands[operands.length - 1];
    Expression isInDomain =
        switch (call.function()) {
          case DIVIDE -> Expressions.createNot(DoubleExpressions.isEqual(last, ZERO));
          case LN -> isLess(ZERO, last);
          case SQRT -> DoubleExpressions.isAtMost(ZERO, last);
          default -> Literal.TRUE;
        };
    operands[operands.length - 1] = keepWhere(isInDomain, last);
    return applyFunction(call.function(), operands);
  }

  private static Expression scaleTotal(Measure measure, double ratio) {
    Expression seen = ValueEncoding.encodeExpression(measure.total());
    Expression scaled =
        measure.outlierTotal() == null
            ? seen
            : createDifference(seen, createCoalesce(measure.outlierTotal(), ZERO));
    return createSum(seen, createProduct(scaled, createDouble(ratio)));
  }

  private static Expression convertDouble(Expression estimate, DataType type) {
    if (type.kind() != TypeKind.NUMERIC) {
      return createCast(estimate, type);
    }
    DataType unitType = type.hasLongEncoding() ? type : QUOTIENT_TYPE;
    // A cast from double to numeric boxes every value, even in a branch that is not taken, unless
    // it is NULL.
    Expression units = createProduct(estimate, createDouble(Math.pow(10, unitType.scale())));
    Expression unit = new Literal(unitType, BigDecimal.ONE.movePointLeft(unitType.scale()));
    Expression magnitude = applyFunction(ScalarFunction.ABS, units);
    Expression fits =
        Expressions.createAnd(
            isLess(magnitude, createDouble(0x1p62)),
            type.hasLongEncoding()
                ? Literal.TRUE
                : isLess(createDouble(MIN_QUOTIENT_UNITS), magnitude));
    Expression rounded = createCast(keepWhere(fits, units), DataType.BIGINT);
    return selectCase(
        fits,
        createCast(Expressions.createArithmetic(ScalarFunction.MULTIPLY, rounded, unit), type),
        createCast(keepWhere(Expressions.createNot(fits), estimate), type));
  }
}
