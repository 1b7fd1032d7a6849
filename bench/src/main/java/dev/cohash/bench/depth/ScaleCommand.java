package dev.cohash.bench.depth;

import static java.util.stream.Collectors.joining;

import dev.cohash.demo.client.LabeledAnswer;
import dev.cohash.demo.client.ResultTable;
import dev.cohash.demo.client.TextTable;
import dev.cohash.demo.retail.RetailOptions;
import dev.cohash.launcher.ProcessEntry;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code bench scale} command. It exits with 1 if an answer was wrong or a query failed. */
@Command(
    name = "scale",
    description =
        "Measures one node that serves full-size partitions: latency by core count, memory, and"
            + " reads from the disk. Needs Linux.")
public final class ScaleCommand implements Callable<Integer> {
  /** Statements of one query, with their true results. Cohash caches no results. */
  private record Executions(String name, Map<Workload.Statements, ResultTable> expectedResults) {}

  @Spec private CommandSpec commandSpec;

  @Option(
      names = "--cores",
      paramLabel = "COUNT",
      split = ",",
      description = "The core counts to which the node is restricted in turn.")
  private List<Integer> coreCounts = List.of(8, 4, 2, 1);

  @Option(
      names = "--evict",
      description =
          "Also runs with the node's data removed from the page cache before every query, as if it"
              + " were far larger than memory. Needs CAP_SYS_NICE.")
  private boolean evictsData;

  @Mixin private DepthOptions options = new DepthOptions(new RetailOptions(200_000_000, 50), 3);

  private final List<String> violations = new ArrayList<>();
  private final Map<String, List<Double>> columns = new LinkedHashMap<>();
  private long maxAnonymousBytes;

  @Override
  public Integer call() throws IOException, SQLException {
    try (DepthSystems systems = new DepthSystems(options, commandSpec.commandLine().getErr())) {
      List<Executions> queries = computeExpectedResults(systems);
      List<ProcessEntry> nodes = systems.listProcesses(ProcessEntry.Role.NODE);
      systems.getCluster().awaitReplication(Duration.ofMinutes(5));
      systems.getCluster().killProcesses(List.of(nodes.getLast().id()));
      NodeProcess node = new NodeProcess(nodes.getFirst());
      List<Integer> cores = node.listCores();
      node.restrictCores(cores.subList(0, Collections.max(coreCounts)));
      if (evictsData) {
        node.evictData();
      }
      measureQueries("First pass", systems, node, queries, 1, false);
      for (int passIndex = 0; passIndex < options.warmUpCount; passIndex++) {
        measureQueries("Warm-up", systems, node, queries, 1, false);
      }
      columns.remove("Warm-up");

      for (int coreCount : coreCounts) {
        node.restrictCores(cores.subList(0, coreCount));
        measureQueries(coreCount + " cores", systems, node, queries, options.executionCount, false);
      }
      if (evictsData) {
        node.restrictCores(cores.subList(0, Collections.max(coreCounts)));
        measureQueries("Evicted", systems, node, queries, 1, true);
      }
      commandSpec.commandLine().getOut().println(formatReport(queries));
      return violations.isEmpty() ? 0 : 1;
    }
  }

  private List<Executions> computeExpectedResults(DepthSystems systems) throws SQLException {
    List<Executions> queries = new ArrayList<>();
    for (Workload.Query query : systems.getQueries()) {
      Map<Workload.Statements, ResultTable> results = new LinkedHashMap<>();
      for (int index = 0; index < options.executionCount; index++) {
        Workload.Statements statements = systems.drawStatements(query);
        results.put(statements, systems.getReference().runQuery(statements.referenceSql()));
      }
      queries.add(new Executions(query.name(), results));
    }
    return queries;
  }

  /** Adds a column of mean latencies and, if {@code evicts}, one of the bytes read. */
  private void measureQueries(
      String title,
      DepthSystems systems,
      NodeProcess node,
      List<Executions> queries,
      int executionCount,
      boolean evicts)
      throws IOException {
    commandSpec.commandLine().getErr().println(title);
    for (Executions query : queries) {
      if (evicts) {
        node.evictData();
      }
      long startBytes = node.readDiskBytes();
      addValue(
          title,
          query.expectedResults().entrySet().stream()
              .limit(executionCount)
              .mapToDouble(
                  entry -> measureMillis(systems, query.name(), entry.getKey(), entry.getValue()))
              .average()
              .orElseThrow());
      if (evicts) {
        addValue("MB read", (node.readDiskBytes() - startBytes) / 1e6);
      }
      maxAnonymousBytes = Math.max(maxAnonymousBytes, node.readAnonymousBytes());
    }
  }

  private void addValue(String title, double value) {
    columns.computeIfAbsent(title, _ -> new ArrayList<>()).add(value);
  }

  /** Returns NaN if the query fails. */
  private double measureMillis(
      DepthSystems systems, String name, Workload.Statements statements, ResultTable expected) {
    long startNanos = System.nanoTime();
    try {
      LabeledAnswer answer = systems.runQuery(statements);
      double millis = (System.nanoTime() - startNanos) / 1e6;
      DepthSystems.findViolations(answer, expected)
          .forEach(text -> violations.add(name + ": " + text));
      return millis;
    } catch (SQLException e) {
      violations.add(name + ": " + e.getMessage());
      return Double.NaN;
    }
  }

  private String formatReport(List<Executions> queries) {
    TextTable table =
        new TextTable(
            Stream.concat(Stream.of("Latency ms"), columns.keySet().stream())
                .toArray(String[]::new));
    for (int index = 0; index < queries.size(); index++) {
      int queryIndex = index;
      addRow(table, queries.get(index).name(), values -> values.get(queryIndex));
    }
    addRow(table, "Geometric mean", DepthReport::computeGeometricMean);
    addRow(table, "Maximum", Collections::max);
    return "%s\nPeak anonymous memory of the node: %d MiB\nViolations: %d\n%s"
        .formatted(
            table,
            maxAnonymousBytes >> 20,
            violations.size(),
            violations.stream().distinct().limit(10).collect(joining("\n")));
  }

  private void addRow(TextTable table, String title, ToDoubleFunction<List<Double>> cell) {
    table.addRow(
        Stream.concat(
                Stream.of(title),
                columns.values().stream()
                    .map(values -> "%.0f".formatted(cell.applyAsDouble(values))))
            .toArray());
  }
}
