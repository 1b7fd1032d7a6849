package dev.cohash.bench.overload;

import dev.cohash.bench.peak.QueryDriver;
import dev.cohash.bench.peak.QueryRecord;
import dev.cohash.demo.retail.PricingQuery;
import dev.cohash.demo.retail.RetailSpec;
import dev.cohash.launcher.LocalCluster;
import dev.cohash.launcher.SqlUrl;
import java.io.IOException;
import java.net.URI;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** A role for each analyst, since admission shares capacity among roles, and their clients. */
final class Analysts {
  static final int ANALYST_COUNT = 300;
  private static final int MAX_RETRY_COUNT = 2;

  private final RetailSpec spec;
  private final SplittableRandom random;
  private final List<String> analystUrls = new ArrayList<>();
  private final List<String> heavyUserUrls = new ArrayList<>();

  /** Creates the roles, or replaces those of an earlier run. */
  Analysts(LocalCluster cluster, RetailSpec spec) throws IOException, SQLException {
    this.spec = spec;
    random = new SplittableRandom(spec.seed());
    List<String> adminUrls = cluster.getSqlUrls();
    String password = UUID.randomUUID().toString();
    try (Connection connection = SqlUrl.openConnection(adminUrls.getFirst());
        Statement statement = connection.createStatement()) {
      for (int index = 0; index < ANALYST_COUNT; index++) {
        String role = "bench_analyst_" + index;
        createRole(statement, role, password);
        analystUrls.add(replaceUser(adminUrls.get(index % adminUrls.size()), role, password));
      }
      createRole(statement, "bench_heavy_user", password);
    }
    adminUrls.forEach(url -> heavyUserUrls.add(replaceUser(url, "bench_heavy_user", password)));
  }

  /** Connects the analysts in turn, and to the coordinators in turn. */
  QueryDriver connectAnalysts(int connectionCount, List<PricingQuery> queries) throws SQLException {
    return new QueryDriver(analystUrls, connectionCount, spec, queries, MAX_RETRY_COUNT);
  }

  QueryDriver connectHeavyUser(int connectionCount, PricingQuery query) throws SQLException {
    return new QueryDriver(heavyUserUrls, connectionCount, spec, List.of(query), MAX_RETRY_COUNT);
  }

  /** Starts Poisson arrivals. */
  CompletableFuture<List<QueryRecord>> startOpenLoop(
      QueryDriver driver, double queriesPerSecond, Duration duration) {
    SplittableRandom arrivals = random.split();
    return CompletableFuture.supplyAsync(
        () -> driver.sendQueries(duration, 3_600 * queriesPerSecond, arrivals, () -> 0),
        Thread::startVirtualThread);
  }

  /** Starts clients that each send their next query when the previous one returns. */
  CompletableFuture<List<QueryRecord>> startClosedLoop(
      QueryDriver driver, int clientCount, Duration duration) {
    long endNanos = System.nanoTime() + duration.toNanos();
    List<CompletableFuture<List<QueryRecord>>> clients =
        IntStream.range(0, clientCount)
            .mapToObj(_ -> random.split())
            .map(
                literals ->
                    CompletableFuture.supplyAsync(
                        () -> sendUntil(driver, literals, endNanos), Thread::startVirtualThread))
            .toList();
    return CompletableFuture.supplyAsync(
        () -> clients.stream().flatMap(client -> client.join().stream()).toList(),
        Thread::startVirtualThread);
  }

  private static List<QueryRecord> sendUntil(
      QueryDriver driver, SplittableRandom literals, long endNanos) {
    List<QueryRecord> records = new ArrayList<>();
    while (System.nanoTime() - endNanos < 0) {
      records.add(driver.sendQuery(literals));
    }
    return records;
  }

  private static void createRole(Statement statement, String role, String password)
      throws SQLException {
    statement.execute("DROP ROLE IF EXISTS " + role);
    statement.execute(
        "CREATE ROLE %s PASSWORD '%s' ACCESS read_only IN ROLE analysts".formatted(role, password));
  }

  private static String replaceUser(String url, String role, String password) {
    return url.replace(URI.create(url).getRawUserInfo() + "@", role + ":" + password + "@");
  }
}
