package dev.cohash.cli.client;

import dev.cohash.common.error.SqlException;
import java.io.Console;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Prepares text for a terminal, on which data must not act. */
public final class TerminalText {
  private static final Pattern CONTROL_CHARACTER =
      Pattern.compile("[\\p{Cc}\\u202A-\\u202E\\u2066-\\u2069]");

  private TerminalText() {}

  /** Returns whether standard input and output are a terminal. */
  @SuppressWarnings("SystemConsoleNull") // JDK 25 returns null again without a terminal.
  public static boolean isInteractive() {
    Console console = System.console();
    return console != null && console.isTerminal();
  }

  /** Writes control characters, line breaks included, as escape sequences. */
  public static String escapeText(String text) {
    return CONTROL_CHARACTER
        .matcher(text)
        .replaceAll(match -> Matcher.quoteReplacement(escapeCharacter(match.group().charAt(0))));
  }

  /** As {@link #escapeText}, but keeps line breaks. */
  public static String escapeLines(String text) {
    return String.join("\n", text.lines().map(TerminalText::escapeText).toList());
  }

  public static String formatError(SqlException error) {
    return error.getMessage() + (error.getHint() == null ? "" : "\n  Hint: " + error.getHint());
  }

  private static String escapeCharacter(char character) {
    return switch (character) {
      case '\n' -> "\\n";
      case '\r' -> "\\r";
      case '\t' -> "\\t";
      default -> "\\u%04X".formatted((int) character);
    };
  }
}
