package dev.cohash.sql.binder;

import dev.cohash.common.plan.Expression;
import dev.cohash.sql.syntax.SortItem;
import java.util.List;
import java.util.function.UnaryOperator;

/** A bound item of ORDER BY. */
record SortExpression(Expression value, boolean descending, boolean nullsFirst) {
  static SortExpression fromItem(SortItem item, Expression value) {
    return new SortExpression(value, item.descending(), item.nullsFirst());
  }

  static List<SortExpression> mapValues(
      List<SortExpression> order, UnaryOperator<Expression> rewrite) {
    return order.stream()
        .map(
            item -> new SortExpression(rewrite.apply(item.value), item.descending, item.nullsFirst))
        .toList();
  }
}
