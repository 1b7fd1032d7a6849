package dev.cohash.estimation.bounds.relation;

import static dev.cohash.common.plan.Expressions.createAnd;
import static dev.cohash.common.plan.Expressions.createIsNull;

import dev.cohash.common.plan.Assignment;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.SortKey;
import dev.cohash.common.plan.Variable;
import dev.cohash.estimation.bounds.value.Range;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.DoubleUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Describes rows that the true relation may have, but of which nothing was seen.
 *
 * @param ranges bounds of their values; an expression without an entry is unbounded
 * @param names if not null, one row for each candidate, with those of its variables that are known
 * @param branch known only directly above a UnionAll
 */
public record UnseenRows(
    Map<Expression, Range> ranges,
    Frequency frequency,
    @Nullable PlanNode names,
    UnseenRows.@Nullable Branch branch) {
  /** Any number of rows with any values. */
  public static final UnseenRows UNKNOWN = new UnseenRows(Map.of(), Frequency.UNKNOWN, null);

  /**
   * How many unseen rows there are.
   *
   * @param maxCount an upper confidence limit, which may be 0 although the rows are possible
   * @param ratio the missing share of the data per included share
   * @param outlierCount how many of the rows may be unlike every seen row
   * @param clusterSize how many rows of the gathered plan may be missing together
   * @param isSample whether the seen rows, as {@link RowState#expansionRatio} marks them, are a
   *     sample of the unseen ones
   */
  public record Frequency(
      double maxCount,
      double expectedCount,
      double ratio,
      double outlierCount,
      double clusterSize,
      boolean isSample) {
    static final Frequency UNKNOWN = createLimited(Double.POSITIVE_INFINITY);

    /** Returns the frequency of at most {@code maxCount} rows about which nothing else is known. */
    public static Frequency createLimited(double maxCount) {
      return new Frequency(
          maxCount, maxCount, maxCount == 0 ? 0 : Double.POSITIVE_INFINITY, maxCount, 1, false);
    }

    /**
     * Returns whether a given seen row is unlikely to have an unseen row beside it in any order.
     */
    public boolean isSparse() {
      return isSparse(1);
    }

    /** Returns whether an unseen row is unlikely at any of {@code span} positions of an order. */
    public boolean isSparse(double span) {
      return getPresenceChance(span) < BoundingContext.ERROR_RATE / 2;
    }

    /** Returns an upper bound of the chance of an unseen row at any of {@code span} positions. */
    public double getPresenceChance(double span) {
      return maxCount == 0 || ratio == 0
          ? 0
          : Math.min(ratio * span, Math.max(ratio, expectedCount));
    }

    /** Returns how many of the rows may lie together at any one position of an order. */
    public double countClusteredRows() {
      // The groups that only one family has need not resemble the seen ones.
      return isSample || isSparse() || Double.isInfinite(expectedCount)
          ? outlierCount
          : Math.max(outlierCount, maxCount - expectedCount);
    }

    public boolean isLikelyEmpty() {
      return isSparse() && expectedCount < BoundingContext.ERROR_RATE / 2;
    }

    /** Returns the frequency at which any seen row may have one of the rows beside it. */
    public Frequency assumeAdjacentRow() {
      return new Frequency(
          maxCount,
          expectedCount,
          ratio,
          Math.max(outlierCount, Math.min(1, maxCount)),
          clusterSize,
          isSample);
    }

    public Frequency limitCount(double limit) {
      return new Frequency(
          Math.min(maxCount, limit),
          Math.min(expectedCount, limit),
          ratio,
          Math.min(outlierCount, limit),
          clusterSize,
          isSample);
    }

    /** Returns the frequency of groups each of which can reach the end of its range. */
    public Frequency expectMaxCount() {
      return new Frequency(maxCount, maxCount, ratio, outlierCount, clusterSize, isSample);
    }

    public Frequency scaleCount(double factor) {
      return new Frequency(
          factor * maxCount, factor * expectedCount, ratio, outlierCount, clusterSize, isSample);
    }

    /**
     * Returns the frequency after an operator whose output rows are no longer a sample. Unlike
     * unseen groups, each such row can reach the end of its range.
     */
    public Frequency dropSample() {
      return new Frequency(
          maxCount, isSample ? maxCount : expectedCount, ratio, outlierCount, clusterSize, false);
    }

    /**
     * Returns the frequency after a join on the nodes that repeats a row up to {@code factor}
     * times.
     */
    public Frequency multiplyRows(double factor) {
      DoubleUnaryOperator multiply = count -> count > 0 ? count * factor : 0;
      return new Frequency(
          multiply.applyAsDouble(maxCount),
          // Unlike unseen groups, each of these rows can reach the end of its range.
          multiply.applyAsDouble(maxCount),
          ratio,
          multiply.applyAsDouble(outlierCount),
          multiply.applyAsDouble(clusterSize),
          false);
    }

    /** Returns the frequency after a join that may repeat each row any number of times. */
    public Frequency repeatRows() {
      DoubleUnaryOperator repeat = count -> count > 0 ? Double.POSITIVE_INFINITY : 0;
      return new Frequency(
          repeat.applyAsDouble(maxCount),
          repeat.applyAsDouble(expectedCount),
          ratio,
          outlierCount,
          clusterSize,
          isSample);
    }
  }

  /**
   * The rows are those of input {@code index} of a UnionAll, whose seen rows hold it in {@code
   * column}.
   */
  public record Branch(Variable column, int index) {}

  public UnseenRows(Map<Expression, Range> ranges, Frequency frequency, @Nullable PlanNode names) {
    this(ranges, frequency, names, null);
  }

  public Range getRange(Expression expression) {
    return RangeEvaluator.evaluateRange(expression, ranges);
  }

  /** Returns the first position that these rows may have in an order, as a number that ascends. */
  public double getEarliestPosition(SortKey key) {
    Range range = getRange(key.variable());
    if (key.nullsFirst() && getRange(createIsNull(key.variable())).high() > 0) {
      return Double.NEGATIVE_INFINITY;
    }
    return key.descending() ? -range.high() : range.low();
  }

  public UnseenRows replaceFrequency(Frequency newFrequency) {
    return new UnseenRows(ranges, newFrequency, names);
  }

  /** Returns these rows with further variables. */
  public UnseenRows addRanges(Map<? extends Expression, Range> addedRanges) {
    Map<Expression, Range> allRanges = new HashMap<>(ranges);
    allRanges.putAll(addedRanges);
    return new UnseenRows(allRanges, frequency, names);
  }

  public UnseenRows applyAssignments(List<Assignment> assignments) {
    Map<Expression, Range> allRanges = new HashMap<>(ranges);
    for (Assignment item : assignments) {
      allRanges.put(item.output(), getRange(item.expression()));
      allRanges.put(createIsNull(item.output()), getRange(createIsNull(item.expression())));
    }
    if (names == null) {
      return new UnseenRows(allRanges, frequency, null);
    }
    List<Variable> known = names.getOutputs();
    List<Assignment> computable =
        assignments.stream()
            .filter(item -> !known.contains(item.output()))
            .filter(item -> known.containsAll(Expressions.getVariables(item.expression())))
            .toList();
    return new UnseenRows(allRanges, frequency, Plans.appendAssignments(names, computable));
  }

  /** Returns the rows that may satisfy {@code predicate}, or nothing if none can. */
  public Optional<UnseenRows> applyFilter(Expression predicate) {
    if (getRange(predicate).high() < 1) {
      return Optional.empty();
    }
    if (names == null) {
      return Optional.of(this);
    }
    List<Variable> known = names.getOutputs();
    List<Expression> conjuncts =
        Expressions.splitConjuncts(predicate).stream()
            .filter(conjunct -> known.containsAll(Expressions.getVariables(conjunct)))
            .toList();
    return Optional.of(
        new UnseenRows(ranges, frequency, Plans.createFilter(names, createAnd(conjuncts))));
  }
}
