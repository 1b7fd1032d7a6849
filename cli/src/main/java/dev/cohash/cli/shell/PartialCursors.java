package dev.cohash.cli.shell;

import dev.cohash.console.render.Label;
import dev.cohash.sql.parser.ScriptParser;
import dev.cohash.sql.statement.Statement;
import dev.cohash.sql.syntax.Command;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The cursors of a session that may lack rows. The server sends a label only for DECLARE. */
final class PartialCursors {
  private static final Pattern CURSOR_STATEMENT = Pattern.compile("(?i)(declare|fetch)\\b");

  private final Map<String, Label> labelsByName = new HashMap<>();

  static boolean isCursorStatement(String sql) {
    return CURSOR_STATEMENT.matcher(sql).lookingAt();
  }

  /**
   * Records a DECLARE or FETCH that has succeeded.
   *
   * @param partialLabel the statement's label, if its result may lack rows
   * @return the label of the cursor that {@code sql} fetches from, if that may lack rows
   */
  @Nullable Label recordStatement(String sql, @Nullable Label partialLabel) {
    if (partialLabel == null && labelsByName.isEmpty()) {
      return null;
    }
    Command command = ScriptParser.parseScript(sql).getFirst().command();
    if (command instanceof Command.DeclareCursor cursor) {
      labelsByName.compute(cursor.name(), (_, _) -> partialLabel);
    }
    return command instanceof Command.Utility(Statement.FetchRows fetch)
        ? labelsByName.get(fetch.cursorName())
        : null;
  }
}
