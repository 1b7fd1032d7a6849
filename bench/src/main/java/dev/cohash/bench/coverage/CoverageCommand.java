package dev.cohash.bench.coverage;

import static java.util.Objects.requireNonNull;

import dev.cohash.demo.TemporaryCluster;
import dev.cohash.demo.client.ResultTable;
import dev.cohash.demo.retail.PricingQuery;
import dev.cohash.demo.retail.RetailGenerator;
import dev.cohash.demo.retail.RetailSpec;
import dev.cohash.launcher.ClusterSpec;
import dev.cohash.launcher.LocalCluster;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** The {@code bench coverage} command. It exits with 1 if a promise or a width target is missed. */
@Command(
    name = "coverage",
    description =
        "Starts local clusters, and reports how often the intervals of approximate answers contain the true values.")
public final class CoverageCommand implements Callable<Integer> {
  /** Every node pays a fixed cost per query, and a sample does not depend on the node count. */
  private static final int SAMPLED_NODE_COUNT = 2;

  /** For the clusters whose subject is not the batch count. */
  private static final int BATCH_COUNT = 4;

  private static final int HEAVY_KEY_COUNT = 5;

  @Spec private CommandSpec commandSpec;
  @Mixin private CoverageOptions options = new CoverageOptions();

  private final Map<String, CoverageReport> reports = new LinkedHashMap<>();
  private final List<String> failures = new ArrayList<>();

  @Override
  public Integer call() throws IOException, SQLException {
    for (int batchCount : options.drawCount > 0 ? options.batchCounts : List.<Integer>of()) {
      drawSamples(batchCount);
    }
    if (options.pauseDrawCount + options.killDrawCount > 0) {
      failNodes();
    }
    if (options.widthDrawCount + options.deadlineDrawCount > 0) {
      measureLargeClusters();
    }
    if (options.plotFile != null) {
      Files.writeString(options.plotFile, CoveragePlot.drawPlot(reports));
    }
    getOutput()
        .println(
            failures.isEmpty()
                ? "Every promise was kept and every target met."
                : "Missed:\n" + String.join("\n", failures));
    return failures.isEmpty() ? 0 : 1;
  }

  private void drawSamples(int batchCount) throws IOException, SQLException {
    CoverageReport report = new CoverageReport();
    runSmallCluster(
        SAMPLED_NODE_COUNT,
        batchCount,
        run ->
            options.percents.forEach(
                percent -> run.drawSamples(percent, options.drawCount, report)));
    printReport("Samples, " + (batchCount == 1 ? "1 batch" : batchCount + " batches"), report);
  }

  private void failNodes() throws IOException, SQLException {
    CoverageReport report = new CoverageReport();
    runSmallCluster(
        options.faultNodeCount,
        BATCH_COUNT,
        run -> {
          run.failNodes(LocalCluster.Signal.STOP, options.pauseDrawCount, report);
          run.failNodes(LocalCluster.Signal.KILL, options.killDrawCount, report);
        });
    printReport("Failed nodes", report);
  }

  /** Only queries on large data run long enough for a deadline to find them half done. */
  private void measureLargeClusters() throws IOException, SQLException {
    ClusterSpec spec = new ClusterSpec(SAMPLED_NODE_COUNT, options.largePartitionCount, 1);
    SkewedSales sales =
        new SkewedSales(options.seed, options.largePartitionCount, options.largeCustomerCount);
    RetailSpec heavyRetail = new RetailSpec(options.seed, options.largeLineCount, HEAVY_KEY_COUNT);
    CoverageReport heavyReport = new CoverageReport();
    double partitionSkew;
    try (TemporaryCluster cluster = TemporaryCluster.start(null, spec, getProgress())) {
      cluster.loadHistory(new RetailGenerator(heavyRetail), BATCH_COUNT);
      partitionSkew = measurePartitionSkew(cluster);
      loadSales(cluster, sales, BATCH_COUNT);
      List<PricingQuery> queries = new ArrayList<>(PricingQuery.listQueries());
      queries.addAll(SkewedSales.listQueries());
      CoverageRun run = createRun(cluster, heavyRetail, queries);
      run.drawSamples(WidthComparison.PERCENT, options.widthDrawCount, heavyReport);
      run.shortenDeadlines(options.deadlineDrawCount, heavyReport);
    }
    printReport("Large data", heavyReport);
    if (options.widthDrawCount == 0) {
      return;
    }
    RetailSpec plainRetail = new RetailSpec(options.seed, options.largeLineCount, 0);
    CoverageReport plainReport = new CoverageReport();
    try (TemporaryCluster cluster = TemporaryCluster.start(null, spec, getProgress())) {
      cluster.loadHistory(new RetailGenerator(plainRetail), BATCH_COUNT);
      createRun(cluster, plainRetail, PricingQuery.listQueries())
          .drawSamples(WidthComparison.PERCENT, options.widthDrawCount, plainReport);
    }
    failures.addAll(plainReport.listFailures());
    WidthComparison widths = new WidthComparison(sales, heavyReport, plainReport, partitionSkew);
    getOutput().printf("## Widths%n%n%s%n", widths.formatTable());
    failures.addAll(widths.listFailures());
  }

  private interface Experiment {
    void runDraws(CoverageRun run) throws IOException, SQLException;
  }

  private void runSmallCluster(int nodeCount, int batchCount, Experiment experiment)
      throws IOException, SQLException {
    RetailSpec retail = new RetailSpec(options.seed, options.lineCount, 0);
    ClusterSpec spec = new ClusterSpec(nodeCount, options.partitionCount, 1);
    try (TemporaryCluster cluster = TemporaryCluster.start(null, spec, getProgress())) {
      cluster.loadHistory(new RetailGenerator(retail), batchCount);
      loadSales(
          cluster,
          new SkewedSales(options.seed, options.partitionCount, options.customerCount),
          batchCount);
      List<PricingQuery> queries =
          Stream.of(
                  PricingQuery.listQueries(),
                  SkewedSales.listQueries(),
                  CoverageReport.listConstructQueries())
              .flatMap(List::stream)
              .toList();
      experiment.runDraws(createRun(cluster, retail, queries));
    }
  }

  private static void loadSales(TemporaryCluster cluster, SkewedSales sales, int batchCount)
      throws IOException, SQLException {
    try (Connection connection = cluster.openConnection()) {
      sales.loadTables(connection, batchCount);
    }
  }

  /** Returns the row count of the largest partition divided by the mean. */
  private static double measurePartitionSkew(TemporaryCluster cluster)
      throws IOException, SQLException {
    try (Connection connection = cluster.openConnection()) {
      String sql = "SELECT max(row_count) / avg(row_count) AS skew FROM cohash.partitions";
      return Double.parseDouble(
          requireNonNull(ResultTable.runQuery(connection, sql).getValue(0, "skew")));
    }
  }

  private CoverageRun createRun(
      TemporaryCluster cluster, RetailSpec retail, List<PricingQuery> queries)
      throws IOException, SQLException {
    SplittableRandom random = new SplittableRandom(options.seed);
    Map<String, String> sqlByName = new LinkedHashMap<>();
    queries.forEach(query -> sqlByName.put(query.name(), query.createSql(retail, random)));
    sqlByName.keySet().removeIf(name -> !name.matches(options.queryPattern));
    return new CoverageRun(cluster, sqlByName, options.connectionCount, random, getProgress());
  }

  private void printReport(String title, CoverageReport report) {
    reports.put(title, report);
    getOutput().printf("## %s%n%n%s%n", title, report.formatReport());
    Stream.concat(report.listFailures().stream(), report.listPooledFailures().stream())
        .forEach(failure -> failures.add(title + ": " + failure));
  }

  private PrintWriter getOutput() {
    return commandSpec.commandLine().getOut();
  }

  private PrintWriter getProgress() {
    return commandSpec.commandLine().getErr();
  }
}
