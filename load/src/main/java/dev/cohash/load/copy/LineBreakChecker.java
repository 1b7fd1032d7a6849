package dev.cohash.load.copy;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;

/**
 * Refuses input in which some records end with a carriage return alone and others with a line feed.
 * One of the two is then part of a value, and would split its row.
 */
final class LineBreakChecker {
  private static final int NONE = 0;

  private int expectedBreak = NONE;

  /** The last character before the next record, and the line that it ends. */
  private int lastBreak = NONE;

  private long lastLineNumber;

  /** Notes a line break outside quotes. */
  void recordBreak(int character, long lineNumber) {
    lastBreak = character;
    lastLineNumber = lineNumber;
  }

  /** To be called for each record that is not empty, and at the end of the input. */
  void checkLastBreak() {
    if (expectedBreak == NONE) {
      expectedBreak = lastBreak;
    } else if (lastBreak != expectedBreak) {
      throw new SqlException(
          SqlState.BAD_COPY_FILE_FORMAT,
          "line %d has an unquoted %s, but earlier lines end with a %s"
              .formatted(lastLineNumber, getName(lastBreak), getName(expectedBreak)),
          "Quote values that contain line breaks, or in the text format write them as \\r and \\n.");
    }
  }

  private static String getName(int lineBreak) {
    return lineBreak == '\r' ? "carriage return" : "line feed";
  }
}
