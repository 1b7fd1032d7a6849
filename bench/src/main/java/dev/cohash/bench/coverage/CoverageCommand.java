package dev.cohash.bench.coverage;

import dev.cohash.bench.TemporaryCluster;
import dev.cohash.bench.TextTable;
import dev.cohash.bench.retail.PricingQuery;
import dev.cohash.bench.retail.RetailGenerator;
import dev.cohash.bench.retail.RetailOptions;
import dev.cohash.launcher.ClusterSpec;
import dev.cohash.launcher.LocalCluster;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code bench coverage} command. It exits with 1 if a promise was broken. */
@Command(
    name = "coverage",
    description =
        "Starts a local cluster, and reports how often the intervals of approximate answers contain the true values.")
public final class CoverageCommand implements Callable<Integer> {
  private static final int TEXTBOOK_PERCENT = 5;

  @Spec private CommandSpec commandSpec;

  @Option(names = "--nodes", paramLabel = "COUNT")
  private int nodeCount = 6;

  @Option(names = "--partitions", paramLabel = "COUNT")
  private int partitionCount = 4000;

  @Mixin private RetailOptions data = new RetailOptions(1_000_000, 4);

  @Option(
      names = "--customers",
      paramLabel = "COUNT",
      description = "Customers in each of the skewed tables.")
  private int customerCount = 200_000;

  @Option(
      names = "--queries",
      paramLabel = "REGEX",
      description = "Runs only the queries whose names match.")
  private String queryPattern = ".*";

  @Option(
      names = "--percents",
      paramLabel = "PERCENT",
      split = ",",
      description = "The values of cohash.sample_percent.")
  private List<String> percents = List.of("1", "5", "50", "90", "99.8");

  @Option(
      names = "--draws",
      paramLabel = "COUNT",
      description = "Samples per query and percentage.")
  private int drawCount = CoverageReport.CONCLUSIVE_ANSWER_COUNT;

  @Option(
      names = "--fault-draws",
      paramLabel = "COUNT",
      description = "Random sets of nodes to pause, and as many to kill.")
  private int faultDrawCount = 10;

  @Option(
      names = "--deadline-draws",
      paramLabel = "COUNT",
      description = "Runs per query with a deadline that cuts off running partitions.")
  private int deadlineDrawCount = 30;

  @Option(names = "--connections", paramLabel = "COUNT")
  private int connectionCount = 4;

  @Option(names = "--plot", paramLabel = "FILE", description = "Also writes the coverage as SVG.")
  private @Nullable Path plotFile;

  @Override
  public Integer call() throws IOException, SQLException {
    PrintWriter progress = commandSpec.commandLine().getErr();
    RetailGenerator generator = data.createGenerator();
    SkewedSales sales = new SkewedSales(generator.getSpec().seed(), partitionCount, customerCount);
    SplittableRandom random = new SplittableRandom(generator.getSpec().seed());
    Map<String, String> queries = new LinkedHashMap<>();
    Stream.of(
            SkewedSales.listQueries(),
            PricingQuery.listQueries(),
            CoverageReport.listConstructQueries())
        .flatMap(List::stream)
        .forEach(query -> queries.put(query.name(), query.createSql(generator.getSpec(), random)));
    queries.keySet().removeIf(name -> !name.matches(queryPattern));

    CoverageReport report = new CoverageReport();
    try (TemporaryCluster cluster =
        TemporaryCluster.start(null, new ClusterSpec(nodeCount, partitionCount, 1), progress)) {
      cluster.loadHistory(generator, data.getBatchCount());
      try (Connection connection = cluster.openConnection()) {
        sales.loadTables(connection, data.getBatchCount());
      }
      CoverageRun run = new CoverageRun(cluster, queries, connectionCount, report, progress);
      for (String percent : percents) {
        run.drawSamples(percent, drawCount);
      }
      run.shortenDeadlines(deadlineDrawCount, random);
      run.failNodes(LocalCluster.Signal.STOP, faultDrawCount, random);
      run.failNodes(LocalCluster.Signal.KILL, faultDrawCount, random);
    }
    PrintWriter output = commandSpec.commandLine().getOut();
    output.println(report.formatReport());
    output.println(compareWithTextbook(report, sales));
    if (plotFile != null) {
      Files.writeString(plotFile, report.drawPlot());
    }
    List<String> failures = report.listFailures();
    output.println(failures.isEmpty() ? "Every promise was kept." : String.join("\n", failures));
    return failures.isEmpty() ? 0 : 1;
  }

  private TextTable compareWithTextbook(CoverageReport report, SkewedSales sales) {
    TextTable table =
        new TextTable(
            "half-width at " + TEXTBOOK_PERCENT + "%", "Cohash, %", "textbook, %", "ratio");
    int includedCount = Math.max(2, Math.ceilDiv(partitionCount * TEXTBOOK_PERCENT, 100));
    for (String query : List.of("total", "region_sums", "heavy_key_sums")) {
      if (drawCount > 0
          && query.matches(queryPattern)
          && percents.contains(String.valueOf(TEXTBOOK_PERCENT))) {
        double actual = report.getTally(query, TEXTBOOK_PERCENT + "%").getMedianHalfWidth();
        // The textbook interval does not cover under heavy keys, so its width is that without them.
        double textbook = sales.computeTextbookHalfWidth(!query.equals("total"), includedCount);
        table.addRow(
            query,
            "%.3f".formatted(100 * actual),
            "%.3f".formatted(100 * textbook),
            "%.2f".formatted(actual / textbook));
      }
    }
    return table;
  }
}
