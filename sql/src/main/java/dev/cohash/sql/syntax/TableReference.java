package dev.cohash.sql.syntax;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** An item of a FROM clause. */
public sealed interface TableReference {
  record Named(QualifiedName name) implements TableReference {}

  /** A table with TABLESAMPLE. */
  record Sampled(
      QualifiedName name,
      String methodName,
      ParsedExpression percent,
      @Nullable ParsedExpression seed)
      implements TableReference {}

  record Derived(ParsedQuery query, boolean lateral) implements TableReference {}

  record Function(ParsedExpression.FunctionCall call, boolean withOrdinality)
      implements TableReference {}

  /** Renames {@code source} and as many of its first columns as {@code columnNames} lists. */
  record Aliased(TableReference source, String alias, List<String> columnNames)
      implements TableReference {}

  /** A join on {@code condition}, on {@code usingNames}, on common names, or else a cross join. */
  record Join(
      JoinKind kind,
      TableReference left,
      TableReference right,
      @Nullable ParsedExpression condition,
      List<String> usingNames,
      boolean natural)
      implements TableReference {}

  enum JoinKind {
    INNER,
    LEFT,
    RIGHT,
    FULL
  }
}
