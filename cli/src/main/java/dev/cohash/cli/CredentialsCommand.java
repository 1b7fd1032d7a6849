package dev.cohash.cli;

import dev.cohash.launcher.CredentialsGenerator;
import dev.cohash.rpc.Credentials;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "credentials",
    description = "Creates the keys and the admin password for a cluster on several machines.")
final class CredentialsCommand implements Callable<Integer> {
  @Spec private CommandSpec commandSpec;

  @Option(
      names = "--directory",
      required = true,
      paramLabel = "DIRECTORY",
      description = "Files that exist there are kept.")
  private Path directory;

  @Option(
      names = "--hosts",
      required = true,
      split = ",",
      paramLabel = "HOST",
      description = "The names or addresses by which clients reach the coordinators.")
  private List<String> hosts;

  @Override
  public Integer call() throws IOException {
    CredentialsGenerator.createCredentials(new Credentials(directory.toAbsolutePath()), hosts);
    commandSpec
        .commandLine()
        .getOut()
        .printf(
            "From %s, copy%n  to coordinators: every file%n  to data nodes:   cluster.crt and cluster.key%n  to clients:      server.crt, as their sslrootcert%n",
            directory);
    return 0;
  }
}
