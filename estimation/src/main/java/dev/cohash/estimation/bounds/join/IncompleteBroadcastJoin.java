package dev.cohash.estimation.bounds.join;

import static dev.cohash.common.plan.Expressions.createAnd;
import static dev.cohash.common.plan.Expressions.createCast;
import static dev.cohash.common.plan.Expressions.createComparison;
import static dev.cohash.common.plan.Expressions.createDouble;
import static dev.cohash.common.plan.Expressions.createIsNotNull;
import static dev.cohash.common.plan.Expressions.createOr;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.ONE;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.ZERO;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.createLeast;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.isTrue;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.keepWhere;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.negatePredicate;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.selectCase;
import static java.util.Objects.requireNonNull;

import dev.cohash.common.plan.Assignment;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.JoinKey;
import dev.cohash.common.plan.JoinType;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.type.CommonTypes;
import dev.cohash.common.type.DataType;
import dev.cohash.estimation.bounds.relation.BoundedPlan;
import dev.cohash.estimation.bounds.relation.BoundingContext;
import dev.cohash.estimation.bounds.relation.ExpressionBounder;
import dev.cohash.estimation.bounds.relation.FilterBounder;
import dev.cohash.estimation.bounds.relation.ProjectionBuilder;
import dev.cohash.estimation.bounds.relation.RowState;
import dev.cohash.estimation.bounds.relation.SampleKey;
import dev.cohash.estimation.bounds.relation.UnseenRows;
import dev.cohash.estimation.bounds.source.UnseenMatches;
import dev.cohash.estimation.bounds.value.BoundedValue;
import dev.cohash.estimation.bounds.value.Range;
import dev.cohash.estimation.bounds.value.SupportThresholds;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Bounds a join on the nodes whose right rows are certain, but lack sampling units. Seen matches
 * are weighted, which affects only estimates. The bounds do not assume that the missing units of
 * the two inputs are independent. See journal/fact-joins.md.
 */
public record IncompleteBroadcastJoin(
    PlanNode.Join join, BoundedPlan left, BoundedPlan right, BoundingContext context) {

  /** Returns whether the engine can output each pair as one row. */
  public boolean isApplicable() {
    return join.type() == JoinType.INNER || join.type() == JoinType.LEFT || isRightUnique();
  }

  public BoundedPlan boundJoin(UnseenMatches matches) {
    Map<Boolean, List<Expression>> conjunctsByUncertainty =
        Expressions.splitConjuncts(join.condition()).stream()
            .collect(
                Collectors.partitioningBy(
                    conjunct -> join.type() == JoinType.INNER && left.isUncertain(conjunct)));
    PlanNode.Join pairs =
        new PlanNode.Join(
            join.type(),
            join.left(),
            join.right(),
            join.keys(),
            createAnd(requireNonNull(conjunctsByUncertainty.get(false))));
    return FilterBounder.boundFilter(
        new IncompleteBroadcastJoin(pairs, left, right, context).boundPairs(matches),
        createAnd(requireNonNull(conjunctsByUncertainty.get(true))),
        false,
        context);
  }

  private BoundedPlan boundPairs(UnseenMatches matches) {
    List<UnseenRows> unseenRows =
        new ArrayList<>(
            new UnseenRowJoin(join, left, right, context).joinUnseenRows(isRightUnique()));
    if (!listUncertainOperands().isEmpty() && !isRightUnique()) {
      // A left row with an uncertain key may match any number of rows, seen or not.
      unseenRows.add(UnseenRows.UNKNOWN);
    }
    BoundedPlan rows =
        switch (matches) {
          case UnseenMatches.WholeKeys keys -> addPlaceholders(keys);
          case UnseenMatches.Scattered(
                  double weight,
                  UnseenMatches.Families families,
                  UnseenRows pairs) -> {
            unseenRows.add(pairs);
            yield join.type() == JoinType.INNER
                ? weighPairs(matches)
                : addPlaceholders(
                    new UnseenMatches.WholeKeys(
                        weight,
                        families,
                        Literal.TRUE,
                        Literal.FALSE,
                        Double.POSITIVE_INFINITY,
                        false,
                        1,
                        right.unseenRows().getFirst(),
                        Map.of()));
          }
        };
    return rows.replaceUnseenRows(unseenRows);
  }

  private List<Variable> listUncertainOperands() {
    return Plans.getReferencedVariables(join).stream().filter(left::isUncertain).toList();
  }

  /** The join reads the estimates of uncertain values, such as those of an earlier broadcast. */
  private PlanNode appendEstimates() {
    return Plans.appendAssignments(
        left.node(),
        listUncertainOperands().stream()
            .map(operand -> new Assignment(operand, left.getValue(operand).estimate()))
            .toList());
  }

  /** Returns a predicate for the left rows in which the join reads only true values. */
  private Expression createHasCertainOperands() {
    return createAnd(
        listUncertainOperands().stream()
            .map(operand -> isTrue(left.getValue(operand).isCertain()))
            .toList());
  }

  private BoundedPlan weighPairs(UnseenMatches matches) {
    ProjectionBuilder columns = new ProjectionBuilder(context);
    RowState state =
        weighRows(
            left.state().restrictRows(Literal.TRUE, createHasCertainOperands()),
            matches,
            createDouble(matches.matchWeight()),
            ONE);
    state = columns.bindState(state);
    return new BoundedPlan(
        columns.buildPlan(join.replaceInputs(List.of(appendEstimates(), right.node()))),
        left.values(),
        state,
        List.of(),
        List.of());
  }

  /**
   * Multiplies the weight of each row by {@code weight}. {@code sameFamilyWeight} replaces that if
   * the right family is also that of the left row or of an earlier broadcast's row, whose absence
   * already has a weight.
   */
  private RowState weighRows(
      RowState state, UnseenMatches matches, Expression weight, Expression sameFamilyWeight) {
    Expression rightHash = keepWhere(createHasKeys(), matches.families().rightHash());
    Expression isSameFamily =
        createOr(
            Stream.concat(
                    Stream.of(matches.families().leftHash()),
                    state.sampleKeys().stream().map(SampleKey::hash))
                .map(hash -> isTrue(createComparison(ScalarFunction.EQUAL, hash, rightHash)))
                .toList());
    return state
        .multiplyWeight(selectCase(isSameFamily, sameFamilyWeight, weight))
        .addSampleKeys(
            List.of(
                new SampleKey(
                    rightHash,
                    matches.families().leftHash(),
                    SupportThresholds.fromRatio(matches.matchWeight() - 1).getMinSelectedCount())));
  }

  private Expression createHasKeys() {
    return createAnd(
        join.keys().stream()
            .filter(key -> !key.nullsEqual())
            .map(key -> createIsNotNull(key.left()))
            .toList());
  }

  /** Gives a left row whose matches may be missing one placeholder row for each possible match. */
  private BoundedPlan addPlaceholders(UnseenMatches.WholeKeys matches) {
    Variable marker = context.createVariable("is_joined", DataType.BOOLEAN);
    PlanNode pairs =
        new PlanNode.Join(
            JoinType.LEFT,
            appendEstimates(),
            Plans.appendAssignments(right.node(), List.of(new Assignment(marker, Literal.TRUE))),
            join.keys(),
            createAnd(
                Expressions.splitConjuncts(join.condition()).stream()
                    .map(
                        conjunct ->
                            left.isUncertain(conjunct)
                                ? ExpressionBounder.suppressErrors(
                                    conjunct, createHasCertainOperands())
                                : conjunct)
                    .toList()));
    ProjectionBuilder flags = new ProjectionBuilder(context);
    Expression isJoined = flags.bindExpression(isTrue(marker));
    Expression hasKeys = createHasKeys();
    Expression isDecided = flags.bindExpression(createHasCertainOperands());
    Expression isUndecided = negatePredicate(isDecided);
    Variable isPlaceholder =
        flags.bindVariable(
            createAnd(
                negatePredicate(isJoined),
                createOr(isUndecided, createAnd(hasKeys, matches.mayBeMissing()))));
    Map<Variable, Expression> knownKeys = findKnownKeys();
    PlanNode node = flags.buildPlan(replaceValues(pairs, knownKeys));

    Expression isOriginal = Literal.TRUE;
    if (matches.maxMatchCount() > 1) {
      Variable isCopy = context.createVariable("is_copy", DataType.BOOLEAN);
      node = repeatRows(node, isPlaceholder, matches.maxMatchCount(), isCopy);
      isOriginal = negatePredicate(isTrue(isCopy));
    }

    RowState state =
        switch (join.type()) {
          case INNER, SEMI -> {
            node = Plans.createFilter(node, createOr(isJoined, isPlaceholder));
            yield left.state().restrictRows(isJoined, createAnd(isJoined, isDecided));
          }
          case ANTI -> {
            node = Plans.createFilter(node, createOr(negatePredicate(isJoined), isUndecided));
            yield left.state()
                .restrictRows(
                    negatePredicate(isJoined),
                    createAnd(negatePredicate(isPlaceholder), isDecided));
          }
          case LEFT, FULL ->
              left.state()
                  .restrictRows(
                      isOriginal,
                      createAnd(
                          isOriginal,
                          isRightUnique() ? Literal.TRUE : createOr(isDecided, isPlaceholder)));
        };
    // The rows whose keys were counted represent the placeholders, whether or not they match.
    Expression unmatchedWeight =
        Double.isFinite(matches.countedWeight())
            ? selectCase(
                hasKeys,
                selectCase(matches.isCounted(), createDouble(matches.countedWeight()), ZERO),
                ONE)
            : ONE;
    Expression weight =
        selectCase(
            join.type() == JoinType.INNER ? Literal.TRUE : isJoined,
            createDouble(matches.matchWeight()),
            unmatchedWeight);

    ProjectionBuilder columns = new ProjectionBuilder(context);
    Map<Expression, BoundedValue> values = new LinkedHashMap<>(left.values());
    for (Variable variable : join.right().getOutputs()) {
      if (!knownKeys.containsKey(variable)) {
        Variable estimate = context.createVariable(variable.name(), variable.type());
        columns.assignVariable(estimate, variable);
        values.put(
            variable,
            columns.bindValue(
                boundRightValue(variable, isPlaceholder, isUndecided, matches)
                    .replaceEstimate(estimate)));
      }
    }
    // The broadcast may lack the family of a counted left row, which then represents no row.
    Expression sameFamilyWeight = matches.hasWholeUnits() ? createLeast(weight, ONE) : ONE;
    RowState weighted = columns.bindState(weighRows(state, matches, weight, sameFamilyWeight));
    return new BoundedPlan(columns.buildPlan(node), values, weighted, List.of(), List.of());
  }

  private static BoundedValue boundRightValue(
      Variable variable,
      Expression isPlaceholder,
      Expression isUndecided,
      UnseenMatches.WholeKeys matches) {
    BoundedValue seen = BoundedValue.createCertain(variable);
    BoundedValue unseen =
        BoundedValue.createInRange(variable, matches.rightRows().getRange(variable));
    BoundedValue any =
        BoundedValue.createInRange(
            variable, matches.rightRanges().getOrDefault(variable, Range.UNBOUNDED));
    return new BoundedValue(
        variable,
        selectCase(isUndecided, any.low(), selectCase(isPlaceholder, unseen.low(), seen.low())),
        selectCase(isUndecided, any.high(), selectCase(isPlaceholder, unseen.high(), seen.high())),
        createOr(isPlaceholder, isUndecided),
        isPlaceholder);
  }

  /** Returns the right keys that equal a left key in every output row, placeholders included. */
  private Map<Variable, Expression> findKnownKeys() {
    Map<Variable, Expression> knownKeys = new HashMap<>();
    for (JoinKey key : join.keys()) {
      DataType type = key.right().type();
      if (join.type() == JoinType.INNER
          && !left.isUncertain(key.left())
          && (type.equals(key.left().type()) || CommonTypes.isLosslessCast(key.left().type(), type))
          && type.hasIdenticalEquals()) {
        knownKeys.put(key.right(), createCast(key.left(), type));
      }
    }
    return knownKeys;
  }

  /** Drops the replaced outputs first, so that no Project defines a variable of its input. */
  private static PlanNode replaceValues(PlanNode node, Map<Variable, Expression> replacements) {
    List<Variable> retained =
        node.getOutputs().stream().filter(output -> !replacements.containsKey(output)).toList();
    List<Assignment> assignments = new ArrayList<>();
    replacements.forEach((output, value) -> assignments.add(new Assignment(output, value)));
    return Plans.appendAssignments(Plans.selectOutputs(node, retained), assignments);
  }

  /**
   * Outputs each row that {@code isRepeated} {@code count} times; all but one are {@code isCopy}.
   */
  private PlanNode repeatRows(PlanNode node, Variable isRepeated, int count, Variable isCopy) {
    Variable key = context.createVariable("is_repeated", DataType.BOOLEAN);
    return new PlanNode.Join(
        JoinType.LEFT,
        node,
        Plans.createValues(
            List.of(key, isCopy),
            IntStream.range(0, count).mapToObj(index -> List.of(true, index > 0)).toList()),
        List.of(new JoinKey(isRepeated, key, false)),
        Literal.TRUE);
  }

  private boolean isRightUnique() {
    return context.isUnique(join.right(), join.keys().stream().map(JoinKey::right).toList());
  }
}
