package dev.cohash.bench.load;

import com.google.common.io.MoreFiles;
import dev.cohash.bench.check.ReferenceDatabase;
import dev.cohash.bench.peak.ClusterCounters;
import dev.cohash.demo.TemporaryCluster;
import dev.cohash.demo.client.ResultTable;
import dev.cohash.demo.client.TextTable;
import dev.cohash.demo.retail.RetailGenerator;
import dev.cohash.demo.retail.RetailLoader;
import dev.cohash.demo.retail.RetailOptions;
import dev.cohash.demo.retail.RetailSpec.OrderRange;
import dev.cohash.demo.retail.RetailTable;
import dev.cohash.launcher.ClusterSpec;
import dev.cohash.launcher.LocalCluster;
import dev.cohash.launcher.ProcessEntry;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code bench load} command. It exits with 1 if the loaded totals differ from DuckDB's. */
@Command(
    name = "load",
    description =
        "Loads CSV files into a new local cluster, batch by batch, and compares the bytes on disk with DuckDB's.")
public final class LoadBenchCommand implements Callable<Integer> {
  private static final int REPLICATION_FACTOR = 2;
  private static final int COPY_BUFFER_SIZE = 1 << 18;

  /** Long enough for the compaction that the last batch triggers. */
  private static final Duration SETTLING_TIME = Duration.ofSeconds(10);

  private static final String TOTALS_QUERY =
      "SELECT count(*) AS line_count, sum(amount) AS total FROM line_items JOIN orders USING (order_id) WHERE store_id > 1";

  @Spec private CommandSpec commandSpec;

  @Option(names = "--nodes", paramLabel = "COUNT")
  private int nodeCount = 2;

  @Option(names = "--partitions", paramLabel = "COUNT")
  private int partitionCount = 4000;

  @Option(names = "--coordinators", paramLabel = "COUNT")
  private int coordinatorCount = 1;

  @Option(
      names = "--directory",
      paramLabel = "DIRECTORY",
      description = "Keeps the cluster's data and logs here.")
  private @Nullable Path directory;

  @Mixin private RetailOptions data = new RetailOptions(24_000_000, 6);
  @Mixin private LiveBatchRun liveRun = new LiveBatchRun();

  @Override
  public Integer call() throws IOException, SQLException, InterruptedException {
    PrintWriter output = commandSpec.commandLine().getOut();
    RetailGenerator generator = data.createGenerator();
    Path fileDirectory = Files.createTempDirectory("cohash-csv");
    ClusterSpec spec =
        new ClusterSpec(nodeCount, partitionCount, coordinatorCount, REPLICATION_FACTOR, false);
    try (TemporaryCluster cluster =
            TemporaryCluster.start(directory, spec, commandSpec.commandLine().getErr());
        Connection connection = cluster.openConnection();
        ReferenceDatabase reference = new ReferenceDatabase(fileDirectory, generator)) {
      RetailLoader.createSchema(connection);
      output.println(loadBatches(cluster.getCluster(), connection, generator, fileDirectory));
      Thread.sleep(SETTLING_TIME);
      long byteCount = sumDataFiles(cluster.getCluster()) / REPLICATION_FACTOR;
      reference.loadBatch(generator.getSpec().getHistoryBatch(0, 1));
      reference.executeStatement("CHECKPOINT");
      long referenceByteCount = Files.size(reference.getDatabaseFile());
      output.printf(
          "One copy takes %,d bytes, %.2f times DuckDB's %,d.%n",
          byteCount, (double) byteCount / referenceByteCount, referenceByteCount);
      if (liveRun.getBatchCount() > 0) {
        output.println(liveRun.loadBatches(cluster.getCluster(), generator));
        reference.loadBatch(liveRun.getLoadedOrders(generator.getSpec()));
      }
      return checkTotals(connection, reference, output) ? 0 : 1;
    } finally {
      MoreFiles.deleteRecursively(fileDirectory);
    }
  }

  /** Times each batch until it is acknowledged, and until an exact query reads it. */
  private TextTable loadBatches(
      LocalCluster cluster, Connection connection, RetailGenerator generator, Path fileDirectory)
      throws IOException, SQLException {
    TextTable report =
        new TextTable(
            "batch",
            "lines",
            "copied s",
            "acknowledged s",
            "queryable s",
            "lines/s",
            "coordinator CPU s",
            "node CPU s");
    for (int batchIndex = 0; batchIndex < data.getBatchCount(); batchIndex++) {
      OrderRange batch = generator.getSpec().getHistoryBatch(batchIndex, data.getBatchCount());
      generator.writeFiles(batch, fileDirectory);
      ClusterCounters before = ClusterCounters.readCounters(cluster);
      long startNanos = System.nanoTime();
      long lineCount = copyFiles(connection, generator.getTables(batch), fileDirectory);
      double copiedSeconds = (System.nanoTime() - startNanos) / 1e9;
      executeStatement(connection, "COMMIT");
      double acknowledgedSeconds = (System.nanoTime() - startNanos) / 1e9;
      runExactQuery(connection, "SELECT count(*) FROM customers");
      double queryableSeconds = (System.nanoTime() - startNanos) / 1e9;
      ClusterCounters after = ClusterCounters.readCounters(cluster);
      report.addRow(
          batchIndex + 1,
          lineCount,
          "%.2f".formatted(copiedSeconds),
          "%.2f".formatted(acknowledgedSeconds),
          "%.2f".formatted(queryableSeconds),
          Math.round(lineCount / queryableSeconds),
          formatCpuSeconds(cluster, ProcessEntry.Role.COORDINATOR, before, after),
          formatCpuSeconds(cluster, ProcessEntry.Role.NODE, before, after));
    }
    return report;
  }

  /** Copies the files in a new transaction, and returns its count of line items. */
  private static long copyFiles(Connection connection, List<RetailTable> tables, Path fileDirectory)
      throws IOException, SQLException {
    long lineCount = 0;
    executeStatement(connection, "BEGIN");
    for (RetailTable table : tables) {
      try (InputStream input =
          Files.newInputStream(RetailGenerator.getFile(fileDirectory, table))) {
        String sql = "COPY %s FROM STDIN (FORMAT csv, HEADER true)".formatted(table.getTableName());
        long rowCount =
            connection.unwrap(PGConnection.class).getCopyAPI().copyIn(sql, input, COPY_BUFFER_SIZE);
        lineCount += table == RetailTable.LINE_ITEMS ? rowCount : 0;
      }
    }

    return lineCount;
  }

  private static boolean checkTotals(
      Connection connection, ReferenceDatabase reference, PrintWriter output) throws SQLException {
    ResultTable actual = runExactQuery(connection, TOTALS_QUERY);
    ResultTable expected = reference.runQuery(TOTALS_QUERY);
    boolean isEqual =
        Stream.of("line_count", "total")
            .allMatch(name -> Objects.equals(actual.getValue(0, name), expected.getValue(0, name)));
    output.println(
        isEqual
            ? "The totals equal DuckDB's."
            : "Expected %s, found %s".formatted(expected, actual));
    return isEqual;
  }

  private static ResultTable runExactQuery(Connection connection, String sql) throws SQLException {
    executeStatement(connection, "SET cohash.answer_mode = exact; SET cohash.deadline = '5min'");
    return ResultTable.runQuery(connection, sql);
  }

  private static void executeStatement(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  private static String formatCpuSeconds(
      LocalCluster cluster, ProcessEntry.Role role, ClusterCounters before, ClusterCounters after)
      throws IOException {
    Duration total = Duration.ZERO;
    for (ProcessEntry process : cluster.getProcesses()) {
      if (process.role() == role) {
        total =
            total
                .plus(after.cpuTimeByPid().getOrDefault(process.pid(), Duration.ZERO))
                .minus(before.cpuTimeByPid().getOrDefault(process.pid(), Duration.ZERO));
      }
    }
    return "%.2f".formatted(total.toMillis() / 1e3);
  }

  private static long sumDataFiles(LocalCluster cluster) throws IOException {
    long byteCount = 0;
    for (ProcessEntry process : cluster.getProcesses()) {
      if (process.role() == ProcessEntry.Role.NODE) {
        try (Stream<Path> files = Files.walk(Path.of(process.dataDirectory()))) {
          byteCount +=
              files.filter(Files::isRegularFile).mapToLong(file -> file.toFile().length()).sum();
        }
      }
    }
    return byteCount;
  }
}
