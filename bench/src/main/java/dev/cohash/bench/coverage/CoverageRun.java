package dev.cohash.bench.coverage;

import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.Futures;
import dev.cohash.common.error.SqlState;
import dev.cohash.demo.TemporaryCluster;
import dev.cohash.demo.client.LabeledAnswer;
import dev.cohash.demo.client.ResultTable;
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
import java.util.function.Function;
import java.util.stream.IntStream;

/** Makes partitions go missing in a running cluster, and tallies the answers against exact ones. */
final class CoverageRun {
  private static final String NO_DEADLINE = "SET cohash.deadline = '10min'";
  private static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(5);

  /** What the notice of an answer calls the partitions that the deadline cut off. */
  private static final String CUT_OFF_REASON = "late while running";

  /** A query among failed nodes mostly waits, so more of them can run at once. */
  private static final int FAULT_CONNECTION_FACTOR = 3;

  private static final int DEADLINE_CONNECTION_COUNT = 4;

  /** One execution of a query after the statements {@code settings}. */
  private record Draw(String queryName, String settings) {}

  private final TemporaryCluster cluster;
  private final Map<String, String> queries;
  private final int connectionCount;
  private final SplittableRandom random;
  private final PrintWriter progress;
  private final Map<String, ResultTable> truths = new HashMap<>();
  private final Map<String, Duration> exactTimes = new HashMap<>();

  /** {@code queries} maps names to SQL. */
  CoverageRun(
      TemporaryCluster cluster,
      Map<String, String> queries,
      int connectionCount,
      SplittableRandom random,
      PrintWriter progress)
      throws IOException, SQLException {
    this.cluster = cluster;
    this.queries = queries;
    this.connectionCount = connectionCount;
    this.random = random;
    this.progress = progress;
    computeTruths();
  }

  void drawSamples(String percent, int drawCount, CoverageReport report) {
    String settings = NO_DEADLINE + "; SET cohash.sample_percent = " + percent;
    progress.printf("Drawing %,d samples of %s%% per query%n", drawCount, percent);
    runDraws(listDraws(drawCount, _ -> settings), connectionCount, _ -> percent + "%", report);
  }

  /**
   * Gives each query about the time that its exact answer takes while others run beside it. The
   * answers for which running partitions were cut off are tallied apart from the others.
   */
  void shortenDeadlines(int drawCount, CoverageReport report) throws IOException, SQLException {
    computeTruths(); // The nodes have warmed up since the first time.
    progress.printf("Running each query with %,d short deadlines%n", drawCount);
    runDraws(
        listDraws(
            drawCount,
            name -> {
              double millis =
                  (double) requireNonNull(exactTimes.get(name)).toMillis()
                      * DEADLINE_CONNECTION_COUNT
                      * random.nextDouble(0.4, 1.4);
              return "SET cohash.deadline = '%dms'".formatted(Math.max(1, Math.round(millis)));
            }),
        DEADLINE_CONNECTION_COUNT,
        answer -> answer.notice().contains(CUT_OFF_REASON) ? "cut off" : "short deadline",
        report);
  }

  /** Pauses or kills random sets of two or more nodes, and runs every query once for each set. */
  void failNodes(LocalCluster.Signal signal, int drawCount, CoverageReport report)
      throws IOException {
    LocalCluster processes = cluster.getCluster();
    boolean pauses = signal == LocalCluster.Signal.STOP;
    String level = pauses ? "paused" : "killed";
    progress.printf("Running each query with %,d sets of %s nodes%n", drawCount, level);
    List<Draw> draws = listDraws(1, _ -> "SET cohash.deadline = '3s'");
    for (int index = 0; index < drawCount; index++) {
      List<String> nodes = new ArrayList<>(processes.getProcessIds(ProcessEntry.Role.NODE));
      Collections.shuffle(nodes, random);
      List<String> failed =
          nodes.subList(0, random.nextInt(Math.min(2, nodes.size() - 1), nodes.size()));
      if (pauses) {
        processes.signalProcesses(signal, failed);
      } else {
        processes.killProcesses(failed);
      }
      runDraws(draws, FAULT_CONNECTION_FACTOR * connectionCount, _ -> level, report);
      if (pauses) {
        processes.signalProcesses(LocalCluster.Signal.CONT, failed);
      } else {
        processes.awaitStarted(processes.startProcesses(failed));
      }
      processes.awaitReplication(RECOVERY_TIMEOUT);
    }
  }

  /** Returns the rounds of one draw per query, so that cheap and costly queries run together. */
  private List<Draw> listDraws(int drawCount, Function<String, String> settingsByName) {
    return IntStream.range(0, drawCount)
        .boxed()
        .flatMap(_ -> queries.keySet().stream())
        .map(name -> new Draw(name, settingsByName.apply(name)))
        .toList();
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

  private void runDraws(
      List<Draw> draws,
      int workerCount,
      Function<LabeledAnswer, String> levels,
      CoverageReport report) {
    Queue<Draw> pending = new ConcurrentLinkedQueue<>(draws);
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Future<Integer>> workers =
          IntStream.range(0, workerCount)
              .mapToObj(_ -> executor.submit(() -> runPendingDraws(pending, levels, report)))
              .toList();
      report.addRefusals(workers.stream().mapToInt(Futures::getUnchecked).sum());
    }
  }

  /** Returns the number of queries that were refused for lack of partitions or time. */
  private int runPendingDraws(
      Queue<Draw> pending, Function<LabeledAnswer, String> levels, CoverageReport report)
      throws IOException, SQLException {
    int refusalCount = 0;
    try (Connection connection = cluster.openConnection();
        Statement statement = connection.createStatement()) {
      String settings = "";
      for (Draw draw = pending.poll(); draw != null; draw = pending.poll()) {
        if (!draw.settings().equals(settings)) {
          settings = draw.settings();
          statement.execute(settings);
        }
        try {
          LabeledAnswer answer =
              LabeledAnswer.runQuery(connection, requireNonNull(queries.get(draw.queryName())));
          report.addAnswer(
              draw.queryName(),
              levels.apply(answer),
              answer,
              requireNonNull(truths.get(draw.queryName())));
        } catch (SQLException error) {
          if (!SqlState.INSUFFICIENT_RESOURCES.getCode().equals(error.getSQLState())) {
            pending.clear();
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
