package dev.cohash.estimation.round;

import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.vector.Batch;
import dev.cohash.estimation.bounds.PlanBounder;
import dev.cohash.estimation.bounds.relation.BoundedPlan;
import dev.cohash.estimation.bounds.relation.BoundingContext;
import dev.cohash.estimation.bounds.source.Source;
import dev.cohash.estimation.types.RelationType;
import dev.cohash.estimation.types.RowType;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A plan for the coordinator whose Gather nodes have run: the final plan, or the input of a
 * Broadcast.
 */
public final class StageEstimator {
  /** A selection that keeps more of the rows than this hardly favors lucky estimates. */
  private static final double MAX_SELECTIVE_SHARE = 0.9;

  /** A row is wrongly present at half the error rate, which may therefore exceed its limit. */
  private static final double PRESENT_RATE_TOLERANCE = 1.5;

  private final PlanNode plan;
  private final Map<PlanNode, Source> sources;
  private final boolean isExact;
  private final QueryScope scope;
  private final Function<PlanNode, Batch> executor;

  public StageEstimator(
      PlanNode plan,
      Map<PlanNode, Source> sources,
      boolean isExact,
      QueryScope scope,
      Function<PlanNode, Batch> executor) {
    this.plan = plan;
    this.sources = new GroupSampleHoister(scope).hoistSamples(plan, sources);
    this.isExact = isExact;
    this.scope = scope;
    this.executor = executor;
  }

  /** Returns whether every round that this stage depends on included every partition. */
  public boolean isExact() {
    return isExact;
  }

  /**
   * Returns the relation, not yet executed, with 95% intervals. Rows that a filter or a limit
   * selects by their own estimates are the lucky ones, so if there is such a selection, the error
   * rate is multiplied by the selected share (Benjamini and Yekutieli's false coverage rate). If
   * few of those rows are certain, they are luckier still, and the rate is lowered until it agrees
   * with their share (Benjamini and Hochberg's false discovery rate).
   */
  public BoundedPlan computeEstimates() {
    BoundingContext context = createContext(BoundingContext.ERROR_RATE);
    BoundedPlan result = boundPlan(context);
    double selectedRate = BoundingContext.ERROR_RATE * context.getSelectedShare();
    while (true) {
      double presentRate = selectedRate * context.getPresentShare();
      if (selectedRate > MAX_SELECTIVE_SHARE * context.getErrorRate()
          && PRESENT_RATE_TOLERANCE * presentRate >= context.getErrorRate()) {
        return result;
      }
      context = createContext(presentRate);
      result = boundPlan(context);
    }
  }

  /** Returns the relation, not yet executed, with the bounds that hold for certain. */
  public BoundedPlan computeHardBounds() {
    return boundPlan(createContext(0));
  }

  /**
   * Returns the type of the relation whose intervals have {@code errorRate}, or 0 for hard bounds.
   */
  public RelationType deriveType(double errorRate) {
    return new SourceTypes(sources, RowType.BOUNDED, scope, createContext(errorRate))
        .deriveType(plan);
  }

  /** See {@link Source#findBucketCounts}. */
  public Optional<List<Integer>> findBucketCounts() {
    PlanNode node = plan;
    while (node instanceof PlanNode.Project || node instanceof PlanNode.Filter) {
      node = node.getInputs().getFirst();
    }
    return Optional.ofNullable(sources.get(node)).flatMap(Source::findBucketCounts);
  }

  /** Returns whether an interval may have decided that a row is not in the relation. */
  public boolean mayDropRows() {
    return Plans.containsMatch(plan, PlanNode.Broadcast.class::isInstance) || selectsRows(plan);
  }

  private static boolean selectsRows(PlanNode node) {
    return switch (node) {
      case PlanNode.Gather _ -> false;
      case PlanNode.Aggregate aggregate when aggregate.keys().isEmpty() -> false;
      case PlanNode.Filter _, PlanNode.Limit _, PlanNode.Join _ -> true;
      default -> node.getInputs().stream().anyMatch(StageEstimator::selectsRows);
    };
  }

  /** Returns a context in which to execute a result of this stage. */
  public BoundingContext createContext(double errorRate) {
    return scope.createContext(executor, errorRate);
  }

  private BoundedPlan boundPlan(BoundingContext context) {
    Function<PlanNode, @Nullable Source> findSource =
        node ->
            node instanceof PlanNode.Gather
                    || node instanceof PlanNode.Aggregate
                    || node instanceof PlanNode.Window
                ? sources.get(node)
                : null;
    return new PlanBounder(context, findSource).boundPlan(plan);
  }
}
