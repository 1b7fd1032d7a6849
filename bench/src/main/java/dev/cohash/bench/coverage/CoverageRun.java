package dev.cohash.bench.coverage;

import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.Futures;
import dev.cohash.bench.TemporaryCluster;
import dev.cohash.bench.check.LabeledAnswer;
import dev.cohash.bench.check.ResultTable;
import dev.cohash.common.error.SqlState;
import dev.cohash.launcher.LocalCluster;
import dev.cohash.launcher.ProcessEntry;
import java.io.IOException;
import java.io.PrintWriter;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;

/** Makes partitions go missing in a running cluster, and tallies the answers against exact ones. */
final class CoverageRun {
  private static final String NO_DEADLINE = "SET cohash.deadline = '10min'";
  private static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(5);

  /** One execution of a query after the statements {@code settings}. */
  private record Draw(String queryName, String settings) {}

  private final TemporaryCluster cluster;
  private final Map<String, String> queries;
  private final int connectionCount;
  private final CoverageReport report;
  private final PrintWriter progress;
  private final Map<String, ResultTable> truths = new HashMap<>();
  private final Map<String, Duration> exactTimes = new HashMap<>();

  /** {@code queries} maps names to SQL. */
  CoverageRun(
      TemporaryCluster cluster,
      Map<String, String> queries,
      int connectionCount,
      CoverageReport report,
      PrintWriter progress)
      throws IOException, SQLException {
    this.cluster = cluster;
    this.queries = queries;
    this.connectionCount = connectionCount;
    this.report = report;
    this.progress = progress;
    computeTruths();
  }

  void drawSamples(String percent, int drawCount) {
    String settings = NO_DEADLINE + "; SET cohash.sample_percent = " + percent;
    runDraws(
        percent + "%",
        queries.keySet().stream()
            .flatMap(name -> Collections.nCopies(drawCount, new Draw(name, settings)).stream())
            .toList());
  }

  /** Gives each query a random part of the time that its exact answer takes. */
  void shortenDeadlines(int drawCount, SplittableRandom random) throws IOException, SQLException {
    computeTruths(); // The nodes have warmed up since the first time.
    List<Draw> draws = new ArrayList<>();
    for (String name : queries.keySet()) {
      for (int index = 0; index < drawCount; index++) {
        double millis = requireNonNull(exactTimes.get(name)).toMillis() * random.nextDouble(0.6, 2);
        draws.add(
            new Draw(
                name, "SET cohash.deadline = '%dms'".formatted(Math.max(1, Math.round(millis)))));
      }
    }
    runDraws("short deadline", draws);
  }

  /** Pauses or kills random sets of two or more nodes, and runs every query once for each set. */
  void failNodes(LocalCluster.Signal signal, int drawCount, SplittableRandom random)
      throws IOException {
    LocalCluster processes = cluster.getCluster();
    for (int index = 0; index < drawCount; index++) {
      List<String> nodes = new ArrayList<>(processes.getProcessIds(ProcessEntry.Role.NODE));
      Collections.shuffle(nodes, random);
      List<String> failed =
          nodes.subList(0, random.nextInt(Math.min(2, nodes.size() - 1), nodes.size()));
      List<Draw> draws =
          queries.keySet().stream()
              .map(name -> new Draw(name, "SET cohash.deadline = '3s'"))
              .toList();
      if (signal == LocalCluster.Signal.STOP) {
        processes.signalProcesses(signal, failed);
        runDraws("paused nodes", draws);
        processes.signalProcesses(LocalCluster.Signal.CONT, failed);
      } else {
        processes.killProcesses(failed);
        runDraws("killed nodes", draws);
        processes.awaitStarted(processes.startProcesses(failed));
      }
      processes.awaitReplication(RECOVERY_TIMEOUT);
    }
  }

  private void computeTruths() throws IOException, SQLException {
    try (Connection connection = cluster.openConnection();
        Statement statement = connection.createStatement()) {
      statement.execute(NO_DEADLINE + "; SET cohash.answer_mode = 'exact'");
      for (Map.Entry<String, String> query : queries.entrySet()) {
        long startNanos = System.nanoTime();
        truths.put(query.getKey(), ResultTable.runQuery(connection, query.getValue()));
        exactTimes.put(query.getKey(), Duration.ofNanos(System.nanoTime() - startNanos));
      }
    }
  }

  private void runDraws(String level, List<Draw> draws) {
    if (draws.isEmpty()) {
      return;
    }
    progress.printf("Running %,d queries: %s%n", draws.size(), level);
    queries.keySet().forEach(name -> report.getTally(name, level));
    Queue<Draw> pending = new ConcurrentLinkedQueue<>(draws);
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Future<Integer>> workers =
          IntStream.range(0, connectionCount)
              .mapToObj(_ -> executor.submit(() -> runPendingDraws(level, pending)))
              .toList();
      int refusalCount = workers.stream().mapToInt(Futures::getUnchecked).sum();
      if (refusalCount > 0) {
        progress.printf("%,d were refused%n", refusalCount);
      }
    }
  }

  /** Returns the number of queries that were refused for lack of partitions or time. */
  private int runPendingDraws(String level, Queue<Draw> pending) throws IOException, SQLException {
    int refusalCount = 0;
    try (Connection connection = cluster.openConnection();
        Statement statement = connection.createStatement()) {
      for (Draw draw = pending.poll(); draw != null; draw = pending.poll()) {
        statement.execute(draw.settings());
        try {
          LabeledAnswer answer =
              LabeledAnswer.runQuery(connection, requireNonNull(queries.get(draw.queryName())));
          report
              .getTally(draw.queryName(), level)
              .addAnswer(answer, requireNonNull(truths.get(draw.queryName())));
        } catch (SQLException error) {
          if (!SqlState.INSUFFICIENT_RESOURCES.getCode().equals(error.getSQLState())) {
            throw new SQLException(
                draw.queryName() + ": " + error.getMessage(), error.getSQLState(), error);
          }
          refusalCount++;
        }
      }
    }
    return refusalCount;
  }
}
