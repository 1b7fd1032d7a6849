package dev.cohash.planner.rewrite;

import dev.cohash.common.analysis.PlanProperties;
import dev.cohash.common.catalog.ForeignKey;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.plan.Assignment;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.JoinKey;
import dev.cohash.common.plan.JoinType;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.Variable;
import dev.cohash.planner.support.PlannerContext;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Removes a join that neither filters, repeats nor extends the rows of its left input. */
final class JoinEliminator {
  private JoinEliminator() {}

  /**
   * Returns an equivalent of {@code join} without its right input, if there is one.
   *
   * @param right the right input, pruned to its join columns and those in {@code required}
   */
  static Optional<PlanNode> eliminateJoin(
      PlanNode.Join join, PlanNode right, Set<Variable> required, PlannerContext context) {
    if (join.type() == JoinType.LEFT
        && Collections.disjoint(right.getOutputs(), required)
        && context.getProperties(right).hasOneMatch(join)) {
      return Optional.of(join.left());
    }
    if (join.type() == JoinType.FULL
        || join.type() == JoinType.ANTI
        || join.keys().size() != 1
        || !join.condition().equals(Literal.TRUE)) {
      return Optional.empty();
    }
    JoinKey key = join.keys().getFirst();
    if (key.nullsEqual() || !isEnforcedReference(join.left(), key.left(), right, context)) {
      return Optional.empty();
    }
    PlanNode left = join.left();
    if (join.type() != JoinType.LEFT && context.getProperties(left).isNullable(key.left())) {
      left = new PlanNode.Filter(left, Expressions.createIsNotNull(key.left()));
    }
    Assignment referencedKey =
        new Assignment(key.right(), Expressions.createCast(key.left(), key.right().type()));
    return Optional.of(Plans.appendAssignments(left, List.of(referencedKey)));
  }

  /**
   * Returns whether {@code right} is just the primary key column that {@code leftKey} references.
   */
  private static boolean isEnforcedReference(
      PlanNode left, Variable leftKey, PlanNode right, PlannerContext context) {
    if (right instanceof PlanNode.Project project
        && project.assignments().stream().allMatch(item -> item.expression() instanceof Variable)
        && project.assignments().size() == 1) {
      return isEnforcedReference(left, leftKey, project.input(), context);
    }
    if (!(right instanceof PlanNode.Scan scan)) {
      return false;
    }
    Table referenced = context.getCatalog().getTable(scan.tableId());
    PlanProperties properties = context.getProperties(left);
    return scan.columnIndexes().equals(referenced.primaryKey())
        && properties
            .findSourceColumn(leftKey)
            .filter(
                column -> {
                  Table table = context.getCatalog().getTable(column.tableId());
                  ForeignKey key = new ForeignKey(List.of(column.columnIndex()), referenced.id());
                  return table.foreignKeys().contains(key)
                      && context.getCatalog().findPadding(table, key).isEmpty();
                })
            .isPresent();
  }
}
