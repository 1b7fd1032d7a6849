package dev.cohash.estimation.round;

import com.google.common.math.LongMath;
import dev.cohash.common.plan.AggregateCall;
import dev.cohash.common.plan.AggregateFunction;
import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.JoinType;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.type.TypeKind;
import dev.cohash.estimation.bounds.aggregate.Reduction;
import dev.cohash.estimation.bounds.relation.BoundingContext;
import dev.cohash.estimation.bounds.relation.ExtremeCalls;
import dev.cohash.estimation.bounds.value.ValueEncoding;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Finds out whether one value of a query depends on comparisons of many estimated groups, as their
 * maximum or the number above a threshold does. One interval that misses can make its bounds wrong.
 * So can that of the group with the largest weight in a sum.
 */
final class GroupComparisons {
  private final PlanNode.Aggregate groups;

  /** The estimates of {@link #groups}, and the variables that are computed from them. */
  private final Set<Variable> estimates = new HashSet<>();

  /** The variables that are computed from a weighted one of {@link #estimates}. */
  private final Set<Expression> weightedValues = new HashSet<>();

  /** The functions of those estimates that are unchanged outputs of {@link #groups}. */
  private final Map<Expression, AggregateFunction> functions = new HashMap<>();

  private final Set<AggregateFunction> selectedExtremes = EnumSet.noneOf(AggregateFunction.class);

  /** For each variable that is the least or greatest of several values, their count. */
  private final Map<Expression, Long> operandCounts = new HashMap<>();

  /** For each variable, the result of {@link #countCaseBranches} for its definition. */
  private final Map<Expression, Long> caseBranchCounts = new HashMap<>();

  private final EstimateSteps steps;

  private long maxOperandCount = 1;

  /** The most rows that unions and grouping sets have put beside each group. */
  private long branchCount = 1;

  /** The most estimates that conditions on known values spread over rows, as an unpivot does. */
  private long maxCaseBranchCount = 1;

  /** The variables other than totals that may be NULL beside most of the groups. */
  private final Set<Expression> optionalValues = new HashSet<>();

  private boolean isSortedByEstimate;
  private boolean hasWindow;
  private boolean hasComparison;
  private long maxSharingCount = Long.MAX_VALUE;
  private boolean combinesComparisons;
  private boolean comparesOnlyExtremes = true;

  private GroupComparisons(PlanNode query, PlanNode.Aggregate groups) {
    this.groups = groups;
    steps = new EstimateSteps(query, groups);
    groups.calls().stream()
        .filter(call -> call.function() != AggregateFunction.ANY_VALUE)
        .forEach(call -> functions.put(call.output(), call.function()));
    functions.keySet().forEach(output -> Expressions.collectVariables(output, estimates));
  }

  /**
   * Returns the context in which to estimate {@code groups}, an Aggregate of {@code query}.
   *
   * @param isNullable whether an expression may be NULL in an input row of {@code groups}
   */
  static BoundingContext adjustContext(
      PlanNode query,
      PlanNode.Aggregate groups,
      Predicate<Expression> isNullable,
      LongSupplier groupCount,
      BoundingContext context) {
    GroupComparisons comparisons = new GroupComparisons(query, groups);
    comparisons.addOptionalOutputs(isNullable);
    comparisons.visitAncestors(query);
    BoundingContext adjusted =
        comparisons.combinesComparisons
            ? context.compareGroups(
                LongMath.saturatedMultiply(
                    LongMath.saturatedMultiply(groupCount.getAsLong(), comparisons.branchCount),
                    comparisons.maxCaseBranchCount),
                comparisons.selectedExtremes,
                comparisons.comparesOnlyExtremes)
            : context.limitSharingCount(comparisons.maxSharingCount);
    return comparisons.maxOperandCount > 1
        ? adjusted.compareValues(comparisons.maxOperandCount)
        : adjusted;
  }

  /** Returns whether one value of {@code query} depends on comparisons of {@code groups}. */
  static boolean areCompared(PlanNode query, PlanNode.Aggregate groups) {
    GroupComparisons comparisons = new GroupComparisons(query, groups);
    return comparisons.visitAncestors(query) && comparisons.combinesComparisons;
  }

  private void addOptionalOutputs(Predicate<Expression> isNullable) {
    groups.keys().stream().filter(isNullable).forEach(optionalValues::add);
    for (AggregateCall call : groups.calls()) {
      boolean isOptional =
          switch (call.function()) {
            case MIN, MAX, ANY_VALUE ->
                call.filter() != null || isNullable.test(call.arguments().getFirst());
            default -> false;
          };
      if (isOptional) {
        optionalValues.add(call.output());
      }
    }
  }

  /** Visits the operators above the groups bottom-up; returns whether {@code node} reads them. */
  private boolean visitAncestors(PlanNode node) {
    if (node.equals(groups)) {
      return true;
    }
    boolean readsGroups = false;
    for (PlanNode input : node.getInputs()) {
      readsGroups |= visitAncestors(input);
    }
    if (readsGroups) {
      addSelectedExtremes(node);
      limitSharingCount(node);
      countComparedValues(node);
      hasWindow |= node instanceof PlanNode.Window;
      hasComparison |=
          Plans.getExpressions(node).stream()
              .anyMatch(root -> Expressions.containsMatch(root, this::isComparison));
      long comparedCount = listComparedValues(node).filter(this::isEstimate).count();
      comparesOnlyExtremes &=
          !combinesRows(node) || (!hasComparison && comparedCount == countExtremes(node));
      hasComparison |= comparedCount > 0;
      combinesComparisons |= hasComparison && combinesRows(node);
      // A rank compares two intervals, so by itself it is wrong only if both are far off.
      hasComparison |=
          node instanceof PlanNode.Window window
              && Plans.getSortVariables(window.orderBy()).stream().anyMatch(this::isEstimate);
      if (node instanceof PlanNode.Sort sort && !sort.keys().isEmpty()) {
        // All groups may tie on a comparison, and the next key then selects among them.
        Variable firstKey = sort.keys().getFirst().variable();
        isSortedByEstimate =
            isEstimate(firstKey)
                && firstKey.type().kind() != TypeKind.BOOLEAN
                && !steps.hasThreshold(firstKey);
      } else if (node instanceof PlanNode.Join join && join.type() == JoinType.LEFT) {
        optionalValues.addAll(join.right().getOutputs());
      }
      addEstimates(node);
    }
    return readsGroups;
  }

  private void limitSharingCount(PlanNode node) {
    if (listCombinedValues(node).anyMatch(this::readsWeightedValue) || maySelectGroup(node)) {
      maxSharingCount = 1;
    } else if (!isSortedByEstimate
        && node instanceof PlanNode.Limit(_, _, Long rowCount)
        && rowCount != null) {
      // A limit by estimates lowers the error rate instead.
      maxSharingCount = Math.clamp(rowCount, 1, maxSharingCount);
    }
  }

  /**
   * Returns whether {@code node} may keep or single out any one group, in a way that does not lower
   * the error rate as a selection by estimates does.
   */
  private boolean maySelectGroup(PlanNode node) {
    return switch (node) {
      case PlanNode.Filter filter ->
          (hasWindow && !hasComparison)
              || !Expressions.splitConjuncts(filter.predicate()).stream()
                  .allMatch(this::isEstimate);
      case PlanNode.Limit limit ->
          limit.offset() > 0 && (limit.count() == null || !isSortedByEstimate);
      case PlanNode.Project project ->
          project.assignments().stream()
              .anyMatch(item -> Expressions.containsMatch(item.expression(), this::mayHideGroups));
      case PlanNode.Join join -> !keepsEachGroup(join);
      case PlanNode.Aggregate aggregate -> !aggregate.keys().isEmpty();
      case PlanNode.Window window ->
          window.calls().stream()
              .anyMatch(
                  call ->
                      switch (call.function()) {
                        case FIRST_VALUE, LAST_VALUE, NTH_VALUE -> true;
                        case LAG, LEAD ->
                            !(call.arguments().get(1) instanceof Literal(_, Number offset)
                                && Math.abs(offset.doubleValue()) <= 1);
                        default -> false;
                      });
      default -> false;
    };
  }

  /** Returns whether {@code expression} reads an estimate, but may do so in only one group. */
  private boolean mayHideGroups(Expression expression) {
    if (!(expression instanceof Call call) || !isEstimate(call)) {
      return false;
    }
    List<Expression> arguments = call.arguments();
    return (call.function() == ScalarFunction.CASE
            && IntStream.range(0, arguments.size() / 2)
                .anyMatch(index -> !isGuard(arguments.get(2 * index))))
        || (readsOptionalValue(call)
            && Expressions.containsMatch(
                call, operand -> estimates.contains(operand) && !optionalValues.contains(operand)));
  }

  /** A variance compares a maximum with NaN, but does not inherit the NULL of that maximum. */
  private boolean readsOptionalValue(Expression expression) {
    if (!(expression instanceof Call call)) {
      return optionalValues.contains(expression);
    }
    boolean isNanTest =
        call.function() == ScalarFunction.EQUAL
            && call.arguments().getLast() instanceof Literal(_, Double value)
            && value.isNaN();
    boolean selectsByKey =
        call.function() == ScalarFunction.CASE
            && Expressions.containsMatch(call, groups.keys()::contains);
    return selectsByKey
        || (!isNanTest && call.arguments().stream().anyMatch(this::readsOptionalValue));
  }

  private boolean isGuard(Expression condition) {
    return isEstimate(condition) && EstimateSteps.hasOnlyGuardConstants(condition);
  }

  private boolean keepsEachGroup(PlanNode.Join join) {
    return (join.keys().isEmpty() && join.condition().equals(Literal.TRUE))
        || (join.type() == JoinType.LEFT && !Plans.containsMatch(join.right(), groups::equals));
  }

  private void countComparedValues(PlanNode node) {
    if (!combinesComparisons && node instanceof PlanNode.UnionAll union) {
      branchCount = LongMath.saturatedMultiply(branchCount, union.inputs().size());
    } else if (!combinesComparisons && node instanceof PlanNode.Expand expand) {
      branchCount = LongMath.saturatedMultiply(branchCount, expand.projections().size());
    }
    for (Expression expression : Plans.getExpressions(node)) {
      if (!combinesComparisons) {
        // No value selects among more estimates than there are, however often it repeats them.
        maxCaseBranchCount =
            Math.max(maxCaseBranchCount, Math.min(estimates.size(), countCaseBranches(expression)));
      }
      int stepCount = isEstimate(expression) ? steps.countSteps(expression) : 0;
      maxOperandCount = Math.max(maxOperandCount, Math.max(countOperands(expression), stepCount));
    }
  }

  /**
   * Returns the most values among which a LEAST or GREATEST of an estimate in {@code expression}
   * selects. Any that is not constant may be an estimate of another aggregate.
   */
  private long countOperands(Expression expression) {
    if (!(expression instanceof Call call)) {
      return operandCounts.getOrDefault(expression, expression instanceof Literal ? 0L : 1L);
    }
    LongStream counts = call.arguments().stream().mapToLong(this::countOperands);
    boolean selectsEstimate =
        (call.function() == ScalarFunction.LEAST || call.function() == ScalarFunction.GREATEST)
            && isEstimate(call);
    return counts.reduce(0, selectsEstimate ? LongMath::saturatedAdd : Math::max);
  }

  /**
   * Returns the number of estimates in {@code expression} that known values select, by a CASE or as
   * a factor that may be 0.
   */
  private long countCaseBranches(Expression expression) {
    if (!(expression instanceof Call call) || !isEstimate(call)) {
      return caseBranchCounts.getOrDefault(expression, 0L);
    }
    boolean isUnpivot =
        switch (call.function()) {
          case CASE -> !isEstimate(call.arguments().getFirst());
          case MULTIPLY ->
              isWeighting(call) && !call.arguments().stream().allMatch(this::isEstimate);
          default -> false;
        };
    return call.arguments().stream()
        .filter(this::isEstimate)
        .distinct()
        .mapToLong(argument -> Math.max(isUnpivot ? 1 : 0, countCaseBranches(argument)))
        .reduce(
            0,
            call.function() == ScalarFunction.CASE && !isUnpivot
                ? Math::max
                : LongMath::saturatedAdd);
  }

  private void addSelectedExtremes(PlanNode node) {
    Set<AggregateFunction> both = EnumSet.of(AggregateFunction.MIN, AggregateFunction.MAX);
    if (node instanceof PlanNode.Aggregate aggregate) {
      for (AggregateCall call : aggregate.calls()) {
        if (ExtremeCalls.selectsOuterValue(call)
            && isEstimate(call.arguments().getFirst())
            && !mergesExtremes(call)) {
          boolean hasKnownSide =
              both.contains(call.function()) && functions.containsKey(call.arguments().getFirst());
          selectedExtremes.addAll(hasKnownSide ? Set.of(call.function()) : both);
        }
      }
    } else if (node instanceof PlanNode.Window
        && listComparedValues(node).anyMatch(this::isEstimate)) {
      selectedExtremes.addAll(both);
    }
  }

  /** Returns the number of the MIN and MAX calls of {@code node} that compare estimates. */
  private long countExtremes(PlanNode node) {
    return node instanceof PlanNode.Aggregate aggregate
        ? aggregate.calls().stream()
            .filter(
                call ->
                    call.function() == AggregateFunction.MIN
                        || call.function() == AggregateFunction.MAX)
            .filter(call -> isEstimate(call.arguments().getFirst()) && !mergesExtremes(call))
            .count()
        : 0;
  }

  private static boolean combinesRows(PlanNode node) {
    return switch (node) {
      case PlanNode.Aggregate _, PlanNode.Window _ -> true;
      case PlanNode.Join join -> join.type() == JoinType.SEMI || join.type() == JoinType.ANTI;
      default -> false;
    };
  }

  /** The greatest of the groups' maxima is the value of one row, as any maximum is. */
  private boolean mergesExtremes(AggregateCall call) {
    return (call.function() == AggregateFunction.MIN || call.function() == AggregateFunction.MAX)
        && functions.get(call.arguments().getFirst()) == call.function();
  }

  private Stream<? extends Expression> listComparedValues(PlanNode node) {
    return switch (node) {
      case PlanNode.Aggregate aggregate ->
          Stream.concat(
              aggregate.keys().stream(),
              aggregate.calls().stream()
                  .filter(
                      call ->
                          switch (call.function()) {
                            case MIN, MAX, PERCENTILE_CONT, PERCENTILE_DISC ->
                                !mergesExtremes(call);
                            default -> call.distinct();
                          })
                  .map(call -> call.arguments().getFirst()));
      case PlanNode.Window window ->
          Stream.concat(
              window.partitionBy().stream(),
              window.calls().stream()
                  .<Expression>flatMap(
                      call ->
                          switch (call.function()) {
                            case MIN, MAX -> call.arguments().stream();
                            case FIRST_VALUE, LAST_VALUE, NTH_VALUE ->
                                Plans.getSortVariables(window.orderBy()).stream();
                            default -> Stream.empty();
                          }));
      case PlanNode.Sort sort -> Plans.getSortVariables(sort.keys()).stream();
      default -> Stream.empty();
    };
  }

  /** Any function with a step or a turning point selects by the value of its argument. */
  private boolean isComparison(Expression expression) {
    return expression instanceof Call call
        && switch (call.function()) {
          case ADD,
              SUBTRACT,
              NEGATE,
              MULTIPLY,
              SQRT,
              EXP,
              LN,
              LOG10,
              CASE,
              COALESCE,
              EXACT_NUMERIC ->
              false;
          case DIVIDE -> call.type().kind().isInteger();
          case CAST -> !ValueEncoding.isSmoothCast(call);
          default -> true;
        }
        && isEstimate(call);
  }

  private void addEstimates(PlanNode node) {
    List<Variable> outputs = node.getOutputs();
    for (int index = 0; index < outputs.size(); index++) {
      Variable output = outputs.get(index);
      switch (node) {
        case PlanNode.Project project ->
            assignValue(output, project.assignments().get(index).expression());
        case PlanNode.UnionAll _, PlanNode.Expand _ ->
            Plans.getBranchValues(node, index).forEach(value -> assignValue(output, value));
        default -> {
          if (node.getInputs().stream().noneMatch(input -> input.getOutputs().contains(output))) {
            estimates.add(output);
          }
        }
      }
    }
  }

  private boolean readsWeightedValue(Expression root) {
    return Expressions.containsMatch(
        root, expression -> weightedValues.contains(expression) || isWeighting(expression));
  }

  /**
   * A constant factor gives all groups the same weight, and a condition gives some the weight 0.
   */
  private boolean isWeighting(Expression expression) {
    return expression instanceof Call call
        && switch (call.function()) {
          case MULTIPLY, DIVIDE ->
              call.arguments().stream()
                  .noneMatch(operand -> Expressions.getVariables(operand).isEmpty());
          case CASE -> !isEstimate(call.arguments().getFirst());
          default -> false;
        }
        && isEstimate(call);
  }

  private static Stream<Expression> listCombinedValues(PlanNode node) {
    return switch (node) {
      case PlanNode.Aggregate aggregate ->
          aggregate.calls().stream()
              .map(call -> Reduction.getAggregatedValue(call.arguments(), call.filter()));
      case PlanNode.Window window ->
          window.calls().stream().flatMap(call -> call.arguments().stream());
      default -> Stream.empty();
    };
  }

  private void assignValue(Variable output, Expression value) {
    if (readsWeightedValue(value)) {
      weightedValues.add(output);
    }
    if (readsOptionalValue(value)) {
      optionalValues.add(output);
    }
    if (isEstimate(value)) {
      estimates.add(output);
      operandCounts.merge(output, countOperands(value), Math::max);
      caseBranchCounts.merge(output, countCaseBranches(value), Math::max);
      functions.computeIfAbsent(output, _ -> functions.get(value));
    }
  }

  private boolean isEstimate(Expression expression) {
    return Expressions.containsMatch(expression, estimates::contains);
  }
}
