package dev.cohash.bench.peak;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.cohash.demo.client.LabeledAnswer;
import dev.cohash.demo.retail.PricingQuery;
import dev.cohash.demo.retail.RetailSpec;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntSupplier;
import java.util.random.RandomGenerator;

/** Sends a query mix open-loop: arrivals follow the schedule, whatever earlier queries do. */
public final class QueryDriver implements AutoCloseable {
  private final List<PricingQuery> queries;
  private final int maxRetryCount;
  private final AtomicInteger retryCount = new AtomicInteger();
  private final BlockingQueue<FailoverClient> idleClients = new LinkedBlockingQueue<>();
  private final RetailSpec spec;

  QueryDriver(List<String> sqlUrls, int connectionCount, RetailSpec spec) throws SQLException {
    this(sqlUrls, connectionCount, spec, PricingQuery.listQueries(), 0);
  }

  /** Creates clients that resend a failed query at once, up to {@code maxRetryCount} times. */
  public QueryDriver(
      List<String> sqlUrls,
      int connectionCount,
      RetailSpec spec,
      List<PricingQuery> queries,
      int maxRetryCount)
      throws SQLException {
    this.queries = queries;
    this.maxRetryCount = maxRetryCount;
    this.spec = spec;
    for (int index = 0; index < connectionCount; index++) {
      idleClients.add(new FailoverClient(sqlUrls, index));
    }
  }

  public List<QueryRecord> sendQueries(
      Duration duration,
      double queriesPerHour,
      SplittableRandom random,
      IntSupplier acknowledgedBatchCount) {
    List<CompletableFuture<QueryRecord>> records = new ArrayList<>();
    long startNanos = System.nanoTime();
    double meanGapNanos = Duration.ofHours(1).toNanos() / queriesPerHour;
    for (double offsetNanos = 0;
        (offsetNanos += random.nextExponential() * meanGapNanos) < duration.toNanos(); ) {
      PricingQuery query = queries.get(random.nextInt(queries.size()));
      String sql = query.createSql(spec, random);
      long arrivalNanos = startNanos + (long) offsetNanos;
      Uninterruptibles.sleepUninterruptibly(Duration.ofNanos(arrivalNanos - System.nanoTime()));
      records.add(
          CompletableFuture.supplyAsync(
              () -> sendQuery(query.name(), sql, arrivalNanos, acknowledgedBatchCount),
              Thread::startVirtualThread));
    }
    return records.stream().map(CompletableFuture::join).toList();
  }

  /** Keeps {@code clientCount} queries running, and returns how many finished per second. */
  double runClosedLoop(Duration duration, int clientCount, SplittableRandom random) {
    Semaphore permits = new Semaphore(clientCount);
    long startNanos = System.nanoTime();
    int queryCount = 0;
    for (; System.nanoTime() - startNanos < duration.toNanos(); queryCount++) {
      PricingQuery query = queries.get(queryCount % queries.size());
      String sql = query.createSql(spec, random);
      permits.acquireUninterruptibly();
      Thread.startVirtualThread(
          () -> {
            try {
              sendQuery(query.name(), sql, System.nanoTime(), () -> 0);
            } finally {
              permits.release();
            }
          });
    }
    permits.acquireUninterruptibly(clientCount);
    return queryCount * 1e9 / (System.nanoTime() - startNanos);
  }

  /** Sends a random query of the mix now, and waits for its answer. */
  public QueryRecord sendQuery(RandomGenerator random) {
    PricingQuery query = queries.get(random.nextInt(queries.size()));
    return sendQuery(query.name(), query.createSql(spec, random), System.nanoTime(), () -> 0);
  }

  public int getRetryCount() {
    return retryCount.get();
  }

  @Override
  public void close() throws SQLException {
    for (FailoverClient client : idleClients) {
      client.close();
    }
  }

  private QueryRecord sendQuery(
      String name, String sql, long arrivalNanos, IntSupplier acknowledgedBatchCount) {
    FailoverClient client = Uninterruptibles.takeUninterruptibly(idleClients);
    int batchCount = acknowledgedBatchCount.getAsInt();
    try {
      LabeledAnswer answer = runWithRetries(client, sql);
      return new QueryRecord(
          name, sql, arrivalNanos, System.nanoTime() - arrivalNanos, batchCount, answer, null);
    } catch (SQLException e) {
      return new QueryRecord(
          name,
          sql,
          arrivalNanos,
          System.nanoTime() - arrivalNanos,
          batchCount,
          null,
          e.getSQLState() + " " + e.getMessage());
    } finally {
      idleClients.add(client);
    }
  }

  private LabeledAnswer runWithRetries(FailoverClient client, String sql) throws SQLException {
    for (int retryIndex = 0; retryIndex < maxRetryCount; retryIndex++) {
      try {
        return client.runQuery(sql);
      } catch (SQLException _) {
        retryCount.incrementAndGet();
      }
    }
    return client.runQuery(sql);
  }
}
