package dev.cohash.common.plan;

import dev.cohash.common.Checkpoints;
import dev.cohash.common.type.DataType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Applies {@code function} to arguments that already have the types it requires. */
public record Call(DataType type, ScalarFunction function, List<Expression> arguments)
    implements Expression {
  public static Call createCall(DataType type, ScalarFunction function, Expression... arguments) {
    return new Call(type, function, List.of(arguments));
  }

  /** Passes a checkpoint, since shared operands can make the comparison exponential. */
  @Override
  public boolean equals(@Nullable Object other) {
    Checkpoints.passCheckpoint();
    return this == other
        || (other instanceof Call call
            && function == call.function
            && type.equals(call.type)
            && arguments.equals(call.arguments));
  }

  @Override
  public int hashCode() {
    Checkpoints.passCheckpoint();
    return (type.hashCode() * 31 + function.hashCode()) * 31 + arguments.hashCode();
  }
}
