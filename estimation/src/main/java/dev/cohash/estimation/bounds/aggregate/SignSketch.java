package dev.cohash.estimation.bounds.aggregate;

import static dev.cohash.common.plan.Expressions.createBigint;
import static dev.cohash.common.plan.Expressions.createCoalesce;
import static dev.cohash.common.plan.Expressions.createDouble;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.ONE;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.ZERO;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.applyFunction;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.createDifference;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.createProduct;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.createSum;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.isAtMost;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.isTrue;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.type.DataType;
import dev.cohash.estimation.bounds.relation.ExpressionBounder;
import dev.cohash.estimation.bounds.relation.ProjectionBuilder;
import dev.cohash.estimation.bounds.relation.RowState;
import dev.cohash.estimation.bounds.value.DoubleExpressions;
import dev.cohash.estimation.bounds.value.SupportThresholds;
import dev.cohash.estimation.bounds.value.ValueEncoding;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Measures the standard error of a formula of weighted totals. If each key is missing with the
 * probability q, a total has the variance q·Σy² over the weighted contributions y of its seen keys.
 * A sum in which each key has a random sign has the mean square Σy² (Alon, Matias and Szegedy).
 *
 * @param signedSums for each total, one sum per result of {@link #createSigns}
 * @param missingShare the largest q of any key
 */
record SignSketch(Map<Variable, List<Expression>> signedSums, Expression missingShare) {
  /** The measured error is under half of the true one in 2% of the samples. */
  private static final int REPLICATE_COUNT = 8;

  /** Returns, for each replicate, the sum of the signs of the keys by which a row was sampled. */
  static List<Expression> createSigns(RowState state, ProjectionBuilder columns) {
    List<Expression> masks =
        state.sampleKeys().stream()
            .flatMap(key -> Stream.of(key.hash(), key.familyHash()))
            .filter(hash -> !(hash instanceof Literal))
            .distinct()
            .map(hash -> columns.bindExpression(createMask(hash)))
            .toList();
    return IntStream.range(0, REPLICATE_COUNT)
        .mapToObj(
            bitIndex ->
                masks.stream()
                    .map(mask -> extractSign(mask, bitIndex))
                    .reduce(DoubleExpressions::createSum)
                    .orElse(ZERO))
        .map(columns::bindExpression)
        .toList();
  }

  /** The further argument of the hash makes a key's signs independent of its partition. */
  private static Expression createMask(Expression hash) {
    return DoubleExpressions.keepWhere(
        DoubleExpressions.negatePredicate(DoubleExpressions.isAbsent(hash)),
        Call.createCall(
            DataType.BIGINT,
            ScalarFunction.PARTITION_INDEX,
            createBigint(1L << REPLICATE_COUNT),
            hash,
            createBigint(2)));
  }

  private static Expression extractSign(Expression mask, int bitIndex) {
    Expression bit =
        ValueEncoding.encodeExpression(
            Call.createCall(
                DataType.BIGINT,
                ScalarFunction.COUNT_COMMON_BITS,
                mask,
                createBigint(1L << bitIndex)));
    return createCoalesce(createDifference(createProduct(bit, createDouble(2)), ONE), ZERO);
  }

  /**
   * Returns whether the relative standard error of {@code formula} at {@code sums} is at most
   * {@link SupportThresholds#MAX_RELATIVE_ERROR}; never NULL.
   */
  Expression isPrecise(
      Function<Map<Variable, Expression>, Expression> formula,
      Map<Variable, Expression> sums,
      ProjectionBuilder columns) {
    Expression value = formula.apply(sums);
    Expression squares =
        IntStream.range(0, REPLICATE_COUNT)
            .mapToObj(index -> formula.apply(perturbSums(sums, index, columns)))
            .map(
                replicate ->
                    createDifference(DoubleExpressions.createQuotient(replicate, value), ONE))
            .map(
                error ->
                    columns.bindExpression(ExpressionBounder.suppressErrors(error, Literal.FALSE)))
            .map(error -> createProduct(error, error))
            .reduce(DoubleExpressions::createSum)
            .orElseThrow();
    double maxSquares = REPLICATE_COUNT * Math.pow(SupportThresholds.MAX_RELATIVE_ERROR, 2);
    return isTrue(
        isAtMost(
            ExpressionBounder.suppressErrors(squares, Literal.FALSE), createDouble(maxSquares)));
  }

  private Map<Variable, Expression> perturbSums(
      Map<Variable, Expression> sums, int replicateIndex, ProjectionBuilder columns) {
    Expression scale = columns.bindExpression(applyFunction(ScalarFunction.SQRT, missingShare));
    return Maps.transformEntries(
        signedSums,
        (total, replicates) ->
            createSum(
                requireNonNull(sums.get(total)),
                createProduct(requireNonNull(replicates).get(replicateIndex), scale)));
  }
}
