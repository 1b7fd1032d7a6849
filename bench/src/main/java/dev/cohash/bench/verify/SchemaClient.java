package dev.cohash.bench.verify;

import static dev.cohash.bench.verify.Traffic.chooseElement;

import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;

/**
 * Changes the schema while batches load. It sends each step to a random coordinator, so each step
 * also checks that the acknowledged one before it is visible everywhere.
 */
final class SchemaClient implements AutoCloseable {
  private static final Duration STEP_TIMEOUT = Duration.ofMinutes(3);
  private static final String UNDEFINED_TABLE = "42P01";
  private static final Set<String> RETRYABLE_STATES =
      Set.of("40001", "53000", "53100", "57P03", "58030");

  /** A coordinator uses its last known catalog only after it has waited this long for a quorum. */
  private static final Duration QUORUM_WAIT = Duration.ofSeconds(10);

  private static final List<String> DISTRIBUTIONS =
      List.of(
          "DISTRIBUTED REPLICATED", "DISTRIBUTED BY (id)", "COLOCATE WITH @sellers (seller_id)");

  /** No batch upserts into these with COPY, which must supply every column. */
  private static final List<ModelTable> ALTERED_TABLES =
      List.of(ModelTable.SELLERS, ModelTable.SALES, ModelTable.EVENTS);

  private final History history;
  private final ClientPool pool;
  private final SplittableRandom random;
  private int roundIndex;

  /** A statement whose outcome is unknown may take effect later, even after a later statement. */
  private boolean hasUnknownOutcome;

  SchemaClient(RecordingClient.Target target, SplittableRandom random) {
    history = target.history();
    pool = new ClientPool(target);
    this.random = random;
  }

  /**
   * Takes one table from creation to deletion, and adds a column to a table that is being loaded.
   */
  void runRound() throws InterruptedException {
    hasUnknownOutcome = false;
    String table = "@scratch_" + ++roundIndex;
    runStep(
        "CREATE TABLE IF NOT EXISTS %s (id bigint PRIMARY KEY, seller_id text) %s"
            .formatted(table, chooseElement(DISTRIBUTIONS, random)),
        "");
    runStep(
        "INSERT INTO %s SELECT generate_series(1, 50) ON CONFLICT DO NOTHING".formatted(table), "");
    runStep("ALTER TABLE %s ADD COLUMN IF NOT EXISTS added bigint".formatted(table), "");
    runStep(
        "INSERT INTO %s SELECT i, NULL, 2 FROM generate_series(41, 60) i ON CONFLICT (id) DO UPDATE SET added = 2"
            .formatted(table),
        "");
    String query = "SELECT concat_ws(' ', count(*), sum(id), sum(added)) FROM " + table;
    runStep(query, "60 1830 40");
    runStep("DROP TABLE IF EXISTS " + table, "");
    if (!hasUnknownOutcome) {
      runStep(query, UNDEFINED_TABLE);
    }
    ModelTable loaded = chooseElement(ALTERED_TABLES, random);
    runStep(
        "ALTER TABLE %s ADD COLUMN IF NOT EXISTS added_%d text"
            .formatted(loaded.getName(), roundIndex),
        "");
  }

  @Override
  public void close() {
    pool.close();
  }

  /** {@code expected} is a query's first value, an SQLSTATE, or "" for a statement's success. */
  private void runStep(String sql, String expected) throws InterruptedException {
    long firstMicros = history.getTimeMicros();
    while (true) {
      RecordingClient client = chooseElement(pool.getClients(), random);
      long startMicros = history.getTimeMicros();
      String actual;
      String message = "";
      try {
        actual = client.readExactValue(sql);
      } catch (SQLException e) {
        actual = String.valueOf(e.getSQLState());
        message = String.valueOf(e.getMessage());
        client.close();
      }
      Event.Span span = history.endSpan(startMicros);
      hasUnknownOutcome |= actual.startsWith("08");
      boolean isRetryable =
          actual.startsWith("08")
              || RETRYABLE_STATES.contains(actual)
              || (actual.startsWith("42") && span.getDuration().compareTo(QUORUM_WAIT) >= 0);
      if (actual.equals(expected)
          || !isRetryable
          || history.endSpan(firstMicros).getDuration().compareTo(STEP_TIMEOUT) > 0) {
        history.addEvent(new Event.SchemaStep(sql, span, expected, actual, message));
        return;
      }
      Thread.sleep(ClientPool.RETRY_INTERVAL);
    }
  }
}
