package dev.cohash.sql.binder;

/** A bound item of ORDER BY. */
record SortExpression(Expression value, boolean descending, boolean nullsFirst) {
  static SortExpression fromItem(SortItem item, Expression value) {
    return new SortExpression(value, item.descending(), item.nullsFirst());
  }

  static List<SortExpression> mapValues(
      List<SortExpression> order, UnaryOperator<Expression> rewrite) {
    return order.stream()
        .map(item -> new SortExpression(rewrite.apply(item.value), item.descending, item.nullsFirst))
        .toList();
  }
}
