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
          "(?<space>[\\s\\uFEFF]++|--[^\\n]*+)|(?<command>\\\\[^\\n]*+)"
              + "|[eE]'(?:[^'\\\\]++|\\\\.|'')*+'?|'[^']*+'?|\"[^\"]*+\"?"
              + "|(?<tag>\\$(?:[\\p{L}_][\\p{L}\\w]*+)?\\$).*?(?:\\k<tag>|\\z)"
              + "|[\\p{L}\\w][\\p{L}\\w$]*+|/\\*|.",
          Pattern.DOTALL);

  private static final Pattern COMMENT_DELIMITER = Pattern.compile("/\\*|\\*/");

  /**
   * @param complete false if the last statement lacks its semicolon
   */
  record Statements(List<String> texts, boolean complete) {}

  private ScriptSplitter() {}

  static Statements splitScript(String script) {
    List<String> texts = new ArrayList<>();
    int statementStart = -1;
    Matcher token = TOKEN.matcher(script);
    for (int position = 0; token.find(position); ) {
      position = token.end();
      if (token.group().equals("/*")) {
        position = findCommentEnd(script, position);
        if (position < 0) {
          statementStart = statementStart < 0 ? token.start() : statementStart;
          break;
        }
      } else if (token.group().equals(";") || token.group("command") != null) {
        if (statementStart >= 0) {
          texts.add(script.substring(statementStart, token.start()));
        }
        if (token.group("command") != null) {
          texts.add(token.group().strip());
        }
        statementStart = -1;
      } else if (token.group("space") == null && statementStart < 0) {
        statementStart = token.start();
      }
    }
    if (statementStart >= 0) {
      texts.add(script.substring(statementStart));
    }
    return new Statements(texts, statementStart < 0);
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
