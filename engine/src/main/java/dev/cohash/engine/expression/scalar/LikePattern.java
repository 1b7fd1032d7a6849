package dev.cohash.engine.expression.scalar;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import java.util.Arrays;

/** A LIKE pattern that matches UTF-8 bytes, without decoding them. */
public final class LikePattern {
  public static final String DEFAULT_ESCAPE = "\\";

  /** Tokens are these two values or a byte. */
  private static final int ANY_CHARACTER = 256;

  private static final int ANY_SEQUENCE = 257;

  private final int[] tokens;

  public LikePattern(String pattern, String escape) {
    int escapeCodePoint = getEscapeCodePoint(escape);
    int[] parsed = new int[pattern.getBytes(UTF_8).length];
    int tokenCount = 0;
    boolean isEscaped = false;
    for (int codePoint : pattern.codePoints().toArray()) {
      if (!isEscaped && codePoint == escapeCodePoint) {
        isEscaped = true;
      } else if (!isEscaped && (codePoint == '%' || codePoint == '_')) {
        parsed[tokenCount++] = codePoint == '%' ? ANY_SEQUENCE : ANY_CHARACTER;
      } else {
        isEscaped = false;
        for (byte unit : Character.toString(codePoint).getBytes(UTF_8)) {
          parsed[tokenCount++] = unit;
        }
      }
    }
    if (isEscaped) {
      throw new SqlException(
          SqlState.INVALID_ESCAPE_SEQUENCE,
          "LIKE pattern \"%s\" must not end with the escape character".formatted(pattern));
    }
    tokens = Arrays.copyOf(parsed, tokenCount);
  }

  /** Returns the only code point of {@code escape}, or -1 if it is empty. */
  static int getEscapeCodePoint(String escape) {
    if (escape.codePointCount(0, escape.length()) > 1) {
      throw new SqlException(
          SqlState.INVALID_ESCAPE_SEQUENCE,
          "escape string \"%s\" must be empty or one character".formatted(escape));
    }
    return escape.isEmpty() ? -1 : escape.codePointAt(0);
  }

  /** Matches {@code bytes[start, end)}. A mismatch needs to retry only the most recent %. */
  public boolean matchesBytes(byte[] bytes, int start, int end) {
    int index = start;
    int tokenIndex = 0;
    int retryTokenIndex = -1;
    int retryIndex = start;
    while (index < end) {
      int token = tokenIndex < tokens.length ? tokens[tokenIndex] : Integer.MIN_VALUE;
      tokenIndex++;
      if (token == bytes[index]) {
        index++;
      } else if (token == ANY_CHARACTER) {
        index = skipCharacter(bytes, index, end);
      } else if (token == ANY_SEQUENCE) {
        if (tokenIndex == tokens.length) {
          return true;
        }
        retryTokenIndex = tokenIndex;
        retryIndex = index;
      } else if (retryTokenIndex < 0) {
        return false;
      } else {
        tokenIndex = retryTokenIndex;
        retryIndex = findCandidate(bytes, skipCharacter(bytes, retryIndex, end), end, tokenIndex);
        index = retryIndex;
      }
    }
    while (tokenIndex < tokens.length && tokens[tokenIndex] == ANY_SEQUENCE) {
      tokenIndex++;
    }
    return tokenIndex == tokens.length;
  }

  /**
   * Skips to where the literal at {@code tokenIndex} may start. Two bytes rarely match by chance.
   */
  private int findCandidate(byte[] bytes, int start, int end, int tokenIndex) {
    int first = tokens[tokenIndex];
    int second = tokenIndex + 1 < tokens.length ? tokens[tokenIndex + 1] : ANY_CHARACTER;
    int secondMask = second < ANY_CHARACTER ? -1 : 0;
    int index = start;
    while (first < ANY_CHARACTER
        && index < end - 1
        && ((bytes[index] ^ first) | ((bytes[index + 1] ^ second) & secondMask)) != 0) {
      index++;
    }
    return index;
  }

  private static int skipCharacter(byte[] bytes, int index, int end) {
    int next = index + 1;
    while (next < end && (bytes[next] & 0xC0) == 0x80) {
      next++;
    }
    return next;
  }
}
