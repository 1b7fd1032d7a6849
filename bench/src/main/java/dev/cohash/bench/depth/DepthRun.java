package dev.cohash.bench.depth;

import com.google.common.io.MoreFiles;
import dev.cohash.bench.check.AnswerCheck;
import dev.cohash.bench.check.LabeledAnswer;
import dev.cohash.bench.check.ReferenceDatabase;
import dev.cohash.bench.retail.PricingQuery;
import dev.cohash.bench.retail.RetailSpec;
import dev.cohash.launcher.LocalCluster;
import dev.cohash.launcher.ProcessEntry;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/** Runs the same statements on a cluster and on DuckDB, and measures both. */
final class DepthRun {
  /** The operating system counts a process's CPU time in ticks of 10 ms. */
  private static final Duration MIN_MEASURED_CPU_TIME = Duration.ofMillis(400);

  private final List<ProcessEntry> processes;
  private final Connection connection;
  private final ReferenceDatabase reference;
  private final RetailSpec spec;
  private final Random random;

  DepthRun(
      LocalCluster cluster, Connection connection, ReferenceDatabase reference, RetailSpec spec)
      throws IOException, SQLException {
    this.connection = connection;
    this.reference = reference;
    this.spec = spec;
    processes = cluster.getProcesses();
    random = new Random(spec.seed());
    try (Statement statement = connection.createStatement()) {
      statement.execute("SET cohash.deadline = '10min'");
    }
  }

  void warmUpSystems(List<PricingQuery> queries, int passCount) throws SQLException {
    for (int passIndex = 0; passIndex < passCount; passIndex++) {
      for (PricingQuery query : queries) {
        String sql = query.createSql(spec, random);
        LabeledAnswer.runQuery(connection, sql);
        if (passIndex == 0) {
          reference.measureQuery(sql);
        }
      }
    }
  }

  /** Runs {@code query} at least {@code executionCount} times, and until its time is measurable. */
  DepthSample measureQuery(PricingQuery query, int executionCount) throws SQLException {
    List<String> statements = new ArrayList<>();
    List<LabeledAnswer> answers = new ArrayList<>();
    Duration nodeStart = readCpuTime(ProcessEntry.Role.NODE);
    Duration coordinatorStart = readCpuTime(ProcessEntry.Role.COORDINATOR);
    Duration nodeTime = Duration.ZERO;
    Duration coordinatorTime = Duration.ZERO;
    Duration latency = Duration.ZERO;
    while (statements.size() < executionCount
        || nodeTime.plus(coordinatorTime).compareTo(MIN_MEASURED_CPU_TIME) < 0) {
      statements.add(query.createSql(spec, random));
      long startNanos = System.nanoTime();
      answers.add(LabeledAnswer.runQuery(connection, statements.getLast()));
      latency = latency.plusNanos(System.nanoTime() - startNanos);
      nodeTime = readCpuTime(ProcessEntry.Role.NODE).minus(nodeStart);
      coordinatorTime = readCpuTime(ProcessEntry.Role.COORDINATOR).minus(coordinatorStart);
    }
    Duration referenceTime = Duration.ZERO;
    List<String> violations = new ArrayList<>();
    for (int index = 0; index < statements.size(); index++) {
      ReferenceDatabase.MeasuredResult expected = reference.measureQuery(statements.get(index));
      referenceTime = referenceTime.plus(expected.cpuTime());
      violations.addAll(new AnswerCheck(answers.get(index), expected.table()).getViolations());
      if (!answers.get(index).exact()) {
        violations.add("the answer is approximate");
      }
    }
    return new DepthSample(
        statements.size(), nodeTime, coordinatorTime, latency, referenceTime, violations);
  }

  /** Returns the mean size of a node's data directory, which holds one copy of everything. */
  long getReplicaBytes() throws IOException {
    List<ProcessEntry> nodes = listProcesses(ProcessEntry.Role.NODE).toList();
    long byteCount = 0;
    for (ProcessEntry node : nodes) {
      for (Path path :
          MoreFiles.fileTraverser().depthFirstPreOrder(Path.of(node.dataDirectory()))) {
        byteCount += path.toFile().isFile() ? path.toFile().length() : 0;
      }
    }
    return byteCount / nodes.size();
  }

  private Duration readCpuTime(ProcessEntry.Role role) {
    return listProcesses(role)
        .map(entry -> entry.findProcess().orElseThrow().info().totalCpuDuration().orElseThrow())
        .reduce(Duration.ZERO, Duration::plus);
  }

  private Stream<ProcessEntry> listProcesses(ProcessEntry.Role role) {
    return processes.stream().filter(entry -> entry.role() == role);
  }
}
