package dev.cohash.sql.type;

import dev.cohash.common.plan.Expression;
import dev.cohash.common.type.DataType;

/** Converts between the names and ids of catalog objects, for regclass and the like. */
public interface ObjectNames {
  /** Returns the text of {@code reference}, whose type is an object reference. */
  Expression createName(Expression reference);

  /** Returns the reference of type {@code referenceType} to the object called {@code name}. */
  Expression createReference(Expression name, DataType referenceType);
}
