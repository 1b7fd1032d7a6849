package dev.cohash.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.cohash.cli.client.LocalPaths;
import dev.cohash.cli.client.TerminalText;
import dev.cohash.cli.load.LoadCommand;
import dev.cohash.cli.shell.SqlCommand;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.memory.OutOfMemoryHandler;
import dev.cohash.demo.GenerateCommand;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.ServiceLoader;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;

/** The {@code cohash} command. */
@Command(
    name = "cohash",
    description = "A distributed analytics warehouse that answers on time, with honest bounds.",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    sortOptions = false,
    scope = ScopeType.INHERIT)
public final class Main {
  private static final List<Class<?>> SUBCOMMANDS =
      List.of(
          DemoCommand.class,
          ClusterCommand.class,
          CoordinatorCommand.class,
          NodeCommand.class,
          CredentialsCommand.class,
          SqlCommand.class,
          LoadCommand.class,
          BackupCommand.class,
          RestoreCommand.class,
          GenerateCommand.class);

  private Main() {}

  public static void main(String[] arguments) {
    if (Stream.of(arguments).anyMatch(argument -> argument.contains("\uFFFD"))) {
      System.err.println(
          "cohash: an argument is not valid UTF-8, or the locale C.UTF-8 is not installed");
      System.exit(CommandLine.ExitCode.USAGE);
    }
    // Reflecting on the other subcommands would cost every node CPU time and memory.
    List<Class<?>> named =
        SUBCOMMANDS.stream()
            .filter(
                type ->
                    arguments.length > 0
                        && type.getAnnotation(Command.class).name().equals(arguments[0]))
            .toList();
    if (named.contains(CoordinatorCommand.class) || named.contains(NodeCommand.class)) {
      OutOfMemoryHandler.installHandler();
    }
    CommandLine commandLine = named.isEmpty() ? createCommandLine() : createCommandLine(named);
    commandLine.setOut(openStandardOutput());
    int exitCode = commandLine.execute(arguments);
    commandLine.getOut().flush();
    System.exit(exitCode);
  }

  /** Unlike picocli's writer, this one reports the stream's errors in {@code checkError}. */
  private static PrintWriter openStandardOutput() {
    return new PrintWriter(System.out, true, UTF_8);
  }

  public static CommandLine createCommandLine() {
    return createCommandLine(
        Stream.<Class<?>>concat(
                SUBCOMMANDS.stream(),
                ServiceLoader.load(Subcommand.class).stream().map(ServiceLoader.Provider::type))
            .toList());
  }

  private static CommandLine createCommandLine(List<Class<?>> subcommands) {
    CommandLine commandLine = new CommandLine(new Main());
    commandLine
        .getCommandSpec()
        .version("Cohash " + Main.class.getPackage().getImplementationVersion());
    subcommands.forEach(commandLine::addSubcommand);
    return commandLine
        .registerConverter(Path.class, Main::convertPath)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setExpandAtFiles(false)
        .setExecutionExceptionHandler(Main::reportFailure);
  }

  private static Path convertPath(String text) {
    try {
      return LocalPaths.parsePath(text);
    } catch (IllegalArgumentException e) {
      throw new CommandLine.TypeConversionException(e.getMessage());
    }
  }

  /** Prints an expected failure as a message, and leaves a defect its stack trace. */
  private static int reportFailure(
      Exception failure, CommandLine commandLine, CommandLine.ParseResult parseResult)
      throws Exception {
    String message =
        switch (failure) {
          case FileSystemException _ -> failure.toString();
          case SqlException error -> TerminalText.formatError(error);
          case IOException _, UncheckedIOException _, SQLException _, IllegalArgumentException _ ->
              failure.getMessage();
          default -> throw failure;
        };
    commandLine.getErr().println("cohash: " + message);
    return CommandLine.ExitCode.SOFTWARE;
  }
}
