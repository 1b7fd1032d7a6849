package dev.cohash.sql.syntax;

import dev.cohash.common.plan.WindowCall;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An OVER or WINDOW clause, which extends the window {@code baseName} if that is not null. */
public record WindowDefinition(
    @Nullable String baseName,
    List<ParsedExpression> partitionBy,
    List<SortItem> orderBy,
    @Nullable Frame frame) {

  public record Frame(WindowCall.Unit unit, Bound start, Bound end) {}

  public record Bound(WindowCall.BoundKind kind, @Nullable ParsedExpression offset) {}
}
