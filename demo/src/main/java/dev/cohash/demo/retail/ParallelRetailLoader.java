package dev.cohash.demo.retail;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Stopwatch;
import com.google.common.base.Throwables;
import com.google.common.collect.Maps;
import dev.cohash.demo.retail.RetailSpec.OrderRange;
import dev.cohash.launcher.SqlUrl;
import java.io.IOException;
import java.io.PrintWriter;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Loads the history through concurrent batches. The rows are those of {@link
 * RetailLoader#loadHistory}, cut differently so that no batch references a concurrent one: all
 * customers come first, and a return arrives with its order. A repeated run skips nothing, but its
 * batch ids make it harmless.
 */
public final class ParallelRetailLoader {
  private static final int MAX_ATTEMPT_COUNT = 5;
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);
  private static final Duration CUSTOMERS_TIMEOUT = Duration.ofMinutes(30);

  private record Batch(String batchId, Map<RetailTable, OrderRange> rowNumbers) {}

  private final RetailGenerator generator;
  private final List<String> sqlUrls;
  private final int jobCount;
  private final PrintWriter progress;
  private final OrderRange history;
  private final Stopwatch totalTime = Stopwatch.createStarted();

  public ParallelRetailLoader(
      RetailGenerator generator, List<String> sqlUrls, int jobCount, PrintWriter progress) {
    checkArgument(jobCount >= 1, "the job count is %s; the minimum is 1", jobCount);
    this.generator = generator;
    this.sqlUrls = sqlUrls;
    this.jobCount = jobCount;
    this.progress = progress;
    this.history = generator.getSpec().getHistoryBatch(0, 1);
  }

  /**
   * Loads those of {@code batchCount} batches of orders whose index modulo {@code sliceCount} is
   * {@code sliceIndex}. Slice 0 first loads all other tables, for which the others wait.
   */
  public void loadSlice(int batchCount, int sliceIndex, int sliceCount)
      throws IOException, SQLException, InterruptedException {
    checkArgument(
        sliceIndex >= 0 && sliceIndex < sliceCount,
        "the slice index is %s, not 0 to %s",
        sliceIndex,
        sliceCount - 1);
    List<Batch> orderBatches =
        IntStream.range(0, batchCount)
            .filter(batchIndex -> batchIndex % sliceCount == sliceIndex)
            .mapToObj(batchIndex -> generator.getSpec().getHistoryBatch(batchIndex, batchCount))
            .map(this::createOrderBatch)
            .toList();
    if (sliceIndex == 0) {
      try (Connection connection = SqlUrl.openConnection(sqlUrls.getFirst())) {
        RetailLoader.createSchema(connection);
      }
      List<RetailTable> replicatedTables =
          List.of(RetailTable.STORES, RetailTable.PRODUCTS, RetailTable.PROMOTIONS);
      loadBatch(
          new Batch(
              "replicated-tables",
              Maps.toMap(replicatedTables, table -> generator.getRowNumbers(table, history))),
          0);
      loadBatches(createCustomerBatches(batchCount), 0);
    } else {
      waitForCustomers();
    }
    loadBatches(orderBatches, sliceIndex * jobCount);
  }

  /** Each has at most as many rows as a batch of orders has orders. */
  private List<Batch> createCustomerBatches(int orderBatchCount) {
    long customerCount = getCustomerCount();
    long batchRowCount = Math.ceilDiv(history.end(), orderBatchCount);
    List<Batch> batches = new ArrayList<>();
    for (long start = 0; start < customerCount; start += batchRowCount) {
      OrderRange numbers = new OrderRange(start, Math.min(customerCount, start + batchRowCount));
      batches.add(
          new Batch(
              "customers-%d-%d".formatted(numbers.start(), numbers.end()),
              Map.of(RetailTable.CUSTOMERS, numbers)));
    }
    return batches;
  }

  private Batch createOrderBatch(OrderRange orders) {
    long returnsEnd = generator.getRowNumbers(RetailTable.RETURNS, history).end();
    Map<RetailTable, OrderRange> rowNumbers = new EnumMap<>(RetailTable.class);
    rowNumbers.put(RetailTable.ORDERS, orders);
    rowNumbers.put(RetailTable.LINE_ITEMS, orders);
    rowNumbers.put(
        RetailTable.RETURNS, new OrderRange(orders.start(), Math.min(orders.end(), returnsEnd)));
    return new Batch("sales-%d-%d".formatted(orders.start(), orders.end()), rowNumbers);
  }

  private long getCustomerCount() {
    return generator.getRowNumbers(RetailTable.CUSTOMERS, history).end();
  }

  private void loadBatches(List<Batch> batches, int firstUrlIndex)
      throws IOException, SQLException, InterruptedException {
    Queue<Batch> queue = new ConcurrentLinkedQueue<>(batches);
    List<Callable<Boolean>> jobs =
        IntStream.range(firstUrlIndex, firstUrlIndex + jobCount)
            .<Callable<Boolean>>mapToObj(urlIndex -> () -> runJob(queue, urlIndex))
            .toList();
    try (ExecutorService executor = Executors.newFixedThreadPool(jobCount)) {
      for (Future<Boolean> job : executor.invokeAll(jobs)) {
        job.get();
      }
    } catch (ExecutionException e) {
      Throwable cause = Objects.requireNonNull(e.getCause());
      Throwables.throwIfInstanceOf(cause, SQLException.class);
      Throwables.throwIfInstanceOf(cause, IOException.class);
      throw new IllegalStateException(cause);
    }
  }

  private boolean runJob(Queue<Batch> queue, int urlIndex)
      throws IOException, SQLException, InterruptedException {
    try {
      for (Batch batch = queue.poll(); batch != null; batch = queue.poll()) {
        loadBatch(batch, urlIndex);
      }
      return true;
    } finally {
      queue.clear(); // After a failure, the other jobs start no further batch.
    }
  }

  /** Each retry goes to the next URL. */
  private void loadBatch(Batch batch, int urlIndex)
      throws IOException, SQLException, InterruptedException {
    for (int attemptIndex = 0; ; attemptIndex++) {
      Stopwatch batchTime = Stopwatch.createStarted();
      try (Connection connection =
          SqlUrl.openConnection(sqlUrls.get((urlIndex + attemptIndex) % sqlUrls.size()))) {
        RetailLoader.loadRows(connection, generator, batch.batchId(), batch.rowNumbers());
        progress.printf(
            "%.1f s: loaded %s in %.1f s%n",
            totalTime.elapsed().toMillis() / 1e3,
            batch.batchId(),
            batchTime.elapsed().toMillis() / 1e3);
        return;
      } catch (SQLException | IOException e) {
        if (attemptIndex + 1 == MAX_ATTEMPT_COUNT || !isRetryable(e)) {
          throw e;
        }
        progress.printf("Retrying %s: %s%n", batch.batchId(), e.getMessage());
        Thread.sleep(RETRY_DELAY);
      }
    }
  }

  /** Errors in the data, the statements and the credentials are permanent. */
  private static boolean isRetryable(Exception failure) {
    return Throwables.getCausalChain(failure).stream()
        .noneMatch(
            cause ->
                cause instanceof SQLException error
                    && Stream.of("22", "23", "28", "42")
                        .anyMatch(String.valueOf(error.getSQLState())::startsWith));
  }

  private void waitForCustomers() throws SQLException, InterruptedException {
    String status = "";
    while (totalTime.elapsed().compareTo(CUSTOMERS_TIMEOUT) < 0) {
      try (Connection connection = SqlUrl.openConnection(sqlUrls.getFirst());
          Statement statement = connection.createStatement()) {
        statement.execute("SET cohash.answer_mode = exact");
        try (ResultSet result = statement.executeQuery("SELECT count(*) FROM customers")) {
          result.next();
          if (result.getLong(1) >= getCustomerCount()) {
            return;
          }
          status = "%d are loaded".formatted(result.getLong(1));
        }
      } catch (SQLException e) {
        if (!isRetryable(e) && !"42P01".equals(e.getSQLState())) {
          throw e;
        }
        status = String.valueOf(e.getMessage());
      }
      Thread.sleep(RETRY_DELAY);
    }
    throw new SQLException(
        "slice 0 did not load %d customers within %d minutes: %s"
            .formatted(getCustomerCount(), CUSTOMERS_TIMEOUT.toMinutes(), status));
  }
}
