package dev.cohash.bench.depth;

import dev.cohash.bench.check.DuckDatabase;
import dev.cohash.demo.client.LabeledAnswer;
import dev.cohash.launcher.ProcessEntry;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Runs the same statements on a cluster and on DuckDB, and measures both. */
final class DepthRun {
  /** The operating system counts a process's CPU time in ticks of 10 ms. */
  private static final Duration MIN_MEASURED_CPU_TIME = Duration.ofMillis(400);

  private final DepthSystems systems;
  private final List<ProcessEntry> nodes;
  private final List<ProcessEntry> coordinators;

  DepthRun(DepthSystems systems) throws IOException {
    this.systems = systems;
    nodes = systems.listProcesses(ProcessEntry.Role.NODE);
    coordinators = systems.listProcesses(ProcessEntry.Role.COORDINATOR);
  }

  /**
   * Runs {@code query} with {@code statementCount} sets of literals: once each on DuckDB, and on
   * Cohash, which caches no results, until its time is measurable.
   */
  DepthSample measureQuery(Workload.Query query, int statementCount) throws SQLException {
    List<Workload.Statements> statements =
        Stream.generate(() -> systems.drawStatements(query)).limit(statementCount).toList();
    List<LabeledAnswer> answers = new ArrayList<>();
    Duration nodeStart = readCpuTime(nodes);
    Duration coordinatorStart = readCpuTime(coordinators);
    Duration nodeTime = Duration.ZERO;
    Duration coordinatorTime = Duration.ZERO;
    Duration latency = Duration.ZERO;
    while (nodeTime.plus(coordinatorTime).compareTo(MIN_MEASURED_CPU_TIME) < 0) {
      long startNanos = System.nanoTime();
      for (Workload.Statements statement : statements) {
        answers.add(systems.runQuery(statement));
      }
      latency = latency.plusNanos(System.nanoTime() - startNanos);
      nodeTime = readCpuTime(nodes).minus(nodeStart);
      coordinatorTime = readCpuTime(coordinators).minus(coordinatorStart);
    }
    Duration referenceTime = Duration.ZERO;
    List<String> violations = new ArrayList<>();
    for (int index = 0; index < statementCount; index++) {
      DuckDatabase.MeasuredResult expected =
          systems.getReference().measureQuery(statements.get(index).referenceSql());
      for (int repetition = index; repetition < answers.size(); repetition += statementCount) {
        referenceTime = referenceTime.plus(expected.cpuTime());
        violations.addAll(DepthSystems.findViolations(answers.get(repetition), expected.table()));
      }
    }
    return new DepthSample(
        answers.size(), nodeTime, coordinatorTime, latency, referenceTime, violations);
  }

  /** Returns the mean size of a node's data directory, which holds one copy of everything. */
  long getReplicaBytes() {
    return nodes.stream()
            .flatMap(node -> new NodeProcess(node).listFiles().stream())
            .mapToLong(file -> file.toFile().length())
            .sum()
        / nodes.size();
  }

  private static Duration readCpuTime(List<ProcessEntry> processes) {
    return processes.stream()
        .map(entry -> entry.findProcess().orElseThrow().info().totalCpuDuration().orElseThrow())
        .reduce(Duration.ZERO, Duration::plus);
  }
}
