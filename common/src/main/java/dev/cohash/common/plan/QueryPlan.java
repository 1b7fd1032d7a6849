package dev.cohash.common.plan;

import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A whole query, before or after planning.
 *
 * @param root outputs the result columns, in order
 * @param columns describes each output of {@code root}
 * @param readsUserTable whether the query text names a user table, so that its answer has a label
 * @param sharedDependences those of subplans that other queries of the statement evaluate too
 * @param keyIndexes after planning, outputs on which no two rows agree; empty if none are known
 * @param disclosure what the role that runs the query may learn
 * @param source the query from which the planner derived this one; null before planning
 */
public record QueryPlan(
    PlanNode root,
    List<OutputColumn> columns,
    boolean readsUserTable,
    VariableAllocator variables,
    Set<OrderDependence> sharedDependences,
    List<Integer> keyIndexes,
    Disclosure disclosure,
    @Nullable QueryPlan source) {
  public QueryPlan(
      PlanNode root,
      List<OutputColumn> columns,
      boolean readsUserTable,
      VariableAllocator variables,
      Set<OrderDependence> sharedDependences,
      List<Integer> keyIndexes) {
    this(
        root,
        columns,
        readsUserTable,
        variables,
        sharedDependences,
        keyIndexes,
        Disclosure.FULL,
        null);
  }

  public QueryPlan(
      PlanNode root,
      List<OutputColumn> columns,
      boolean readsUserTable,
      VariableAllocator variables,
      Set<OrderDependence> sharedDependences) {
    this(root, columns, readsUserTable, variables, sharedDependences, List.of());
  }

  public QueryPlan(
      PlanNode root,
      List<OutputColumn> columns,
      boolean readsUserTable,
      VariableAllocator variables) {
    this(root, columns, readsUserTable, variables, Set.of());
  }

  public QueryPlan withDisclosure(Disclosure newDisclosure) {
    return new QueryPlan(
        root,
        columns,
        readsUserTable,
        variables,
        sharedDependences,
        keyIndexes,
        newDisclosure,
        source);
  }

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
