package dev.cohash.bench.verify;

import static dev.cohash.bench.check.Promise.CONVERGENCE;

import dev.cohash.launcher.ClusterStatus;
import dev.cohash.launcher.LocalCluster;
import java.io.IOException;
import java.io.PrintWriter;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Records one history: setup, traffic under faults, and the final state. */
final class VerificationRun implements AutoCloseable {
  private static final int DUMP_DEADLINE_MILLIS = 20_000;

  /** Breaks the cluster while {@code traffic} runs. */
  interface FaultSource {
    void injectFaults(Traffic traffic) throws IOException, InterruptedException;
  }

  private final RecordingClient.Target target;
  private final long seed;
  private final Duration timeout;
  private final Findings findings;
  private final PrintWriter progress;
  private final ClientPool pool;

  /** {@code timeout} limits each wait for the cluster to recover. */
  VerificationRun(
      RecordingClient.Target target,
      long seed,
      Duration timeout,
      Findings findings,
      PrintWriter progress) {
    this.target = target;
    this.seed = seed;
    this.timeout = timeout;
    this.findings = findings;
    this.progress = progress;
    pool = new ClientPool(target);
  }

  int readPartitionCount() throws SQLException {
    return pool.retryAction(timeout, client -> ClusterStatus.readStatus(client.getConnection()))
        .partitionCount();
  }

  /** {@code faults} is null if something else breaks the cluster. */
  void runTraffic(Duration duration, @Nullable FaultSource faults)
      throws SQLException, InterruptedException, ExecutionException {
    Traffic traffic = new Traffic(target, seed, createTables(), duration);
    progress.printf("Sending loads and queries for %d s%n", duration.toSeconds());
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      List<Future<Traffic.Client>> clients =
          traffic.createClients(faults == null).stream().map(executor::submit).toList();
      try {
        if (faults != null) {
          faults.injectFaults(traffic);
        }
      } catch (IOException e) {
        findings.addViolation(CONVERGENCE, "no recovery from a fault: %s", e.getMessage());
      }
      for (Future<Traffic.Client> client : clients) {
        client.get();
      }
    }
  }

  /** Requires full replication, and every table's exact contents from each coordinator. */
  void checkConvergence() {
    progress.println("Waiting for the cluster to converge");
    try {
      pool.retryAction(timeout, VerificationRun::requireReplication);
      for (RecordingClient client : pool.getClients()) {
        dumpTables(client);
      }
      progress.printf(
          "%s keys are split%n",
          pool.<String>retryAction(
              timeout,
              client ->
                  client.readExactValue(
                      "SELECT count(*) FROM cohash.split_keys WHERE table_name = '@sellers'")));
    } catch (SQLException e) {
      findings.addViolation(CONVERGENCE, "after %d s: %s", timeout.toSeconds(), e.getMessage());
    }
  }

  /** Reads every table with each node paused in turn, so that every replica is compared. */
  void checkReplicas(LocalCluster cluster, List<String> nodeIds) throws IOException {
    for (String nodeId : nodeIds) {
      cluster.signalProcesses(LocalCluster.Signal.STOP, List.of(nodeId));
      try {
        dumpTables(pool.getClients().getFirst());
      } catch (SQLException e) {
        findings.addViolation(CONVERGENCE, "without %s: %s", nodeId, e.getMessage());
        return;
      } finally {
        cluster.signalProcesses(LocalCluster.Signal.CONT, List.of(nodeId));
      }
    }
  }

  /** Must follow the last query, so that every batch that a query can have read is resolved. */
  void resolveBatches() throws SQLException {
    for (Event.Batch batch : target.history().getEvents(Event.Batch.class)) {
      target
          .history()
          .addEvent(pool.retryAction(timeout, client -> client.resolveBatch(batch.batchIndex())));
    }
  }

  void dropTables() throws SQLException {
    String names =
        Stream.of(ModelTable.values()).map(ModelTable::getName).collect(Collectors.joining(", "));
    pool.retryAction(timeout, client -> client.executeSql("DROP TABLE IF EXISTS " + names));
  }

  @Override
  public void close() {
    pool.close();
  }

  /** Creates the tables and commits batch 0, whose version it returns. */
  private long createTables() throws SQLException {
    for (ModelTable table : ModelTable.values()) {
      pool.retryAction(timeout, client -> client.executeSql(table.formatDefinition()));
    }
    Event.Batch batch = new Event.Batch(0, null, Workload.generateBatch(seed, 0));
    target.history().addEvent(batch);
    return pool.retryAction(
        timeout,
        client -> {
          Event.Failure failure = client.sendBatch(batch, true).failure();
          if (failure != null) {
            throw new SQLException(failure.message(), failure.sqlState());
          }
          return Objects.requireNonNull(client.resolveBatch(0).loadVersion(), "batch 0 is lost");
        });
  }

  private static ClusterStatus requireReplication(RecordingClient client) throws SQLException {
    ClusterStatus status = ClusterStatus.readStatus(client.getConnection());
    if (!status.isFullyReplicated()) {
      throw new SQLException(status.formatSummary());
    }
    return status;
  }

  private void dumpTables(RecordingClient client) throws SQLException {
    for (ModelQuery dump : ModelQuery.DUMPS) {
      Event.Request request = new Event.Request(dump, true, 100, null, DUMP_DEADLINE_MILLIS);
      pool.retryAction(
          timeout,
          _ -> {
            Event.Query query = client.runQuery(request);
            if (query.failure() != null) {
              throw new SQLException(query.failure().message(), query.failure().sqlState());
            }
            return query;
          });
    }
  }
}
