package dev.cohash.estimation.round;

import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Variable;
import dev.cohash.estimation.bounds.PlanBounder;
import dev.cohash.estimation.bounds.relation.BoundedPlan;
import dev.cohash.estimation.bounds.relation.BoundingContext;
import dev.cohash.estimation.bounds.source.Source;
import dev.cohash.estimation.types.RelationType;
import dev.cohash.estimation.types.RowType;
import dev.cohash.estimation.types.TypeChecker;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Derives the type of a plan from those of the rounds that it reads.
 *
 * @param scannedRows the type of a scan of a partitioned table
 */
record SourceTypes(
    Map<PlanNode, ? extends Source> sources,
    RowType scannedRows,
    QueryScope scope,
    BoundingContext context)
    implements TypeChecker.Inputs {
  RelationType deriveType(PlanNode plan) {
    return new TypeChecker(scope.createPropertyDeriver(), this).deriveType(plan);
  }

  @Override
  public Optional<RelationType> findType(PlanNode node) {
    return node instanceof PlanNode.Scan scan
            && !scope.catalog().getTable(scan.tableId()).isReplicated()
        ? Optional.of(RelationType.createExact(scannedRows))
        : Optional.ofNullable(sources.get(node)).map(source -> source.deriveType(context));
  }

  @Override
  public boolean hasUnbiasedWeights(PlanNode.Join join) {
    return sources.get(join.right()) instanceof BroadcastSource right
        && right.hasUnbiasedWeights(join);
  }

  /** Runs {@code plan} again, unless it is a part of a fragment. */
  @Override
  public boolean hasCertainRows(PlanNode plan) {
    if (isFragment()) {
      return false;
    }
    BoundedPlan rows = new PlanBounder(context, sources::get).boundPlan(plan);
    return context.countRows(rows.node(), Expressions.createNot(rows.state().certain())) == 0;
  }

  /** Runs the branches again, unless they are a part of a fragment. */
  @Override
  public boolean hasNegligibleBias(PlanNode.Aggregate aggregate, PlanNode branch, int outputIndex) {
    return !isFragment()
        && new BranchBias(new PlanBounder(context, sources::get), context)
            .isNegligible(aggregate, branch, outputIndex);
  }

  private boolean isFragment() {
    return sources.values().stream().allMatch(BroadcastSource.class::isInstance);
  }

  @Override
  public double getMaxGroupCount(PlanNode plan, List<Variable> keys) {
    return scope.getMaxGroupCount(plan, keys);
  }
}
