package dev.cohash.system.command;

import dev.cohash.cli.Main;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** The outcome of a {@code cohash} command. */
public record CommandResult(int exitCode, String output, String errorOutput) {
  /** Runs the command in this JVM. */
  public static CommandResult runCommand(String commandName, String url, Object... arguments) {
    StringWriter output = new StringWriter();
    StringWriter errorOutput = new StringWriter();
    int exitCode =
        Main.createCommandLine()
            .setOut(new PrintWriter(output, true))
            .setErr(new PrintWriter(errorOutput, true))
            .execute(
                Stream.concat(Stream.of(commandName, "--url=" + url), Stream.of(arguments))
                    .map(String::valueOf)
                    .toArray(String[]::new));
    return new CommandResult(exitCode, output.toString(), errorOutput.toString());
  }

  /** Returns the words that run the command in a JVM of its own. */
  static List<String> createCommandLine(String maxHeapSize, Object... arguments) {
    return Stream.concat(
            Stream.of(
                Path.of(System.getProperty("java.home"), "bin", "java"),
                "--enable-native-access=ALL-UNNAMED",
                "-Xmx" + maxHeapSize,
                "-XX:+ExitOnOutOfMemoryError",
                "--class-path=" + System.getProperty("java.class.path"),
                Main.class.getName()),
            Stream.of(arguments))
        .map(String::valueOf)
        .toList();
  }
}
