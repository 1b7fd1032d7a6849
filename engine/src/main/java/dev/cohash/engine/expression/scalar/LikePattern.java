package dev.cohash.engine.expression.scalar;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Ints;
import dev.cohash.common.Checkpoints;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** A LIKE pattern that matches UTF-8 bytes, without decoding them. */
public final class LikePattern {
  public static final String DEFAULT_ESCAPE = "\\";

  /** Tokens are these two values or a byte. */
  private static final int ANY_CHARACTER = 256;

  private static final int ANY_SEQUENCE = 257;

  /** A partial match that is longer passes a checkpoint before it is repeated. */
  private static final int MAX_UNCHECKED_BYTES = 16;

  private static final long LOW_BITS = 0x0101_0101_0101_0101L;
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private final int[] tokens;

  /** By token: the number of consecutive bytes that start there. */
  private final int[] literalLengths;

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
    literalLengths = new int[tokenCount + 1];
    for (int index = tokenCount - 1; index >= 0; index--) {
      literalLengths[index] = tokens[index] < ANY_CHARACTER ? literalLengths[index + 1] + 1 : 0;
    }
  }

  /**
   * Returns the equivalent of {@code pattern} that uses {@link #DEFAULT_ESCAPE} for {@code escape}.
   */
  static String convertToDefaultEscape(String pattern, String escape) {
    int escapeCodePoint = getEscapeCodePoint(escape);
    StringBuilder result = new StringBuilder();
    boolean isEscaped = false;
    for (int codePoint : pattern.codePoints().toArray()) {
      if (!isEscaped && (codePoint == escapeCodePoint || codePoint == DEFAULT_ESCAPE.charAt(0))) {
        result.append(DEFAULT_ESCAPE);
      }
      isEscaped = !isEscaped && codePoint == escapeCodePoint;
      if (!isEscaped) {
        result.appendCodePoint(codePoint);
      }
    }
    return result.toString();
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

  /** Returns whether every match starts with a literal, so that most values fail at once. */
  public boolean hasLiteralPrefix() {
    return literalLengths[0] > 0;
  }

  /** Returns up to {@code maxLength} consecutive bytes that every match contains. */
  public byte[] findRequiredBytes(int maxLength) {
    int start = Ints.indexOf(literalLengths, Ints.max(literalLengths));
    byte[] bytes = new byte[Math.min(maxLength, literalLengths[start])];
    for (int index = 0; index < bytes.length; index++) {
      bytes[index] = (byte) tokens[start + index];
    }
    return bytes;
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
        retryIndex = findCandidate(bytes, index, end, tokenIndex);
        index = retryIndex;
      } else if (retryTokenIndex < 0) {
        return false;
      } else {
        if (index - retryIndex > MAX_UNCHECKED_BYTES) {
          Checkpoints.passCheckpoint();
        }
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
   * Skips to where the literal at {@code tokenIndex} may start. Compares its first, middle and last
   * byte at eight positions at a time.
   */
  private int findCandidate(byte[] bytes, int start, int end, int tokenIndex) {
    int last = literalLengths[tokenIndex] - 1;
    if (last < 0) {
      return start;
    }
    int middle = last / 2;
    long firstBytes = (tokens[tokenIndex] & 0xFF) * LOW_BITS;
    long middleBytes = (tokens[tokenIndex + middle] & 0xFF) * LOW_BITS;
    long lastBytes = (tokens[tokenIndex + last] & 0xFF) * LOW_BITS;
    for (int index = start; index < end - last; index += Long.BYTES) {
      if (index + last > bytes.length - Long.BYTES) {
        return index;
      }
      long differences =
          ((long) LONGS.get(bytes, index) ^ firstBytes)
              | ((long) LONGS.get(bytes, index + middle) ^ middleBytes)
              | ((long) LONGS.get(bytes, index + last) ^ lastBytes);
      long zeroBytes = (differences - LOW_BITS) & ~differences & (LOW_BITS << 7);
      if (zeroBytes != 0) {
        return Math.min(end, index + Long.numberOfTrailingZeros(zeroBytes) / Byte.SIZE);
      }
    }
    return end;
  }

  /** Returns the start of the character after the one at {@code index}. */
  public static int skipCharacter(byte[] bytes, int index, int end) {
    int next = index + 1;
    while (next < end && (bytes[next] & 0xC0) == 0x80) {
      next++;
    }
    return next;
  }
}
