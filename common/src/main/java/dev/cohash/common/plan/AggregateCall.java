package dev.cohash.common.plan;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Defines {@code output} as {@code function([DISTINCT] arguments [ORDER BY]) [FILTER]}. */
public record AggregateCall(
    Variable output,
    AggregateFunction function,
    List<Expression> arguments,
    boolean distinct,
    @Nullable Expression filter,
    List<SortKey> orderBy) {

  public static AggregateCall createCall(
      Variable output, AggregateFunction function, Expression... arguments) {
    return new AggregateCall(output, function, List.of(arguments), false, null, List.of());
  }

  public AggregateCall replaceFunction(AggregateFunction replacement) {
    return new AggregateCall(output, replacement, arguments, distinct, filter, orderBy);
  }

  public AggregateCall replaceOrder(List<SortKey> replacement) {
    return new AggregateCall(output, function, arguments, distinct, filter, replacement);
  }

  public AggregateCall replaceOutput(Variable replacement) {
    return new AggregateCall(replacement, function, arguments, distinct, filter, orderBy);
  }
}
