package dev.cohash.bench.peak;

import dev.cohash.demo.retail.RetailGenerator;
import dev.cohash.demo.retail.RetailLoader;
import dev.cohash.demo.retail.RetailOptions;
import dev.cohash.launcher.LocalCluster;
import dev.cohash.launcher.SqlUrl;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/**
 * The {@code bench capacity} command. It uses only SQL and {@code cluster.json}, so it also
 * measures a cluster that another release started. It exits with 1 if an answer was wrong.
 */
@Command(
    name = "capacity",
    description =
        "Finds the highest query rate at which 99%% of the answers are useful and 99%% of the partitions are included.")
public final class CapacityCommand implements Callable<Integer> {
  @Spec private CommandSpec commandSpec;

  @Option(
      names = "--cluster",
      required = true,
      paramLabel = "DIRECTORY",
      description =
          "A running local cluster: empty, or loaded by a run with the same data options.")
  private Path clusterDirectory;

  @Option(
      names = "--warm-up",
      paramLabel = "SECONDS",
      description = "Closed-loop queries. The throughput of the last third is the first rate.")
  private int warmUpSeconds = 60;

  @Option(names = "--duration", paramLabel = "SECONDS", description = "The time at each rate.")
  private int durationSeconds = 30;

  @Option(names = "--steps", paramLabel = "COUNT", description = "The number of rates to try.")
  private int stepCount = 6;

  @Mixin private RetailOptions data = new RetailOptions(4_000_000, 4);

  @Override
  public Integer call() throws IOException, SQLException {
    RetailGenerator generator = data.createGenerator();
    LocalCluster cluster = LocalCluster.openCluster(clusterDirectory);
    try (Connection connection = SqlUrl.openConnection(cluster.getSqlUrls().getFirst())) {
      if (!hasRetailTables(connection)) {
        RetailLoader.loadHistory(connection, generator, data.getBatchCount());
      }
    }
    // No live batch follows the history, whatever its load version.
    try (Reference reference = new DuckDbReference(clusterDirectory, generator, 0, Long.MAX_VALUE);
        CapacitySearch search = new CapacitySearch(cluster, generator.getSpec(), reference)) {
      reference.advanceToVersion(0);
      double firstRate = search.measureThroughput(Duration.ofSeconds(warmUpSeconds));
      search.tryRates(firstRate, stepCount, Duration.ofSeconds(durationSeconds));
      commandSpec.commandLine().getOut().println(search.formatReport());
      return search.hasViolations() ? 1 : 0;
    }
  }

  private static boolean hasRetailTables(Connection connection) throws SQLException {
    try (ResultSet tables = connection.getMetaData().getTables(null, null, "orders", null)) {
      return tables.next();
    }
  }
}
