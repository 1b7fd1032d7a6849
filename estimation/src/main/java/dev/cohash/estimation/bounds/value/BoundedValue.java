package dev.cohash.estimation.bounds.value;

import static dev.cohash.common.plan.Expressions.createAnd;
import static dev.cohash.common.plan.Expressions.createDouble;
import static dev.cohash.common.plan.Expressions.createOr;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.NULL_DOUBLE;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.ONE;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.createLeast;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.isAbsent;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.isEqual;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.isTrue;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.keepWhere;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.negatePredicate;

import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.type.TypeKind;
import java.util.List;
import java.util.stream.Stream;

/**
 * The expressions that describe an uncertain value in each row.
 *
 * @param estimate has the type of the value
 * @param low with {@code high}, doubles that bound the true value unless that is NULL; both are
 *     NULL if the true value is certainly NULL
 * @param mayBeNull whether the true value may be NULL although it has bounds; never NULL
 * @param unseen whether the value describes a group of which no row was seen; never NULL
 * @param unvalidated whether the estimator of the value has failed to validate it in this row,
 *     which matters only if the value's type needs that; never NULL
 * @param support the seen contributors of the estimate, relative to the fewest that leave it nearly
 *     unbiased; NULL counts as 1
 */
public record BoundedValue(
    Expression estimate,
    Expression low,
    Expression high,
    Expression mayBeNull,
    Expression unseen,
    Expression unvalidated,
    Expression support) {
  public BoundedValue(
      Expression estimate,
      Expression low,
      Expression high,
      Expression mayBeNull,
      Expression unseen) {
    this(estimate, low, high, mayBeNull, unseen, Literal.FALSE, ONE);
  }

  public static BoundedValue createBounded(Expression estimate, Expression low, Expression high) {
    return new BoundedValue(estimate, low, high, Literal.FALSE, Literal.FALSE);
  }

  public static BoundedValue createCertain(Expression value) {
    Expression encoded = ValueEncoding.encodeExpression(value);
    return createBounded(value, encoded, encoded);
  }

  /** Returns a value about which only its type is known. */
  public static BoundedValue createUnbounded(Expression estimate) {
    return createInRange(estimate, Range.UNBOUNDED);
  }

  /** Returns a value that lies in {@code range} or is NULL. */
  public static BoundedValue createInRange(Expression estimate, Range range) {
    Range limited = range;
    if (estimate.type().kind() == TypeKind.BOOLEAN) {
      limited = range.intersectRange(new Range(0, 1));
    } else if (ValueEncoding.isOpaque(estimate.type()) && !range.isEmpty()) {
      limited = Range.UNBOUNDED;
    }
    return new BoundedValue(
        estimate,
        limited.isEmpty() ? NULL_DOUBLE : createDouble(limited.low()),
        limited.isEmpty() ? NULL_DOUBLE : createDouble(limited.high()),
        Literal.TRUE,
        Literal.FALSE);
  }

  public BoundedValue replaceEstimate(Expression newEstimate) {
    return new BoundedValue(newEstimate, low, high, mayBeNull, unseen, unvalidated, support);
  }

  public BoundedValue replaceBounds(Expression newLow, Expression newHigh) {
    return new BoundedValue(estimate, newLow, newHigh, mayBeNull, unseen, unvalidated, support);
  }

  public BoundedValue replaceUnvalidated(Expression newUnvalidated) {
    return new BoundedValue(estimate, low, high, mayBeNull, unseen, newUnvalidated, support);
  }

  public BoundedValue replaceSupport(Expression newSupport) {
    return new BoundedValue(estimate, low, high, mayBeNull, unseen, unvalidated, newSupport);
  }

  public BoundedValue limitSupport(Expression maxSupport) {
    return replaceSupport(findLeastSupport(Stream.of(support, maxSupport)));
  }

  public static Expression findLeastSupport(Stream<Expression> supports) {
    return supports
        .filter(support -> !support.equals(ONE))
        .distinct()
        .reduce((first, second) -> createLeast(first, second))
        .orElse(ONE);
  }

  /** Returns false if {@link #support} may be below 1 in some row. */
  public boolean hasFullSupport() {
    return support.equals(ONE);
  }

  /** Returns what a row with this value adds to the {@link #support} of a sum. */
  public Expression getAddedSupport() {
    return keepWhere(negatePredicate(isAbsent(estimate)), support);
  }

  public List<Expression> getParts() {
    return List.of(estimate, low, high, mayBeNull, unseen, unvalidated, support);
  }

  /** The inverse of {@link #getParts}. */
  public static BoundedValue fromParts(List<? extends Expression> parts) {
    return new BoundedValue(
        parts.get(0),
        parts.get(1),
        parts.get(2),
        parts.get(3),
        parts.get(4),
        parts.get(5),
        parts.get(6));
  }

  /** Returns whether the true value, unless it is NULL, is the estimate. */
  public Expression isPoint() {
    Expression hasEstimate = negatePredicate(isAbsent(estimate));
    return low.equals(high) ? hasEstimate : createAnd(isTrue(isEqual(low, high)), hasEstimate);
  }

  /** Returns whether the true value is the estimate. */
  public Expression isCertain() {
    return createOr(isAbsent(low), createAnd(isPoint(), negatePredicate(mayBeNull)));
  }

  public Expression isNullPossible() {
    return createOr(mayBeNull, isAbsent(low));
  }
}
