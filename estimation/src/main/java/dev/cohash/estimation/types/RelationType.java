package dev.cohash.estimation.types;

import com.google.common.collect.Maps;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Variable;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The type of a relation that is computed from a part of the data.
 *
 * @param values a variable without an entry is exact
 */
public record RelationType(RowType rows, Map<Expression, ValueType> values) {
  public static RelationType createExact(RowType rows) {
    return new RelationType(rows, Map.of());
  }

  public static RelationType createBounded(Collection<Expression> uncertainValues) {
    return new RelationType(RowType.BOUNDED, Maps.toMap(uncertainValues, _ -> ValueType.BOUNDED));
  }

  public ValueType getValueType(Variable variable) {
    return values.getOrDefault(variable, ValueType.EXACT);
  }

  /** Returns the type of a hash sample of these rows, in which each has the weight of several. */
  public RelationType sampleRows() {
    return replaceRows(
        rows == RowType.SEEN_GROUPS || rows == RowType.BOUNDED ? rows : RowType.WEIGHTED_SAMPLE);
  }

  /** Returns this type if {@code counts} are scaled from a hash sample of their distinct values. */
  public RelationType sampleValues(List<Variable> counts) {
    return addValues(
        Maps.toMap(counts, count -> getValueType(count).widenTo(ValueType.Kind.FINAL)));
  }

  public RelationType replaceRows(RowType newRows) {
    return new RelationType(newRows, values);
  }

  ValueType deriveType(Expression expression) {
    return new ExpressionTypes(this).deriveType(expression);
  }

  boolean areExact(Collection<? extends Expression> expressions) {
    return expressions.stream().allMatch(expression -> deriveType(expression).isExact());
  }

  RelationType addValues(Map<? extends Expression, ValueType> addedValues) {
    Map<Expression, ValueType> allValues = new HashMap<>(values);
    allValues.putAll(addedValues);
    return new RelationType(rows, allValues);
  }
}
