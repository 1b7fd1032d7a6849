package dev.cohash.estimation.bounds.join;

import static dev.cohash.common.plan.Expressions.createAnd;
import static dev.cohash.common.plan.Expressions.createCast;
import static dev.cohash.common.plan.Expressions.createComparison;
import static dev.cohash.common.plan.Expressions.createDouble;
import static dev.cohash.common.plan.Expressions.createIsNotNull;
import static dev.cohash.common.plan.Expressions.createOr;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.ONE;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.ZERO;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.isTrue;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.negatePredicate;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.selectCase;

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
import dev.cohash.estimation.bounds.relation.ProjectionBuilder;
import dev.cohash.estimation.bounds.relation.RowState;
import dev.cohash.estimation.bounds.relation.SampleKey;
import dev.cohash.estimation.bounds.relation.UnseenRows;
import dev.cohash.estimation.bounds.source.UnseenMatches;
import dev.cohash.estimation.bounds.value.BoundedValue;
import dev.cohash.estimation.bounds.value.SupportThresholds;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Bounds a join on the nodes whose right rows are certain, but lack sampling units. Seen matches
 * are weighted, which affects only estimates. The bounds do not assume that the missing units of
 * the two inputs are independent. See journal/fact-joins.md.
 */
public record IncompleteBroadcastJoin(
    PlanNode.Join join, BoundedPlan left, BoundedPlan right, BoundingContext context) {

  /** Returns whether the engine can decide each pair, and output it as one row. */
  public boolean isApplicable() {
    return Plans.getReferencedVariables(join).stream().noneMatch(left::isUncertain)
        && (join.type() == JoinType.INNER || join.type() == JoinType.LEFT || isRightUnique());
  }

  public BoundedPlan boundJoin(UnseenMatches matches) {
    List<UnseenRows> unseenRows =
        new ArrayList<>(
            new UnseenRowJoin(join, left, right, context).joinUnseenRows(isRightUnique()));
    BoundedPlan rows =
        switch (matches) {
          case UnseenMatches.WholeKeys keys -> addPlaceholders(keys);
          case UnseenMatches.Scattered(
                  double weight,
                  UnseenMatches.Families families,
                  UnseenRows pairs) -> {
            unseenRows.add(pairs);
            yield join.type() == JoinType.INNER
                ? weighPairs(
                    left.replaceNode(join.replaceInputs(List.of(left.node(), right.node()))),
                    matches)
                : addPlaceholders(
                    new UnseenMatches.WholeKeys(
                        weight,
                        families,
                        Literal.TRUE,
                        Literal.FALSE,
                        Double.POSITIVE_INFINITY,
                        1,
                        right.unseenRows().getFirst()));
          }
        };
    return rows.replaceUnseenRows(unseenRows);
  }

  /** Weights {@code pairs}, the rows of an inner join, for the matches that are missing. */
  public BoundedPlan weighPairs(BoundedPlan pairs, UnseenMatches matches) {
    ProjectionBuilder columns = new ProjectionBuilder(context);
    // The join may read the columns of an earlier broadcast, which placeholders lack.
    Map<Variable, Expression> estimates = new HashMap<>();
    Plans.getReferencedVariables(join).stream()
        .filter(left::isUncertain)
        .forEach(variable -> estimates.put(variable, left.getValue(variable).estimate()));
    UnseenMatches.Families families =
        new UnseenMatches.Families(
            matches.families().leftHash(),
            Expressions.substituteVariables(matches.families().rightHash(), estimates));
    RowState state =
        columns.bindState(
            weighRows(pairs.state(), families, createDouble(matches.matchWeight()), matches));
    return new BoundedPlan(
        columns.buildPlan(pairs.node()), pairs.values(), state, pairs.unseenRows(), List.of());
  }

  /**
   * Multiplies the weight of each row by {@code weight}, unless its right family is also that of
   * the left row or of an earlier broadcast's row, whose absence already has a weight.
   */
  private static RowState weighRows(
      RowState state, UnseenMatches.Families families, Expression weight, UnseenMatches matches) {
    Expression rightHash = families.rightHash();
    Expression isSameFamily =
        createOr(
            Stream.concat(
                    Stream.of(families.leftHash()),
                    state.sampleKeys().stream().map(SampleKey::hash))
                .map(hash -> isTrue(createComparison(ScalarFunction.EQUAL, hash, rightHash)))
                .toList());
    return state
        .multiplyWeight(selectCase(isSameFamily, ONE, weight))
        .addSampleKeys(
            List.of(
                new SampleKey(
                    rightHash,
                    families.leftHash(),
                    SupportThresholds.fromRatio(matches.matchWeight() - 1).getMinSelectedCount())));
  }

  /** Gives a left row whose matches may be missing one placeholder row for each possible match. */
  private BoundedPlan addPlaceholders(UnseenMatches.WholeKeys matches) {
    Variable marker = context.createVariable("is_joined", DataType.BOOLEAN);
    PlanNode pairs =
        new PlanNode.Join(
            JoinType.LEFT,
            left.node(),
            Plans.appendAssignments(right.node(), List.of(new Assignment(marker, Literal.TRUE))),
            join.keys(),
            join.condition());
    ProjectionBuilder flags = new ProjectionBuilder(context);
    Expression isJoined = flags.bindExpression(isTrue(marker));
    Expression hasKeys =
        createAnd(
            join.keys().stream()
                .filter(key -> !key.nullsEqual())
                .map(key -> createIsNotNull(key.left()))
                .toList());
    Variable isPlaceholder =
        flags.bindVariable(createAnd(negatePredicate(isJoined), hasKeys, matches.mayBeMissing()));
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
            yield left.state().restrictRows(isJoined, isJoined);
          }
          case ANTI -> {
            node = Plans.createFilter(node, negatePredicate(isJoined));
            yield left.state().restrictRows(Literal.TRUE, negatePredicate(isPlaceholder));
          }
          case LEFT, FULL -> left.state().restrictRows(isOriginal, isOriginal);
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
                boundRightValue(variable, isPlaceholder, matches.rightRows())
                    .replaceEstimate(estimate)));
      }
    }
    RowState weighted = columns.bindState(weighRows(state, matches.families(), weight, matches));
    return new BoundedPlan(columns.buildPlan(node), values, weighted, List.of(), List.of());
  }

  private static BoundedValue boundRightValue(
      Variable variable, Expression isPlaceholder, UnseenRows rows) {
    BoundedValue seen = BoundedValue.createCertain(variable);
    BoundedValue unseen = BoundedValue.createInRange(variable, rows.getRange(variable));
    return new BoundedValue(
        variable,
        selectCase(isPlaceholder, unseen.low(), seen.low()),
        selectCase(isPlaceholder, unseen.high(), seen.high()),
        isPlaceholder,
        isPlaceholder);
  }

  /** Returns the right keys that equal a left key in every output row, placeholders included. */
  private Map<Variable, Expression> findKnownKeys() {
    Map<Variable, Expression> knownKeys = new HashMap<>();
    for (JoinKey key : join.keys()) {
      DataType type = key.right().type();
      if (join.type() == JoinType.INNER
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
