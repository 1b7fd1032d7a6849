package dev.cohash.sql.type;

import dev.cohash.common.type.DataType;
import dev.cohash.common.type.TypeKind;

/**
 * Types that matter only to the binder. Each is an engine type, marked by a precision that no
 * declaration can give it.
 */
public final class PseudoTypes {
  /** A string literal, NULL or parameter, until its context gives it a type. */
  public static final DataType UNKNOWN = new DataType(TypeKind.TEXT, -2, 0, null);

  /** An object id that is read and written as the name of a relation. */
  public static final DataType REGCLASS = new DataType(TypeKind.BIGINT, -3, 0, null);

  public static final DataType REGTYPE = new DataType(TypeKind.BIGINT, -4, 0, null);
  public static final DataType REGNAMESPACE = new DataType(TypeKind.BIGINT, -5, 0, null);
  public static final DataType REGPROC = new DataType(TypeKind.BIGINT, -8, 0, null);

  /** An array whose subscripts start at 0, and whose text is separated by spaces. */
  public static final DataType VECTOR = new DataType(TypeKind.ARRAY, -6, 0, DataType.BIGINT);

  /** The record (x, n) that {@code _pg_expandarray} returns, as an array of two elements. */
  public static final DataType ARRAY_ENTRY = new DataType(TypeKind.ARRAY, -7, 0, DataType.BIGINT);

  private PseudoTypes() {}

  public static boolean isPseudoType(DataType type) {
    return type.precision() < DataType.UNSPECIFIED;
  }

  public static boolean isObjectReference(DataType type) {
    return isPseudoType(type) && type.kind() == TypeKind.BIGINT;
  }
}
