package dev.cohash.engine.rewrite;

import dev.cohash.common.catalog.Table;
import dev.cohash.common.expression.AggregateFunction;
import dev.cohash.common.expression.Variable;
import dev.cohash.common.plan.AggregateCall;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.PropertyDeriver;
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
    for (PlanNode.Scan scan : listScans(aggregate.input()).toList()) {
      List<Integer> keyColumns = tables.apply(scan.tableId()).primaryKey();
      List<Variable> primaryKey =
          PropertyDeriver.findScanVariables(scan, keyColumns).orElse(List.of());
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

  /** Returns the scans whose variables, where {@code node} outputs them, come from one row. */
  private static Stream<PlanNode.Scan> listScans(PlanNode node) {
    return switch (node) {
      case PlanNode.Scan scan -> Stream.of(scan);
      case PlanNode.Filter _, PlanNode.Project _, PlanNode.Join _, PlanNode.ForEachBucket _ ->
          node.getInputs().stream().flatMap(DependentKeyRewriter::listScans);
      default -> Stream.empty();
    };
  }
}
