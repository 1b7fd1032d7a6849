package dev.cohash.common.format;

import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.VectorBuilder;
import java.time.ZoneId;

/** PostgreSQL's text input and output for every type. */
public final class TextFormat {
  private TextFormat() {}

  /** Returns the boxed value of {@code text}; refuses a date whose day and month are ambiguous. */
  public static Object parseValue(DataType type, String text, ZoneId zone) {
    return parseValue(type, text, zone, DateOrder.UNSPECIFIED);
  }

  /** Returns the boxed value of {@code text}, checked against the modifiers of {@code type}. */
  public static Object parseValue(DataType type, String text, ZoneId zone, DateOrder dateOrder) {
    throw new UnsupportedOperationException();
  }

  /** Appends the value of {@code text} to {@code builder}, whose type is {@code type}. */
  public static void appendParsed(
      VectorBuilder builder, DataType type, String text, ZoneId zone, DateOrder dateOrder) {
    throw new UnsupportedOperationException();
  }

  /** Returns the text that PostgreSQL sends for the boxed {@code value}. */
  public static String formatValue(DataType type, Object value, ZoneId zone) {
    throw new UnsupportedOperationException();
  }

  /** Applies the length, precision and range of {@code type}, as storing into a column does. */
  public static Object fitValue(DataType type, Object value) {
    throw new UnsupportedOperationException();
  }

  /** Returns the time zone that PostgreSQL calls {@code name}, or throws SQLSTATE 22023. */
  public static ZoneId parseZone(String name) {
    throw new UnsupportedOperationException();
  }
}
