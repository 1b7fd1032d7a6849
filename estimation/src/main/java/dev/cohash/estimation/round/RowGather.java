package dev.cohash.estimation.round;

import static dev.cohash.estimation.bounds.value.DoubleExpressions.ONE;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.ZERO;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.createSum;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.selectCase;

import com.google.common.primitives.Ints;
import dev.cohash.common.analysis.Locality;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Fragment;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.query.FragmentResult;
import dev.cohash.common.stage.GatherExchange;
import dev.cohash.common.vector.Batch;
import dev.cohash.estimation.bounds.relation.BoundedPlan;
import dev.cohash.estimation.bounds.relation.BoundingContext;
import dev.cohash.estimation.bounds.relation.ProjectionBuilder;
import dev.cohash.estimation.bounds.relation.RowState;
import dev.cohash.estimation.bounds.relation.UnsharedUnits;
import dev.cohash.estimation.bounds.source.Source;
import dev.cohash.estimation.manifest.RowSource;
import dev.cohash.estimation.statistics.PartitionSample;
import dev.cohash.estimation.statistics.UnseenRowEstimator;
import dev.cohash.estimation.types.RelationType;
import dev.cohash.estimation.types.RowType;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/** Gathers rows. Under a Limit, the nodes and every merge keep only the first ones. */
public final class RowGather implements GatherTask {
  private final GatherExchange site;
  private final NodePlan plan;
  private final QueryScope scope;
  private final RowSample rowSample;
  private final Fragment fragment;

  public RowGather(GatherExchange site, NodePlan plan, QueryScope scope, RowSample rowSample) {
    this.rowSample = rowSample;
    this.site = site;
    this.plan = plan;
    this.scope = scope;
    PlanNode rows = Plans.createFilter(plan.rows().node(), rowSample.isSelected());
    PlanNode mergePlan = null;
    if (site.isPartitioned()) {
      rows = new PlanNode.ForEachPartition(rows, List.of());
      if (site.root() instanceof PlanNode.Limit limit && plan.rows().hasCertainRows()) {
        rows = Plans.keepFirstRows(limit, rows);
        mergePlan = Plans.keepFirstRows(limit, new PlanNode.Input(0, rows.getOutputs()));
      }
    }
    fragment = scope.createFragment(rows, mergePlan, plan.inputs());
  }

  @Override
  public Fragment getFragment() {
    return fragment;
  }

  @Override
  public Source interpretResult(
      FragmentResult result,
      PlanNode mergedRows,
      Function<PlanNode, Optional<Batch>> replicatedQueries) {
    int rowCount = ((PlanNode.Values) mergedRows).rows().rowCount();
    UnsharedUnits unsharedUnits = plan.measureUnsharedUnits(site.gather(), result);
    BoundedPlan seen =
        correctWeights(plan.rows().replaceNode(mergedRows).replaceOrder(List.of()), unsharedUnits);
    Source complete =
        Source.createTyped(
            _ -> seen, context -> deriveRowType(RowType.COMPLETE, seen, unsharedUnits, context));
    boolean isSampled = rowSample.share() < 1;
    if (!site.isPartitioned()
        || (!isSampled
            && result.getCompletePartitions().cardinality() == scope.catalog().partitionCount())) {
      return complete;
    }
    RowSource source =
        plan.measureMatches(plan.createSource(site, scope), scope, replicatedQueries);
    List<Variable> outputs = site.gather().getOutputs();
    PartitionSample sample = new PartitionSample(source, result, source.findOutliers(outputs));
    if (isSampled) {
      return Source.createTyped(
          context ->
              seen.addUnseenRows(
                  new UnseenRowEstimator(sample, context)
                      .describeSampledRows(outputs, rowCount, rowSample.share())),
          context ->
              deriveRowType(
                  new UnseenRowEstimator(sample, context).getRowType(),
                  seen,
                  unsharedUnits,
                  context));
    }
    boolean foundOnlyPartition =
        rowCount > 0 && source.getProperties().getLocality(List.of()) instanceof Locality.Confined;
    if (sample.isComplete() || foundOnlyPartition) {
      return complete;
    }
    return new Source() {
      @Override
      public BoundedPlan boundRows(BoundingContext context) {
        return seen.addUnseenRows(
            new UnseenRowEstimator(sample, context).describeRows(outputs, rowCount));
      }

      @Override
      public RelationType deriveType(BoundingContext context) {
        return deriveRowType(
            new UnseenRowEstimator(sample, context).getRowType(), seen, unsharedUnits, context);
      }

      @Override
      public Optional<List<Integer>> findBucketCounts() {
        return Optional.of(Ints.asList(result.getBucketCounts(scope.catalog().partitionCount())))
            .filter(_ -> seen.isCertain());
      }
    };
  }

  private BoundedPlan correctWeights(BoundedPlan rows, UnsharedUnits unsharedUnits) {
    if (unsharedUnits.correctedRatio().equals(ZERO)) {
      return rows;
    }
    ProjectionBuilder columns =
        new ProjectionBuilder(scope.createContext(null, BoundingContext.ERROR_RATE));
    Expression factor =
        selectCase(
            rows.state().isSameFamily(), createSum(ONE, unsharedUnits.correctedRatio()), ONE);
    RowState state = columns.bindState(rows.state().multiplyWeight(factor));
    return new BoundedPlan(
        columns.buildPlan(rows.node()), rows.values(), state, rows.unseenRows(), rows.order());
  }

  private RelationType deriveRowType(
      RowType scannedRows, BoundedPlan seen, UnsharedUnits unsharedUnits, BoundingContext context) {
    RelationType type = plan.deriveType(site.gather(), scannedRows, scope, context);
    return type.rows() == RowType.WEIGHTED_SAMPLE
            && unsharedUnits.hasUncorrectedBias()
            && context.countRows(seen.node(), seen.state().hasEqualSampleKeys()) > 0
        ? type.replaceRows(RowType.BOUNDED)
        : type;
  }
}
