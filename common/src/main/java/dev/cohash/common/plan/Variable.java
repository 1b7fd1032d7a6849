package dev.cohash.common.plan;

import dev.cohash.common.codec.Interned;
import dev.cohash.common.type.DataType;
import org.jspecify.annotations.Nullable;

/** A column of a plan. Its {@code id} is unique in a query, but its {@code name} is not. */
@Interned
public record Variable(int id, String name, DataType type) implements Expression {
  /** The name of the constant column that numbers the rows of a set-returning function. */
  public static final String SERIES_POSITION_NAME = "position";

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Variable variable && id == variable.id && type.equals(variable.type);
  }

  @Override
  public int hashCode() {
    return id;
  }
}
