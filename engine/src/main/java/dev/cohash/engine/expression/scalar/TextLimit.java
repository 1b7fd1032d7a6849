package dev.cohash.engine.expression.scalar;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;

/** Bounds the text that one call computes for a batch, before any operator can charge it. */
public final class TextLimit {
  private static final long MAX_CHARACTER_COUNT =
      Math.min(Runtime.getRuntime().maxMemory() / 64, 1 << 28);

  private TextLimit() {}

  /** Fails with SQLSTATE 54000 if {@code characterCount} is past the limit. */
  public static void checkLength(long characterCount) {
    if (characterCount > MAX_CHARACTER_COUNT) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a function returns at least %d characters for one batch of rows; the limit is %d"
              .formatted(characterCount, MAX_CHARACTER_COUNT));
    }
  }
}
