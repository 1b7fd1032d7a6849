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

@Command(name = "backup", description = "Backs up a running cluster at one load version.")
final class BackupCommand implements Callable<Integer> {
  @Spec private CommandSpec commandSpec;
  @Mixin private ConnectionOptions connectionOptions;

  @Option(
      names = "--to",
      required = true,
      paramLabel = "DIRECTORY",
      description =
          "A directory that the nodes and coordinators share. What its latest backup has is not written again.")
  private Path path;

  @Override
  public Integer call() throws IOException, SQLException {
    PathStatement.runStatement(
        connectionOptions, "BACKUP TO", path, commandSpec.commandLine().getOut());
    return 0;
  }
}
