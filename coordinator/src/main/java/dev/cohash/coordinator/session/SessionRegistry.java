package dev.cohash.coordinator.session;

import dev.cohash.common.catalog.Column;
import dev.cohash.common.catalog.Role;
import dev.cohash.common.catalog.Schema;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.type.DataType;
import dev.cohash.coordinator.monitoring.Viewer;
import dev.cohash.metadata.raft.MetadataConfig;
import dev.cohash.rpc.Address;
import dev.cohash.rpc.Futures;
import dev.cohash.rpc.Request;
import dev.cohash.rpc.Transport;
import dev.cohash.rpc.TransportException;
import dev.cohash.sql.context.BindContext;
import dev.cohash.sql.context.SystemTable;
import dev.cohash.sql.statement.SessionSignal;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The sessions of a coordinator, and the way to those of the others. A process id modulo the number
 * of coordinators is the index of the session's coordinator. Thread-safe.
 */
public final class SessionRegistry {
  private static final Duration LIST_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration SIGNAL_TIMEOUT = Duration.ofSeconds(10);
  private static final List<Column> VIEW_COLUMNS =
      List.of(
          new Column("datname", DataType.TEXT, false),
          new Column("pid", DataType.INTEGER, false),
          new Column("usename", DataType.TEXT, false),
          new Column("application_name", DataType.TEXT, false),
          new Column("client_addr", DataType.TEXT, true),
          new Column("backend_start", DataType.TIMESTAMPTZ, false),
          new Column("query_start", DataType.TIMESTAMPTZ, true),
          new Column("state", DataType.TEXT, false),
          new Column("query", DataType.TEXT, true),
          new Column("backend_type", DataType.TEXT, false),
          new Column("coordinator_id", DataType.INTEGER, false));

  /** A session as other threads see it. */
  interface Member {
    Activity getActivity();

    void receiveSignal(SessionSignal signal);
  }

  /** A row of pg_stat_activity. Times are in milliseconds since the epoch. */
  public record Activity(
      String user,
      String applicationName,
      String clientAddress,
      long startMillis,
      long queryStartMillis,
      String state,
      String query,
      long roleId) {}

  public record ListSessions() implements Request<SessionList> {}

  public record SessionList(List<ListedSession> sessions) {}

  public record ListedSession(int processId, Activity activity) {}

  /** The sender proves its authority by the session's {@code secret}, or else by its role. */
  public record SendSignal(
      int processId, SessionSignal signal, @Nullable Integer secret, Viewer sender)
      implements Request<SignalOutcome> {}

  public record SignalOutcome(boolean isDelivered) {}

  private record Entry(int secret, long roleId, Member member) {}

  private final Transport transport;
  private final List<Address> coordinatorAddresses;
  private final int coordinatorIndex;
  private final int maxSessionCount;
  private final SecureRandom random = new SecureRandom();
  private final Map<Integer, Entry> entries = new HashMap<>();

  public SessionRegistry(
      Transport transport,
      List<Address> coordinatorAddresses,
      int coordinatorIndex,
      int maxSessionCount) {
    this.transport = transport;
    this.coordinatorAddresses = coordinatorAddresses;
    this.coordinatorIndex = coordinatorIndex;
    this.maxSessionCount = maxSessionCount;
    transport.registerBlockingHandler(ListSessions.class, _ -> listLocalSessions());
    transport.registerBlockingHandler(SendSignal.class, this::deliverSignal);
  }

  /** Returns the session's cancel key. A role that is not an admin gets half of the sessions. */
  synchronized long addSession(Viewer owner, Member member) {
    long ownCount =
        entries.values().stream().filter(entry -> entry.roleId() == owner.roleId()).count();
    if (entries.size() >= maxSessionCount || (!owner.admin() && ownCount >= maxSessionCount / 2)) {
      throw new SqlException(
          SqlState.TOO_MANY_CONNECTIONS,
          "the coordinator has %d of its %d sessions, and role \"%s\" has %d of them"
              .formatted(entries.size(), maxSessionCount, owner.user(), ownCount));
    }
    // Random, so that the id of a session that a restart ended does not name a new one.
    int coordinatorCount = MetadataConfig.MAX_LISTED_COORDINATOR_COUNT;
    int processId;
    do {
      processId =
          random.nextInt(1, Integer.MAX_VALUE / coordinatorCount) * coordinatorCount
              + coordinatorIndex;
    } while (entries.containsKey(processId));
    int secret = random.nextInt();
    entries.put(processId, new Entry(secret, owner.roleId(), member));
    return ((long) processId << Integer.SIZE) | Integer.toUnsignedLong(secret);
  }

  synchronized void removeSession(long cancelKey) {
    entries.remove(getProcessId(cancelKey));
  }

  static int getProcessId(long cancelKey) {
    return (int) (cancelKey >> Integer.SIZE);
  }

  public void cancelStatement(long cancelKey) {
    sendSignal(
        new SendSignal(
            getProcessId(cancelKey),
            SessionSignal.CANCEL,
            (int) cancelKey,
            new Viewer("", false, Role.PUBLIC.id())));
  }

  /**
   * Returns false if there is no such session. Fails unless it is the sender's, or that is an
   * admin.
   */
  boolean signalSession(int processId, SessionSignal signal, Viewer sender) {
    return sendSignal(new SendSignal(processId, signal, null, sender));
  }

  /** Returns pg_stat_activity, which has the sessions of the coordinators that respond. */
  SystemTable createView(Viewer viewer) {
    return new SystemTable(
        Schema.SYSTEM,
        "pg_stat_activity",
        VIEW_COLUMNS,
        () ->
            Futures.awaitResult(
                    Futures.collectSuccesses(
                        coordinatorAddresses,
                        address ->
                            transport.sendRequest(address, new ListSessions(), LIST_TIMEOUT)))
                .values()
                .stream()
                .flatMap(list -> list.sessions().stream())
                .map(session -> createRow(session.processId(), session.activity(), viewer))
                .toList());
  }

  private List<?> createRow(int processId, Activity activity, Viewer viewer) {
    return Arrays.<@Nullable Object>asList(
        BindContext.DATABASE_NAME,
        (long) processId,
        activity.user(),
        activity.applicationName(),
        viewer.filterText(activity.roleId(), activity.clientAddress()),
        Instant.ofEpochMilli(activity.startMillis()),
        activity.query().isEmpty() ? null : Instant.ofEpochMilli(activity.queryStartMillis()),
        activity.state(),
        viewer.filterText(activity.roleId(), activity.query()),
        "client backend",
        (long) (processId % MetadataConfig.MAX_LISTED_COORDINATOR_COUNT));
  }

  private synchronized SessionList listLocalSessions() {
    return new SessionList(
        entries.entrySet().stream()
            .map(
                entry -> new ListedSession(entry.getKey(), entry.getValue().member().getActivity()))
            .toList());
  }

  private boolean sendSignal(SendSignal request) {
    int index = Math.floorMod(request.processId(), MetadataConfig.MAX_LISTED_COORDINATOR_COUNT);
    if (index >= coordinatorAddresses.size()) {
      return false;
    }
    if (index == coordinatorIndex) {
      return deliverSignal(request).isDelivered();
    }
    try {
      return Futures.awaitResult(
              transport.sendRequest(coordinatorAddresses.get(index), request, SIGNAL_TIMEOUT))
          .isDelivered();
    } catch (TransportException e) {
      throw new SqlException(
          SqlState.CANNOT_CONNECT_NOW,
          "coordinator %d, to which process id %d belongs, did not respond"
              .formatted(index, request.processId()),
          null,
          e);
    }
  }

  private SignalOutcome deliverSignal(SendSignal request) {
    Entry entry;
    synchronized (this) {
      entry = entries.get(request.processId());
    }
    if (entry == null
        || (request.secret() != null && !Objects.equals(request.secret(), entry.secret()))) {
      return new SignalOutcome(false);
    }
    if (request.secret() == null
        && !request.sender().admin()
        && request.sender().roleId() != entry.roleId()) {
      throw new SqlException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "permission denied: signaling the session of another role requires admin access");
    }
    entry.member().receiveSignal(request.signal());
    return new SignalOutcome(true);
  }
}
