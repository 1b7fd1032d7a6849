package dev.cohash.estimation.statistics;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import com.google.common.graph.Traverser;
import dev.cohash.common.plan.AggregateCall;
import dev.cohash.common.plan.AggregateFunction;
import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.plan.Variable;
import dev.cohash.estimation.bounds.aggregate.WeightedFormula;
import dev.cohash.estimation.bounds.relation.ExpressionBounder;
import dev.cohash.estimation.bounds.value.DoubleExpressions;
import dev.cohash.estimation.bounds.value.SupportThresholds;
import dev.cohash.estimation.manifest.PartitionSummary;
import dev.cohash.estimation.manifest.RowSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Finds the formulas that a query computes from the totals of an Aggregate over weighted rows. */
public final class WeightedFormulas {
  private WeightedFormulas() {}

  public static List<WeightedFormula> findFormulas(
      PlanNode.Aggregate aggregate, RowSource source, PlanNode query) {
    List<AggregateCall> totals =
        aggregate.calls().stream()
            .filter(call -> !call.distinct())
            .filter(
                call ->
                    call.function() == AggregateFunction.SUM
                        || call.function() == AggregateFunction.COUNT)
            .toList();
    PartitionSummary summary = source.getProfile().getOverallSummary();
    Set<Variable> signedTotals =
        totals.stream()
            .filter(call -> call.function() == AggregateFunction.SUM)
            .filter(call -> source.getRange(call.arguments().getFirst(), summary).low() < 0)
            .map(AggregateCall::output)
            .collect(Collectors.toSet());
    double minVarianceShare = SupportThresholds.computeMinVarianceShare(countAddedTerms(source));
    KnownFormulas formulas = new KnownFormulas(aggregate, source);
    Set<Expression> expressions =
        MomentDesign.findSmoothExpressions(
            aggregate, totals, query, WeightedFormulas::needsEstimate);
    Set<Expression> reciprocals = new LinkedHashSet<>();
    Traverser.forTree(PlanNode::getInputs)
        .breadthFirst(query)
        .forEach(
            node ->
                Plans.getExpressions(node)
                    .forEach(
                        expression ->
                            collectReciprocals(
                                expression, expressions, signedTotals, reciprocals)));
    return Sets.union(expressions, reciprocals).stream()
        .filter(expression -> expression.type().kind().isNumber())
        .map(
            expression -> {
              List<Expression> factors = listSignedFactors(expression, signedTotals).toList();
              List<Expression> operands =
                  Stream.concat(
                          listSignedOperands(expression, signedTotals), factors.stream().distinct())
                      .toList();
              return new WeightedFormula(
                  expression,
                  createDoubleFunction(expression),
                  formulas.findRange(expression),
                  !formulas.findSquaredDeviations(expression).isEmpty(),
                  sums -> hasSignificantVariances(expression, sums, minVarianceShare),
                  !factors.isEmpty(),
                  operands.stream().map(WeightedFormulas::createDoubleFunction).toList(),
                  operands.stream()
                      .flatMap(operand -> Expressions.getVariables(operand).stream())
                      .collect(Collectors.toSet()));
            })
        .toList();
  }

  /**
   * Adds the reciprocal of each signed divisor whose quotient is none of {@code formulas}, such as
   * that of an integer division.
   */
  private static void collectReciprocals(
      Expression expression,
      Set<Expression> formulas,
      Set<Variable> signedTotals,
      Set<Expression> reciprocals) {
    if (formulas.contains(expression) || !(expression instanceof Call call)) {
      return;
    }
    if (call.function() == ScalarFunction.DIVIDE) {
      Expression divisor = call.arguments().getLast();
      Expression core = SmoothFunction.stripWrappers(divisor);
      if (divisor.type().kind().isNumber()
          && (formulas.contains(core) || signedTotals.contains(core))
          && mayHaveEitherSign(core, signedTotals)) {
        reciprocals.add(ExpressionBounder.createPrecisionKey(divisor));
      }
    }
    call.arguments()
        .forEach(argument -> collectReciprocals(argument, formulas, signedTotals, reciprocals));
  }

  /** A power, or a quotient by one total, needs the error of its operand. */
  private static boolean needsEstimate(Call call) {
    return SmoothFunction.combinesTotals(call)
        || (call.function() == ScalarFunction.POWER
            && !Expressions.getVariables(call.arguments().getFirst()).isEmpty())
        || (call.function() == ScalarFunction.DIVIDE
            && !Expressions.getVariables(call.arguments().getLast()).isEmpty());
  }

  /**
   * Returns the bases of the powers in {@code expression}, and the divisors that may have either
   * sign. The divisor of a variance is positive whatever its totals.
   */
  private static Stream<Expression> listSignedOperands(
      Expression expression, Set<Variable> signedTotals) {
    if (!(SmoothFunction.stripWrappers(expression) instanceof Call call)) {
      return Stream.empty();
    }
    Stream<Expression> operands =
        switch (call.function()) {
          case POWER -> Stream.of(call.arguments().getFirst());
          case DIVIDE ->
              Stream.of(call.arguments().getLast())
                  .filter(divisor -> mayHaveEitherSign(divisor, signedTotals));
          default -> Stream.empty();
        };
    return Stream.concat(
        operands.filter(operand -> !Expressions.getVariables(operand).isEmpty()),
        call.arguments().stream().flatMap(argument -> listSignedOperands(argument, signedTotals)));
  }

  /** Returns the factors of the products whose bias is the covariance of two values near 0. */
  private static Stream<Expression> listSignedFactors(
      Expression expression, Set<Variable> signedTotals) {
    if (!(SmoothFunction.stripWrappers(expression) instanceof Call call)) {
      return Stream.empty();
    }
    if (SmoothFunction.isComoment(call)) {
      return listSignedFactors(call.arguments().getFirst(), signedTotals);
    }
    boolean hasSignedFactors =
        call.function() == ScalarFunction.MULTIPLY
            && call.arguments().stream()
                .allMatch(
                    factor ->
                        !Expressions.getVariables(factor).isEmpty()
                            && mayHaveEitherSign(factor, signedTotals));
    return Stream.concat(
        hasSignedFactors ? call.arguments().stream() : Stream.empty(),
        call.arguments().stream().flatMap(argument -> listSignedFactors(argument, signedTotals)));
  }

  /** A sum in doubles adds the rows of each partition, and then the partitions. */
  private static double countAddedTerms(RowSource source) {
    double[] rowCounts = source.getProfile().getDistribution(source.getRowCovariate()).values();
    return Arrays.stream(rowCounts).max().orElse(0) + rowCounts.length;
  }

  /** As {@link SmoothFunction#hasSignificantVariances}, at {@code sums}; never NULL. */
  private static Expression hasSignificantVariances(
      Expression expression, Map<Variable, Expression> sums, double minShare) {
    if (!(SmoothFunction.stripWrappers(expression) instanceof Call call)) {
      return Literal.TRUE;
    }
    List<Expression> conditions = new ArrayList<>();
    call.arguments()
        .forEach(argument -> conditions.add(hasSignificantVariances(argument, sums, minShare)));
    if (SmoothFunction.subtractsSquare(call)) {
      Expression isRoundingError =
          DoubleExpressions.isLess(
              DoubleExpressions.applyFunction(ScalarFunction.ABS, convertToDoubles(call, sums)),
              DoubleExpressions.createProduct(
                  convertToDoubles(call.arguments().getLast(), sums),
                  Expressions.createDouble(minShare)));
      conditions.add(
          Expressions.createNot(
              DoubleExpressions.isTrue(
                  ExpressionBounder.suppressErrors(isRoundingError, Literal.FALSE))));
    }
    return Expressions.createAnd(conditions);
  }

  private static boolean mayHaveEitherSign(Expression divisor, Set<Variable> signedTotals) {
    SmoothFunction function = new SmoothFunction(divisor);
    return function.isSigned(function.getResultStep())
        || (!function.containsDifference(function.getResultStep())
            && function.getInputs().stream().anyMatch(signedTotals::contains));
  }

  private static Function<Map<Variable, Expression>, Expression> createDoubleFunction(
      Expression expression) {
    return sums -> convertToDoubles(expression, sums);
  }

  private static Expression convertToDoubles(
      Expression expression, Map<Variable, Expression> sums) {
    Expression core = SmoothFunction.stripWrappers(expression);
    return switch (core) {
      case Call call ->
          DoubleExpressions.applyFunction(
              call.function(),
              call.arguments().stream()
                  .map(argument -> convertToDoubles(argument, sums))
                  .toArray(Expression[]::new));
      case Literal literal ->
          Expressions.createDouble(((Number) requireNonNull(literal.value())).doubleValue());
      default -> requireNonNull(sums.get(core));
    };
  }
}
