package dev.cohash.cli.shell;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Cuts a script into SQL statements, which end at a semicolon, and one-line backslash commands. */
final class ScriptSplitter {
  /** A quoted token that is not closed extends to the end of the script. */
  private static final Pattern TOKEN =
      Pattern.compile(
          "(?<space>[\\s\\uFEFF]++|--[^\\r\\n]*+)|(?<command>\\\\[^\\r\\n]*+)"
              + "|[eE]'(?:[^'\\\\]++|\\\\.|'')*+'?|'[^']*+'?|\"[^\"]*+\"?"
              + "|(?<tag>\\$(?:[\\p{L}_][\\p{L}\\w]*+)?\\$).*?(?:\\k<tag>|\\z)"
              + "|[\\p{L}\\w][\\p{L}\\w$]*+|/\\*|.",
          Pattern.DOTALL);

  private static final Pattern COMMENT_DELIMITER = Pattern.compile("/\\*|\\*/");

  /**
   * @param texts the complete statements and the commands. A command inside a statement precedes
   *     it, as in psql.
   * @param remainder the last statement if it lacks its semicolon; otherwise empty
   * @param isInterrupted whether a command was cut out of {@code remainder}
   */
  record Statements(List<String> texts, String remainder, boolean isInterrupted) {}

  private ScriptSplitter() {}

  static Statements splitScript(String script) {
    List<String> texts = new ArrayList<>();
    StringBuilder statement = new StringBuilder();
    boolean isInterrupted = false;
    Matcher token = TOKEN.matcher(script);
    for (int position = 0; token.find(position); ) {
      position = token.end();
      boolean isBlank = token.group("space") != null;
      if (token.group().equals("/*")) {
        position = findCommentEnd(script, position);
        isBlank = position >= 0;
        position = isBlank ? position : script.length();
      }
      if (token.group("command") != null) {
        texts.add(token.group().strip());
        isInterrupted = !statement.isEmpty();
      } else if (token.group().equals(";")) {
        if (!statement.isEmpty()) {
          texts.add(statement.toString());
        }
        statement.setLength(0);
        isInterrupted = false;
      } else if (!isBlank || !statement.isEmpty()) {
        statement.append(script, token.start(), position);
      }
    }
    return new Statements(texts, statement.toString(), isInterrupted);
  }

  /** Comments nest. Returns -1 if this one is not closed. */
  private static int findCommentEnd(String script, int start) {
    Matcher delimiter = COMMENT_DELIMITER.matcher(script).region(start, script.length());
    for (int depth = 1; delimiter.find(); ) {
      depth += delimiter.group().equals("/*") ? 1 : -1;
      if (depth == 0) {
        return delimiter.end();
      }
    }
    return -1;
  }
}
