package dev.cohash.common.format;

import static java.util.Objects.requireNonNull;

import com.google.common.base.CharMatcher;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.type.DataType;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The text form of one-dimensional arrays. */
final class ArrayText {
  private static final Pattern ELEMENT =
      Pattern.compile(
          "\\s*+(?:\"(?<quoted>(?:[^\"\\\\]|\\\\.)*+)\"\\s*+|(?<bare>(?:[^\"\\\\{},]|\\\\.)++))"
              + "(?:,|}$)",
          Pattern.DOTALL);
  private static final Pattern ESCAPE = Pattern.compile("\\\\(.)", Pattern.DOTALL);
  private static final CharMatcher NEEDS_QUOTES = CharMatcher.anyOf("{},\"\\ \t\n\r\f\u000b");

  private ArrayText() {}

  static List<@Nullable Object> parseArray(
      DataType type, String text, ZoneId zone, DateOrder dateOrder) {
    String input = text.strip();
    if (!input.startsWith("{") || !input.endsWith("}")) {
      throw createMalformedError(text);
    }
    List<@Nullable Object> elements = new ArrayList<>();
    if (input.substring(1, input.length() - 1).isBlank()) {
      return elements;
    }
    DataType elementType = requireNonNull(type.elementType());
    Matcher matcher = ELEMENT.matcher(input);
    for (int start = 1; start < input.length(); start = matcher.end()) {
      if (!matcher.region(start, input.length()).lookingAt()) {
        throw createMalformedError(text);
      }
      String bare = matcher.group("bare");
      String escaped = bare == null ? matcher.group("quoted") : bare.strip();
      String element = ESCAPE.matcher(escaped).replaceAll("$1");
      boolean isNull = bare != null && escaped.equalsIgnoreCase("null");
      elements.add(isNull ? null : TextFormat.parseValue(elementType, element, zone, dateOrder));
    }
    return elements;
  }

  static String formatArray(DataType elementType, List<?> elements, ZoneId zone) {
    StringJoiner output = new StringJoiner(",", "{", "}");
    for (Object element : elements) {
      output.add(
          element == null
              ? "NULL"
              : quoteElement(TextFormat.formatValue(elementType, element, zone)));
    }
    return output.toString();
  }

  private static String quoteElement(String text) {
    return text.isEmpty() || text.equalsIgnoreCase("null") || NEEDS_QUOTES.matchesAnyOf(text)
        ? '"' + text.replace("\\", "\\\\").replace("\"", "\\\"") + '"'
        : text;
  }

  private static SqlException createMalformedError(String text) {
    return new SqlException(
        SqlState.INVALID_TEXT_REPRESENTATION,
        "malformed array literal: \"%s\"".formatted(text),
        "Write one dimension, such as {1,2,3}.");
  }
}
