package dev.cohash.estimation.bounds.relation;

import static dev.cohash.common.plan.Expressions.createDouble;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.ZERO;

import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.SortKey;
import dev.cohash.common.plan.Variable;
import dev.cohash.estimation.bounds.value.BoundedValue;
import dev.cohash.estimation.bounds.value.SupportThresholds;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * A plan whose rows include every seen row that may belong in a true relation, with the columns
 * that describe their uncertainty.
 *
 * @param values the uncertain variables of the relation; any other is a plain output of {@code
 *     node}. An entry for a compound expression holds its linearized interval, and its estimate as
 *     a double; NULL there means that it has none.
 * @param order the keys by whose estimates the rows are sorted
 */
public record BoundedPlan(
    PlanNode node,
    Map<Expression, BoundedValue> values,
    RowState state,
    List<UnseenRows> unseenRows,
    List<SortKey> order) {

  public static BoundedPlan createCertain(PlanNode node) {
    return new BoundedPlan(node, Map.of(), RowState.CERTAIN, List.of(), List.of());
  }

  /** Returns whether {@link #node} computes the true relation. */
  public boolean isCertain() {
    return hasCertainRows() && unseenRows.isEmpty();
  }

  /** Returns whether each row of {@link #node} is a row of the true relation. */
  public boolean hasCertainRows() {
    return values.isEmpty() && state.isCertain();
  }

  /**
   * Returns the thresholds for the seen rows, whose missing share is 0 unless they are a sample.
   */
  public SupportThresholds getSupportThresholds() {
    return SupportThresholds.fromRatio(
        unseenRows.stream()
            .map(UnseenRows::frequency)
            .filter(UnseenRows.Frequency::isSample)
            .mapToDouble(UnseenRows.Frequency::ratio)
            .reduce(0, Math::max));
  }

  /** Returns this relation with a {@link BoundedValue#support} of 0 in {@code variables}. */
  public BoundedPlan removeSupport(Collection<Variable> variables) {
    Map<Expression, BoundedValue> changed = new LinkedHashMap<>(values);
    variables.forEach(
        variable -> changed.computeIfPresent(variable, (_, value) -> value.replaceSupport(ZERO)));
    return new BoundedPlan(node, changed, state, unseenRows, order);
  }

  public boolean isUncertain(Expression expression) {
    return Expressions.containsMatch(
        expression, operand -> operand instanceof Variable && values.containsKey(operand));
  }

  public BoundedValue getValue(Variable variable) {
    BoundedValue value = values.get(variable);
    return value == null ? BoundedValue.createCertain(variable) : value;
  }

  public BoundedPlan replaceNode(PlanNode newNode) {
    return new BoundedPlan(newNode, values, state, unseenRows, order);
  }

  public BoundedPlan replaceUnseenRows(List<UnseenRows> newUnseenRows) {
    return new BoundedPlan(node, values, state, newUnseenRows, order);
  }

  /** Adds {@code rows}. If the seen rows are a sample of them, marks the seen rows as such. */
  public BoundedPlan addUnseenRows(UnseenRows rows) {
    UnseenRows.Frequency frequency = rows.frequency();
    RowState newState =
        frequency.isSample()
            ? new RowState(state.estimated(), state.certain(), createDouble(frequency.ratio()))
                .multiplyWeight(state.weight())
                .addSampleKeys(state.sampleKeys())
            : state;
    return new BoundedPlan(
        node,
        values,
        newState,
        Stream.concat(unseenRows.stream(), Stream.of(rows)).toList(),
        order);
  }

  /** Scales the estimates of totals over these rows by {@code factor}. */
  public BoundedPlan multiplyWeight(double factor) {
    return new BoundedPlan(
        node, values, state.multiplyWeight(createDouble(factor)), unseenRows, order);
  }

  /** Returns this relation with {@link BoundedValue#unvalidated} set in all values. */
  public BoundedPlan markUnvalidated() {
    Map<Expression, BoundedValue> marked = new LinkedHashMap<>(values);
    marked.replaceAll((_, value) -> value.replaceUnvalidated(Literal.TRUE));
    return new BoundedPlan(node, marked, state, unseenRows, order);
  }

  /** Returns this relation without the claim that its rows are a sample, which only sums use. */
  public BoundedPlan dropSample() {
    List<UnseenRows> rows =
        unseenRows.stream()
            .map(unseen -> unseen.replaceFrequency(unseen.frequency().dropSample()))
            .toList();
    return new BoundedPlan(
        node, values, new RowState(state.estimated(), state.certain(), ZERO), rows, order);
  }

  public BoundedPlan limitDeviations(Expression limit) {
    return new BoundedPlan(node, values, state.limitDeviations(limit), unseenRows, order);
  }

  public BoundedPlan replaceOrder(List<SortKey> newOrder) {
    return new BoundedPlan(node, values, state, unseenRows, newOrder);
  }

  /** Drops the columns that describe neither {@code variables} nor the sort keys. */
  public BoundedPlan retainVariables(Collection<Variable> variables) {
    Set<Variable> retained = new LinkedHashSet<>(variables);
    retained.addAll(Plans.getSortVariables(order));
    Map<Expression, BoundedValue> retainedValues = new LinkedHashMap<>(values);
    retainedValues.keySet().removeIf(key -> !retained.containsAll(Expressions.getVariables(key)));
    Set<Variable> columns = new LinkedHashSet<>(retained);
    columns.removeIf(values::containsKey);
    retainedValues
        .values()
        .forEach(
            value -> value.getParts().forEach(part -> Expressions.collectVariables(part, columns)));
    state.getParts().forEach(part -> Expressions.collectVariables(part, columns));
    List<Variable> available = node.getOutputs();
    for (UnseenRows rows : unseenRows) {
      if (rows.branch() != null && available.contains(rows.branch().column())) {
        columns.add(rows.branch().column());
      }
    }
    return new BoundedPlan(
        Plans.selectOutputs(node, List.copyOf(columns)), retainedValues, state, unseenRows, order);
  }
}
