package dev.cohash.load.digest;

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

  String formatTextWithViews() {
    return formatValue(temporaryViews) + formatText();
  }

  /** Returns a text that differs for any two lists of parameters. */
  public String formatText() {
    return sql.length() + ":" + sql + " " + formatValues(parameters);
  }

  /** Returns a text that differs for any two values of one type, including an array type. */
  public static String formatValue(Object value) {
    return value instanceof List<?> elements
        ? "[" + formatValues(elements) + "]"
        : value.toString();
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
