package dev.cohash.common.expression;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.cohash.common.type.DataType;

/** A typed scalar expression, with every coercion explicit. Equality is structural. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface Expression permits Variable, Literal, Call, Subquery {
  DataType type();
}
