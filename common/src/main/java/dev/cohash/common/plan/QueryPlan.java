package dev.cohash.common.plan;

import java.util.List;

/**
 * A whole query, before or after planning.
 *
 * @param root outputs the result columns, in order
 * @param columns describes each output of {@code root}
 * @param readsUserTable whether the query text names a user table, so that its answer has a label
 */
public record QueryPlan(
    PlanNode root,
    List<OutputColumn> columns,
    boolean readsUserTable,
    VariableAllocator variables) {
  /**
   * A result column.
   *
   * @param dependsOnAggregate whether the query text derives it from an aggregate or window
   *     function
   */
  public record OutputColumn(String name, boolean dependsOnAggregate, ColumnRole role) {
    public OutputColumn(String name, boolean dependsOnAggregate) {
      this(name, dependsOnAggregate, ColumnRole.VALUE);
    }
  }
}
