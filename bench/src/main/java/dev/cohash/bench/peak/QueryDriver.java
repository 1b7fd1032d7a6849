package dev.cohash.bench.peak;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.cohash.bench.check.LabeledAnswer;
import dev.cohash.bench.retail.PricingQuery;
import dev.cohash.bench.retail.RetailSpec;
import dev.cohash.launcher.SqlUrl;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.IntSupplier;

/** Sends the pricing mix open-loop: arrivals follow the schedule, whatever earlier queries do. */
final class QueryDriver implements AutoCloseable {
  private static final String SOCKET_TIMEOUT_SECONDS = "30";

  private final List<PricingQuery> queries = PricingQuery.listQueries();
  private final BlockingQueue<Connection> idleConnections = new LinkedBlockingQueue<>();
  private final RetailSpec spec;

  QueryDriver(List<String> sqlUrls, int connectionCount, RetailSpec spec) throws SQLException {
    this.spec = spec;
    Properties properties = new Properties();
    properties.setProperty("socketTimeout", SOCKET_TIMEOUT_SECONDS);
    for (int index = 0; index < connectionCount; index++) {
      idleConnections.add(SqlUrl.openConnection(sqlUrls.get(index % sqlUrls.size()), properties));
    }
  }

  List<QueryRecord> sendQueries(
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

  @Override
  public void close() throws SQLException {
    for (Connection connection : idleConnections) {
      connection.close();
    }
  }

  private QueryRecord sendQuery(
      String name, String sql, long arrivalNanos, IntSupplier acknowledgedBatchCount) {
    Connection connection = Uninterruptibles.takeUninterruptibly(idleConnections);
    int batchCount = acknowledgedBatchCount.getAsInt();
    try {
      LabeledAnswer answer = LabeledAnswer.runQuery(connection, sql);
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
      idleConnections.add(connection);
    }
  }
}
