package dev.cohash.cli;

import static com.google.common.base.Preconditions.checkState;

import dev.cohash.launcher.ClusterStatus;
import dev.cohash.launcher.CredentialsGenerator;
import dev.cohash.launcher.FreePorts;
import dev.cohash.rpc.Credentials;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * The training run from which {@code bin/create-aot-cache} records the JVM's ahead-of-time cache.
 * One JVM runs a coordinator, two nodes and the client commands on loopback, so that one cache
 * serves them all. The servers' own warm-up supplies the queries.
 */
public final class AotTraining {
  private static final Duration TIMEOUT = Duration.ofMinutes(5);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final int NODE_COUNT = 2;

  private final Path directory;
  private final Credentials credentials;
  private final FreePorts ports = new FreePorts();
  private final int rpcPort;

  private AotTraining(Path directory) throws IOException {
    this.directory = directory;
    credentials = new Credentials(directory.resolve("credentials"));
    rpcPort = ports.choosePort(null);
  }

  /** Keeps its files in the empty directory {@code arguments[0]}, which the caller deletes. */
  public static void main(String[] arguments) throws IOException, InterruptedException {
    // The servers have no shutdown sequence, so every outcome must end the process.
    Thread.setDefaultUncaughtExceptionHandler((_, failure) -> abortTraining(failure.toString()));
    CompletableFuture.delayedExecutor(TIMEOUT.toSeconds(), TimeUnit.SECONDS)
        .execute(() -> abortTraining("timed out after %d s".formatted(TIMEOUT.toSeconds())));
    AotTraining training = new AotTraining(Path.of(arguments[0]));
    training.runClients(training.startCluster());
    System.exit(0);
  }

  private static void abortTraining(String reason) {
    System.err.println("cohash: the training run failed: " + reason);
    Runtime.getRuntime().halt(1);
  }

  /** Returns the SQL URL once every partition is replicated. */
  private String startCluster() throws IOException, InterruptedException {
    CredentialsGenerator.createCredentials(credentials, List.of());
    Path passwordFile = CredentialsGenerator.getPasswordFile(credentials);
    int sqlPort = ports.choosePort(null);
    startServer(
        "coordinator",
        0,
        "--sql-port=" + sqlPort,
        "--http-port=0",
        "--admin-password-file=" + passwordFile,
        "--nodes=" + NODE_COUNT,
        "--partitions=8");
    for (int nodeId = 0; nodeId < NODE_COUNT; nodeId++) {
      startServer("node", nodeId);
    }
    String sqlUrl =
        "postgresql://admin:%s@127.0.0.1:%d/cohash"
            .formatted(Files.readString(passwordFile).strip(), sqlPort);
    while (!isReplicated(sqlUrl)) {
      Thread.sleep(POLL_INTERVAL);
    }
    return sqlUrl;
  }

  private void startServer(String role, int id, String... options) {
    Stream<String> commonArguments =
        Stream.of(
            role,
            "--id=" + id,
            "--data-directory=" + directory.resolve(role + id),
            "--coordinators=127.0.0.1:" + rpcPort,
            "--credentials=" + credentials.directory());
    String[] arguments = Stream.concat(commonArguments, Stream.of(options)).toArray(String[]::new);
    Thread.ofPlatform().name(role + id).start(() -> runCommand(arguments));
  }

  private static boolean isReplicated(String sqlUrl) {
    try {
      return ClusterStatus.readBestStatus(List.of(sqlUrl)).isFullyReplicated();
    } catch (IOException _) {
      return false;
    }
  }

  private void runClients(String sqlUrl) throws IOException {
    String urlOption = "--url=" + sqlUrl;
    runCommand(
        "sql",
        urlOption,
        "--command=CREATE TABLE sales (id bigint PRIMARY KEY, day date, region text,"
            + " amount numeric(12,2)) DISTRIBUTED BY (id)",
        "--command=INSERT INTO sales SELECT i, DATE '2020-01-01' + i, 'r' || i % 3, i"
            + " FROM generate_series(1, 1000) i");
    Path file = directory.resolve("sales.csv");
    Files.writeString(file, "id,day,region,amount\n0,2020-01-01,r0,1.50\n");
    runCommand("load", urlOption, file.toString());
    runCommand(
        "sql",
        urlOption,
        "--command=SET cohash.deadline = '2min'",
        "--command=UPDATE sales SET amount = amount + 1 WHERE id = 1",
        "--command=DELETE FROM sales WHERE id = 2",
        "--command=SELECT region, sum(amount), count(*) FROM sales GROUP BY 1 ORDER BY 2");
  }

  private static void runCommand(String... arguments) {
    int exitCode = Main.createCommandLine().execute(arguments);
    checkState(exitCode == 0, "cohash %s exited with %s", arguments[0], exitCode);
  }
}
