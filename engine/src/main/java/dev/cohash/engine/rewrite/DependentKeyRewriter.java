package dev.cohash.engine.rewrite;

import com.google.common.collect.Iterables;
import dev.cohash.common.analysis.PropertyDeriver;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.plan.AggregateCall;
import dev.cohash.common.plan.AggregateFunction;
import dev.cohash.common.plan.JoinKey;
import dev.cohash.common.plan.JoinType;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.Variable;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/**
 * Groups by a table's primary key alone where its other columns are keys too, such as a product's
 * id and name. One key is indexed directly where two would need a hash table, and the other columns
 * are read only for the first row of each group.
 */
final class DependentKeyRewriter {
  private DependentKeyRewriter() {}

  /** Returns an equivalent plan with the same outputs. */
  static PlanNode rewritePlan(PlanNode plan, IntFunction<Table> tables) {
    return Plans.transformBottomUp(
        plan,
        node ->
            node instanceof PlanNode.Aggregate aggregate ? reduceKeys(aggregate, tables) : node);
  }

  private static PlanNode reduceKeys(PlanNode.Aggregate aggregate, IntFunction<Table> tables) {
    List<Variable> keys = new ArrayList<>(aggregate.keys());
    List<AggregateCall> calls = new ArrayList<>(aggregate.calls());
    List<PlanNode> nodes = listNodes(aggregate.input()).toList();
    for (PlanNode.Scan scan : Iterables.filter(nodes, PlanNode.Scan.class)) {
      List<Integer> keyColumns = tables.apply(scan.tableId()).primaryKey();
      List<Variable> primaryKey =
          PropertyDeriver.findScanVariables(scan, keyColumns).orElse(List.of()).stream()
              .map(column -> findDeterminingKey(column, keys, nodes))
              .toList();
      if (!primaryKey.isEmpty() && keys.containsAll(primaryKey)) {
        for (Variable column : scan.outputs()) {
          if (!primaryKey.contains(column) && keys.remove(column)) {
            calls.add(AggregateCall.createCall(column, AggregateFunction.ANY_VALUE, column));
          }
        }
      }
    }
    return Plans.selectOutputs(
        new PlanNode.Aggregate(aggregate.input(), keys, calls), aggregate.getOutputs());
  }

  /**
   * Returns a key that is joined with {@code column} and so determines it, or else {@code column}.
   */
  private static Variable findDeterminingKey(
      Variable column, List<Variable> keys, List<PlanNode> nodes) {
    for (PlanNode.Join join : Iterables.filter(nodes, PlanNode.Join.class)) {
      // Whether a row of a LEFT join has a match must depend on its key alone.
      boolean isDeterministic =
          join.type() == JoinType.INNER
              || (join.type() == JoinType.LEFT
                  && join.keys().size() == 1
                  && join.condition().equals(Literal.TRUE));
      for (JoinKey key : join.keys()) {
        if (isDeterministic
            && !keys.contains(column)
            && key.right().equals(column)
            && keys.contains(key.left())) {
          return key.left();
        }
      }
    }
    return column;
  }

  /**
   * Returns the scans whose variables, where {@code node} outputs them, come from one row, and the
   * nodes above them.
   */
  private static Stream<PlanNode> listNodes(PlanNode node) {
    return switch (node) {
      case PlanNode.Scan _,
          PlanNode.Filter _,
          PlanNode.Project _,
          PlanNode.Join _,
          PlanNode.ForEachBucket _ ->
          Stream.concat(
              Stream.of(node), node.getInputs().stream().flatMap(DependentKeyRewriter::listNodes));
      default -> Stream.empty();
    };
  }
}
