package dev.cohash.engine.expression.scalar;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.re2j.Matcher;
import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.expression.ScalarFunction;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** LIKE and regular expressions. RE2 matches in linear time, so no pattern can stall a node. */
final class PatternFunctions {
  private record PatternKey(String pattern, boolean ignoresCase) {}

  private static final Cache<PatternKey, Pattern> PATTERNS =
      CacheBuilder.newBuilder().maximumSize(256).build();
  private static final Pattern LAZY_QUANTIFIER = Pattern.compile("(^|[^\\\\])[*+?}]\\?");

  private PatternFunctions() {}

  static @Nullable Object applyFunction(Arguments arguments) {
    String text = arguments.getText(0);
    String pattern = arguments.getText(1);
    return switch (arguments.getFunction()) {
      case LIKE, ILIKE -> matchesLike(arguments);
      case SIMILAR_TO -> {
        String escape = arguments.getTextOrDefault(2, LikePattern.DEFAULT_ESCAPE);
        yield compilePattern(translateSimilarPattern(pattern, escape), "").matches(text);
      }
      case REGEXP_LIKE ->
          compilePattern(pattern, arguments.getTextOrDefault(2, "")).matcher(text).find();
      case REGEXP_REPLACE ->
          replaceMatches(text, pattern, arguments.getText(2), arguments.getTextOrDefault(3, ""));
      case REGEXP_MATCH -> findGroups(text, pattern, arguments.getTextOrDefault(2, ""));
      case REGEXP_SUBSTRING -> {
        List<@Nullable String> groups = findGroups(text, pattern, "");
        yield groups == null ? null : groups.getFirst();
      }
      default -> throw arguments.createSignatureError();
    };
  }

  private static boolean matchesLike(Arguments arguments) {
    String[] texts = {
      arguments.getText(0),
      arguments.getText(1),
      arguments.getTextOrDefault(2, LikePattern.DEFAULT_ESCAPE)
    };
    if (arguments.getFunction() == ScalarFunction.ILIKE) {
      for (int index = 0; index < texts.length; index++) {
        texts[index] = TextFunctions.toLowerCase(texts[index]);
      }
    }
    byte[] bytes = texts[0].getBytes(UTF_8);
    return new LikePattern(texts[1], texts[2]).matchesBytes(bytes, 0, bytes.length);
  }

  private static @Nullable List<@Nullable String> findGroups(
      String text, String pattern, String flags) {
    Matcher matcher = compilePattern(pattern, flags).matcher(text);
    if (!matcher.find()) {
      return null;
    }
    List<@Nullable String> groups = new ArrayList<>();
    for (int group = Math.min(1, matcher.groupCount()); group <= matcher.groupCount(); group++) {
      groups.add(matcher.group(group));
    }
    return groups;
  }

  private static String replaceMatches(
      String text, String pattern, String replacement, String flags) {
    Matcher matcher = compilePattern(pattern, flags.replace("g", "")).matcher(text);
    StringBuilder output = new StringBuilder();
    int copiedLength = 0;
    while (matcher.find()) {
      output.append(text, copiedLength, matcher.start());
      appendReplacement(output, matcher, replacement);
      copiedLength = matcher.end();
      if (!flags.contains("g")) {
        break;
      }
    }
    return output.append(text, copiedLength, text.length()).toString();
  }

  private static void appendReplacement(StringBuilder output, Matcher matcher, String replacement) {
    for (int index = 0; index < replacement.length(); index++) {
      char character = replacement.charAt(index);
      boolean isEscape = character == '\\' && index + 1 < replacement.length();
      int group = isEscape ? "&123456789".indexOf(replacement.charAt(index + 1)) : -1;
      if (group < 0) {
        output.append(character);
      } else if (group <= matcher.groupCount() && matcher.group(group) != null) {
        output.append(matcher.group(group));
      }
      TextLimit.checkLength(output.length());
      if (group >= 0 || (isEscape && replacement.charAt(index + 1) == '\\')) {
        index++;
      }
    }
  }

  private static Pattern compilePattern(String pattern, String flags) {
    if (!flags.replace("i", "").replace("c", "").isEmpty()) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "regular expression flags \"%s\" are not supported".formatted(flags),
          "Use i or c, and g with regexp_replace.");
    }
    return PATTERNS
        .asMap()
        .computeIfAbsent(
            new PatternKey(pattern, flags.endsWith("i")), PatternFunctions::createPattern);
  }

  private static Pattern createPattern(PatternKey key) {
    int flags = Pattern.DOTALL | (key.ignoresCase() ? Pattern.CASE_INSENSITIVE : 0);
    if (!LAZY_QUANTIFIER.matcher(key.pattern()).find()) {
      flags |= Pattern.LONGEST_MATCH;
    }
    try {
      return Pattern.compile(translateEscapes(key.pattern()), flags);
    } catch (PatternSyntaxException exception) {
      throw new SqlException(
          SqlState.INVALID_REGULAR_EXPRESSION,
          "invalid regular expression \"%s\": %s"
              .formatted(key.pattern(), exception.getDescription()),
          "Back references, lookaround, \\m and \\M are not supported; \\y is a word boundary.");
    }
  }

  /** Rewrites the escapes that PostgreSQL and RE2 spell differently. */
  private static String translateEscapes(String pattern) {
    StringBuilder output = new StringBuilder();
    for (int index = 0; index < pattern.length(); index++) {
      output.append(pattern.charAt(index));
      if (pattern.charAt(index) == '\\' && index + 1 < pattern.length()) {
        char escaped = pattern.charAt(++index);
        output.append(
            switch (escaped) {
              case 'y' -> "b";
              case 'Y' -> "B";
              case 'Z' -> "z";
              case 'b' -> "x08";
              case 'B' -> "\\";
              default -> String.valueOf(escaped);
            });
      }
    }
    return output.toString();
  }

  private static String translateSimilarPattern(String pattern, String escape) {
    int escapeCodePoint = LikePattern.getEscapeCodePoint(escape);
    StringBuilder output = new StringBuilder();
    boolean isEscaped = false;
    boolean isInClass = false;
    for (int codePoint : pattern.codePoints().toArray()) {
      if (isEscaped) {
        output.append('\\').appendCodePoint(codePoint);
      } else if (codePoint != escapeCodePoint) {
        isInClass = codePoint == '[' || (isInClass && codePoint != ']');
        if (!isInClass && (codePoint == '%' || codePoint == '_')) {
          output.append(codePoint == '%' ? ".*" : ".");
        } else {
          boolean isLiteral = codePoint == '\\' || (!isInClass && ".^$".indexOf(codePoint) >= 0);
          output.append(isLiteral ? "\\" : "").appendCodePoint(codePoint);
        }
      }
      isEscaped = !isEscaped && codePoint == escapeCodePoint;
    }
    return output.toString();
  }
}
