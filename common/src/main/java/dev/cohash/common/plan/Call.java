package dev.cohash.common.plan;

import dev.cohash.common.type.DataType;
import java.util.List;

/** Applies {@code function} to arguments that already have the types it requires. */
public record Call(DataType type, ScalarFunction function, List<Expression> arguments)
    implements Expression {
  public static Call createCall(DataType type, ScalarFunction function, Expression... arguments) {
    return new Call(type, function, List.of(arguments));
  }
}
