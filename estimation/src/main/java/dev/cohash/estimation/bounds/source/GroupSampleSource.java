package dev.cohash.estimation.bounds.source;

import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Variable;
import dev.cohash.estimation.bounds.relation.BoundedPlan;
import dev.cohash.estimation.bounds.relation.BoundingContext;
import dev.cohash.estimation.bounds.relation.ProjectionBuilder;
import dev.cohash.estimation.bounds.relation.RowState;
import dev.cohash.estimation.bounds.relation.SampleKey;
import dev.cohash.estimation.bounds.relation.UnseenRows;
import dev.cohash.estimation.bounds.value.SupportThresholds;
import dev.cohash.estimation.types.RelationType;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;

/**
 * The relation of which {@code sampled} has the rows with one in {@code divisor} values of {@code
 * keys}. Estimates of totals are scaled up, but nothing bounds the other rows.
 */
public record GroupSampleSource(Source sampled, List<Variable> keys, int divisor)
    implements Source {
  @Override
  public BoundedPlan boundRows(BoundingContext context) {
    BoundedPlan rows = context.materializePlan(sampled.boundRows(context)).multiplyWeight(divisor);
    ProjectionBuilder columns = new ProjectionBuilder(context);
    Variable hash =
        columns.bindVariable(
            SampleKey.createHash(keys.stream().map(key -> rows.getValue(key).estimate()).toList()));
    PlanNode node = columns.buildPlan(rows.node());
    long keyCount =
        context.countRows(new PlanNode.Aggregate(node, List.of(hash), List.of()), Literal.TRUE);
    RowState state =
        rows.state()
            .addSampleKeys(
                List.of(
                    new SampleKey(
                        hash,
                        SupportThresholds.fromRatio(divisor - 1)
                            .getMinSelectedCount((double) keyCount))));
    return new BoundedPlan(node, rows.values(), state, rows.unseenRows(), rows.order())
        .addUnseenRows(UnseenRows.UNKNOWN);
  }

  @Override
  public RelationType deriveType(BoundingContext context) {
    return sampled.deriveType(context).sampleRows();
  }

  @Override
  public Source mapRows(
      BiFunction<BoundedPlan, BoundingContext, BoundedPlan> rowMapper,
      UnaryOperator<RelationType> typeMapper) {
    return new GroupSampleSource(sampled.mapRows(rowMapper, typeMapper), keys, divisor);
  }
}
