package dev.cohash.bench.depth;

import dev.cohash.bench.check.AnswerCheck;
import dev.cohash.bench.check.DuckDatabase;
import dev.cohash.demo.TemporaryCluster;
import dev.cohash.demo.client.LabeledAnswer;
import dev.cohash.demo.client.ResultTable;
import dev.cohash.launcher.ClusterSpec;
import dev.cohash.launcher.LocalCluster;
import dev.cohash.launcher.ProcessEntry;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.SplittableRandom;

/** A cluster of two nodes and a DuckDB, both loaded with one workload. */
final class DepthSystems implements AutoCloseable {
  private static final int NODE_COUNT = 2;

  private final TemporaryCluster cluster;
  private final Connection connection;
  private final DuckDatabase reference;
  private final List<Workload.Query> queries;
  private final SplittableRandom seeds = new SplittableRandom(1);

  /** Starts both systems, and loads each one that the directory does not hold yet. */
  DepthSystems(DepthOptions options, PrintWriter progress) throws IOException, SQLException {
    Workload workload = options.createWorkload();
    queries = options.selectQueries(workload);
    boolean isLoaded = options.directory != null && LocalCluster.containsCluster(options.directory);
    cluster =
        TemporaryCluster.startOrResume(
            options.directory, new ClusterSpec(NODE_COUNT, options.partitionCount, 1), progress);
    connection = cluster.openConnection();
    if (!isLoaded) {
      progress.println("Loading Cohash");
      workload.loadCluster(connection);
    }
    try (Statement statement = connection.createStatement()) {
      statement.execute("SET cohash.deadline = '10min'");
      // Only then do the plans compute the statistics for intervals, as an analyst's do.
      statement.execute("SET cohash.answer_mode = 'best_effort'");
    }
    Path file = getCluster().getDirectory().resolve(options.getReferenceFileName());
    boolean isReferenceLoaded = Files.exists(file);
    reference = new DuckDatabase(file);
    if (!isReferenceLoaded) {
      progress.println("Loading DuckDB");
      workload.loadReference(reference);
      reference.executeStatement("ANALYZE; CHECKPOINT");
    }
  }

  LocalCluster getCluster() throws IOException {
    return cluster.getCluster();
  }

  List<ProcessEntry> listProcesses(ProcessEntry.Role role) throws IOException {
    return getCluster().getProcesses().stream().filter(entry -> entry.role() == role).toList();
  }

  DuckDatabase getReference() {
    return reference;
  }

  List<Workload.Query> getQueries() {
    return queries;
  }

  /** Returns the statements of {@code query} with new literals. */
  Workload.Statements drawStatements(Workload.Query query) {
    return query.statements().apply(seeds.nextLong());
  }

  LabeledAnswer runQuery(Workload.Statements statements) throws SQLException {
    return LabeledAnswer.runQuery(connection, statements.sql());
  }

  /** Matches columns by position, since the systems name an unnamed expression differently. */
  static List<String> findViolations(LabeledAnswer answer, ResultTable expected) {
    if (!answer.exact()) {
      return List.of("the answer is approximate");
    }

    return new AnswerCheck(answer, new ResultTable(answer.listQueryColumns(), expected.rows()))
        .getViolations();
  }

  @Override
  public void close() throws IOException, SQLException {
    try (cluster;
        connection) {
      reference.close();
    }
  }
}
