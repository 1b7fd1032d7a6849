package dev.cohash.planner.shuffle;

import dev.cohash.common.Checkpoints;
import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.manifest.Manifest;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.QueryPlan;
import dev.cohash.common.query.ShuffleCosts;
import dev.cohash.planner.Planner;
import dev.cohash.planner.stage.StagePlanner;
import dev.cohash.planner.support.PlannerContext;
import dev.cohash.planner.support.SizeEstimator;
import java.util.OptionalDouble;
import java.util.function.Function;
import java.util.function.Supplier;

/** Decides whether a planned query moves too many rows through the coordinator. */
public final class ShuffleChooser {
  /** The query tree and the range merge are faster for a grouping below this many times large. */
  private static final int GROUPING_FACTOR = 8;

  private final QueryPlan plan;
  private final Supplier<PlannerContext> contexts;
  private final PlannerContext context;
  private final ShuffleCosts costs;
  private final boolean requiresExact;
  private final boolean canSpoolResult;

  /**
   * Creates a chooser for {@code plan}, which the planner has returned.
   *
   * @param requiresExact whether a large grouping counts. Otherwise it keeps its merge, which can
   *     answer from a sample of the groups.
   */
  public ShuffleChooser(
      QueryPlan plan,
      Catalog catalog,
      Manifest manifest,
      ShuffleCosts costs,
      boolean requiresExact,
      boolean canSpoolResult) {
    this.canSpoolResult = canSpoolResult;
    this.plan = plan;
    this.costs = costs;
    this.requiresExact = requiresExact;
    contexts =
        () -> new PlannerContext(catalog, manifest, plan.variables(), Checkpoints::passCheckpoint);
    context = contexts.get();
  }

  /**
   * Returns whether an exchange is better for some operator.
   *
   * @param measurements returns the row count of a Gather that is estimated to be large, if known
   */
  public boolean needsShuffle(Function<PlanNode.Gather, OptionalDouble> measurements) {
    SizeEstimator sizes = createEstimator(false, measurements);
    return needsShuffle(plan.root(), sizes) || (requiresExact && streamsResult(sizes));
  }

  /** Plans the query for a shuffle. See {@link SizeEstimator} for the arguments. */
  public ShufflePlan planShuffle(
      boolean isPessimistic, Function<PlanNode.Gather, OptionalDouble> measurements) {
    SizeEstimator sizes = createEstimator(isPessimistic, measurements);
    PlanNode root =
        Planner.planAgain(
            plan,
            () -> {
              PlannerContext shuffleContext = contexts.get();
              shuffleContext.setExchangeTest(
                  (build, probe) -> prefersExchange(build, probe, sizes));
              return shuffleContext;
            });
    return new ShufflePlan(root, costs, sizes, context, streamsResult(sizes));
  }

  private boolean streamsResult(SizeEstimator sizes) {
    PlanNode root = plan.root();
    return canSpoolResult
        && !root.getOutputs().isEmpty()
        && costs.isLargeResult(
            sizes.estimateRowCount(root), Relation.estimateRowBytes(root.getOutputs()))
        && Plans.containsMatch(
            root, node -> node instanceof PlanNode.Gather && gathersManyRows(node, sizes));
  }

  private SizeEstimator createEstimator(
      boolean isPessimistic, Function<PlanNode.Gather, OptionalDouble> measurements) {
    SizeEstimator estimates =
        new SizeEstimator(context, isPessimistic, _ -> OptionalDouble.empty());
    return new SizeEstimator(
        context,
        isPessimistic,
        gather ->
            gathersManyRows(gather, estimates) && !isExcessiveScan(gather.input(), estimates)
                ? measurements.apply(gather)
                : OptionalDouble.empty());
  }

  /** The manifest has the row count of a whole table, so a pilot could not change this choice. */
  private boolean isExcessiveScan(PlanNode node, SizeEstimator estimates) {
    return node instanceof PlanNode.Scan
        && costs.isExcessiveBroadcast(estimates.estimateRowCount(node));
  }

  private boolean prefersExchange(PlanNode build, PlanNode probe, SizeEstimator sizes) {
    return costs.isLarge(sizes.estimateRowCount(build))
        && costs.prefersExchange(
            sizes.estimateRowCount(build),
            Relation.estimateRowBytes(build.getOutputs()),
            sizes.estimateRowCount(probe));
  }

  /** {@code node} is a plan for the coordinator. */
  private boolean needsShuffle(PlanNode node, SizeEstimator sizes) {
    if (node instanceof PlanNode.Gather) {
      return hasCostlyBroadcast(node, sizes);
    }
    boolean isLarge =
        switch (node) {
          case PlanNode.Aggregate aggregate when isMergedByTree(aggregate) ->
              (requiresExact
                      && costs.isLarge(
                          estimateDivisibleStateCount(aggregate, sizes) / GROUPING_FACTOR))
                  || hasManyBins(aggregate, sizes, costs);
          case PlanNode.Aggregate _, PlanNode.Window _, PlanNode.Join _ ->
              node.getInputs().stream().anyMatch(input -> gathersManyRows(input, sizes));
          case PlanNode.Limit limit ->
              costs.isLarge((double) limit.offset()) && gathersManyRows(limit.input(), sizes);
          default -> false;
        };
    return isLarge || node.getInputs().stream().anyMatch(input -> needsShuffle(input, sizes));
  }

  /**
   * Counts the values of DISTINCT calls only if an exchange divides them. Otherwise it would send
   * all input rows of a group to one node, whereas the query tree sends each partition's values
   * once.
   */
  private static double estimateDivisibleStateCount(
      PlanNode.Aggregate aggregate, SizeEstimator sizes) {
    return AggregateShuffler.findDistinctArgument(aggregate).isPresent()
        ? sizes.estimateStateCount(aggregate)
        : sizes.estimateRowCount(aggregate);
  }

  /** The coordinator selects percentiles from all bins, and a sample of them estimates nothing. */
  static boolean hasManyBins(
      PlanNode.Aggregate aggregate, SizeEstimator sizes, ShuffleCosts costs) {
    double binCount = aggregate.keys().isEmpty() ? 0 : sizes.estimateBinCount(aggregate);
    boolean hasSmallBins = sizes.estimateRowCount(aggregate.input()) <= binCount * GROUPING_FACTOR;
    return binCount > 0 && costs.isLarge(hasSmallBins ? binCount : binCount / GROUPING_FACTOR);
  }

  static boolean isMergedByTree(PlanNode.Aggregate aggregate) {
    return aggregate.input() instanceof PlanNode.Gather && StagePlanner.isDecomposable(aggregate);
  }

  private boolean gathersManyRows(PlanNode node, SizeEstimator sizes) {
    return switch (node) {
      case PlanNode.Gather gather ->
          context.getProperties(gather.input()).isPartitioned()
              && costs.isLarge(sizes.estimateRowCount(gather));
      case PlanNode.Aggregate _ -> false;
      case PlanNode.Limit limit when limit.count() != null -> false;
      default -> node.getInputs().stream().anyMatch(input -> gathersManyRows(input, sizes));
    };
  }

  private boolean hasCostlyBroadcast(PlanNode node, SizeEstimator sizes) {
    if (node instanceof PlanNode.Broadcast broadcast) {
      return needsShuffle(broadcast.input(), sizes);
    }
    return (node instanceof PlanNode.Join join
            && !join.keys().isEmpty()
            && join.right() instanceof PlanNode.Broadcast build
            && prefersExchange(build, join.left(), sizes))
        || node.getInputs().stream().anyMatch(input -> hasCostlyBroadcast(input, sizes));
  }
}
