package dev.cohash.estimation.bounds.value;

import static dev.cohash.common.plan.Expressions.createAnd;
import static dev.cohash.common.plan.Expressions.createOr;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.ONE;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.ZERO;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.isAbsent;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.isLess;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.isTrue;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.keepWhere;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.negatePredicate;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.selectCase;

import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Literal;
import java.util.List;

/**
 * The outcomes that an uncertain predicate may have. Only {@code estimate} can be NULL.
 *
 * @param unseen as in {@link BoundedValue}
 */
public record Truth(
    Expression estimate,
    Expression mayBeTrue,
    Expression mayBeFalse,
    Expression mayBeNull,
    Expression unseen) {

  public static Truth fromValue(BoundedValue value) {
    return new Truth(
        value.estimate(),
        isTrue(isLess(ZERO, value.high())),
        isTrue(isLess(value.low(), ONE)),
        value.isNullPossible(),
        value.unseen());
  }

  public static Truth createCertain(Expression predicate) {
    return new Truth(
        predicate,
        isTrue(predicate),
        isTrue(negatePredicate(predicate)),
        isAbsent(predicate),
        Literal.FALSE);
  }

  public static Truth combineConjuncts(List<Truth> conjuncts) {
    Expression noneFalse =
        createAnd(
            conjuncts.stream().map(truth -> createOr(truth.mayBeTrue, truth.mayBeNull)).toList());
    return new Truth(
        createAnd(conjuncts.stream().map(Truth::estimate).toList()),
        createAnd(conjuncts.stream().map(Truth::mayBeTrue).toList()),
        createOr(conjuncts.stream().map(Truth::mayBeFalse).toList()),
        createAnd(noneFalse, createOr(conjuncts.stream().map(Truth::mayBeNull).toList())),
        createOr(conjuncts.stream().map(Truth::unseen).toList()));
  }

  public static Truth combineDisjuncts(List<Truth> disjuncts) {
    return combineConjuncts(disjuncts.stream().map(Truth::negateTruth).toList()).negateTruth();
  }

  @SuppressWarnings("ArgumentSelectionDefectChecker") // Negation exchanges the two outcomes.
  public Truth negateTruth() {
    return new Truth(negatePredicate(estimate), mayBeFalse, mayBeTrue, mayBeNull, unseen);
  }

  public Expression isEstimatedTrue() {
    return createAnd(mayBeTrue, createOr(isTrue(estimate), isCertainlyTrue()));
  }

  public Expression isCertainlyTrue() {
    return createAnd(mayBeTrue, negatePredicate(mayBeFalse), negatePredicate(mayBeNull));
  }

  public BoundedValue toValue() {
    return new BoundedValue(
        estimate,
        selectCase(mayBeFalse, ZERO, keepWhere(mayBeTrue, ONE)),
        selectCase(mayBeTrue, ONE, keepWhere(mayBeFalse, ZERO)),
        mayBeNull,
        unseen);
  }
}
