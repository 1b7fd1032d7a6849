package dev.cohash.system.coverage;

import com.google.common.collect.Lists;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.cohash.bench.coverage.ErrorTally;
import dev.cohash.bench.depth.FileWorkload;
import dev.cohash.demo.client.LabeledAnswer;
import dev.cohash.demo.client.TextTable;
import dev.cohash.demo.retail.PricingQuery;
import dev.cohash.demo.retail.RetailSpec;
import dev.cohash.system.coverage.CoverageSweep.Result;
import dev.cohash.system.estimation.InProcessWarehouse;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.MathContext;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * The program behind {@code system-tests/sweep-coverage}. It exits with 1 if a promise is broken.
 */
@Command(
    name = "sweep-coverage",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    description =
        "Measures the coverage and width of intervals on seeded samples, without a cluster.")
final class SweepCommand implements Callable<Integer> {
  private static final int RANDOM_QUERIES_PER_DATA_SET = 32;

  @Parameters(
      paramLabel = "SOURCE",
      arity = "1..*",
      description = {
        "scripts: the scripts in src/test/resources/coverage.",
        "assumptions: random data that breaks what narrower intervals might assume.",
        "pricing: the pricing mix.",
        "questions: lifts, regressions, margins and other derived figures on the retail data.",
        "retail: the pricing mix and each SQL construct.",
        "skewed: the skewed tables of bench coverage.",
        "random: random queries on random data.",
        "spreads: random variances and regressions of estimated groups, on random data.",
        "contrasts: random differences and ratios of estimated groups, on random data.",
        "nested: random stacks of operators, on data without large customers.",
        "FILE.sql: a script, or queries on the retail data if it creates no table.",
        "DIRECTORY: a workload in the format of docs/benchmark-workloads.md."
      })
  private List<String> sources = List.of();

  @Option(names = "--seed", description = "Determines data, queries and samples.")
  private long seed = 1;

  @Option(names = "--queries", paramLabel = "REGEX", description = "Selects queries by name.")
  private String queryPattern = ".*";

  @Option(names = "--percents", split = ",")
  private List<Double> percents = CoverageSweep.ALL_PERCENTS;

  @Option(names = "--draws", description = "The fewest draws; a doubtful query gets up to 1,000.")
  private int drawCount = 40;

  @Option(names = "--partitions", description = "Up to 16 are sampled by bucket, like large ones.")
  private int partitionCount = 1000;

  @Option(names = "--random-queries")
  private int randomQueryCount = 1000;

  @Option(names = "--lines", description = "Line items of the retail data or of a workload.")
  private long lineCount = 100_000;

  @Option(names = "--heavy-keys", description = "Of the retail data; with any, keys are split.")
  private int heavyKeyCount;

  @Option(names = "--batches", description = "Of the retail and skewed data.")
  private int batchCount = 4;

  @Option(
      names = "--planned",
      paramLabel = "DOWN_PERCENT",
      description =
          "Samples whole partitions with each query's stratum, while this share of all is down.")
  private @Nullable Double plannedDownPercent;

  @Option(
      names = "--cut-off",
      paramLabel = "PERCENT",
      description = "This share of all partitions is late while running, and not merely missing.")
  private @Nullable Double cutOffPercent;

  @Option(names = "--threads")
  private int threadCount = 4;

  @Option(names = "--all", description = "Prints the figures of every query, not only of failures.")
  private boolean printsAll;

  @Option(names = "--explain", description = "Prints each query's plan and one answer instead.")
  private boolean explainsQueries;

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new SweepCommand()).execute(arguments));
  }

  @Override
  public Integer call() throws IOException, SQLException {
    CoverageSweep sweep =
        new CoverageSweep(seed, partitionCount, percents, drawCount, threadCount, this::runSample);
    List<Result> results = new ArrayList<>();
    for (String source : sources) {
      for (Scenario scenario :
          Lists.transform(createScenarios(source), all -> all.selectQueries(queryPattern))) {
        if (scenario.queries().isEmpty()) {
          continue;
        }
        System.out.println("## " + scenario.description());
        Path directory = Files.createTempDirectory("cohash-sweep");
        try {
          if (explainsQueries) {
            explainQueries(scenario, directory);
          } else {
            List<Result> scenarioResults = sweep.runScenario(scenario, directory);
            printResults(scenario, scenarioResults);
            results.addAll(scenarioResults);
          }
        } finally {
          MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
        }
      }
    }
    printSummary(results);
    return results.stream().allMatch(result -> result.failures().isEmpty()) ? 0 : 1;
  }

  private LabeledAnswer runSample(
      InProcessWarehouse.RepeatedQuery query, double percent, SplittableRandom random) {
    if (plannedDownPercent != null) {
      return query.runPlannedSample(percent, plannedDownPercent, random);
    }
    return cutOffPercent == null
        ? query.runSample(percent, random)
        : query.runLateSample(percent, cutOffPercent, random);
  }

  private List<Scenario> createScenarios(String source) throws IOException, SQLException {
    RetailSpec retail = new RetailSpec(seed, lineCount, heavyKeyCount);
    List<Scenario> scenarios = new ArrayList<>();
    switch (source) {
      case "scripts" -> {
        for (String name : Scenario.SCRIPT_NAMES) {
          scenarios.add(Scenario.readScript(name, seed));
        }
      }
      case "assumptions" -> {
        for (String name : Scenario.ASSUMPTION_SCRIPT_NAMES) {
          scenarios.add(Scenario.readAssumptionScript(name, seed));
        }
      }
      case "retail" ->
          scenarios.add(Scenario.createRetail(retail, batchCount, Scenario.listRetailQueries()));
      case "pricing" ->
          scenarios.add(Scenario.createRetail(retail, batchCount, PricingQuery.listQueries()));
      case "questions" ->
          scenarios.add(Scenario.createRetail(retail, batchCount, Scenario.readPricingQuestions()));
      case "skewed" -> scenarios.add(Scenario.createSkewed(seed, 25_000, batchCount));
      case "random", "spreads", "contrasts", "nested" -> {
        for (int index = 0; index * RANDOM_QUERIES_PER_DATA_SET < randomQueryCount; index++) {
          long dataSeed = 1000 * seed + index;
          scenarios.add(
              switch (source) {
                case "spreads" ->
                    Scenario.createRandomSpreads(-dataSeed, RANDOM_QUERIES_PER_DATA_SET);
                case "contrasts" ->
                    Scenario.createRandomContrasts(dataSeed, RANDOM_QUERIES_PER_DATA_SET);
                case "nested" -> Scenario.createRandomNested(dataSeed, RANDOM_QUERIES_PER_DATA_SET);
                default -> Scenario.createRandom(dataSeed, RANDOM_QUERIES_PER_DATA_SET);
              });
        }
      }
      case String name when Files.isDirectory(Path.of(name)) ->
          scenarios.add(
              Scenario.createWorkload(
                  FileWorkload.readDirectory(Path.of(name), lineCount, batchCount), seed));
      default -> {
        Path file = Path.of(source);
        String text = Files.readString(file);
        Scenario script = Scenario.parseScript(MoreFiles.getNameWithoutExtension(file), text, seed);
        scenarios.add(
            text.contains("CREATE TABLE")
                ? script
                : Scenario.createRetail(
                    retail,
                    batchCount,
                    script.queries().entrySet().stream()
                        .map(query -> new PricingQuery(query.getKey(), query.getValue()))
                        .toList()));
      }
    }
    return scenarios;
  }

  private void explainQueries(Scenario scenario, Path directory) throws IOException {
    try (InProcessWarehouse warehouse = scenario.loadWarehouse(directory, partitionCount)) {
      for (String sql : scenario.queries().values()) {
        System.out.println(sql + "\n" + String.join("\n", warehouse.explainQuery(sql)));
        InProcessWarehouse.RepeatedQuery query = scenario.prepareQuery(warehouse, sql);
        warehouse.computeTruth(sql).rows().stream()
            .limit(10)
            .forEach(row -> System.out.println("true: " + row));
        for (double percent : percents) {
          query.runSample(percent, new SplittableRandom(seed)).table().rows().stream()
              .limit(10)
              .forEach(row -> System.out.println(percent + "%: " + row));
        }
      }
    }
  }

  private void printResults(Scenario scenario, List<Result> results) {
    if (printsAll) {
      TextTable table =
          new TextTable(
              "query",
              "%",
              "draws",
              "coverage %",
              "wrong present %",
              "open %",
              "NULL %",
              "half-width %",
              "true error %",
              "width / error",
              "mean / truth");
      for (Result result : results) {
        table.addRow(
            result.queryName(),
            result.percent(),
            result.drawCount(),
            formatNumber(100 * result.coverage()),
            formatNumber(100 * result.wrongPresentRate()),
            formatNumber(100 * result.openShare()),
            formatNumber(100 * result.nullShare()),
            formatNumber(100 * result.halfWidth()),
            formatNumber(100 * result.trueError()),
            formatNumber(result.widthRatio()),
            formatNumber(result.meanEstimate()));
      }
      System.out.println(table);
    }
    scenario
        .queries()
        .forEach(
            (name, sql) -> {
              List<String> failures =
                  describeFailures(
                      results.stream().filter(result -> result.queryName().equals(name)).toList());
              failures.forEach(failure -> System.out.println("FAILED " + failure));
              if (!failures.isEmpty()) {
                System.out.println("  " + sql);
              }
            });
  }

  static List<String> describeFailures(List<Result> results) {
    return results.stream()
        .flatMap(
            result ->
                result.failures().stream()
                    .map(
                        failure ->
                            "%s at %s%%: %s"
                                .formatted(result.queryName(), result.percent(), failure)))
        .toList();
  }

  private void printSummary(List<Result> results) {
    TextTable table =
        new TextTable(
            "%",
            "queries",
            "failed",
            "lowest coverage %",
            "with open bounds",
            "mostly NULL",
            "within ±5%",
            "median width / error",
            "90th percentile");
    for (double percent : percents) {
      List<Result> level = results.stream().filter(result -> result.percent() == percent).toList();
      table.addRow(
          percent,
          level.size(),
          level.stream().filter(result -> !result.failures().isEmpty()).count(),
          formatNumber(100 * level.stream().mapToDouble(Result::coverage).min().orElse(1)),
          level.stream().filter(result -> result.openShare() > 0).count(),
          level.stream().filter(result -> result.nullShare() > 0.5).count(),
          level.stream().filter(result -> result.halfWidth() <= 0.05).count(),
          formatNumber(
              ErrorTally.findPercentile(level.stream().mapToDouble(Result::widthRatio), 50)),
          formatNumber(
              ErrorTally.findPercentile(level.stream().mapToDouble(Result::widthRatio), 90)));
    }
    System.out.println(table);
  }

  private static String formatNumber(double value) {
    return Double.isFinite(value)
        ? new BigDecimal(value).round(new MathContext(3)).toPlainString()
        : String.valueOf(value);
  }
}
