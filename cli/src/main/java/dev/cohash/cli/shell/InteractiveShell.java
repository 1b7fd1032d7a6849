package dev.cohash.cli.shell;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.SQLException;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.jline.reader.Candidate;
import org.jline.reader.EOFError;
import org.jline.reader.EndOfFileException;
import org.jline.reader.LineReader;
import org.jline.reader.LineReaderBuilder;
import org.jline.reader.ParsedLine;
import org.jline.reader.UserInterruptException;
import org.jline.reader.impl.DefaultParser;
import org.jline.reader.impl.history.DefaultHistory;
import org.jline.terminal.Terminal;
import org.jline.terminal.TerminalBuilder;
import org.jspecify.annotations.Nullable;

/** The line editor: multi-line statements, history, completion and Ctrl-C. */
final class InteractiveShell {
  private static final String SECONDARY_PROMPT = "     .. ";
  private static final List<String> KEYWORDS =
      Splitter.on(' ')
          .splitToList(
              "SELECT DISTINCT FROM WHERE GROUP ORDER BY HAVING LIMIT JOIN LEFT USING UNION WITH"
                  + " BETWEEN EXISTS CASE WHEN THEN ELSE PARTITION FILTER INTERVAL EXPLAIN ANALYZE"
                  + " CREATE TABLE VIEW DROP INSERT INTO VALUES DELETE BEGIN COMMIT ROLLBACK SHOW RESET");

  /** Asks for another line until the statement ends, and splits words as SQL does. */
  private final class SqlLineParser extends DefaultParser {
    SqlLineParser() {
      setEscapeChars(null);
      setQuoteChars(new char[0]);
    }

    @Override
    public ParsedLine parse(String line, int cursor, ParseContext context) {
      if (context == ParseContext.ACCEPT_LINE && needsNextLine(line)) {
        throw new EOFError(-1, cursor, "the statement has no semicolon");
      }
      return super.parse(line, cursor, context);
    }

    @Override
    public boolean isDelimiterChar(CharSequence line, int position) {
      return " \t\n,()=<>+-*/;".indexOf(line.charAt(position)) >= 0;
    }
  }

  /** Also omits the line that continues such a statement after a backslash command. */
  private final class PasswordFreeHistory extends DefaultHistory {
    @Override
    protected boolean matchPatterns(@Nullable String ignoredPatterns, String line) {
      return (pendingText + line).toLowerCase(Locale.ROOT).contains("password");
    }
  }

  private final ShellSession session;
  private final Path historyFile;

  /** The start of a statement that a backslash command interrupted, with its line break. */
  private String pendingText = "";

  InteractiveShell(ShellSession session, Path historyFile) {
    this.session = session;
    this.historyFile = historyFile;
  }

  void runShell() throws IOException, SQLException {
    if (!Files.exists(historyFile)) {
      Files.createFile(
          historyFile,
          PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    }
    try (Terminal terminal = TerminalBuilder.builder().system(true).build()) {
      terminal.handle(Terminal.Signal.INT, _ -> session.cancelStatement());
      LineReader reader = createReader(terminal);
      reader.printAbove("Connected. Type \\? for help, and \\q to quit.");
      while (!session.hasQuit()) {
        try {
          runInput(reader, reader.readLine(pendingText.isEmpty() ? "cohash> " : SECONDARY_PROMPT));
        } catch (UserInterruptException _) {
          pendingText = "";
          continue;
        } catch (EndOfFileException _) {
          return;
        }
        if (session.isDisconnected()) {
          throw new IOException("the connection to the coordinator was lost");
        }
      }
    }
  }

  private boolean needsNextLine(String input) {
    ScriptSplitter.Statements statements = ScriptSplitter.splitScript(pendingText + input);
    return !statements.remainder().isEmpty() && !statements.isInterrupted();
  }

  private void runInput(LineReader reader, String input) throws IOException {
    ScriptSplitter.Statements statements = ScriptSplitter.splitScript(pendingText + input);
    pendingText = "";
    boolean succeeded = session.runStatements(statements.texts());
    if (statements.remainder().isEmpty()) {
      return;
    }
    if (succeeded && !session.hasQuit()) {
      pendingText = statements.remainder() + "\n";
    } else {
      reader.printAbove("The unfinished statement was discarded.");
    }
  }

  private LineReader createReader(Terminal terminal) {
    return LineReaderBuilder.builder()
        .terminal(terminal)
        .parser(new SqlLineParser())
        .completer((_, line, candidates) -> listCandidates(line.word()).forEach(candidates::add))
        .variable(LineReader.HISTORY_FILE, historyFile)
        .history(new PasswordFreeHistory())
        .variable(LineReader.SECONDARY_PROMPT_PATTERN, SECONDARY_PROMPT)
        .option(LineReader.Option.DISABLE_EVENT_EXPANSION, true)
        .option(LineReader.Option.COMPLETE_MATCHER_TYPO, false)
        .build();
  }

  /** Keywords take the case of {@code word}, and names its qualifier, such as "o.". */
  private Stream<Candidate> listCandidates(String word) {
    boolean lowerCase = word.equals(word.toLowerCase(Locale.ROOT));
    String qualifier = word.startsWith("cohash.") ? "" : word.substring(0, word.indexOf('.') + 1);
    return Stream.of(
            KEYWORDS.stream()
                .map(keyword -> lowerCase ? keyword.toLowerCase(Locale.ROOT) : keyword),
            session.listNames().stream().map(name -> qualifier + name))
        .flatMap(names -> names)
        .filter(name -> name.startsWith(word))
        .map(Candidate::new);
  }
}
