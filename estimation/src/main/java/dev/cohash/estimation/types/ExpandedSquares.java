package dev.cohash.estimation.types;

import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.ScalarFunction;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Recognizes a sum that has the terms of (x − y)², where x and y are products of powers of
 * estimates. The square of its middle term is then the product of two terms of the opposite sign,
 * as in a² − 2ab + b² or a/b − 2 + b/a.
 */
record ExpandedSquares(Predicate<Expression> isExact) {
  /**
   * Products are multiplied out up to this many terms, which limits the time for a long formula.
   */
  private static final int MAX_TERM_COUNT = 64;

  /** A product of powers of estimates and of a coefficient, whose sign is 0 if it is unknown. */
  private record Term(double sign, Map<Expression, Integer> exponents) {
    /** Returns this term times the {@code power} of {@code other}, which is 1 or -1. */
    Term multiply(Term other, int power) {
      Map<Expression, Integer> product = new HashMap<>(exponents);
      other.exponents.forEach(
          (factor, exponent) -> product.merge(factor, power * exponent, Integer::sum));
      product.values().removeIf(exponent -> exponent == 0);
      return new Term(sign * other.sign, product);
    }
  }

  boolean containsSquare(Expression sum) {
    List<Term> terms = listTerms(sum);
    for (Term middle : terms) {
      Set<Map<Expression, Integer>> opposed =
          terms.stream()
              .filter(
                  term -> term.sign * middle.sign <= 0 && !term.exponents.equals(middle.exponents))
              .map(Term::exponents)
              .collect(Collectors.toSet());
      Term square = middle.multiply(middle, 1);
      if (opposed.stream()
          .anyMatch(first -> opposed.contains(square.multiply(new Term(1, first), -1).exponents))) {
        return true;
      }
    }
    return false;
  }

  private List<Term> listTerms(Expression expression) {
    if (expression instanceof Literal(_, Number value)) {
      return List.of(new Term(Math.signum(value.doubleValue()), Map.of()));
    }
    if (isExact.test(expression)) {
      return List.of(new Term(0, Map.of()));
    }
    List<Term> factor = List.of(new Term(1, Map.of(expression, 1)));
    if (!(expression instanceof Call call)) {
      return factor;
    }
    Expression first = call.arguments().getFirst();
    Expression last = call.arguments().getLast();
    List<Term> terms =
        switch (call.function()) {
          case CAST, EXACT_NUMERIC, SATURATED_DOUBLE -> listTerms(first);
          case NEGATE -> negateTerms(listTerms(first));
          case ADD, SUBTRACT -> {
            List<Term> summands = new ArrayList<>(listTerms(first));
            summands.addAll(
                call.function() == ScalarFunction.ADD
                    ? listTerms(last)
                    : negateTerms(listTerms(last)));
            yield summands;
          }
          case MULTIPLY -> multiplyTerms(listTerms(first), listTerms(last));
          case DIVIDE -> {
            List<Term> divisors = listTerms(last);
            Term divisor =
                divisors.size() == 1 ? divisors.getFirst() : new Term(1, Map.of(last, 1));
            yield listTerms(first).stream().map(term -> term.multiply(divisor, -1)).toList();
          }
          case POWER ->
              last instanceof Literal(_, Number exponent) && exponent.doubleValue() == 2
                  ? multiplyTerms(listTerms(first), listTerms(first))
                  : factor;
          default -> factor;
        };
    return terms.size() <= MAX_TERM_COUNT ? terms : factor;
  }

  private static List<Term> negateTerms(List<Term> terms) {
    return multiplyTerms(terms, List.of(new Term(-1, Map.of())));
  }

  private static List<Term> multiplyTerms(List<Term> left, List<Term> right) {
    return left.stream()
        .flatMap(term -> right.stream().map(other -> term.multiply(other, 1)))
        .toList();
  }
}
