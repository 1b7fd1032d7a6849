package dev.cohash.common.plan;

import dev.cohash.common.codec.Interned;
import dev.cohash.common.type.DataType;
import org.jspecify.annotations.Nullable;

/** A column of a plan. Its {@code id} is unique in a query; {@code name} is only for display. */
@Interned
public record Variable(int id, String name, DataType type) implements Expression {
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Variable variable && id == variable.id && type.equals(variable.type);
  }

  @Override
  public int hashCode() {
    return id;
  }
}
