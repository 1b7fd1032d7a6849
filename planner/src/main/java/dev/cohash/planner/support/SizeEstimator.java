package dev.cohash.planner.support;

import static java.util.Objects.requireNonNull;

import dev.cohash.common.analysis.Locality;
import dev.cohash.common.analysis.PartitionKey;
import dev.cohash.common.analysis.PlanProperties;
import dev.cohash.common.analysis.RankLimit;
import dev.cohash.common.catalog.Buckets;
import dev.cohash.common.plan.AggregateCall;
import dev.cohash.common.plan.AggregateFunction;
import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.type.DataType;
import java.util.Collection;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Estimates the rows that a distributed plan moves between processes. */
public final class SizeEstimator {
  /** For a key without statistics, which is usually a category or a period. */
  private static final double UNKNOWN_DISTINCT_COUNT = 30;

  /** The consecutive integers of a distinct count that the query tree sends in one row. */
  private static final double PACKED_VALUE_COUNT = 32;

  /** The values of a group, such as the prices of a product, mostly lie within one doubling. */
  private static final double BINS_PER_GROUP = 256;

  private final PlannerContext context;
  private final RelationEstimator relations;
  private final boolean isPessimistic;
  private final double unknownCount;
  private final IdentityHashMap<PlanNode, Map<Variable, Double>> distinctCounts =
      new IdentityHashMap<>();
  private final Function<PlanNode.Gather, OptionalDouble> measurements;
  private final IdentityHashMap<PlanNode, Double> rowCounts = new IdentityHashMap<>();

  /**
   * Creates an estimator.
   *
   * @param isPessimistic whether filters keep all rows, and keys without statistics are unique
   * @param measurements returns the row count of a Gather, if it is known
   */
  public SizeEstimator(
      PlannerContext context,
      boolean isPessimistic,
      Function<PlanNode.Gather, OptionalDouble> measurements) {
    this.context = context;
    this.isPessimistic = isPessimistic;
    this.measurements = measurements;
    unknownCount = isPessimistic ? Integer.MAX_VALUE : UNKNOWN_DISTINCT_COUNT;
    relations = new RelationEstimator(context);
  }

  public double estimateRowCount(PlanNode node) {
    Double rowCount = rowCounts.get(node);
    if (rowCount == null) {
      rowCount = computeRowCount(node);
      rowCounts.put(node, rowCount);
    }
    return rowCount;
  }

  /** Returns the rows in which the groups of {@code aggregate} and their DISTINCT values merge. */
  public double estimateStateCount(PlanNode.Aggregate aggregate) {
    return aggregate.calls().stream()
        .filter(AggregateCall::distinct)
        .mapToDouble(call -> estimateValueRowCount(aggregate, call))
        .reduce(estimateRowCount(aggregate), Math::max);
  }

  /**
   * Returns the histogram bins in which the percentiles of all groups of {@code aggregate} merge.
   */
  public double estimateBinCount(PlanNode.Aggregate aggregate) {
    return aggregate.calls().stream()
        .filter(
            call ->
                call.function() == AggregateFunction.PERCENTILE_CONT
                    || call.function() == AggregateFunction.PERCENTILE_DISC)
        .mapToDouble(
            call ->
                readsOnlyIntegers(call)
                    ? estimateValueRowCount(aggregate, call)
                    : estimateRowCount(aggregate.input()))
        .map(valueCount -> Math.min(valueCount, estimateRowCount(aggregate) * BINS_PER_GROUP))
        .sum();
  }

  /** Other values have no statistics, and are measures where they have a percentile. */
  private static boolean readsOnlyIntegers(AggregateCall call) {
    return Expressions.getVariables(call.arguments().getFirst()).stream()
        .allMatch(variable -> variable.type().kind().isInteger());
  }

  /** Returns 0 if each partition aggregates the values of {@code call} by itself. */
  private double estimateValueRowCount(PlanNode.Aggregate aggregate, AggregateCall call) {
    Expression argument = call.arguments().getFirst();
    PlanNode source =
        aggregate.input() instanceof PlanNode.Gather gather ? gather.input() : aggregate.input();
    PlanNode rows = call.filter() == null ? source : new PlanNode.Filter(source, call.filter());
    PlanProperties properties = context.getProperties(rows);
    if (properties.isPartitioned() && properties.confinesValues(argument, aggregate.keys())) {
      return 0;
    }
    Set<Variable> keys = new LinkedHashSet<>(aggregate.keys());
    Expressions.collectVariables(argument, keys);
    double count = Math.min(estimateGroupCount(rows, keys), estimateRowCount(aggregate.input()));
    if (!isPessimistic
        && call.function() == AggregateFunction.COUNT
        && argument instanceof Variable variable
        && variable.type().kind().isInteger()) {
      double rangeSize = new ValueEstimator(properties, context).estimateRangeSize(variable);
      return Math.min(
          count, estimateRowCount(aggregate) * Math.ceil(rangeSize / PACKED_VALUE_COUNT));
    }
    return count;
  }

  private double computeRowCount(PlanNode node) {
    return switch (node) {
      case PlanNode.Scan _, PlanNode.Values _ -> relations.estimateRowCount(node);
      case PlanNode.Gather gather ->
          measurements.apply(gather).orElseGet(() -> estimateRowCount(gather.input()));
      case PlanNode.Filter filter when !isPessimistic -> estimateFilter(filter);
      case PlanNode.Aggregate aggregate -> estimateGroupCount(aggregate.input(), aggregate.keys());
      case PlanNode.Limit limit when limit.count() != null ->
          Math.min(limit.count().doubleValue(), estimateRowCount(limit.input()));
      case PlanNode.Expand expand -> expand.projections().size() * estimateRowCount(expand.input());
      case PlanNode.Join join -> estimateJoin(join);
      default -> node.getInputs().stream().mapToDouble(this::estimateRowCount).sum();
    };
  }

  private double estimateFilter(PlanNode.Filter filter) {
    double inputCount = estimateRowCount(filter.input());
    if (filter.input() instanceof PlanNode.Window window) {
      RankLimit limit = RankLimit.findLimit(window, Expressions.splitConjuncts(filter.predicate()));
      if (limit != null) {
        return Math.min(inputCount, countRankings(window) * (double) Math.max(0, limit.maxRank()));
      }
    }
    return selectsSplitKeys(filter)
        ? inputCount
        : inputCount
            * new ValueEstimator(context.getProperties(filter.input()), context)
                .estimateSelectivity(filter.predicate());
  }

  /** A window partition that spans the buckets is ranked in each of them. */
  private double countRankings(PlanNode.Window window) {
    PlanProperties properties = context.getProperties(window.input());
    double groupCount = estimateGroupCount(window.input(), window.partitionBy());
    return properties.isPartitioned()
            && properties.getLocality(window.partitionBy()) instanceof Locality.Spanning
        ? groupCount * context.getCatalog().partitionCount() * Buckets.COUNT
        : groupCount;
  }

  /** A split key has far more rows than the mean of its column. */
  private boolean selectsSplitKeys(PlanNode node) {
    return context.getProperties(node).getPartitionKeys().stream()
        .anyMatch(key -> key.kind() == PartitionKey.Kind.SPLIT_KEY);
  }

  /** Assumes that a row of the larger input has one match, unless a filter has removed that. */
  private double estimateJoin(PlanNode.Join join) {
    double leftCount = estimateRowCount(join.left());
    return switch (join.type()) {
      case LEFT, ANTI -> leftCount;
      case SEMI -> leftCount * estimateSelectivity(join.right());
      case FULL -> leftCount + estimateRowCount(join.right());
      case INNER ->
          join.keys().isEmpty() && join.condition().equals(Literal.TRUE)
              ? leftCount * estimateRowCount(join.right())
              : Math.max(
                  leftCount * estimateSelectivity(join.right()),
                  estimateRowCount(join.right()) * estimateSelectivity(join.left()));
    };
  }

  private double estimateSelectivity(PlanNode node) {
    return isPessimistic || selectsSplitKeys(node) ? 1 : relations.estimateSelectivity(node);
  }

  private double estimateGroupCount(PlanNode input, Collection<Variable> keys) {
    if (keys.isEmpty()) {
      return 1;
    }
    PlanProperties properties = context.getProperties(input);
    if (properties.isUnique(keys)) {
      return estimateRowCount(input);
    }
    return Math.min(multiplyDistinctCounts(input, keys), estimateRowCount(input));
  }

  private double multiplyDistinctCounts(PlanNode rows, Collection<? extends Expression> values) {
    return values.stream()
        .mapToDouble(value -> estimateDistinctCount(rows, value))
        .reduce(1, (first, second) -> first * second);
  }

  /** {@code value} is an expression over the outputs of {@code rows}. */
  private double estimateDistinctCount(PlanNode rows, Expression value) {
    if (value instanceof Variable variable) {
      Map<Variable, Double> counts = distinctCounts.computeIfAbsent(rows, _ -> new HashMap<>());
      Double count = counts.get(variable);
      if (count == null) {
        count = estimateVariable(rows, variable);
        counts.put(variable, count);
      }
      return count;
    }
    if (!(value instanceof Call call)) {
      return 1;
    }
    List<Expression> arguments = call.arguments();
    double divisor =
        !arguments.isEmpty()
                && call.type().kind().isInteger()
                && arguments.getLast() instanceof Literal(_, Long constant)
            ? Math.max(1, Math.abs(constant.doubleValue()))
            : 0;
    return switch (call.function()) {
      case ADD, MULTIPLY, NEGATE, CONCAT, CONCAT_STRICT, MD5, LOWER, UPPER ->
          multiplyDistinctCounts(rows, arguments);
      case SUBTRACT, COALESCE, GREATEST, LEAST, CASE ->
          arguments.stream().mapToDouble(argument -> estimateDistinctCount(rows, argument)).sum();
      case CAST -> estimateDistinctCount(rows, arguments.getFirst());
      case MODULO ->
          divisor == 0 ? unknownCount : Math.min(divisor, multiplyDistinctCounts(rows, arguments));
      case DIVIDE ->
          divisor == 0
              ? unknownCount
              : Math.ceil(multiplyDistinctCounts(rows, arguments) / divisor);
      default -> call.type().equals(DataType.BOOLEAN) ? 2 : unknownCount;
    };
  }

  private double estimateVariable(PlanNode rows, Variable variable) {
    if (rows instanceof PlanNode.Scan) {
      double count =
          new ValueEstimator(context.getProperties(rows), context).estimateDistinctCount(variable);
      return Math.min(estimateRowCount(rows), Double.isFinite(count) ? count : unknownCount);
    }
    if (rows instanceof PlanNode.Filter filter) {
      return Math.min(
          estimateDistinctCount(filter.input(), variable),
          ValueEstimator.countListedValues(filter.predicate(), variable));
    }
    if (rows instanceof PlanNode.Project project) {
      return estimateDistinctCount(
          project.input(), requireNonNull(Rewrites.getDefinitions(project).get(variable)));
    }
    List<PlanNode> inputs = rows.getInputs();
    List<Expression> branches = Plans.getBranchValues(rows, rows.getOutputs().indexOf(variable));
    if (!branches.isEmpty()) {
      return IntStream.range(0, branches.size())
          .mapToDouble(
              index ->
                  estimateDistinctCount(inputs.get(index % inputs.size()), branches.get(index)))
          .max()
          .orElseThrow();
    }
    return inputs.stream()
        .filter(input -> input.getOutputs().contains(variable))
        .mapToDouble(input -> estimateVariable(input, variable))
        .findFirst()
        .orElse(unknownCount);
  }
}
