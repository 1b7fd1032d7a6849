package dev.cohash.estimation.statistics;

import static dev.cohash.common.expression.Expressions.createCast;
import static dev.cohash.common.expression.Expressions.createCoalesce;
import static dev.cohash.common.expression.Expressions.createDouble;
import static dev.cohash.estimation.bounds.DoubleExpressions.ZERO;
import static dev.cohash.estimation.bounds.DoubleExpressions.applyFunction;
import static dev.cohash.estimation.bounds.DoubleExpressions.createDifference;
import static dev.cohash.estimation.bounds.DoubleExpressions.createProduct;
import static dev.cohash.estimation.bounds.DoubleExpressions.createSum;
import static dev.cohash.estimation.bounds.DoubleExpressions.isLess;
import static dev.cohash.estimation.bounds.DoubleExpressions.keepWhere;
import static dev.cohash.estimation.bounds.DoubleExpressions.selectCase;

import dev.cohash.common.expression.Expression;
import dev.cohash.common.expression.Expressions;
import dev.cohash.common.expression.Literal;
import dev.cohash.common.expression.ScalarFunction;
import dev.cohash.common.expression.Variable;
import dev.cohash.common.plan.Locality;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.type.DataType;
import dev.cohash.common.type.TypeKind;
import dev.cohash.estimation.bounds.ValueEncoding;
import dev.cohash.estimation.manifest.Covariate;
import java.math.BigDecimal;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;

/** {@link SampledTotal#getEstimate} as expressions, for the nodes that own the groups. */
public final class PointEstimates {
  private PointEstimates() {}

  /** Returns empty unless every output is a scaled number or its seen value. */
  public static Optional<Map<Variable, Expression>> createEstimates(
      AggregateDecomposition decomposition, MomentDesign design, PartitionSample sample) {
    PlanNode.Aggregate aggregate = decomposition.getAggregate();
    if (sample.isComplete()
        || !(sample.getSource().getProperties().getLocality(aggregate.keys())
            instanceof Locality.Spanning)) {
      return Optional.empty();
    }
    Map<Variable, Expression> estimates = new LinkedHashMap<>();
    for (Variable output : aggregate.getOutputs()) {
      Measure measure = decomposition.findMeasure(output).orElse(null);
      if (measure == null) {
        estimates.put(output, output);
      } else if (output.type().kind().isNumber()) {
        Covariate covariate =
            design.isLinearized(output) ? design.rowCovariate() : measure.covariate();
        estimates.put(output, scaleTotal(measure, sample.getWeights(covariate).ratio()));
      } else {
        return Optional.empty();
      }
    }
    return Optional.of(estimates);
  }

  private static Expression scaleTotal(Measure measure, double ratio) {
    Expression seen = ValueEncoding.encodeExpression(measure.total());
    Expression scaled =
        measure.outlierTotal() == null
            ? seen
            : createDifference(seen, createCoalesce(measure.outlierTotal(), ZERO));
    Expression estimate = createSum(seen, createProduct(scaled, createDouble(ratio)));
    DataType type = measure.total().type();
    if (type.kind() != TypeKind.NUMERIC || !type.hasLongEncoding()) {
      return createCast(estimate, type);
    }
    // A cast from double to numeric boxes every value, even in a branch that is not taken, unless
    // it is NULL.
    Expression units = createProduct(estimate, createDouble(Math.pow(10, type.scale())));
    Expression unit = new Literal(type, BigDecimal.ONE.movePointLeft(type.scale()));
    Expression isSmall = isLess(applyFunction(ScalarFunction.ABS, units), createDouble(0x1p62));
    Expression rounded = createCast(keepWhere(isSmall, units), DataType.BIGINT);
    return selectCase(
        isSmall,
        createCast(Expressions.createArithmetic(ScalarFunction.MULTIPLY, rounded, unit), type),
        createCast(keepWhere(Expressions.createNot(isSmall), estimate), type));
  }
}
