package dev.cohash.cli.shell;

import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Keeps data from acting in a spreadsheet, by the same rule as the console's {@code csv.js}. */
final class SpreadsheetText {
  /** Spreadsheets need it to read a file as UTF-8. */
  static final char BYTE_ORDER_MARK = '\uFEFF';

  private static final Pattern NUMBER = Pattern.compile("-?\\d+(\\.\\d+)?(e[+-]?\\d+)?");
  private static final Pattern FORMULA_START =
      Pattern.compile("[\\t\\r\\n]|[\\s\\p{Z}\\uFEFF]*[=+\\-@＝＋－＠]");

  private SpreadsheetText() {}

  /** After an apostrophe, a spreadsheet shows the text and does not evaluate it. */
  static @Nullable String escapeFormula(@Nullable String text) {
    return text != null
            && FORMULA_START.matcher(text).lookingAt()
            && !NUMBER.matcher(text).matches()
        ? "'" + text
        : text;
  }
}
