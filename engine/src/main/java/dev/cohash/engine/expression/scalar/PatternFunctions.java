package dev.cohash.engine.expression.scalar;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import dev.cohash.common.Checkpoints;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.plan.ScalarFunction;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** LIKE and regular expressions. */
final class PatternFunctions {
  private record PatternKey(String pattern, boolean ignoresCase) {}

  /** What a pattern takes besides its instructions and its text, in the unit of their sizes. */
  private static final int BASE_PATTERN_WEIGHT = 4_096;

  private static final Cache<PatternKey, RegexMatcher.Compiled> PATTERNS =
      CacheBuilder.newBuilder()
          .maximumWeight(256 * BASE_PATTERN_WEIGHT)
          .<PatternKey, RegexMatcher.Compiled>weigher(
              (key, compiled) -> BASE_PATTERN_WEIGHT + key.pattern().length() + compiled.size())
          .build();
  private static final String IGNORE_CASE_OPTION = "(?i)";

  private PatternFunctions() {}

  static @Nullable Object applyFunction(Arguments arguments) {
    try {
      return matchPattern(arguments);
    } catch (StackOverflowError _) {
      throw RegexLimits.createComplexityError("it has too many alternatives or optional elements");
    }
  }

  private static @Nullable Object matchPattern(Arguments arguments) {
    String text = arguments.getText(0);
    String pattern = arguments.getText(1);
    return switch (arguments.getFunction()) {
      case LIKE, ILIKE -> matchesLike(arguments);
      case SIMILAR_TO -> {
        String escape = arguments.getTextOrDefault(2, LikePattern.DEFAULT_ESCAPE);
        yield compilePattern(translateSimilarPattern(pattern, escape), "")
            .createFinder(text)
            .matches();
      }
      case REGEXP_LIKE ->
          compilePattern(pattern, arguments.getTextOrDefault(2, "")).createFinder(text).find();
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
      texts[0] = TextFunctions.toLowerCase(texts[0]);
      texts[1] = TextFunctions.toLowerCase(LikePattern.convertToDefaultEscape(texts[1], texts[2]));
      texts[2] = LikePattern.DEFAULT_ESCAPE;
    }
    byte[] bytes = texts[0].getBytes(UTF_8);
    return new LikePattern(texts[1], texts[2]).matchesBytes(bytes, 0, bytes.length);
  }

  private static @Nullable List<@Nullable String> findGroups(
      String text, String pattern, String flags) {
    RegexMatcher matcher = new RegexMatcher(compilePattern(pattern, flags), text);
    if (!matcher.findNextMatch()) {
      return null;
    }
    List<@Nullable String> groups = matcher.getGroups();
    return groups.subList(Math.min(1, groups.size() - 1), groups.size());
  }

  private static String replaceMatches(
      String text, String pattern, String replacement, String flags) {
    RegexMatcher matcher = new RegexMatcher(compilePattern(pattern, flags.replace("g", "")), text);
    StringBuilder output = new StringBuilder();
    int copiedLength = 0;
    while (matcher.findNextMatch()) {
      output.append(text, copiedLength, matcher.getStart());
      appendReplacement(output, matcher.getGroups(), replacement);
      copiedLength = matcher.getEnd();
      if (!flags.contains("g")) {
        break;
      }
    }
    return output.append(text, copiedLength, text.length()).toString();
  }

  private static void appendReplacement(
      StringBuilder output, List<@Nullable String> groups, String replacement) {
    for (int index = 0; index < replacement.length(); index++) {
      char character = replacement.charAt(index);
      boolean isEscape = character == '\\' && index + 1 < replacement.length();
      int group = isEscape ? "&123456789".indexOf(replacement.charAt(index + 1)) : -1;
      if (group < 0) {
        output.append(character);
      } else if (group < groups.size() && groups.get(group) != null) {
        output.append(groups.get(group));
      }
      TextLimit.checkLength(output.length());
      if (group >= 0 || (isEscape && replacement.charAt(index + 1) == '\\')) {
        index++;
      }
    }
  }

  private static RegexMatcher.Compiled compilePattern(String pattern, String flags) {
    if (!flags.replace("i", "").replace("c", "").isEmpty()) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "regular expression flags \"%s\" are not supported".formatted(flags),
          "Use i or c, and g with regexp_replace.");
    }
    // Compiling passes checkpoints, so it must not hold a lock of the cache.
    PatternKey key = new PatternKey(pattern, flags.endsWith("i"));
    RegexMatcher.Compiled compiled = PATTERNS.getIfPresent(key);
    if (compiled == null) {
      compiled = createPattern(key);
      PATTERNS.put(key, compiled);
    }
    return compiled;
  }

  private static RegexMatcher.Compiled createPattern(PatternKey key) {
    RegexLimits.checkLength(key.pattern().length());
    boolean hasOption = key.pattern().startsWith(IGNORE_CASE_OPTION);
    int flags = Pattern.DOTALL | (key.ignoresCase() || hasOption ? Pattern.CASE_INSENSITIVE : 0);
    String pattern =
        translateEscapes(key.pattern().substring(hasOption ? IGNORE_CASE_OPTION.length() : 0));
    try {
      RegexParser.Tree tree = RegexParser.parsePattern(pattern, flags);
      return new RegexMatcher.Compiled(
          Pattern.compile(pattern, flags | Pattern.LONGEST_MATCH), tree.root(), tree.size());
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
    int bracketEnd = 0;
    for (int index = 0; index < pattern.length(); index++) {
      Checkpoints.passCheckpoint();
      if (index >= bracketEnd) {
        bracketEnd = RegexParser.findBracketEnd(pattern, index);
      } else if (pattern.startsWith("[.", index) || pattern.startsWith("[=", index)) {
        throw new SqlException(
            SqlState.FEATURE_NOT_SUPPORTED,
            "a collating element in regular expression \"%s\" is not supported".formatted(pattern));
      }
      if (pattern.startsWith("\\s", index) || pattern.startsWith("\\S", index)) {
        // RE2's own class lacks the vertical tab.
        String name = pattern.charAt(++index) == 's' ? "[:space:]" : "[:^space:]";
        output.append(index < bracketEnd ? name : "[" + name + "]");
        continue;
      }
      output.append(pattern.charAt(index));
      if (pattern.charAt(index) == '\\' && index + 1 < pattern.length()) {
        char escaped = pattern.charAt(++index);
        output.append(
            switch (escaped) {
              case 'y' -> "b";
              case 'Y' -> "B";
              case 'Z' -> "z";
              case 'b' -> "010";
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
