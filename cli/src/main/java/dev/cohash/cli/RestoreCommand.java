package dev.cohash.cli;

import dev.cohash.cli.client.ConnectionOptions;
import dev.cohash.cli.client.PathStatement;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "restore",
    description =
        "Restores a backup into a new cluster with the same partition count and any node count.")
final class RestoreCommand implements Callable<Integer> {
  @Spec private CommandSpec commandSpec;
  @Mixin private ConnectionOptions connectionOptions;

  @Option(
      names = "--from",
      required = true,
      paramLabel = "PATH",
      description =
          "A backup directory, for its latest backup, or the .index file of an earlier one.")
  private Path path;

  @Override
  public Integer call() throws IOException, SQLException {
    PathStatement.runStatement(
        connectionOptions, "RESTORE FROM", path, commandSpec.commandLine().getOut());
    return 0;
  }
}
