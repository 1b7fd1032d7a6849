package dev.cohash.system.sql;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.cohash.launcher.FreePorts;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** A temporary PostgreSQL server with the C locale, from the programs that pg_config locates. */
public final class PostgresServer implements AutoCloseable {
  private static final boolean IS_ROOT = System.getProperty("user.name").equals("root");

  private final Path programDirectory;
  private final Path directory;
  private final int port;

  public PostgresServer() throws IOException {
    programDirectory =
        findProgramDirectory().orElseThrow(() -> new IOException("pg_config locates no initdb"));
    directory = Files.createTempDirectory("cohash-postgres");
    port = new FreePorts().choosePort(null);
    if (IS_ROOT) {
      runCommand(List.of("chown", "postgres", directory.toString()));
    }
    runProgram("initdb", "-U", "postgres", "-A", "trust", "-E", "UTF8", "--locale=C", "--no-sync");
    runProgram(
        "pg_ctl",
        "-l",
        directory.resolve("log").toString(),
        "-o",
        "-F -c TimeZone=UTC -h 127.0.0.1 -p %d -k %s".formatted(port, directory),
        "start");
  }

  static boolean isInstalled() {
    return findProgramDirectory().isPresent();
  }

  public String getSqlUrl() {
    return "postgresql://postgres@127.0.0.1:%d/postgres".formatted(port);
  }

  Connection openConnection() throws SQLException {
    return DriverManager.getConnection(
        "jdbc:postgresql://127.0.0.1:%d/postgres?user=postgres".formatted(port));
  }

  @Override
  public void close() throws IOException {
    runProgram("pg_ctl", "-m", "immediate", "stop");
    MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
  }

  private static Optional<Path> findProgramDirectory() {
    try {
      return Optional.of(Path.of(runCommand(List.of("pg_config", "--bindir")).strip()))
          .filter(found -> Files.isExecutable(found.resolve("initdb")));
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  private void runProgram(String name, String... arguments) throws IOException {
    // PostgreSQL refuses to run as root.
    List<String> command =
        new ArrayList<>(IS_ROOT ? List.of("runuser", "-u", "postgres", "--") : List.of());
    command.addAll(List.of(programDirectory.resolve(name).toString(), "-D", directory.toString()));
    command.addAll(List.of(arguments));
    runCommand(command);
  }

  @CanIgnoreReturnValue
  private static String runCommand(List<String> command) throws IOException {
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    if (process.onExit().join().exitValue() != 0) {
      throw new IOException(command + " failed: " + output);
    }
    return output;
  }
}
