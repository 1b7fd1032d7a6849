package dev.cohash.estimation.round;

import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.JoinKey;
import dev.cohash.common.plan.JoinType;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Variable;
import dev.cohash.estimation.bounds.relation.BoundedPlan;
import dev.cohash.estimation.bounds.relation.BoundingContext;
import dev.cohash.estimation.bounds.source.Source;
import dev.cohash.estimation.bounds.source.UnseenMatches;
import dev.cohash.estimation.bounds.value.Range;
import dev.cohash.estimation.manifest.RowSource;
import dev.cohash.estimation.types.RelationType;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * A broadcast relation as the nodes read it, from the fragment's input {@code inputIndex}.
 *
 * @param ranges the ranges of all broadcast variables of the fragment
 */
record BroadcastSource(
    BroadcastResult result, int inputIndex, Map<Expression, Range> ranges, QueryScope scope)
    implements Source {
  /** Grouping more rows after the last round could take the time of the final plan. */
  private static final int MAX_MEASURED_ROW_COUNT = 1_000_000;

  @Override
  public BoundedPlan boundRows(BoundingContext context) {
    BoundedPlan rows = result.getRows();
    return rows.dropSample().replaceNode(new PlanNode.Input(inputIndex, rows.node().getOutputs()));
  }

  @Override
  public Optional<UnseenMatches> describeMatches(PlanNode.Join join) {
    return isSample()
        ? Optional.of(new UnseenMatchAnalysis(join, result, ranges, scope).describeMatches())
        : Optional.empty();
  }

  /** Returns whether the rows are certain, and lack those of some sampling units. */
  boolean isSample() {
    return result.findCompletePartitions().isPresent() && !result.getRows().isCertain();
  }

  @Override
  public RelationType deriveType(BoundingContext context) {
    return result.deriveType();
  }

  /** Returns whether the weights of the rows of {@code join} make up for its unseen matches. */
  boolean hasUnbiasedWeights(PlanNode.Join join) {
    if (!scope.createFamilyHashes().marksDependentPairs(join)) {
      return false;
    }
    UnseenMatches matches = describeMatches(join).orElse(null);
    boolean isRightUnique =
        scope
            .createPropertyDeriver()
            .getProperties(join.right())
            .isUnique(join.keys().stream().map(JoinKey::right).toList());
    boolean weighsUnmatchedRows =
        matches instanceof UnseenMatches.WholeKeys keys && Double.isFinite(keys.countedWeight());
    return matches != null
        && switch (join.type()) {
          case INNER -> true;
          case SEMI -> isRightUnique;
          case ANTI -> isRightUnique && weighsUnmatchedRows;
          case LEFT, FULL -> weighsUnmatchedRows;
        };
  }

  /** Returns whether the rows of {@code join} with equal group keys match in one unit. */
  boolean hasOneUnitPerGroup(PlanNode.Join join, Predicate<Variable> isGroupKey) {
    UnseenMatchAnalysis analysis = new UnseenMatchAnalysis(join, result, ranges, scope);
    return analysis.describeMatches() instanceof UnseenMatches.WholeKeys
        && analysis.listUnitKeys().stream()
            .allMatch(
                key ->
                    isGroupKey.test(key.left())
                        || (join.type() == JoinType.INNER && isGroupKey.test(key.right())));
  }

  /** Returns the most rows, at least 1, that the nodes' {@code join} counts for one left row. */
  double getMaxMatches(PlanNode.Join join) {
    BoundedPlan rows = result.getRows();
    Optional<UnseenMatches> unseen =
        rows.unseenRows().isEmpty() ? Optional.empty() : describeMatches(join);
    if (!rows.unseenRows().isEmpty() && unseen.isEmpty()) {
      return Double.POSITIVE_INFINITY;
    }
    return switch (unseen.orElse(null)) {
      case UnseenMatches.WholeKeys keys -> Math.max(getMaxSeenMatches(join), keys.maxMatchCount());
      case UnseenMatches.Scattered pairs -> getMaxSeenMatches(join) * pairs.matchWeight();
      case null -> getMaxSeenMatches(join);
    };
  }

  private double getMaxSeenMatches(PlanNode.Join join) {
    BoundedPlan rows = result.getRows();
    List<Variable> keys =
        join.keys().stream().map(JoinKey::right).filter(key -> !rows.isUncertain(key)).toList();
    int rowCount = ((PlanNode.Values) rows.node()).rows().rowCount();
    if (rowCount <= MAX_MEASURED_ROW_COUNT) {
      return Math.max(1, (double) result.measureGroups(keys).maxRowCount());
    }
    if (!(join.right() instanceof PlanNode.Broadcast(PlanNode.Gather gather))
        || !scope.createPropertyDeriver().getProperties(gather.input()).isPartitioned()
        || join.keys().stream().anyMatch(JoinKey::nullsEqual)) {
      return rowCount;
    }
    RowSource source = new RowSource(gather, scope.catalog(), scope.manifest(), Map.of());
    return Math.min(
        rowCount, source.getMaxRowsPerKey(keys, source.getProfile().getOverallSummary()));
  }
}
