package dev.cohash.estimation.round;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Suppliers;
import dev.cohash.common.catalog.Buckets;
import dev.cohash.common.plan.AggregateCall;
import dev.cohash.common.plan.AggregateFunction;
import dev.cohash.common.plan.Assignment;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.SortKey;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.estimation.bounds.relation.BoundedPlan;
import dev.cohash.estimation.bounds.relation.BoundingContext;
import dev.cohash.estimation.bounds.relation.RangeEvaluator;
import dev.cohash.estimation.bounds.value.Range;
import dev.cohash.estimation.types.RelationType;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** The relation of a {@link PlanNode.Broadcast}, on the coordinator. Not thread-safe. */
public final class BroadcastResult {
  record GroupSizes(long groupCount, long maxRowCount) {}

  private final BoundedPlan rows;
  private final Optional<List<Integer>> bucketCounts;
  private final Supplier<RelationType> type;
  private final BoundingContext context;
  private final Map<List<Variable>, GroupSizes> sizesByKeys = new HashMap<>();
  private final Map<Expression, List<Literal>> valuesByExpression = new HashMap<>();

  /**
   * @param rows materialized
   * @param bucketCounts by partition; present if the rows are those of one round that lacks
   *     sampling units
   * @param context runs plans over {@code rows}
   */
  public BroadcastResult(
      BoundedPlan rows,
      Optional<List<Integer>> bucketCounts,
      Supplier<RelationType> type,
      BoundingContext context) {
    this.type = Suppliers.memoize(type::get);
    this.rows = rows;
    this.bucketCounts = bucketCounts;
    this.context = context;
  }

  BoundedPlan getRows() {
    return rows;
  }

  RelationType deriveType() {
    return type.get();
  }

  Optional<BitSet> findCompletePartitions() {
    return bucketCounts.map(
        counts -> {
          BitSet complete = new BitSet();
          IntStream.range(0, counts.size())
              .filter(partition -> counts.get(partition) == Buckets.COUNT)
              .forEach(complete::set);
          return complete;
        });
  }

  /** Returns whether no partition was read in part. */
  boolean hasWholeUnits() {
    return bucketCounts.stream()
        .flatMap(List::stream)
        .allMatch(count -> count % Buckets.COUNT == 0);
  }

  Optional<List<Integer>> findBucketCounts() {
    return bucketCounts;
  }

  /** Groups the seen rows by {@code keys}, which must be certain. */
  GroupSizes measureGroups(List<Variable> keys) {
    return sizesByKeys.computeIfAbsent(keys.stream().distinct().toList(), this::computeSizes);
  }

  /** Returns the range of each of {@code variables} in the seen rows. */
  Map<Expression, Range> measureRanges(List<Variable> variables) {
    return RangeEvaluator.measureRanges(rows.replaceUnseenRows(List.of()), variables, context);
  }

  /**
   * Returns the least {@code maxCount} values, other than NULL, of {@code value} in the seen rows.
   */
  List<Literal> listValues(Expression value, long maxCount) {
    return valuesByExpression.computeIfAbsent(value, _ -> computeValues(value)).stream()
        .limit(maxCount)
        .toList();
  }

  private List<Literal> computeValues(Expression value) {
    Variable output = context.createVariable("value", value.type());
    PlanNode values =
        new PlanNode.Aggregate(
            new PlanNode.Project(rows.node(), List.of(new Assignment(output, value))),
            List.of(output),
            List.of());
    Batch sorted =
        context.executePlan(
            new PlanNode.Sort(
                new PlanNode.Filter(values, Expressions.createIsNotNull(output)),
                List.of(new SortKey(output, false, false))));
    return IntStream.range(0, sorted.rowCount())
        .mapToObj(row -> new Literal(value.type(), sorted.getValue(row, 0)))
        .toList();
  }

  private GroupSizes computeSizes(List<Variable> keys) {
    AggregateCall rowCount = createCall(AggregateFunction.COUNT);
    Batch sizes =
        context.executePlan(
            new PlanNode.Aggregate(
                new PlanNode.Aggregate(rows.node(), keys, List.of(rowCount)),
                List.of(),
                List.of(
                    createCall(AggregateFunction.COUNT),
                    createCall(AggregateFunction.MAX, rowCount.output()))));
    return new GroupSizes(
        (Long) requireNonNull(sizes.getValue(0, 0)),
        (Long) requireNonNullElse(sizes.getValue(0, 1), 0L));
  }

  private AggregateCall createCall(AggregateFunction function, Expression... arguments) {
    return AggregateCall.createCall(
        context.createVariable("row_count", DataType.BIGINT), function, arguments);
  }
}
