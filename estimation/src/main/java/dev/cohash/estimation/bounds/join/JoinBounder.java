package dev.cohash.estimation.bounds.join;

import static dev.cohash.common.plan.Expressions.createAnd;
import static dev.cohash.common.plan.Expressions.createBigint;
import static dev.cohash.common.plan.Expressions.createComparison;
import static dev.cohash.common.plan.Expressions.createDouble;
import static dev.cohash.common.plan.Expressions.createOr;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.PLUS_INFINITY;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.ZERO;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.createGreatest;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.createLeast;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.isAbsent;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.isEqual;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.isTrue;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.keepWhere;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.negatePredicate;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.selectCase;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.toLiteral;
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
import dev.cohash.common.plan.SortKey;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.type.DataType;
import dev.cohash.estimation.bounds.relation.BoundedPlan;
import dev.cohash.estimation.bounds.relation.BoundingContext;
import dev.cohash.estimation.bounds.relation.ExpressionBounder;
import dev.cohash.estimation.bounds.relation.FilterBounder;
import dev.cohash.estimation.bounds.relation.PlanFacts;
import dev.cohash.estimation.bounds.relation.ProjectionBuilder;
import dev.cohash.estimation.bounds.relation.RowState;
import dev.cohash.estimation.bounds.relation.SampleKey;
import dev.cohash.estimation.bounds.relation.UnseenRows;
import dev.cohash.estimation.bounds.relation.WindowFrames;
import dev.cohash.estimation.bounds.value.BoundedValue;
import dev.cohash.estimation.bounds.value.Range;
import dev.cohash.estimation.bounds.value.Truth;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Bounds a Join. The engine joins on what is certain, and the rest of the condition and the state
 * of the right rows decide whether each match is possible, estimated or certain.
 */
public final class JoinBounder {
  /** Whether a row, or any row for the same left row, matches. Never NULL. */
  private record Match(Expression possible, Expression estimated, Expression certain) {}

  private final PlanNode.Join join;
  private final BoundingContext context;
  private final List<JoinKey> certainKeys = new ArrayList<>();
  private final Expression certainCondition;
  private final Expression uncertainCondition;
  private final Map<Expression, BoundedValue> values = new LinkedHashMap<>();
  private final BoundedPlan left;
  private final BoundedPlan right;
  private final boolean isRightUnique;

  public JoinBounder(
      PlanNode.Join join, BoundedPlan left, BoundedPlan right, BoundingContext context) {

    this.join = join;
    this.context = context;
    boolean measuresRanges =
        context.canExecute() && !(left.unseenRows().isEmpty() && right.unseenRows().isEmpty());
    this.left = measuresRanges ? context.materializePlan(left) : left;
    this.right = measuresRanges ? context.materializePlan(right) : right;
    values.putAll(left.values());
    values.putAll(right.values());
    List<Expression> certain = new ArrayList<>();
    List<Expression> uncertain = new ArrayList<>();
    for (JoinKey key : join.keys()) {
      if (left.isUncertain(key.left()) || right.isUncertain(key.right())) {
        ScalarFunction comparison =
            key.nullsEqual() ? ScalarFunction.IS_NOT_DISTINCT : ScalarFunction.EQUAL;
        uncertain.add(createComparison(comparison, key.left(), key.right()));
      } else {
        certainKeys.add(key);
      }
    }
    for (Expression conjunct : Expressions.splitConjuncts(join.condition())) {
      (left.isUncertain(conjunct) || right.isUncertain(conjunct) ? uncertain : certain)
          .add(conjunct);
    }
    certainCondition = createAnd(certain);
    uncertainCondition = createAnd(uncertain);
    // A limit on an estimated rank makes the true rows unique, but not the possible ones.
    boolean hasUncertainRanks =
        !right.state().isCertain()
            && Plans.containsMatch(
                join.right(),
                node -> node instanceof PlanNode.Limit || node instanceof PlanNode.Window);
    isRightUnique =
        !hasUncertainRanks
            && context.isUnique(join.right(), certainKeys.stream().map(JoinKey::right).toList());
  }

  public BoundedPlan boundJoin() {
    BoundedPlan result;
    if (join.type() == JoinType.FULL) {
      result = boundFullJoin();
    } else if (join.type() == JoinType.INNER
        && (getMatchableUnseenRows().isEmpty() || !isRightUnique)) {
      result = boundInnerJoin();
    } else {
      result = boundLeftRows();
    }
    List<UnseenRows> unseenRows =
        new ArrayList<>(
            new UnseenRowJoin(join, left, right, context).joinUnseenRows(isRightUnique));
    if (!context.canExecute()
        && !isRightUnique
        && (join.type() == JoinType.INNER || join.type() == JoinType.LEFT)
        && !getMatchableUnseenRows().isEmpty()) {
      // A left row may have any number of unseen matches.
      unseenRows.add(UnseenRows.UNKNOWN);
    }
    return result.replaceUnseenRows(unseenRows);
  }

  /**
   * Returns the unseen right rows that unmatched left rows must allow for. On the coordinator, an
   * inner join instead has unseen rows of its own.
   */
  private List<UnseenRows> getMatchableUnseenRows() {
    if (!context.canExecute()) {
      return right.unseenRows().stream().filter(rows -> rows.frequency().maxCount() > 0).toList();
    }
    return join.type() == JoinType.INNER || join.type() == JoinType.SEMI
        ? List.of()
        : right.unseenRows();
  }

  private BoundedPlan boundInnerJoin() {
    ProjectionBuilder columns = new ProjectionBuilder(context);
    RowState state =
        columns.bindState(combineStates(right.state().estimated(), right.state().certain()));
    PlanNode node =
        new PlanNode.Join(JoinType.INNER, left.node(), right.node(), certainKeys, certainCondition);
    return FilterBounder.boundFilter(
        new BoundedPlan(columns.buildPlan(node), values, state, List.of(), List.of()),
        uncertainCondition,
        true,
        context);
  }

  private RowState combineStates(Expression estimated, Expression certain) {
    RowState state = left.state().restrictRows(estimated, certain);
    Expression limit = findDeviationLimit();
    Expression rightRatio = right.state().expansionRatio();
    if (join.type() == JoinType.SEMI || join.type() == JoinType.ANTI) {
      return state.limitDeviations(limit);
    }
    Expression ratio =
        rightRatio.equals(ZERO)
            ? state.expansionRatio()
            : createGreatest(state.expansionRatio(), rightRatio);
    return new RowState(state.estimated(), state.certain(), ratio)
        .multiplyWeight(state.weight())
        .multiplyWeight(right.state().weight())
        .addSampleKeys(combineSampleKeys())
        .limitDeviations(limit);
  }

  /**
   * The weights of two samples multiply only if they are independent, and that of an optional input
   * does not hold for the other. The result then counts as one key, which supports no estimate.
   */
  private List<SampleKey> combineSampleKeys() {
    List<SampleKey> leftKeys = left.state().sampleKeys();
    List<SampleKey> rightKeys = right.state().sampleKeys();
    boolean hasValidWeights =
        !context.canExecute() || (leftKeys.isEmpty() && join.type() == JoinType.INNER);
    return Stream.concat(
            leftKeys.stream(),
            rightKeys.stream()
                .map(
                    key ->
                        hasValidWeights
                            ? key
                            : new SampleKey(Expressions.createBigint(0), key.minKeyCount())))
        .toList();
  }

  /** The limit of one input still holds if the other is certain, and repeats none of its rows. */
  private Expression findDeviationLimit() {
    if (!context.canExecute()) {
      return PLUS_INFINITY;
    }
    if (right.isCertain()
        && (isRightUnique || join.type() == JoinType.SEMI || join.type() == JoinType.ANTI)) {
      return left.state().deviationLimit();
    }
    return left.isCertain()
            && join.type() == JoinType.INNER
            && context.isUnique(join.left(), certainKeys.stream().map(JoinKey::left).toList())
        ? right.state().deviationLimit()
        : PLUS_INFINITY;
  }

  /** Bounds a join in which each left row is represented, whether or not it matches. */
  private BoundedPlan boundLeftRows() {
    Variable isJoined = context.createVariable("is_joined", DataType.BOOLEAN);
    PlanNode rightNode =
        Plans.appendAssignments(right.node(), List.of(new Assignment(isJoined, Literal.TRUE)));
    boolean hasCertainMatches =
        right.state().isCertain() && uncertainCondition.equals(Literal.TRUE);
    boolean outputsRight = join.type() == JoinType.INNER || join.type() == JoinType.LEFT;
    boolean comparesMatches = !isRightUnique && !hasCertainMatches;
    Variable leftRow = context.createVariable("left_row", DataType.BIGINT);
    PlanNode leftNode =
        comparesMatches
            ? WindowFrames.appendRowNumber(left.node(), leftRow, List.of(), List.of())
            : left.node();
    PlanNode node =
        hasCertainMatches && !outputsRight && !isRightUnique
            ? markMatchedRows(isJoined)
            : new PlanNode.Join(JoinType.LEFT, leftNode, rightNode, certainKeys, certainCondition);

    ProjectionBuilder matchColumns = new ProjectionBuilder(context);
    Match match = bindMatch(isJoined, right.state(), matchColumns);
    Expression isFirst = Literal.TRUE;
    if (comparesMatches) {
      // The best match comes first, and stands for the left row.
      List<SortKey> order =
          Stream.of(match.certain(), match.estimated(), match.possible())
              .map(flag -> new SortKey(matchColumns.bindVariable(flag), true, false))
              .distinct()
              .toList();
      Variable matchNumber = context.createVariable("match_number", DataType.BIGINT);
      node =
          WindowFrames.appendRowNumber(
              matchColumns.buildPlan(node), matchNumber, List.of(leftRow), order);
      isFirst = isEqual(matchNumber, createBigint(1));
    } else {
      node = matchColumns.buildPlan(node);
    }

    ProjectionBuilder columns = new ProjectionBuilder(context);
    List<UnseenRows> unseenRows = getMatchableUnseenRows();
    Expression mayMatchUnseen =
        unseenRows.isEmpty()
            ? Literal.FALSE
            : createAnd(
                hasMatchableKeys(),
                negatePredicate(isRightUnique ? isTrue(isJoined) : match.certain()));
    if (outputsRight) {
      // Only the first row stands for an unmatched left row. A further one names its possible
      // match.
      Match shown =
          new Match(
              match.possible(),
              createOr(match.estimated(), negatePredicate(isFirst)),
              match.certain());
      List<Variable> outputs = new ArrayList<>(join.right().getOutputs());
      if (findGroupingSets().isPresent()) {
        // Only a grand total exists without a match, so every group keeps its keys.
        List<Variable> setIndex = List.of(join.keys().getFirst().right());
        extendWithNulls(setIndex, right, shown, mayMatchUnseen, unseenRows, columns);
        outputs.removeAll(setIndex);
        if (context.canExecute() && !isRightUnique && uncertainCondition.equals(Literal.TRUE)) {
          // The result's unseen rows allow for unseen groups, and a grand total has NULL keys with
          // or without a match. A later join would compare all pairs of uncertain keys.
          List<Variable> groupingKeys = findGroupingSets().orElseThrow().outputs();
          outputs.removeIf(output -> groupingKeys.contains(output) && !right.isUncertain(output));
        }
        shown = new Match(match.possible(), match.possible(), match.certain());
      }
      extendWithNulls(outputs, right, shown, mayMatchUnseen, unseenRows, columns);
    }
    Expression mayMatch = createOr(match.possible(), createAnd(isFirst, mayMatchUnseen));
    Expression isKept =
        switch (join.type()) {
          case INNER -> mayMatch;
          case SEMI -> createAnd(isFirst, mayMatch);
          case ANTI -> createAnd(isFirst, negatePredicate(match.certain()));
          case LEFT, FULL -> createOr(isFirst, match.possible());
        };
    RowState state =
        columns.bindState(
            limitDeviations(getLeftRowState(match, mayMatch, isFirst), isJoined, unseenRows));
    return new BoundedPlan(
        Plans.createFilter(columns.buildPlan(node), isKept), values, state, List.of(), List.of());
  }

  /** Returns the grouping sets of a query, if the join matches their list with their groups. */
  private Optional<PlanNode.Expand> findGroupingSets() {
    if (!(join.left() instanceof PlanNode.Values) || join.keys().size() != 1) {
      return Optional.empty();
    }
    Variable key = join.keys().getFirst().right();
    if (!(new PlanFacts(join.right()).getDefiningNode(key) instanceof PlanNode.Expand expand)) {
      return Optional.empty();
    }
    // A constant grouping key has one value besides NULL, unlike the index of the set.
    long indexCount =
        Plans.getBranchValues(expand, expand.outputs().indexOf(key)).stream()
            .filter(value -> value instanceof Literal literal && literal.value() != null)
            .distinct()
            .count();
    return Optional.of(expand).filter(_ -> indexCount == expand.projections().size());
  }

  /** Returns each left row once, without the pairs, which may be quadratically many. */
  private PlanNode markMatchedRows(Variable isJoined) {
    List<Variable> outputs =
        Stream.concat(left.node().getOutputs().stream(), Stream.of(isJoined)).toList();
    List<PlanNode> branches = new ArrayList<>();
    for (JoinType type : List.of(JoinType.SEMI, JoinType.ANTI)) {
      branches.add(
          new PlanNode.Project(
              new PlanNode.Join(type, left.node(), right.node(), certainKeys, certainCondition),
              outputs.stream()
                  .map(
                      output ->
                          new Assignment(
                              context.createVariable(output.name(), output.type()),
                              output.equals(isJoined) ? toLiteral(type == JoinType.SEMI) : output))
                  .toList()));
    }
    return new PlanNode.UnionAll(branches, outputs);
  }

  private Expression hasMatchableKeys() {
    return createAnd(
        certainKeys.stream()
            .filter(key -> !key.nullsEqual())
            .map(key -> negatePredicate(isAbsent(key.left())))
            .toList());
  }

  private RowState getLeftRowState(Match match, Expression mayMatch, Expression isFirst) {
    return switch (join.type()) {
      case INNER, SEMI -> combineStates(match.estimated(), match.certain());
      case ANTI -> combineStates(negatePredicate(match.estimated()), negatePredicate(mayMatch));
      case LEFT, FULL ->
          combineStates(createOr(isFirst, match.estimated()), createOr(isFirst, match.certain()));
    };
  }

  /** If an unseen row can match only one left row, most unmatched left rows stay unmatched. */
  private RowState limitDeviations(RowState state, Variable isJoined, List<UnseenRows> unseenRows) {
    if (!context.canExecute()
        || unseenRows.isEmpty()
        || !left.hasCertainRows()
        || !context.isUnique(join.left(), certainKeys.stream().map(JoinKey::left).toList())) {
      return state;
    }
    double maxCount = unseenRows.stream().mapToDouble(rows -> rows.frequency().maxCount()).sum();
    return state.limitDeviations(
        selectCase(isTrue(isJoined), PLUS_INFINITY, createDouble(maxCount)));
  }

  private Match bindMatch(Variable isJoined, RowState state, ProjectionBuilder columns) {
    Truth truth =
        new ExpressionBounder(values, columns::bindExpression).boundPredicate(uncertainCondition);
    Expression joined = isTrue(isJoined);
    return new Match(
        columns.bindExpression(createAnd(joined, truth.mayBeTrue())),
        columns.bindExpression(
            createAnd(joined, isTrue(state.estimated()), truth.isEstimatedTrue())),
        columns.bindExpression(
            createAnd(joined, isTrue(state.certain()), truth.isCertainlyTrue())));
  }

  private BoundedPlan boundFullJoin() {
    Variable hasLeft = context.createVariable("has_left", DataType.BOOLEAN);
    Variable hasRight = context.createVariable("has_right", DataType.BOOLEAN);
    Map<Variable, Expression> estimates = new HashMap<>();
    Expressions.getVariables(uncertainCondition).stream()
        .filter(values::containsKey)
        .forEach(
            variable -> estimates.put(variable, requireNonNull(values.get(variable)).estimate()));
    PlanNode node =
        new PlanNode.Join(
            JoinType.FULL,
            Plans.appendAssignments(left.node(), List.of(new Assignment(hasLeft, Literal.TRUE))),
            Plans.appendAssignments(right.node(), List.of(new Assignment(hasRight, Literal.TRUE))),
            certainKeys,
            createAnd(
                certainCondition, Expressions.substituteVariables(uncertainCondition, estimates)));
    ProjectionBuilder columns = new ProjectionBuilder(context);
    Match leftMatch = getPresence(hasLeft, left.state());
    Match rightMatch = getPresence(hasRight, right.state());
    extendWithNulls(
        join.left().getOutputs(),
        left,
        leftMatch,
        mayBeUnseen(left, leftMatch),
        left.unseenRows(),
        columns);
    extendWithNulls(
        join.right().getOutputs(),
        right,
        rightMatch,
        mayBeUnseen(right, rightMatch),
        right.unseenRows(),
        columns);
    boolean hasCertainPairs = uncertainCondition.equals(Literal.TRUE);
    RowState state =
        columns.bindState(
            new RowState(
                createOr(leftMatch.estimated(), rightMatch.estimated()),
                createAnd(
                    toLiteral(hasCertainPairs),
                    createOr(leftMatch.certain(), rightMatch.certain())),
                createGreatest(
                    keepWhere(leftMatch.possible(), left.state().expansionRatio()),
                    keepWhere(rightMatch.possible(), right.state().expansionRatio()))));
    return new BoundedPlan(columns.buildPlan(node), values, state, List.of(), List.of());
  }

  private static Match getPresence(Variable isPresent, RowState state) {
    Expression present = isTrue(isPresent);
    return new Match(
        present,
        createAnd(present, isTrue(state.estimated())),
        createAnd(present, isTrue(state.certain())));
  }

  private static Expression mayBeUnseen(BoundedPlan side, Match match) {
    return side.unseenRows().isEmpty() ? Literal.FALSE : negatePredicate(match.possible());
  }

  /** Redefines the variables of a side that is NULL where it has no match. */
  private void extendWithNulls(
      List<Variable> variables,
      BoundedPlan side,
      Match match,
      Expression mayMatchUnseen,
      List<UnseenRows> unseenRows,
      ProjectionBuilder columns) {
    side.values().keySet().forEach(values::remove);
    // A formula keeps its own estimate and interval in the rows that certainly have its operands.
    side.values()
        .forEach(
            (formula, value) -> {
              if (!(formula instanceof Variable)) {
                values.put(formula, columns.bindValue(restrictFormula(value, match)));
              }
            });
    boolean hasCertainMatches =
        side.state().isCertain() && uncertainCondition.equals(Literal.TRUE) && unseenRows.isEmpty();
    for (Variable variable : variables) {
      if (hasCertainMatches && !side.isUncertain(variable)) {
        continue;
      }
      BoundedValue value = side.getValue(variable);
      BoundedValue unseen = getUnseenValue(variable, unseenRows);
      Expression estimate = keepWhere(match.estimated(), value.estimate());
      Variable estimateVariable = context.createVariable(variable.name(), variable.type());
      columns.assignVariable(estimateVariable, estimate);
      values.put(
          variable,
          columns.bindValue(
              new BoundedValue(
                  estimateVariable,
                  createLeast(
                      keepWhere(match.possible(), value.low()),
                      keepWhere(mayMatchUnseen, unseen.low())),
                  createGreatest(
                      keepWhere(match.possible(), value.high()),
                      keepWhere(mayMatchUnseen, unseen.high())),
                  createOr(negatePredicate(match.certain()), isTrue(value.mayBeNull())),
                  selectCase(match.possible(), isTrue(value.unseen()), mayMatchUnseen),
                  isTrue(value.unvalidated()),
                  value.support())));
    }
  }

  private static BoundedValue restrictFormula(BoundedValue value, Match match) {
    return value
        .replaceEstimate(keepWhere(match.estimated(), value.estimate()))
        .replaceBounds(
            keepWhere(match.certain(), value.low()), keepWhere(match.certain(), value.high()))
        .replaceUnvalidated(isTrue(value.unvalidated()));
  }

  private static BoundedValue getUnseenValue(Variable variable, List<UnseenRows> unseenRows) {
    return BoundedValue.createInRange(
        variable,
        unseenRows.stream()
            .map(rows -> rows.getRange(variable))
            .reduce(Range.EMPTY, Range::spanRange));
  }
}
