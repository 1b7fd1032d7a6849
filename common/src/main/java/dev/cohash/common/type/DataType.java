package dev.cohash.common.type;

import dev.cohash.common.codec.Interned;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A SQL type with its modifiers.
 *
 * @param precision the declared digit count of a numeric or character count of a string, or {@link
 *     #UNSPECIFIED}; computed numerics have none
 * @param scale the fractional digit count of every value of a numeric, or {@link #UNSPECIFIED} if
 *     it varies by value, as after a division; 0 for other types, except {@link #PADDED_CHAR}
 * @param elementType the element type of an array, otherwise null
 */
@Interned
public record DataType(TypeKind kind, int precision, int scale, @Nullable DataType elementType) {
  public static final int UNSPECIFIED = -1;
  public static final int MAX_NUMERIC_PRECISION = 1000;

  public static final DataType BOOLEAN = createPlain(TypeKind.BOOLEAN);
  public static final DataType SMALLINT = createPlain(TypeKind.SMALLINT);
  public static final DataType INTEGER = createPlain(TypeKind.INTEGER);
  public static final DataType BIGINT = createPlain(TypeKind.BIGINT);
  public static final DataType NUMERIC = createNumeric(UNSPECIFIED, UNSPECIFIED);
  public static final DataType REAL = createPlain(TypeKind.REAL);
  public static final DataType DOUBLE = createPlain(TypeKind.DOUBLE);
  public static final DataType TEXT = createPlain(TypeKind.TEXT);
  public static final DataType DATE = createPlain(TypeKind.DATE);
  public static final DataType TIMESTAMP = createPlain(TypeKind.TIMESTAMP);
  public static final DataType TIMESTAMPTZ = createPlain(TypeKind.TIMESTAMPTZ);
  public static final DataType INTERVAL = createPlain(TypeKind.INTERVAL);
  public static final DataType UUID = createPlain(TypeKind.UUID);
  public static final DataType TIME = createPlain(TypeKind.TIME);

  /** The id of a catalog object: a bigint whose precision is 32 unsigned bits. */
  public static final DataType OID = new DataType(TypeKind.BIGINT, Integer.SIZE, 0, null);

  /**
   * The catalog's array of column numbers, whose text is separated by spaces. Only a result type.
   */
  public static final DataType INT2VECTOR = new DataType(TypeKind.ARRAY, 0, 0, SMALLINT);

  /**
   * A char without a length whose values keep their trailing spaces, which those of any other char
   * type lack. Only a result or column type: expressions read it through a cast that removes them.
   */
  public static final DataType PADDED_CHAR =
      new DataType(TypeKind.CHAR, UNSPECIFIED, UNSPECIFIED, null);

  private static DataType createPlain(TypeKind kind) {
    return new DataType(kind, UNSPECIFIED, 0, null);
  }

  public static DataType createNumeric(int precision, int scale) {
    return new DataType(TypeKind.NUMERIC, precision, scale, null);
  }

  public static DataType createVarchar(int maxLength) {
    return new DataType(TypeKind.VARCHAR, maxLength, 0, null);
  }

  public static DataType createChar(int length) {
    return new DataType(TypeKind.CHAR, length, 0, null);
  }

  public static DataType createArray(DataType elementType) {
    return new DataType(TypeKind.ARRAY, UNSPECIFIED, 0, elementType);
  }

  /** Returns whether this is a numeric with a fixed scale that its name does not show. */
  public boolean hasUndeclaredScale() {
    return kind == TypeKind.NUMERIC && precision == UNSPECIFIED && scale != UNSPECIFIED;
  }

  /** Returns whether values are encoded as longs, provided that a numeric fits in 64 bits. */
  public boolean hasLongEncoding() {
    return switch (kind) {
      case BOOLEAN, SMALLINT, INTEGER, BIGINT, DATE, TIMESTAMP, TIMESTAMPTZ -> true;
      case NUMERIC -> scale != UNSPECIFIED;
      case REAL, DOUBLE, TEXT, VARCHAR, CHAR, INTERVAL, ARRAY, UUID, TIME -> false;
    };
  }

  /**
   * Returns whether equal values are identical. They are not for 0 and -0, 1.0 and 1.00, or 1 month
   * and 30 days, so one such value must not stand in for an equal one.
   */
  public boolean hasIdenticalEquals() {
    return elementType == null
        ? hasLongEncoding() || kind.isText()
        : elementType.hasIdenticalEquals();
  }

  /** The generated method calls through method handles, which C1 does not inline. */
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof DataType type
        && kind == type.kind
        && precision == type.precision
        && scale == type.scale
        && Objects.equals(elementType, type.elementType);
  }

  @Override
  public int hashCode() {
    return (kind.getSqlName().hashCode() * 31 + precision) * 31 + scale;
  }

  /** Returns the name that PostgreSQL's {@code format_type} gives this type. */
  @Override
  public String toString() {
    if (elementType != null) {
      return elementType + "[]";
    }
    if (equals(OID)) {
      return "oid";
    }
    if (precision == UNSPECIFIED) {
      return kind.getSqlName();
    }
    return kind == TypeKind.NUMERIC
        ? "numeric(%d,%d)".formatted(precision, scale)
        : "%s(%d)".formatted(kind.getSqlName(), precision);
  }
}
