package dev.cohash.common.plan;

import dev.cohash.common.type.DataType;

/** A typed scalar expression, with every coercion explicit. Equality is structural. */
public sealed interface Expression permits Variable, Literal, Call, Subquery {
  DataType type();
}
