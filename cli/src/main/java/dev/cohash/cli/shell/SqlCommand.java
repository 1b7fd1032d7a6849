package dev.cohash.cli.shell;

import dev.cohash.cli.client.ConnectionOptions;
import dev.cohash.cli.client.TerminalText;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code sql} command. */
@Command(
    name = "sql",
    description = "Runs SQL interactively, or from -c, -f or standard input until the first error.")
public final class SqlCommand implements Callable<Integer> {
  static final class Script {
    @Option(
        names = {"-c", "--command"},
        paramLabel = "SQL",
        description = "Statements to run. -c and -f may be repeated, and run in order.")
    @Nullable String text;

    @Option(
        names = {"-f", "--file"},
        paramLabel = "FILE",
        description = "A file of statements to run.")
    @Nullable Path file;
  }

  @Spec private CommandSpec commandSpec;

  @Mixin private ConnectionOptions connection;

  @ArgGroup(multiplicity = "0..*")
  private List<Script> scripts = new ArrayList<>();

  @Option(
      names = "--format",
      paramLabel = "compact|full|csv|spreadsheet",
      description =
          "compact folds bounds into the values; the others keep every column. spreadsheet is csv in which no text is a formula.")
  private ResultPrinter.Format format = ResultPrinter.Format.COMPACT;

  @Option(
      names = "--history-file",
      paramLabel = "FILE",
      defaultValue = "${sys:user.home}/.cohash_history")
  private Path historyFile;

  @Override
  public Integer call() throws IOException, SQLException {
    ResultPrinter printer =
        new ResultPrinter(
            commandSpec.commandLine().getOut(), commandSpec.commandLine().getErr(), format);
    try (ShellSession session = new ShellSession(connection, printer)) {

      if (scripts.isEmpty() && TerminalText.isInteractive()) {
        new InteractiveShell(session, historyFile).runShell();
        var _ = session.checkTransactionEnded();
        return ExitCode.OK;
      }
      // Ctrl-C ends a script, and the server should not go on with its statement.
      Thread canceller = new Thread(session::cancelStatement);
      Runtime.getRuntime().addShutdownHook(canceller);
      for (String script : readScripts()) {
        if (!session.runScript(script)) {
          return ExitCode.SOFTWARE;
        }
      }
      return session.checkTransactionEnded() ? ExitCode.OK : ExitCode.SOFTWARE;
    }
  }

  private List<String> readScripts() throws IOException {
    if (scripts.isEmpty()) {
      try {
        return List.of(
            StandardCharsets.UTF_8
                .newDecoder()
                .decode(ByteBuffer.wrap(System.in.readAllBytes()))
                .toString());
      } catch (CharacterCodingException e) {
        throw new IOException("the standard input is not valid UTF-8", e);
      }
    }
    List<String> texts = new ArrayList<>();
    for (Script script : scripts) {
      texts.add(script.file == null ? String.valueOf(script.text) : Files.readString(script.file));
    }
    return List.copyOf(texts);
  }
}
