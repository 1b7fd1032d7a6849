package dev.cohash.estimation.bounds;

import static dev.cohash.common.plan.Expressions.createAnd;
import static dev.cohash.common.plan.Expressions.createOr;
import static dev.cohash.estimation.bounds.DoubleExpressions.ONE;
import static dev.cohash.estimation.bounds.DoubleExpressions.ZERO;
import static dev.cohash.estimation.bounds.DoubleExpressions.isAbsent;
import static dev.cohash.estimation.bounds.DoubleExpressions.isLess;
import static dev.cohash.estimation.bounds.DoubleExpressions.isTrue;
import static dev.cohash.estimation.bounds.DoubleExpressions.keepWhere;
import static dev.cohash.estimation.bounds.DoubleExpressions.negatePredicate;
import static dev.cohash.estimation.bounds.DoubleExpressions.selectCase;

import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Literal;
import java.util.List;

/**
 * The outcomes that an uncertain predicate may have. Only {@code estimate} can be NULL.
 *
 * @param unseen as in {@link BoundedValue}
 */
record Truth(
    Expression estimate,
    Expression mayBeTrue,
    Expression mayBeFalse,
    Expression mayBeNull,
    Expression unseen) {

  static Truth fromValue(BoundedValue value) {
    return new Truth(
        value.estimate(),
        isTrue(isLess(ZERO, value.high())),
        isTrue(isLess(value.low(), ONE)),
        value.isNullPossible(),
        value.unseen());
  }

  static Truth createCertain(Expression predicate) {
    return new Truth(
        predicate,
        isTrue(predicate),
        isTrue(negatePredicate(predicate)),
        isAbsent(predicate),
        Literal.FALSE);
  }

  static Truth combineConjuncts(List<Truth> conjuncts) {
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

  static Truth combineDisjuncts(List<Truth> disjuncts) {
    return combineConjuncts(disjuncts.stream().map(Truth::negateTruth).toList()).negateTruth();
  }

  @SuppressWarnings("ArgumentSelectionDefectChecker") // Negation exchanges the two outcomes.
  Truth negateTruth() {
    return new Truth(negatePredicate(estimate), mayBeFalse, mayBeTrue, mayBeNull, unseen);
  }

  Expression isEstimatedTrue() {
    return createAnd(mayBeTrue, createOr(isTrue(estimate), isCertainlyTrue()));
  }

  Expression isCertainlyTrue() {
    return createAnd(mayBeTrue, negatePredicate(mayBeFalse), negatePredicate(mayBeNull));
  }

  BoundedValue toValue() {
    return new BoundedValue(
        estimate,
        selectCase(mayBeFalse, ZERO, keepWhere(mayBeTrue, ONE)),
        selectCase(mayBeTrue, ONE, keepWhere(mayBeFalse, ZERO)),
        mayBeNull,
        unseen);
  }
}
