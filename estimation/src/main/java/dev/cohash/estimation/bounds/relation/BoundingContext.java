package dev.cohash.estimation.bounds.relation;

import static java.util.Objects.requireNonNull;

import com.google.common.graph.Traverser;
import com.google.common.math.LongMath;
import dev.cohash.common.analysis.PlanProperties;
import dev.cohash.common.analysis.PropertyDeriver;
import dev.cohash.common.plan.AggregateCall;
import dev.cohash.common.plan.AggregateFunction;
import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.JoinKey;
import dev.cohash.common.plan.JoinType;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.plan.VariableAllocator;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The state of one rewrite of a plan. Not thread-safe. */
public final class BoundingContext {
  /** The probability that an interval excludes its true value. */
  public static final double ERROR_RATE = 0.05;

  /** The standard normal quantile of a two-sided interval at {@link #ERROR_RATE}. */
  public static final double NORMAL_QUANTILE = 1.96;

  /** The part of the error rate that may be spent on assuming that a rare event did not happen. */
  public static final double RARE_EVENT_SHARE = 0.8;

  /** What is known about the whole query before it runs. */
  public interface QueryFacts {
    PlanNode query();

    /** Returns the most groups that the true rows of a plan can form, which may be infinity. */
    double getMaxGroupCount(PlanNode logicalPlan, List<Variable> keys);
  }

  private final VariableAllocator variables;
  private final PropertyDeriver properties;
  private final QueryFacts facts;
  private final @Nullable Function<PlanNode, Batch> executor;
  private final double errorRate;
  private double selectedShare = 1;
  private double presentShare = 1;
  private long simultaneousCount = 1;
  private Set<AggregateFunction> selectedExtremes = Set.of();
  private boolean comparesOnlyExtremes;
  private long maxSharingCount = Long.MAX_VALUE;
  private boolean prefersLargeTotals;

  /**
   * @param executor null if the plan will run on the data nodes, so that no part can run now
   * @param errorRate for estimates, after any adjustment for selection; 0 asks for hard bounds
   */
  public BoundingContext(
      VariableAllocator variables,
      PropertyDeriver properties,
      QueryFacts facts,
      @Nullable Function<PlanNode, Batch> executor,
      double errorRate) {
    this.variables = variables;
    this.properties = properties;
    this.facts = facts;
    this.executor = executor;
    this.errorRate = errorRate;
  }

  public Variable createVariable(String name, DataType type) {
    return variables.createVariable(name, type);
  }

  public double getErrorRate() {
    return errorRate;
  }

  /**
   * Returns a context for {@code groupCount} groups that are compared with each other. Their
   * sampling errors share the error rate.
   *
   * @param extremes MIN, MAX or both, if the query selects the group with such an estimate
   * @param comparesOnlyExtremes whether {@code extremes} are the only comparisons
   */
  public BoundingContext compareGroups(
      long groupCount, Set<AggregateFunction> extremes, boolean comparesOnlyExtremes) {
    BoundingContext shared = limitSharingCount(1);
    shared.simultaneousCount = Math.max(1, groupCount);
    shared.selectedExtremes = extremes;
    shared.comparesOnlyExtremes = comparesOnlyExtremes;
    return shared;
  }

  /**
   * Returns a context in which each group has {@code valueCount} estimates, of which the query
   * selects the least or the greatest.
   */
  public BoundingContext compareValues(long valueCount) {
    BoundingContext shared = limitSharingCount(maxSharingCount);
    shared.simultaneousCount = LongMath.saturatedMultiply(simultaneousCount, valueCount);
    shared.selectedExtremes = selectedExtremes;
    shared.comparesOnlyExtremes = comparesOnlyExtremes || simultaneousCount == 1;
    return shared;
  }

  /** Returns a context for groups that a query lists, and selects only for their large totals. */
  public BoundingContext preferLargeTotals() {
    BoundingContext selecting = limitSharingCount(maxSharingCount);
    selecting.prefersLargeTotals = true;
    return selecting;
  }

  public boolean prefersLargeTotals() {
    return prefersLargeTotals;
  }

  /** Returns a context whose {@link #getMaxSharingCount} is {@code maxCount}. */
  public BoundingContext limitSharingCount(long maxCount) {
    BoundingContext limited =
        new BoundingContext(variables, properties, facts, executor, errorRate);
    limited.maxSharingCount = maxCount;
    return limited;
  }

  /**
   * Returns the most intervals of groups among which the miss that an unseen root key causes is
   * only one. It is 1 if any single group can decide a value, as in a maximum or a weighted sum.
   */
  public long getMaxSharingCount() {
    return maxSharingCount;
  }

  public Set<AggregateFunction> getSelectedExtremes() {
    return selectedExtremes;
  }

  /**
   * Returns whether the outer ends need not hold together. The upper bound of a maximum is right if
   * that of the one group with the true maximum is.
   */
  public boolean isOneSided() {
    return comparesOnlyExtremes && selectedExtremes.size() == 1;
  }

  /** Returns the probability that the sampling error of one group exceeds its margins. */
  public double getSamplingErrorRate() {
    return errorRate / simultaneousCount;
  }

  /**
   * Returns the error rate of the allowance for unseen root keys in one group. Only one group has
   * an extreme, but each group may have a root key that takes it past a threshold.
   */
  public double getUnseenErrorRate() {
    return comparesOnlyExtremes ? errorRate : getSamplingErrorRate();
  }

  /**
   * Returns how many rare events share {@link #RARE_EVENT_SHARE}; see {@link CombinedEstimates}.
   */
  public int countRareEvents() {
    return CombinedEstimates.countEvents(facts.query());
  }

  public boolean requiresHardBounds() {
    return errorRate == 0;
  }

  /** Returns the share of rows that survived the filters and limits on estimates. */
  public double getSelectedShare() {
    return selectedShare;
  }

  /**
   * Returns the share of the rows that a filter selects by their estimates which certainly satisfy
   * it, or 1 if none does.
   */
  public double getPresentShare() {
    return presentShare;
  }

  /** Returns whether this is the pass that finds {@link #getSelectedShare}. */
  public boolean measuresSelection() {
    return canExecute() && errorRate == ERROR_RATE;
  }

  public void recordPresentRows(long presentCount, long selectedCount) {
    if (presentCount > 0) {
      presentShare = Math.min(presentShare, (double) presentCount / selectedCount);
    }
  }

  public void recordSelection(long selectedCount, long candidateCount) {
    if (candidateCount > 0) {
      selectedShare *= (double) Math.clamp(selectedCount, 1, candidateCount) / candidateCount;
    }
  }

  public boolean isUnique(PlanNode logicalPlan, Collection<Variable> keys) {
    return properties.getProperties(logicalPlan).isUnique(keys)
        && !Plans.containsMatch(logicalPlan, this::hasDependentBroadcastKey);
  }

  /**
   * Returns whether a join with a gathered broadcast has an equality beyond a unique key, which
   * then determines the left column of that equality. This holds for its matches, but not for the
   * placeholders of {@link IncompleteBroadcastJoin}.
   */
  private boolean hasDependentBroadcastKey(PlanNode node) {
    if (!(node instanceof PlanNode.Join join)
        || (join.type() != JoinType.INNER && join.type() != JoinType.SEMI)
        || !(join.right() instanceof PlanNode.Broadcast(PlanNode rows))
        || !Plans.containsMatch(rows, PlanNode.Gather.class::isInstance)) {
      return false;
    }
    List<Variable> keys = join.keys().stream().map(JoinKey::right).toList();
    PlanProperties right = properties.getProperties(join.right());
    boolean hasEqualityCondition =
        Expressions.splitConjuncts(join.condition()).stream()
            .anyMatch(
                conjunct ->
                    conjunct instanceof Call call && call.function() == ScalarFunction.EQUAL);
    return hasEqualityCondition
        ? right.isUnique(keys)
        : keys.stream()
            .anyMatch(
                omitted ->
                    right.isUnique(keys.stream().filter(key -> !key.equals(omitted)).toList()));
  }

  public double getMaxGroupCount(PlanNode logicalPlan, List<Variable> keys) {
    return facts.getMaxGroupCount(logicalPlan, keys);
  }

  /** Returns the query's largest numeric expressions that read several of only {@code operands}. */
  public Set<Expression> findExpressions(List<Variable> operands) {
    Set<Expression> found = new LinkedHashSet<>();
    Predicate<Expression> isMatch =
        expression ->
            expression.type().kind().isNumber()
                && Expressions.getVariables(expression).size() > 1
                && operands.containsAll(Expressions.getVariables(expression));
    for (PlanNode node : Traverser.forTree(PlanNode::getInputs).breadthFirst(facts.query())) {
      Traverser.<Expression>forGraph(
              expression ->
                  isMatch.test(expression) ? List.of() : Expressions.getOperands(expression))
          .breadthFirst(Plans.getExpressions(node))
          .forEach(
              expression -> {
                if (isMatch.test(expression)) {
                  found.add(expression);
                }
              });
    }
    return found;
  }

  /** Returns whether an Aggregate of the query reads the rows of {@code logicalPlan}. */
  public boolean isAggregated(PlanNode logicalPlan) {
    return Plans.containsMatch(
        facts.query(),
        node ->
            node instanceof PlanNode.Aggregate aggregate
                && Plans.containsMatch(aggregate.input(), logicalPlan::equals));
  }

  /** Returns whether a join key of a broadcast relation is computed from {@code variable}. */
  public boolean isBroadcastJoinKey(Variable variable) {
    return Plans.containsMatch(
        facts.query(),
        node ->
            node instanceof PlanNode.Join join
                && join.right() instanceof PlanNode.Broadcast(PlanNode rows)
                && join.keys().stream()
                    .map(JoinKey::right)
                    .map(new PlanFacts(rows)::inlineProjections)
                    .anyMatch(key -> Expressions.getVariables(key).contains(variable)));
  }

  /**
   * Returns whether an Aggregate or a Window of the query reads the rows of {@code logicalPlan}.
   */
  public boolean isCombined(PlanNode logicalPlan) {
    return Plans.containsMatch(
        facts.query(),
        node ->
            (node instanceof PlanNode.Aggregate || node instanceof PlanNode.Window)
                && Plans.containsMatch(node.getInputs().getFirst(), logicalPlan::equals));
  }

  public SpanningKeys getSpanningKeys() {
    return new SpanningKeys(properties, facts::getMaxGroupCount);
  }

  public PlanNode getQuery() {
    return facts.query();
  }

  public boolean canExecute() {
    return executor != null;
  }

  public Batch executePlan(PlanNode node) {
    return node instanceof PlanNode.Values values
        ? values.rows()
        : requireNonNull(executor).apply(node);
  }

  /** Runs {@code plan}, so that its rows can be read several times. */
  public BoundedPlan materializePlan(BoundedPlan plan) {
    return plan.replaceNode(
        new PlanNode.Values(plan.node().getOutputs(), executePlan(plan.node())));
  }

  public long countRows(PlanNode node, Expression predicate) {
    Variable rowCount = createVariable("row_count", DataType.BIGINT);
    PlanNode count =
        new PlanNode.Aggregate(
            Plans.createFilter(node, predicate),
            List.of(),
            List.of(AggregateCall.createCall(rowCount, AggregateFunction.COUNT)));
    return (Long) requireNonNull(executePlan(count).getValue(0, 0));
  }
}
