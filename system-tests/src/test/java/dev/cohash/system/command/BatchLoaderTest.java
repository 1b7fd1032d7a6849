package dev.cohash.system.command;

import static dev.cohash.system.Sql.execute;
import static dev.cohash.system.Sql.queryColumn;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.cohash.cli.Main;
import dev.cohash.launcher.ClusterSpec;
import dev.cohash.system.ProcessCluster;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** How {@code cohash load} retries, resumes and overlaps batches, against real processes. */
class BatchLoaderTest {
  private static final int ORDERS_PER_BATCH = 2000;
  private static final String ORDER_TEXT = "customer_id,note\n,x\n";

  private static ProcessCluster cluster;
  private static Connection connection;

  @TempDir Path directory;

  @BeforeAll
  static void startCluster(@TempDir Path clusterDirectory) throws IOException, SQLException {
    cluster = ProcessCluster.start(clusterDirectory, new ClusterSpec(2, 8, 3));
    connection = cluster.openConnection(0);
    execute(connection, "SET cohash.answer_mode = exact; SET cohash.deadline = '2min'");
  }

  @AfterAll
  static void stopCluster() throws IOException, SQLException {
    connection.close();
    cluster.close();
  }

  /**
   * Orders have no primary key, so only the batch id and the load history keep them from loading
   * twice.
   */
  @BeforeEach
  void createTables() throws SQLException {
    execute(
        connection,
        """
        DROP TABLE IF EXISTS orders, customers;
        CREATE TABLE customers (id bigint PRIMARY KEY, name text) DISTRIBUTED BY (id);
        CREATE TABLE orders (customer_id bigint REFERENCES customers (id), note text)
          COLOCATE WITH customers (customer_id)""");
  }

  @ParameterizedTest
  @ValueSource(strings = {"--jobs=1", "--first=customers"})
  void resumesAfterABadFile(String option) throws Exception {
    writeBatches(12);
    Path file = directory.resolve("batch-7/orders.csv");
    String text = Files.readString(file);
    Files.writeString(file, text + "seven,x\n");

    CommandResult failure = runLoad(directory, option);
    Files.writeString(file, text);
    CommandResult resumption = runLoad(directory, option);

    assertThat(failure.exitCode()).isEqualTo(1);
    assertThat(failure.errorOutput()).contains("batch-7/orders.csv", "value (seven)");
    assertThat(resumption.exitCode()).as(resumption.errorOutput()).isZero();
    assertThat(resumption.output()).contains("batch-6: skipped");
    assertThat(countOrders()).isEqualTo(12 * ORDERS_PER_BATCH);
  }

  @Test
  void loadsAfterABatchWithoutAnId() throws Exception {
    execute(connection, "INSERT INTO customers VALUES (100, 'x')");
    writeBatches(1);

    CommandResult result = runLoad(directory);

    assertThat(result.exitCode()).as(result.errorOutput()).isZero();
    assertThat(countOrders()).isEqualTo(ORDERS_PER_BATCH);
  }

  @Test
  void loadsEachDependentBatchOnceWhileACoordinatorIsKilled() throws Exception {
    writeBatches(30);
    CompletableFuture<CommandResult> load =
        CompletableFuture.supplyAsync(() -> runLoad(directory, "--jobs=4"));
    await().atMost(Duration.ofMinutes(2)).until(() -> countOrders() > 0);
    cluster.killProcesses("coordinator-1");
    CommandResult result = load.join();
    cluster.restartProcesses("coordinator-1");

    assertThat(result.exitCode()).as(result.errorOutput()).isZero();
    assertThat(countOrders()).isEqualTo(30 * ORDERS_PER_BATCH);
  }

  @Test
  void appliesParallelUpsertsInDirectoryOrder() throws Exception {
    for (int number = 1; number <= 11; number++) {
      // The first batches are the slowest to read.
      String blankLines = "\n".repeat((11 - number) * 100_000);
      writeFile(
          "batch-%d/customers.csv".formatted(number), "id,name\n" + blankLines + "1," + number);
    }

    assertThat(runLoad(directory, "--upsert", "--jobs=11").exitCode()).isZero();
    assertThat(queryColumn(connection, "SELECT name FROM customers")).containsExactly("11");
  }

  @Test
  void commitsARepeatedBatchIdOnce() throws Exception {
    Path orders = writeFile("Orders.2027-01-05.csv", "customer_id,note\n1,x\n");
    String customers = "customers=" + writeFile("export.txt", "id,name\n1,Ada\n");

    assertThat(runLoad("--batch-id=it's", orders, customers).output())
        .contains("orders 1, customers 1");
    assertThat(runLoad("--batch-id=it's", orders, customers).output())
        .contains("already committed");
    assertThat(runLoad("--batch-id=it's", orders).exitCode()).isEqualTo(1);
    assertThat(countOrders()).isEqualTo(1);
  }

  @Test
  void loadsADirectoryAgainIntoRecreatedTables() throws Exception {
    writeBatches(1);
    runLoad(directory);
    createTables();

    assertThat(runLoad(directory).exitCode()).isZero();
    assertThat(countOrders()).isEqualTo(ORDERS_PER_BATCH);
  }

  @Test
  void loadsEachDirectoryOfTheSameNameAndFilesOnce() throws Exception {
    writeFile("a/1/day/orders.csv", ORDER_TEXT);
    writeFile("a/2/day/orders.csv", ORDER_TEXT);
    assertThat(runLoad(directory.resolve("a"), "--jobs=2").exitCode()).isZero();
    writeFile("a/0/day/orders.csv", ORDER_TEXT);

    assertThat(runLoad(directory.resolve("a")).exitCode()).isZero();
    assertThat(runLoad(directory.resolve("a/2")).exitCode()).isZero();
    assertThat(countOrders()).isEqualTo(3);
  }

  @Test
  void needsAnOptionForADuplicateFromAnotherPath() throws Exception {
    writeFile("a/day/orders.csv", ORDER_TEXT);
    writeFile("b/1/day/orders.csv", ORDER_TEXT);
    writeFile("b/2/day/orders.csv", ORDER_TEXT);
    runLoad(directory.resolve("a"));

    assertThat(runLoad(directory.resolve("b")).errorOutput()).contains("--duplicates");
    assertThat(countOrders()).isEqualTo(1);
    runLoad(directory.resolve("b"), "--duplicates=skip");
    runLoad(directory.resolve("b"), "--duplicates=skip");
    assertThat(countOrders()).isEqualTo(2);
    runLoad(directory.resolve("b"), "--duplicates=load");
    assertThat(countOrders()).isEqualTo(3);
  }

  /** The outcome is the same in every order; the long files make the commands overlap. */
  @Test
  void concurrentCommandsLoadADirectoryAndItsCopiesOnce() throws Exception {
    List<CompletableFuture<CommandResult>> loads = new ArrayList<>();
    for (String name : List.of("a", "b", "c")) {
      writeFile(name + "/day/orders.csv", "customer_id,note\n" + ",x\n".repeat(100_000));
    }
    for (String name : List.of("a", "b", "c")) {
      loads.add(
          CompletableFuture.supplyAsync(
              () -> runLoad(directory.resolve(name), "--duplicates=skip"),
              Thread::startVirtualThread));
    }

    assertThat(loads.stream().map(CompletableFuture::join))
        .allSatisfy(result -> assertThat(result.exitCode()).as(result.errorOutput()).isZero());
    assertThat(countOrders()).isEqualTo(100_000);
  }

  @Test
  void loadsOnlyTheRecreatedTableAgain() throws Exception {
    writeBatches(2);
    runLoad(directory);
    execute(connection, "DROP TABLE orders; CREATE TABLE orders (customer_id bigint, note text)");

    assertThat(runLoad(directory).exitCode()).isZero();
    assertThat(runLoad(directory).output()).contains("loaded 0 rows");
    assertThat(countOrders()).isEqualTo(2 * ORDERS_PER_BATCH);
  }

  /** The new name also changes the order of the files. */
  @Test
  void skipsADirectoryAfterItsTableIsRenamed() throws Exception {
    writeBatches(1);
    runLoad(directory);
    execute(connection, "ALTER TABLE orders RENAME TO bookings");
    Files.move(directory.resolve("batch-1/orders.csv"), directory.resolve("batch-1/bookings.csv"));

    CommandResult result = runLoad(directory);
    execute(connection, "ALTER TABLE bookings RENAME TO orders");

    assertThat(result.exitCode()).as(result.errorOutput()).isZero();
    assertThat(result.output()).contains("skipped");
    assertThat(countOrders()).isEqualTo(ORDERS_PER_BATCH);
  }

  @Test
  void commitsFilesOnceIfTheCommandEndsBeforeItReportsTheCommit() throws Exception {
    Path file = writeFile("orders.csv", ORDER_TEXT);
    String stateOption = "--state-directory=" + directory.resolve("state");
    failAfterCommit(file, stateOption);
    failAfterCommit(file, stateOption);

    CommandResult repetition = runLoad(file, stateOption);

    assertThat(repetition.exitCode()).as(repetition.errorOutput()).isZero();
    assertThat(repetition.output()).contains("already committed");
    assertThat(countOrders()).isEqualTo(1);
    assertThat(runLoad(file, stateOption).exitCode()).isZero();
    assertThat(countOrders()).isEqualTo(2);
    assertThat(directory.resolve("state")).isEmptyDirectory();
  }

  @Test
  void reusesNoIdForOtherContentOrARecreatedTable() throws Exception {
    Path file = writeFile("orders.csv", ORDER_TEXT);
    String stateOption = "--state-directory=" + directory.resolve("state");
    failAfterCommit(file, stateOption);
    writeFile("orders.csv", ORDER_TEXT.replace('x', 'y'));
    failAfterCommit(file, stateOption);
    assertThat(countOrders()).isEqualTo(2);

    createTables();

    assertThat(runLoad(file, stateOption).exitCode()).isZero();
    assertThat(countOrders()).isEqualTo(1);
  }

  @Test
  void keepsNoIdOfARejectedBatch() throws Exception {
    Path file = writeFile("orders.csv", "customer_id,note\n404,x\n");

    assertThat(runLoad(file, "--state-directory", directory.resolve("state")).exitCode()).isOne();
    assertThat(directory.resolve("state")).isEmptyDirectory();
    assertThat(runLoad(file, "--state-directory", file).errorOutput())
        .contains("cannot be stored", "--batch-id");
  }

  /** Runs a command whose first output, which is the outcome of its commit, fails. */
  private static void failAfterCommit(Path file, String stateOption) {
    PrintWriter failingOutput =
        new PrintWriter(Writer.nullWriter()) {
          @Override
          public void println(String line) {
            throw new IllegalStateException("injected failure");
          }
        };
    int exitCode =
        Main.createCommandLine()
            .setOut(failingOutput)
            .setErr(new PrintWriter(Writer.nullWriter()))
            .execute(
                "load",
                "--directory=" + cluster.processes().getDirectory(),
                stateOption,
                file.toString());
    assertThat(exitCode).isOne();
  }

  @ParameterizedTest
  @ValueSource(strings = {"csv", "parquet"})
  void loadsAFileOfTwiceTheHeapSize(String format) throws Exception {
    Path file = directory.resolve("orders." + format);
    try (Connection writer = DriverManager.getConnection("jdbc:duckdb:")) {
      execute(
          writer,
          "COPY (SELECT NULL::bigint AS customer_id, repeat(md5(i::text), 8) || i AS note FROM range(1000000) t(i)) TO '%s' %s"
              .formatted(file, format.equals("csv") ? "" : "(ROW_GROUP_SIZE 4096)"));
    }

    Process process =
        new ProcessBuilder(
                CommandResult.createCommandLine(
                    "128m", "load", "--directory", cluster.processes().getDirectory(), file))
            .redirectErrorStream(true)
            .start();

    assertThat(process.inputReader().readAllAsString())
        .contains("committed (rows: orders 1,000,000)");
    assertThat(process.waitFor()).isZero();
    assertThat(queryColumn(connection, "SELECT sum(substr(note, 257)::bigint) FROM orders"))
        .containsExactly("499999500000");
  }

  /** Each batch has orders of the previous batch's customer. */
  private void writeBatches(int batchCount) throws IOException {
    for (int number = 1; number <= batchCount; number++) {
      writeFile("batch-%d/customers.csv".formatted(number), "id,name\n%d,x\n".formatted(number));
      writeFile(
          "batch-%d/orders.csv".formatted(number),
          "customer_id,note\n" + (Math.max(1, number - 1) + ",x\n").repeat(ORDERS_PER_BATCH));
    }
  }

  private Path writeFile(String name, String text) throws IOException {
    Files.createDirectories(directory.resolve(name).getParent());
    return Files.writeString(directory.resolve(name), text);
  }

  private static CommandResult runLoad(Object... arguments) {
    try {
      List<String> urls = cluster.processes().getSqlUrls();
      return CommandResult.runCommand(
          "load",
          urls.getFirst(),
          Stream.concat(urls.stream().skip(1).map(url -> "--url=" + url), Stream.of(arguments))
              .toArray());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static long countOrders() throws SQLException {
    return Long.parseLong(queryColumn(connection, "SELECT count(*) FROM orders").getFirst());
  }
}
