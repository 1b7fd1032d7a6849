package dev.cohash.estimation.types;

import static java.util.stream.Collectors.toSet;

import dev.cohash.common.analysis.ConstantComparison;
import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.type.TypeKind;
import dev.cohash.estimation.bounds.value.SignChanges;
import dev.cohash.estimation.types.ValueType.Kind;
import dev.cohash.estimation.types.ValueType.Trait;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** The typing rules of expressions over the rows of {@code input}. */
record ExpressionTypes(RelationType input) {
  ValueType deriveType(Expression expression) {
    return switch (expression) {
      case Variable variable -> input.getValueType(variable);
      case Literal literal -> isZero(literal) ? ValueType.ZERO : ValueType.EXACT;
      case Call call -> deriveCallType(call);
      default -> ValueType.BOUNDED;
    };
  }

  private ValueType deriveCallType(Call call) {
    List<ValueType> operands = call.arguments().stream().map(this::deriveType).toList();
    ValueType merged = ValueType.mergeTypes(operands);
    for (int index = 0; index < operands.size(); index++) {
      if (call.arguments().get(index).type().kind() == TypeKind.BOOLEAN
          && operands.get(index).isExact()) {
        merged = merged.setTrait(Trait.CONDITIONAL, true);
      }
    }
    merged = merged.replaceUses(countUses(call, operands));
    if (!merged.isExact() && SignChanges.mayChangeSign(call)) {
      merged = merged.setTrait(Trait.SIGNED, true);
    }
    merged =
        merged.setTrait(Trait.SQUARED_DIFFERENCE, hasSquaredDifference(call, operands, merged));
    return switch (call.function()) {
      case NEGATE, EXACT_NUMERIC, SATURATED_DOUBLE -> merged;
      case COALESCE ->
          merged.isAtMost(Kind.TOTAL) ? merged : merged.widenTo(chooseNonlinearKind(merged));
      case ADD -> addValues(merged, operands);
      case SUBTRACT -> addValues(merged, operands).setTrait(Trait.DIFFERENCE, !merged.isExact());
      case MULTIPLY -> {
        ValueType product =
            merged.replaceKind(multiplyKinds(operands.getFirst(), operands.getLast()));
        // Such products make up variances and regressions, which need enough rows.
        yield operands.stream().allMatch(operand -> operand.hasTrait(Trait.SPARSE))
            ? product.setTrait(Trait.VALIDATED_BY_ROW, true)
            : product;
      }
      case DIVIDE -> {
        ValueType quotient =
            merged.replaceKind(divideKinds(operands.getFirst(), operands.getLast()));
        yield call.type().kind().isInteger() ? applyFunction(quotient, Kind.SMOOTH) : quotient;
      }
      case CASE -> {
        ValueType result = merged.replaceKind(deriveCaseKind(call.arguments(), operands));
        // A guard that wrongly takes its other branch shows that branch's value, unless it is NULL.
        boolean hasDefault =
            !operands.getFirst().isExact()
                && call.arguments().stream()
                    .noneMatch(
                        argument -> argument instanceof Literal literal && literal.value() == null);
        result = hasDefault ? result.setTrait(Trait.CONDITIONAL, true) : result;
        yield result.kind() == Kind.FINAL || (hasDefault && result.hasTrait(Trait.SPARSE))
            ? result.setTrait(Trait.VALIDATED_BY_ROW, true)
            : result;
      }
      case ABS -> applyStep(merged);
      case GREATEST, LEAST -> applyStep(merged).setTrait(Trait.CONDITIONAL, true);
      case REQUIRE_SINGLE_ROW -> operands.getLast();
      case CAST ->
          !call.type().kind().isNumber()
              ? applyFunction(merged, Kind.BOUNDED)
              : call.type().kind().isInteger()
                      && !call.arguments().getFirst().type().kind().isInteger()
                  ? applyFunction(merged, Kind.SMOOTH)
                  : merged;
      case ROUND, TRUNC, FLOOR, CEIL, SQRT, CBRT -> applyFunction(merged, Kind.SMOOTH);
      // The square of a difference may be mostly that of its error.
      case POWER ->
          applyFunction(
              merged,
              merged.isAtMost(Kind.SMOOTH) && !merged.hasTrait(Trait.DIFFERENCE)
                  ? chooseProductKind(merged)
                  : Kind.BOUNDED);
      case EXP, LN, LOG10, LOG ->
          applyFunction(merged, merged.isAtMost(Kind.SMOOTH) ? Kind.SMOOTH : Kind.BOUNDED);
      default -> applyFunction(merged, Kind.BOUNDED);
    };
  }

  /** A value is only one of the branches of a choice, and does not vary with its conditions. */
  private static EstimateUses countUses(Call call, List<ValueType> operands) {
    List<EstimateUses> uses =
        IntStream.range(0, operands.size())
            .filter(index -> call.arguments().get(index).type().kind() != TypeKind.BOOLEAN)
            .mapToObj(index -> operands.get(index).uses())
            .toList();
    return switch (call.function()) {
      case CASE, COALESCE, GREATEST, LEAST ->
          uses.stream().reduce(EstimateUses.NONE, EstimateUses::uniteUses);
      case REQUIRE_SINGLE_ROW -> uses.getLast();
      default -> uses.stream().reduce(EstimateUses.NONE, EstimateUses::addUses);
    };
  }

  /**
   * A variance subtracts a square from other differences, and R² divides one by their product.
   * Their estimators validate each row instead.
   */
  private boolean hasSquaredDifference(Call call, List<ValueType> operands, ValueType merged) {
    boolean areDifferences =
        operands.stream().allMatch(operand -> operand.hasTrait(Trait.DIFFERENCE));
    boolean isInherited =
        operands.stream().anyMatch(operand -> operand.hasTrait(Trait.SQUARED_DIFFERENCE));
    boolean mayCancel =
        (merged.hasTrait(Trait.SIGNED) || call.function() == ScalarFunction.SUBTRACT)
            && !merged.isAtMost(Kind.TOTAL)
            && merged.uses().repeatsEveryEstimate();
    return switch (call.function()) {
      case POWER -> isInherited || operands.getFirst().hasTrait(Trait.SIGNED);
      case MULTIPLY ->
          isInherited
              || (operands.stream().allMatch(operand -> operand.hasTrait(Trait.SIGNED))
                  && operands.getFirst().uses().readsSameEstimates(operands.getLast().uses()))
              || (areDifferences
                  && !Collections.disjoint(
                      listDifferences(call.arguments().getFirst()),
                      listDifferences(call.arguments().getLast())));
      case ADD -> isInherited || mayCancel;
      case SUBTRACT -> (isInherited && !areDifferences) || mayCancel;
      case DIVIDE ->
          isInherited
              && !Expressions.containsMatch(
                  call.arguments().getLast(), this::multipliesDifferences);
      default -> isInherited;
    };
  }

  private boolean multipliesDifferences(Expression expression) {
    return expression instanceof Call call
        && call.function() == ScalarFunction.MULTIPLY
        && call.arguments().stream().noneMatch(factor -> listDifferences(factor).isEmpty());
  }

  /**
   * Returns the estimated variables of each difference in {@code expression}, so that {@code a - b}
   * and {@code b - a} are equal. Divisors are omitted, because they are not factors.
   */
  private Set<Set<Variable>> listDifferences(Expression expression) {
    Set<Set<Variable>> differences = new HashSet<>();
    if (expression instanceof Variable variable
        && input.getValueType(variable).hasTrait(Trait.DIFFERENCE)) {
      differences.add(Set.of(variable));
    } else if (expression instanceof Call call && call.function() == ScalarFunction.DIVIDE) {
      return listDifferences(call.arguments().getFirst());
    } else if (expression instanceof Call call) {
      call.arguments().forEach(argument -> differences.addAll(listDifferences(argument)));
      if (call.function() == ScalarFunction.SUBTRACT) {
        differences.add(
            Expressions.getVariables(call).stream()
                .filter(variable -> !input.getValueType(variable).isExact())
                .collect(toSet()));
      }
    }
    differences.remove(Set.<Variable>of());
    return differences;
  }

  /** A function of exact operands is exact, and any other has at best {@code estimateKind}. */
  private static ValueType applyFunction(ValueType operands, Kind estimateKind) {
    return operands.widenTo(operands.isExact() ? Kind.EXACT : estimateKind);
  }

  /**
   * A step is smooth in the rows whose bounds are on one side of it. Those of a difference mostly
   * are by luck.
   */
  private static ValueType applyStep(ValueType operands) {
    return applyFunction(operands, operands.hasTrait(Trait.DIFFERENCE) ? Kind.BOUNDED : Kind.FINAL)
        .setTrait(Trait.VALIDATED_BY_ROW, !operands.isExact());
  }

  private static Kind multiplyKinds(ValueType left, ValueType right) {
    if (left.kind() == Kind.ZERO || right.kind() == Kind.ZERO) {
      return Kind.ZERO;
    }
    if (left.isExact() || right.isExact()) {
      return left.widenTo(right.kind()).kind();
    }
    ValueType factors = ValueType.mergeTypes(List.of(left, right));
    return factors.widenTo(chooseProductKind(factors)).kind();
  }

  /** A variance or covariance of estimates over sampled rows is mostly that of their errors. */
  private static Kind chooseProductKind(ValueType factors) {
    return factors.hasTrait(Trait.SUMMED_ESTIMATES) ? Kind.FINAL : Kind.SMOOTH;
  }

  private static Kind divideKinds(ValueType dividend, ValueType divisor) {
    if (divisor.isExact()) {
      return dividend.kind();
    }
    return dividend.widenTo(divisor.kind()).widenTo(chooseNonlinearKind(divisor)).kind();
  }

  /** A divisor or a guard biases a sum of the results only if {@code operand} is noisy. */
  private static Kind chooseNonlinearKind(ValueType operand) {
    return operand.hasTrait(Trait.SPARSE) ? Kind.SMOOTH : Kind.ADDITIVE;
  }

  /** Terms may cancel, which magnifies any relative bias of {@code operands}. */
  private static ValueType addValues(ValueType merged, List<ValueType> operands) {
    if (operands.stream().allMatch(operand -> operand.isAtMost(Kind.TOTAL))) {
      return merged;
    }
    return merged.widenTo(merged.isAtMost(Kind.SMOOTH) ? Kind.SMOOTH : Kind.BOUNDED);
  }

  /** A condition on an estimate is a step, unless it only guards a formula against 0 or NULL. */
  private Kind deriveCaseKind(List<Expression> arguments, List<ValueType> operands) {
    List<ValueType> results = new ArrayList<>(List.of(operands.getLast()));
    boolean hasGuard = false;
    boolean hasStep = false;
    boolean comparesDifference = false;
    for (int index = 0; index + 1 < arguments.size(); index += 2) {
      if (!operands.get(index).isExact()) {
        comparesDifference |= operands.get(index).hasTrait(Trait.DIFFERENCE);
        hasStep |= !isGuard(arguments.get(index));
        hasGuard = true;
      }
      results.add(operands.get(index + 1));
    }
    ValueType result = ValueType.mergeTypes(results);
    if (!hasGuard) {
      return result.kind();
    }
    if (hasStep) {
      return result.widenTo(comparesDifference ? Kind.BOUNDED : Kind.FINAL).kind();
    }
    boolean isIndicator = result.isExact() && arguments.stream().noneMatch(ExpressionTypes::hasNaN);
    return result
        .widenTo(isIndicator ? Kind.BOUNDED : chooseNonlinearKind(ValueType.mergeTypes(operands)))
        .kind();
  }

  /** Returns whether {@code condition} compares estimates only with 0 or NULL. */
  boolean isGuard(Expression condition) {
    return deriveType(condition).isExact()
        || (condition instanceof Call call
            && switch (call.function()) {
              case AND, OR, NOT -> call.arguments().stream().allMatch(this::isGuard);
              case IS_NULL -> !deriveType(call.arguments().getFirst()).isBounded();
              default ->
                  ConstantComparison.matchPredicate(call)
                      .filter(comparison -> isZero(comparison.constant()))
                      .filter(comparison -> !deriveType(comparison.operand()).isBounded())
                      // The sign of a difference is a threshold.
                      .filter(
                          comparison ->
                              comparison.isLowerBound() == comparison.isUpperBound()
                                  || !deriveType(comparison.operand()).hasTrait(Trait.DIFFERENCE))
                      .isPresent();
            });
  }

  /** A regression chooses among constants only where an input is not finite. */
  private static boolean hasNaN(Expression expression) {
    return Expressions.containsMatch(
        expression, operand -> operand instanceof Literal(_, Double value) && value.isNaN());
  }

  private static boolean isZero(Literal literal) {
    return literal.value() == null
        || (literal.value() instanceof Number number && number.doubleValue() == 0);
  }
}
