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
  private static final List<String> KEYWORDS =
      Splitter.on(' ')
          .splitToList(
              "SELECT DISTINCT FROM WHERE GROUP ORDER BY HAVING LIMIT JOIN LEFT USING UNION WITH"
                  + " BETWEEN EXISTS CASE WHEN THEN ELSE PARTITION FILTER INTERVAL EXPLAIN ANALYZE"
                  + " CREATE TABLE VIEW DROP INSERT INTO VALUES DELETE BEGIN COMMIT ROLLBACK SHOW RESET");

  /** Asks for another line until the statement ends, and splits words as SQL does. */
  private static final class SqlLineParser extends DefaultParser {
    SqlLineParser() {
      setEscapeChars(null);
      setQuoteChars(new char[0]);
    }

    @Override
    public ParsedLine parse(String line, int cursor, ParseContext context) {
      if (context == ParseContext.ACCEPT_LINE && !ScriptSplitter.splitScript(line).complete()) {
        throw new EOFError(-1, cursor, "the statement has no semicolon");
      }
      return super.parse(line, cursor, context);
    }

    @Override
    public boolean isDelimiterChar(CharSequence line, int position) {
      return " \t\n,()=<>+-*/;".indexOf(line.charAt(position)) >= 0;
    }
  }

  private static final class PasswordFreeHistory extends DefaultHistory {
    @Override
    protected boolean matchPatterns(@Nullable String ignoredPatterns, String line) {
      return line.toLowerCase(Locale.ROOT).contains("password");
    }
  }

  private final ShellSession session;
  private final Path historyFile;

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
          session.runScript(reader.readLine("cohash> "));
        } catch (UserInterruptException _) {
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

  private LineReader createReader(Terminal terminal) {
    return LineReaderBuilder.builder()
        .terminal(terminal)
        .parser(new SqlLineParser())
        .completer((_, line, candidates) -> listCandidates(line.word()).forEach(candidates::add))
        .variable(LineReader.HISTORY_FILE, historyFile)
        .history(new PasswordFreeHistory())
        .variable(LineReader.SECONDARY_PROMPT_PATTERN, "     .. ")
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
