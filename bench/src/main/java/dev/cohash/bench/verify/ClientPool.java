package dev.cohash.bench.verify;

import com.google.common.util.concurrent.Uninterruptibles;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/** One thread's connections, one to each coordinator. */
final class ClientPool implements AutoCloseable {
  static final Duration RETRY_INTERVAL = Duration.ofMillis(200);

  interface Action<T> {
    T runAction(RecordingClient client) throws SQLException;
  }

  private final List<RecordingClient> clients;
  private int preferredIndex;

  ClientPool(RecordingClient.Target target) {
    clients =
        IntStream.range(0, target.sqlUrls().size())
            .mapToObj(index -> new RecordingClient(target, index))
            .toList();
  }

  List<RecordingClient> getClients() {
    return clients;
  }

  /** Tries {@code action} on the coordinators in turn until it succeeds or the time is up. */
  <T> T retryAction(Duration timeout, Action<T> action) throws SQLException {
    long startNanos = System.nanoTime();
    while (true) {
      RecordingClient client = clients.get(preferredIndex);
      try {
        return action.runAction(client);
      } catch (SQLException e) {
        client.close();
        if (System.nanoTime() - startNanos > timeout.toNanos()) {
          throw e;
        }
        preferredIndex = (preferredIndex + 1) % clients.size();
        Uninterruptibles.sleepUninterruptibly(RETRY_INTERVAL);
      }
    }
  }

  @Override
  public void close() {
    clients.forEach(RecordingClient::close);
  }
}
