package dev.cohash.estimation.round;

import static dev.cohash.common.plan.Expressions.createBigint;
import static dev.cohash.common.plan.Expressions.createComparison;

import com.google.common.math.IntMath;
import dev.cohash.common.plan.AggregateCall;
import dev.cohash.common.plan.AggregateFunction;
import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.stage.GatherExchange;
import dev.cohash.common.type.DataType;
import dev.cohash.common.type.TypeKind;
import dev.cohash.common.vector.Batch;
import dev.cohash.estimation.manifest.Extent;
import dev.cohash.estimation.manifest.RowSource;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Makes the nodes aggregate only a hash sample of the groups, or of their distinct values.
 *
 * @param groupDivisor selects one in this many groups, each with all its rows
 * @param valueDivisor selects one in this many values of {@code distinctCounts}
 */
public record GroupFilter(int groupDivisor, List<AggregateCall> distinctCounts, int valueDivisor) {
  public static final GroupFilter NONE = new GroupFilter(1, List.of(), 1);

  /** The manifest overestimates the groups, so a weaker filter is not worth a repeated round. */
  private static final int MIN_GROUP_DIVISOR = 16;

  private static final int MIN_VALUE_DIVISOR = 4;
  private static final int MAX_DIVISOR = 1 << 30;

  /** The divisor of the second filter of groups is smaller by this factor. */
  private static final int RETRY_FACTOR = 64;

  /** A filter is replaced if it leaves fewer rows than its target divided by this. */
  private static final int TARGET_TOLERANCE = 8;

  /** A filter of values aims at this many rows for each group of the target. */
  private static final int VALUES_PER_TARGET_GROUP = 8;

  /** The nodes pack about this many adjacent integers into one row. */
  private static final int PACKED_VALUE_COUNT = 32;

  /**
   * The share of the rows that a smallest sample reads, at least, of partitions without buckets.
   */
  private static final double SAMPLE_SHARE = 0.01;

  /**
   * Returns the filters to try in turn, if a smallest sample may have far more than {@code
   * targetCount} groups, or many distinct values.
   */
  public static List<GroupFilter> listFilters(
      GatherExchange site, NodePlan plan, QueryScope scope, long targetCount) {
    if (!(site.root() instanceof PlanNode.Aggregate aggregate)
        || !site.isPartitioned()
        || !plan.rows().isCertain()
        || (listHashedKeys(aggregate).isEmpty()
            && aggregate.calls().stream().noneMatch(AggregateCall::distinct))) {
      return List.of();
    }
    RowSource source = plan.createSource(site, scope);
    double rowCount =
        source.getMaxRowCount(source.getProfile().getOverallSummary(), Extent.TOTAL)
            * Math.max(SAMPLE_SHARE, 1.0 / scope.catalog().partitionCount());
    double groupCount = Math.min(rowCount, countCombinations(listHashedKeys(aggregate), source));
    int divisor = roundDivisor(groupCount / targetCount);
    if (divisor < MIN_GROUP_DIVISOR
        || Double.isFinite(scope.getMaxGroupCount(aggregate.input(), aggregate.keys()))
        || GroupRanking.classifyRanking(scope.query(), aggregate, listHashedKeys(aggregate))
            != GroupRanking.NONE) {
      return listValueFilters(aggregate, source, rowCount, targetCount);
    }
    return IntStream.of(divisor, divisor / RETRY_FACTOR)
        .filter(candidate -> candidate >= MIN_GROUP_DIVISOR)
        .mapToObj(candidate -> new GroupFilter(candidate, List.of(), 1))
        .toList();
  }

  private static List<GroupFilter> listValueFilters(
      PlanNode.Aggregate aggregate, RowSource source, double rowCount, long targetCount) {
    List<AggregateCall> calls =
        aggregate.calls().stream()
            .filter(call -> call.distinct() && !GroupGather.isLocal(call, aggregate.keys(), source))
            .toList();
    if (calls.isEmpty()
        || GroupGather.hasPercentile(aggregate)
        || !calls.stream()
            .allMatch(
                call ->
                    call.function() == AggregateFunction.COUNT
                        && isDense(call.arguments().getFirst()))) {
      return List.of();
    }
    double valueCount =
        calls.stream()
            .mapToDouble(call -> source.getDomainSize(call.arguments().getFirst()))
            .min()
            .orElseThrow();
    double groupCount = countCombinations(aggregate.keys(), source);
    double sentCount = Math.min(rowCount, groupCount * valueCount / PACKED_VALUE_COUNT);
    int divisor =
        roundDivisor(Math.min(sentCount / VALUES_PER_TARGET_GROUP, valueCount) / targetCount);
    return divisor < MIN_VALUE_DIVISOR ? List.of() : List.of(new GroupFilter(1, calls, divisor));
  }

  /** {@code input} replaces that of {@code aggregate}. */
  PlanNode.Aggregate filterAggregate(PlanNode.Aggregate aggregate, PlanNode input) {
    return new PlanNode.Aggregate(
        groupDivisor == 1
            ? input
            : Plans.createFilter(input, createPredicate(listHashedKeys(aggregate), groupDivisor)),
        aggregate.keys(),
        aggregate.calls().stream()
            .map(call -> distinctCounts.contains(call) ? filterValues(call) : call)
            .toList());
  }

  /** Returns whether the filter has left enough of {@code aggregate} for estimates. */
  public boolean isSufficient(PlanNode.Aggregate aggregate, List<Batch> results, long targetCount) {
    long rowCount = results.stream().mapToLong(Batch::rowCount).sum();
    if (valueDivisor > 1) {
      // Each group has a row of totals, and for each call one for the values that were left out.
      rowCount -=
          (1 + distinctCounts.size())
              * results.stream()
                  .mapToLong(
                      rows ->
                          SampledRows.selectRows(rows, aggregate.keys().size(), true).rowCount())
                  .sum();
    }
    return TARGET_TOLERANCE * rowCount >= targetCount;
  }

  private AggregateCall filterValues(AggregateCall call) {
    Expression isSelected = createPredicate(call.arguments(), valueDivisor);
    Expression filter = call.filter();
    return new AggregateCall(
        call.output(),
        call.function(),
        call.arguments(),
        true,
        filter == null ? isSelected : Expressions.createAnd(filter, isSelected),
        call.orderBy());
  }

  private static Expression createPredicate(List<? extends Expression> values, int divisor) {
    List<Expression> arguments = new ArrayList<>(List.of(createBigint(divisor)));
    arguments.addAll(values);
    // Without a further column, the hash of a root key would be that of its partition.
    arguments.add(createBigint(1));
    return createComparison(
        ScalarFunction.EQUAL,
        new Call(DataType.BIGINT, ScalarFunction.PARTITION_INDEX, arguments),
        createBigint(0));
  }

  static List<Variable> listHashedKeys(PlanNode.Aggregate aggregate) {
    return aggregate.keys().stream().filter(GroupFilter::isDense).toList();
  }

  /** Returns whether the range of {@code value} usually predicts the count of its values. */
  private static boolean isDense(Expression value) {
    return value.type().kind().isInteger() || value.type().kind() == TypeKind.DATE;
  }

  private static double countCombinations(List<Variable> keys, RowSource source) {
    return keys.stream().mapToDouble(source::getDomainSize).reduce(1, (a, b) -> a * b);
  }

  private static int roundDivisor(double divisor) {
    return IntMath.floorPowerOfTwo(Math.clamp((long) divisor, 1, MAX_DIVISOR));
  }
}
