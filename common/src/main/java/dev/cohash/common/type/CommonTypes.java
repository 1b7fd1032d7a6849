package dev.cohash.common.type;

import java.util.List;
import java.util.Optional;

/** PostgreSQL's implicit conversions between types, as UNION, CASE and operators apply them. */
public final class CommonTypes {
  private static final List<TypeKind> NUMBER_PRECEDENCE =
      List.of(
          TypeKind.SMALLINT,
          TypeKind.INTEGER,
          TypeKind.BIGINT,
          TypeKind.NUMERIC,
          TypeKind.REAL,
          TypeKind.DOUBLE);
  private static final List<TypeKind> TEMPORAL_PRECEDENCE =
      List.of(TypeKind.DATE, TypeKind.TIMESTAMP, TypeKind.TIMESTAMPTZ);

  private CommonTypes() {}

  /**
   * Returns the type to which UNION and CASE convert both {@code left} and {@code right}. Numerics
   * of two fixed scales get the larger scale.
   */
  public static Optional<DataType> findCommonType(DataType left, DataType right) {
    if (left.equals(right)) {
      return Optional.of(left);
    }
    if (left.kind().isNumber() && right.kind().isNumber()) {
      DataType wider = selectWiderType(NUMBER_PRECEDENCE, left, right);
      if (wider.kind() != TypeKind.NUMERIC) {
        return Optional.of(wider);
      }
      return Optional.of(
          left.scale() == DataType.UNSPECIFIED || right.scale() == DataType.UNSPECIFIED
              ? DataType.NUMERIC
              : DataType.createNumeric(
                  DataType.UNSPECIFIED, Math.max(left.scale(), right.scale())));
    }
    if (left.kind().isString() && right.kind().isString()) {
      return Optional.of(DataType.TEXT);
    }
    if (left.kind().isTemporal() && right.kind().isTemporal()) {
      return Optional.of(selectWiderType(TEMPORAL_PRECEDENCE, left, right));
    }
    return Optional.empty();
  }

  /**
   * Returns the type in which an operator evaluates {@code left} and {@code right}: their common
   * type, except that real with any other number is double precision.
   */
  public static Optional<DataType> findOperandType(DataType left, DataType right) {
    return findCommonType(left, right)
        .map(
            type ->
                type.kind() == TypeKind.REAL && left.kind() != right.kind()
                    ? DataType.DOUBLE
                    : type);
  }

  /** Returns whether both types differ at most in a precision or length limit. */
  public static boolean isSameRepresentation(DataType left, DataType right) {
    return (left.kind().isString() && right.kind().isString())
        || (left.kind() == right.kind() && left.scale() == right.scale());
  }

  /**
   * Returns whether a cast from {@code source} to {@code target} keeps every value and its order.
   */
  public static boolean isLosslessCast(DataType source, DataType target) {
    if (source.kind().isText()) {
      return target.kind().isString()
          && target.kind() != TypeKind.CHAR
          && target.precision() == DataType.UNSPECIFIED;
    }
    if (source.kind() == TypeKind.DATE && target.kind() == TypeKind.TIMESTAMP) {
      return true;
    }
    return source.kind().isNumber()
        && source.kind().isFloatingPoint() == target.kind().isFloatingPoint()
        && target.precision() == DataType.UNSPECIFIED
        && findCommonType(source, target)
            .filter(common -> isSameRepresentation(common, target))
            .isPresent();
  }

  private static DataType selectWiderType(
      List<TypeKind> precedence, DataType left, DataType right) {
    return precedence.indexOf(left.kind()) >= precedence.indexOf(right.kind()) ? left : right;
  }
}
