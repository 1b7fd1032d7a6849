package dev.cohash.engine.expression.scalar;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** Refuses the patterns that RE2 would take too long to compile, since that cannot be stopped. */
final class RegexLimits {
  /** About the instructions of the automaton, in which each bounded repetition is expanded. */
  private static final int MAX_SIZE = 100_000;

  /** RE2 takes quadratic time for a run of literal characters. */
  private static final int MAX_SEQUENCE_LENGTH = 4_000;

  /** RE2 folds the case of a range one code point at a time. This many count as one instruction. */
  private static final int FOLDED_COUNT_PER_INSTRUCTION = 256;

  /** RE2 folds only the code points between these two, and none of a range that has them all. */
  private static final int MIN_FOLDED = 'A';

  private static final int MAX_FOLDED = 0x1044F;

  /** RE2/J 1.8 never finishes folding these variants of Cyrillic letters. */
  private static final int MIN_UNFOLDABLE = 0x1C80;

  private static final int MAX_UNFOLDABLE = 0x1C88;

  private static final Pattern CODE_POINT =
      Pattern.compile(
          "\\\\(?:x\\{0*(?<long>\\p{XDigit}{1,6})}|x(?<short>\\p{XDigit}{2})|(?<octal>[0-7]{1,3})|.)|.",
          Pattern.DOTALL);

  private RegexLimits() {}

  static void checkLength(int length) {
    if (length > MAX_SIZE) {
      throw createComplexityError("it has more than %d characters".formatted(MAX_SIZE));
    }
  }

  static void checkSize(long size) {
    if (size > MAX_SIZE) {
      throw createComplexityError(
          "it has more than %d elements when its repetitions are expanded".formatted(MAX_SIZE));
    }
  }

  static void checkSequenceLength(int length) {
    if (length > MAX_SEQUENCE_LENGTH) {
      throw createComplexityError(
          "an alternative has more than %d elements".formatted(MAX_SEQUENCE_LENGTH));
    }
  }

  static SqlException createComplexityError(String reason) {
    return new SqlException(
        SqlState.PROGRAM_LIMIT_EXCEEDED,
        "regular expression is too complex: " + reason,
        "Use smaller bounds, or split the pattern.");
  }

  /**
   * Returns the size to count for ignoring the case of {@code atom}, which is a character or a
   * bracket expression. Takes every hyphen between two characters for a range.
   */
  static long measureFolding(String atom) {
    int[] codePoints =
        CODE_POINT.matcher(atom).results().mapToInt(RegexLimits::decodeCodePoint).toArray();
    long foldedCount = 0;
    for (int index = 0; index < codePoints.length; index++) {
      foldedCount += countFolded(codePoints[index], codePoints[index]);
      if (codePoints[index] == '-' && index > 1 && index + 2 < codePoints.length) {
        foldedCount += countFolded(codePoints[index - 1], codePoints[index + 1]);
      }
    }
    return foldedCount / FOLDED_COUNT_PER_INSTRUCTION;
  }

  private static int countFolded(int low, int high) {
    if (low <= MIN_FOLDED && high >= MAX_FOLDED) {
      return 0;
    }
    if (low <= MAX_UNFOLDABLE && high >= MIN_UNFOLDABLE) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "a regular expression that ignores case cannot include U+%X to U+%X"
              .formatted(MIN_UNFOLDABLE, MAX_UNFOLDABLE),
          "Match the case, leave these characters out of the range, or use [^[:ascii:]].");
    }
    return Math.max(0, Math.min(high, MAX_FOLDED) - low + 1);
  }

  private static int decodeCodePoint(MatchResult token) {
    String hexDigits = token.group("long") != null ? token.group("long") : token.group("short");
    if (hexDigits != null) {
      return Integer.parseInt(hexDigits, 16);
    }
    return token.group("octal") != null
        ? Integer.parseInt(token.group("octal"), 8)
        : token.group().codePointBefore(token.group().length());
  }
}
