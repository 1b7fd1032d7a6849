package dev.cohash.coordinator.session;

import dev.cohash.common.catalog.Role;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.query.QueryBudget;
import dev.cohash.metadata.MetadataService;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;

/** Reads the role of a login, which over HTTP counts toward the deadline of a query. */
public final class RoleLookup {
  private static final long MAX_QUORUM_WAIT_NANOS = Duration.ofSeconds(1).toNanos();

  private RoleLookup() {}

  /** Returns the last known role if no quorum responds within its share of the deadline. */
  public static Optional<Role> findRole(
      MetadataService metadata, String user, Map<String, String> settings) {
    Map<String, String> roleDefaults =
        metadata.getLastKnownState().catalog().findRole(user).map(Role::settings).orElse(Map.of());
    Duration timeout = Duration.ofNanos(getQuorumWaitNanos(roleDefaults, settings));
    return metadata.readState(timeout).state().catalog().findRole(user);
  }

  private static long getQuorumWaitNanos(
      Map<String, String> roleDefaults, Map<String, String> settings) {
    try {
      Duration deadline = new SessionSettings(roleDefaults, settings).getDeadline();
      return Math.min(
          new QueryBudget(0, deadline.toNanos()).getQuorumEndNanos(), MAX_QUORUM_WAIT_NANOS);
    } catch (SqlException _) {
      return MAX_QUORUM_WAIT_NANOS; // Opening the session reports the invalid setting.
    }
  }
}
