package dev.cohash.sql.system;

import com.google.common.collect.ImmutableMap;
import dev.cohash.common.type.PgType;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * The names and ids of the types' input and output functions, by which drivers recognize a type.
 */
final class TypeFunctions {
  static final String ARRAY_PREFIX = "array_";

  /** The ending of the function's name for each column of pg_type. */
  private static final ImmutableMap<String, String> SUFFIXES =
      ImmutableMap.of(
          "typinput", "in", "typoutput", "out", "typreceive", "recv", "typsend", "send");

  static final List<String> NAMES =
      Stream.concat(
              Stream.of(ARRAY_PREFIX), Arrays.stream(PgType.values()).map(TypeFunctions::getPrefix))
          .flatMap(prefix -> SUFFIXES.values().stream().map(prefix::concat))
          .toList();

  private TypeFunctions() {}

  static String getPrefix(PgType type) {
    return switch (type) {
      case NUMERIC, DATE, TIMESTAMP, TIMESTAMPTZ, INTERVAL, UUID, TIME -> type.getTypeName() + "_";
      default -> type.getTypeName();
    };
  }

  static long getOid(String name) {
    return NAMES.indexOf(name) + 1L;
  }

  /** Returns a row of pg_type with the functions whose names begin with {@code prefix}. */
  static Row createRow(String prefix) {
    Row row = new Row();
    SUFFIXES.forEach((columnName, suffix) -> row.setValue(columnName, getOid(prefix + suffix)));
    return row;
  }
}
