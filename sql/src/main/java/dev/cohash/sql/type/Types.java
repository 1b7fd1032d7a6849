package dev.cohash.sql.type;

import static dev.cohash.sql.syntax.Errors.createError;
import static dev.cohash.sql.syntax.Errors.createUnsupportedError;
import static java.util.Objects.requireNonNull;

import dev.cohash.common.error.SqlState;
import dev.cohash.common.type.DataType;
import dev.cohash.common.type.PgType;
import dev.cohash.common.type.TypeKind;
import dev.cohash.sql.syntax.TypeName;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Resolves type names, and says which casts PostgreSQL allows. */
public final class Types {

  private static final int MAX_STRING_LENGTH = 10_485_760;
  private static final int TIMESTAMP_PRECISION = 6;
  private static final Map<String, DataType> TYPES_BY_NAME = createNameMap();
  private static final Set<String> UNSUPPORTED_NAMES =
      Set.of(
          "timetz",
          "json",
          "jsonb",
          "bytea",
          "money",
          "xml",
          "inet",
          "cidr",
          "bit",
          "varbit",
          "point",
          "serial",
          "bigserial",
          "smallserial",
          "tsvector",
          "daterange");

  /** Where a cast may be applied; each context includes those before it. */
  public enum CastContext {
    IMPLICIT,
    ASSIGNMENT,
    EXPLICIT
  }

  private Types() {}

  public static Optional<DataType> findType(String name) {
    return Optional.ofNullable(TYPES_BY_NAME.get(name));
  }

  public static DataType resolveType(TypeName name) {
    DataType base = TYPES_BY_NAME.get(name.name());
    if (base == null) {
      throw UNSUPPORTED_NAMES.contains(name.name())
          ? createUnsupportedError("type " + name.name())
          : createError(SqlState.UNDEFINED_OBJECT, "type \"%s\" does not exist", name.name());
    }
    DataType type = name.modifiers().isEmpty() ? base : applyModifiers(base, name.modifiers());
    return name.array() ? DataType.createArray(type) : type;
  }

  /** Returns the name of {@code type} without modifiers, as error messages give it. */
  public static String describeType(DataType type) {
    return type.equals(PseudoTypes.UNKNOWN) ? "unknown" : removeModifiers(type).toString();
  }

  /** Returns the type that accepts every value of the kind of {@code type}. */
  public static DataType removeModifiers(DataType type) {
    return switch (type.kind()) {
      case NUMERIC -> DataType.NUMERIC;
      case BIGINT -> type.equals(DataType.OID) ? type : DataType.BIGINT;
      case ARRAY -> DataType.createArray(removeModifiers(getElementType(type)));
      default -> new DataType(type.kind(), DataType.UNSPECIFIED, 0, null);
    };
  }

  /**
   * Returns the type of a value computed from {@code type}, to which PostgreSQL gives no modifier.
   * The scale of a numeric and the length of a char stay, since they determine the value's text.
   */
  public static DataType removePrecision(DataType type) {
    return switch (type.kind()) {
      case NUMERIC -> createNumeric(type.scale());
      case VARCHAR -> removeModifiers(type);
      case ARRAY ->
          new DataType(
              type.kind(), type.precision(), type.scale(), removePrecision(getElementType(type)));
      default -> type;
    };
  }

  /**
   * Returns whether {@code type}, or its element type, is a char with neither length nor padding.
   */
  public static boolean isTrimmedChar(DataType type) {
    return type.equals(replaceScalarType(type, DataType.createChar(DataType.UNSPECIFIED)));
  }

  /** Returns {@code scalarType}, or an array of it if {@code type} is an array. */
  public static DataType replaceScalarType(DataType type, DataType scalarType) {
    return type.kind() == TypeKind.ARRAY ? DataType.createArray(scalarType) : scalarType;
  }

  public static DataType createNumeric(int scale) {
    return DataType.createNumeric(DataType.UNSPECIFIED, scale);
  }

  public static DataType getElementType(DataType arrayType) {
    return requireNonNull(arrayType.elementType());
  }

  public static boolean canCast(DataType source, DataType target, CastContext context) {
    if (source.kind() == TypeKind.ARRAY && target.kind() == TypeKind.ARRAY) {
      return canCast(getElementType(source), getElementType(target), context);
    }
    return source.equals(PseudoTypes.UNKNOWN) || canCast(source.kind(), target.kind(), context);
  }

  public static boolean canCast(TypeKind source, TypeKind target, CastContext context) {
    if (source == target || (source.isString() && target.isString())) {
      return true;
    }
    if ((source.isNumber() && target.isNumber()) || (source.isTemporal() && target.isTemporal())) {
      // TypeKind lists numbers and temporal kinds from the narrowest to the widest.
      return source.compareTo(target) < 0 || context != CastContext.IMPLICIT;
    }
    boolean convertsTime =
        target == TypeKind.TIME
            ? source == TypeKind.TIMESTAMP
                || source == TypeKind.TIMESTAMPTZ
                || source == TypeKind.INTERVAL
            : source == TypeKind.TIME && target == TypeKind.INTERVAL;
    if (target.isString() || convertsTime) {
      return context != CastContext.IMPLICIT;
    }
    return context == CastContext.EXPLICIT
        && (source.isString()
            || Set.of(source, target).equals(Set.of(TypeKind.BOOLEAN, TypeKind.INTEGER)));
  }

  private static DataType applyModifiers(DataType base, List<Integer> modifiers) {
    int precision = modifiers.getFirst();
    if (base.kind() == TypeKind.NUMERIC && modifiers.size() <= 2) {
      int scale = modifiers.size() == 2 ? modifiers.getLast() : 0;
      checkModifier("NUMERIC precision", precision, DataType.MAX_NUMERIC_PRECISION);
      if (scale < 0 || scale > precision) {
        throw createUnsupportedError(
            "numeric(%d,%d)".formatted(precision, scale),
            "The scale must be between 0 and the precision.");
      }
      return DataType.createNumeric(precision, scale);
    }
    if (modifiers.size() == 1) {
      switch (base.kind()) {
        case VARCHAR, CHAR -> {
          checkModifier("length for type " + base, precision, MAX_STRING_LENGTH);
          return new DataType(base.kind(), precision, 0, null);
        }
        case TIME, TIMESTAMP, TIMESTAMPTZ, INTERVAL -> {
          if (precision < TIMESTAMP_PRECISION) {
            throw createUnsupportedError(
                "precision %d for type %s".formatted(precision, base),
                "Omit the precision; values have microsecond resolution.");
          }
          return base;
        }
        default -> {}
      }
    }
    throw createError(SqlState.SYNTAX_ERROR, "type modifier is not allowed for type \"%s\"", base);
  }

  private static void checkModifier(String description, int value, int maximum) {
    if (value < 1 || value > maximum) {
      throw createError(
          SqlState.INVALID_PARAMETER_VALUE,
          "%s %d must be between 1 and %d",
          description,
          value,
          maximum);
    }
  }

  private static Map<String, DataType> createNameMap() {
    Map<String, DataType> types = new HashMap<>();
    for (PgType type : PgType.values()) {
      types.put(type.getTypeName(), type.getDataType());
    }
    types.put("regclass", PseudoTypes.REGCLASS);
    types.put("regtype", PseudoTypes.REGTYPE);
    types.put("regnamespace", PseudoTypes.REGNAMESPACE);
    types.put("regproc", PseudoTypes.REGPROC);
    types.put("int2vector", PseudoTypes.VECTOR);
    types.put("oidvector", PseudoTypes.VECTOR);
    return Map.copyOf(types);
  }
}
