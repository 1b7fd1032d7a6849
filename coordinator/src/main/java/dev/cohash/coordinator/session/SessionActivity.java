package dev.cohash.coordinator.session;

import dev.cohash.common.catalog.Role;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.coordinator.monitoring.QueryLog;
import dev.cohash.pgwire.Client;
import dev.cohash.pgwire.ClientSession.TransactionStatus;
import dev.cohash.sql.statement.SessionSignal;

/** What a session is doing, as its own thread publishes it, and the signals that others send it. */
final class SessionActivity implements SessionRegistry.Member {
  private final Role role;
  private final Client client;
  private final Runnable canceller;
  private final long startMillis = System.currentTimeMillis();
  private String applicationName = "";
  private String state = "idle";
  private String query = "";
  private long queryStartMillis;

  SessionActivity(Role role, Client client, Runnable canceller) {
    this.role = role;
    this.client = client;
    this.canceller = canceller;
  }

  synchronized void recordStatement(String sql) {
    query = QueryLog.truncateText(sql);
    queryStartMillis = System.currentTimeMillis();
    state = "active";
  }

  synchronized void recordIdle(TransactionStatus status, String applicationName) {
    this.applicationName = QueryLog.truncateText(applicationName);
    state =
        switch (status) {
          case IDLE -> "idle";
          case IN_TRANSACTION -> "idle in transaction";
          case FAILED -> "idle in transaction (aborted)";
        };
  }

  @Override
  public synchronized SessionRegistry.Activity getActivity() {
    return new SessionRegistry.Activity(
        role.name(),
        applicationName,
        client.address().getHostAddress(),
        startMillis,
        queryStartMillis,
        state,
        query,
        role.id());
  }

  @Override
  public void receiveSignal(SessionSignal signal) {
    if (signal == SessionSignal.TERMINATE) {
      client
          .disconnector()
          .accept(
              new SqlException(
                  SqlState.ADMIN_SHUTDOWN, "terminating connection due to administrator command"));
    }
    canceller.run();
  }
}
