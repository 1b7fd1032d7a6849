package dev.cohash.load.digest;

import dev.cohash.common.format.TextFormat;
import dev.cohash.common.type.DataType;
import dev.cohash.common.type.TypeKind;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/**
 * A statement as the client sent it.
 *
 * @param temporaryViews the definitions of those that it reads
 */
public record StatementText(
    String sql, List<@Nullable Object> parameters, List<String> temporaryViews) {
  public StatementText(String sql, List<@Nullable Object> parameters) {
    this(sql, parameters, List.of());
  }

  /** Prints as its value, which is all that formats 1 and 2 digested. */
  private record TypedNumber(Object value, TypeKind kind) {
    @Override
    public String toString() {
      return value.toString();
    }
  }

  /**
   * Returns a parameter as the digests cover it. A char has no trailing spaces. A number keeps a
   * type that the client declared, other than an integer, since that decides its arithmetic.
   */
  public static Object describeParameter(Object value, DataType type, boolean isDeclared) {
    if (isDeclared && type.kind().isNumber() && !type.kind().isInteger()) {
      return new TypedNumber(value, type.kind());
    }
    return type.kind() == TypeKind.CHAR ? TextFormat.fitValue(type, value) : value;
  }

  /** Returns a parameter without the type that {@link #describeParameter} has added. */
  public static @Nullable Object removeType(@Nullable Object parameter) {
    return parameter instanceof TypedNumber number ? number.value() : parameter;
  }

  /** Returns the text that digests without positions covered. */
  String formatUntypedText() {
    List<@Nullable Object> values = new ArrayList<>(parameters);
    values.replaceAll(StatementText::removeType);
    return new StatementText(sql, values).formatText();
  }

  String formatTextWithViews() {
    return formatValue(temporaryViews) + formatText();
  }

  /** Returns a text that differs for any two lists of parameters. */
  public String formatText() {
    return sql.length() + ":" + sql + " " + formatValues(parameters);
  }

  /** Returns a text that differs for any two values of one type, including an array type. */
  public static String formatValue(Object value) {
    return switch (value) {
      case List<?> elements -> "[" + formatValues(elements) + "]";
      case TypedNumber number -> number + "::" + number.kind().name();
      default -> value.toString();
    };
  }

  private static String formatValues(List<? extends @Nullable Object> values) {
    StringJoiner joiner = new StringJoiner(" ");
    for (Object value : values) {
      String text = value == null ? null : formatValue(value);
      joiner.add(text == null ? "null" : text.length() + ":" + text);
    }
    return joiner.toString();
  }

  /** Returns the text that formats 1 and 2 digested. */
  String formatAmbiguousText() {
    return sql + parameters;
  }
}
