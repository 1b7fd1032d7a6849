package dev.cohash.coordinator.role;

import dev.cohash.common.catalog.Role;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.query.QueryBudget;
import dev.cohash.coordinator.settings.SessionSettings;
import dev.cohash.coordinator.settings.Setting;
import dev.cohash.coordinator.settings.SettingValues;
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
    QueryBudget budget = new QueryBudget(0, getDeadline(metadata, user, settings).toNanos());
    Duration timeout =
        Duration.ofNanos(Math.min(budget.getQuorumEndNanos(), MAX_QUORUM_WAIT_NANOS));
    return metadata.readState(timeout).state().catalog().findRole(user);
  }

  /**
   * Returns the deadline of a session of the last known role {@code user} with {@code settings}.
   */
  public static Duration getDeadline(
      MetadataService metadata, String user, Map<String, String> settings) {
    Map<String, String> roleDefaults =
        metadata.getLastKnownState().catalog().findRole(user).map(Role::settings).orElse(Map.of());
    try {
      return new SessionSettings(roleDefaults, settings).getDeadline();
    } catch (SqlException _) {
      // Opening the session reports the invalid setting.
      return SettingValues.parseDuration(Setting.DEADLINE.getDefaultValue());
    }
  }
}
