package dev.cohash.estimation.bounds.relation;

import static dev.cohash.common.plan.Expressions.createAnd;
import static dev.cohash.common.plan.Expressions.createDouble;
import static dev.cohash.common.plan.Expressions.createOr;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.ONE;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.PLUS_INFINITY;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.ZERO;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.createProduct;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.isEqual;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.isTrue;

import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Literal;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;

/**
 * The expressions that describe whether each row belongs in the true relation. Every row may. None
 * of the expressions is ever NULL.
 *
 * @param estimated whether the row belongs according to the estimates
 * @param certain whether the row belongs for all values within the bounds
 * @param expansionRatio for a row that comes from one partition, the number of similar rows that
 *     the missing partitions are expected to hold; 0 for any other row
 * @param deviationLimit if finite, the row differs from its estimates only if it matches an unseen
 *     row, which at most this many rows do
 * @param weight the number of true rows that the row represents in the estimate of a total, after a
 *     join with an incomplete broadcast or in a sample of groups; it has no effect on bounds
 * @param sampleKeys one for each sampling step that contributes a factor to {@code weight}
 */
public record RowState(
    Expression estimated,
    Expression certain,
    Expression expansionRatio,
    Expression deviationLimit,
    Expression weight,
    List<SampleKey> sampleKeys) {
  public static final RowState CERTAIN = new RowState(Literal.TRUE, Literal.TRUE, ZERO);

  public RowState(Expression estimated, Expression certain, Expression expansionRatio) {
    this(estimated, certain, expansionRatio, PLUS_INFINITY, ONE, List.of());
  }

  public boolean isCertain() {
    return certain.equals(Literal.TRUE);
  }

  public RowState restrictRows(Expression alsoEstimated, Expression alsoCertain) {
    return new RowState(
        createAnd(estimated, alsoEstimated),
        createAnd(certain, alsoCertain),
        expansionRatio,
        deviationLimit,
        weight,
        sampleKeys);
  }

  public RowState multiplyWeight(Expression factor) {

    return new RowState(
        estimated,
        certain,
        expansionRatio,
        deviationLimit,
        factor.equals(ONE) ? weight : computeWeight(factor),
        sampleKeys);
  }

  public RowState addSampleKeys(List<SampleKey> keys) {
    return new RowState(
        estimated,
        certain,
        expansionRatio,
        deviationLimit,
        weight,
        Stream.concat(sampleKeys.stream(), keys.stream()).toList());
  }

  /**
   * Folds a product of literals, which {@link ProjectionBuilder} would otherwise bind to a column.
   */
  private Expression computeWeight(Expression factor) {
    return weight instanceof Literal(_, Double left) && factor instanceof Literal(_, Double right)
        ? createDouble(left * right)
        : createProduct(factor, weight);
  }

  public boolean isWeighted() {
    return !weight.equals(ONE);
  }

  /** Returns a predicate for the rows that pair a family with its own rows in a broadcast. */
  public Expression isSameFamily() {
    return createOr(
        sampleKeys.stream()
            .filter(key -> !(key.familyHash() instanceof Literal))
            .map(key -> isTrue(isEqual(key.hash(), key.familyHash())))
            .toList());
  }

  /** Returns a predicate for those rows, and for the rows with one family in two broadcasts. */
  public Expression hasEqualSampleKeys() {
    List<Expression> conditions = new ArrayList<>(List.of(isSameFamily()));
    for (int index = 0; index < sampleKeys.size(); index++) {
      for (SampleKey earlier : sampleKeys.subList(0, index)) {
        conditions.add(isTrue(isEqual(sampleKeys.get(index).hash(), earlier.hash())));
      }
    }
    return createOr(conditions);
  }

  public RowState limitDeviations(Expression limit) {
    return new RowState(estimated, certain, expansionRatio, limit, weight, sampleKeys);
  }

  List<Expression> getParts() {
    return Stream.concat(
            Stream.of(estimated, certain, expansionRatio, deviationLimit, weight),
            sampleKeys.stream().flatMap(key -> Stream.of(key.hash(), key.familyHash())))
        .toList();
  }

  /** The inverse of {@link #getParts}. */
  RowState replaceParts(List<? extends Expression> parts) {
    Iterator<? extends Expression> hashes =
        parts.listIterator(parts.size() - 2 * sampleKeys.size());
    List<SampleKey> keys =
        sampleKeys.stream()
            .map(key -> new SampleKey(hashes.next(), hashes.next(), key.minKeyCount()))
            .toList();
    return new RowState(parts.get(0), parts.get(1), parts.get(2), parts.get(3), parts.get(4), keys);
  }
}
