package dev.cohash.coordinator.role;

import dev.cohash.common.access.Authorizer;
import dev.cohash.common.access.Requirement;
import dev.cohash.common.catalog.Privilege;
import dev.cohash.common.catalog.Role;
import dev.cohash.common.catalog.Securable;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.query.QueryBudget;
import dev.cohash.coordinator.settings.SessionSettings;
import dev.cohash.coordinator.settings.Setting;
import dev.cohash.coordinator.settings.SettingValues;
import dev.cohash.metadata.MetadataService;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Reads the role of a login, which over HTTP counts toward the deadline of a query. */
public final class RoleLookup {
  private static final long MAX_QUORUM_WAIT_NANOS = Duration.ofSeconds(1).toNanos();

  /** How long a role that may have been dropped is still served. An election takes seconds. */
  private static final Duration MAX_UNCONFIRMED_TIME = Duration.ofMinutes(2);

  private RoleLookup() {}

  /** Returns the role {@code user}. Fails with 28000 without LOGIN, and 42501 without CONNECT. */
  public static Role authorizeLogin(Authorizer authorizer, String user) {
    Role role = authorizer.getRoles().findRole(user).orElse(null);
    if (role == null || !role.canLogin()) {
      throw new SqlException(
          SqlState.INVALID_AUTHORIZATION_SPECIFICATION,
          "role \"%s\" %s"
              .formatted(user, role == null ? "does not exist" : "is not permitted to log in"));
    }
    authorizer.checkRequirement(
        role, Requirement.createGranted(new Securable.OfDatabase(), Privilege.CONNECT));
    return role;
  }

  /**
   * Fails with 57P03 if no quorum has confirmed the catalog for so long, {@code unconfirmedTime},
   * that {@code role} cannot be trusted to have its access. A built-in role always has it.
   */
  public static void checkConfirmed(Role role, Duration unconfirmedTime) {
    if (!role.isBuiltIn() && unconfirmedTime.compareTo(MAX_UNCONFIRMED_TIME) > 0) {
      throw new SqlException(
          SqlState.CANNOT_CONNECT_NOW,
          "no quorum of coordinators has confirmed the access of role \"%s\" for %d s; the limit is %d s"
              .formatted(
                  role.name(), unconfirmedTime.toSeconds(), MAX_UNCONFIRMED_TIME.toSeconds()),
          "Connect to another coordinator, or start a majority of them. The role admin has no such limit.");
    }
  }

  /** Returns the last known role if no quorum responds within its share of the deadline. */
  public static Optional<Role> findRole(
      MetadataService metadata, String user, Map<String, String> settings) {
    QueryBudget budget = new QueryBudget(0, getDeadline(metadata, user, settings).toNanos());
    Duration timeout =
        Duration.ofNanos(Math.min(budget.getQuorumEndNanos(), MAX_QUORUM_WAIT_NANOS));
    return metadata.readState(timeout).state().catalog().createRoleGraph().findRole(user);
  }

  /**
   * Returns the deadline of a session of the last known role {@code user} with {@code settings}.
   */
  public static Duration getDeadline(
      MetadataService metadata, String user, Map<String, String> settings) {
    Map<String, String> roleDefaults =
        metadata
            .getLastKnownState()
            .catalog()
            .createRoleGraph()
            .findRole(user)
            .map(Role::settings)
            .orElse(Map.of());
    try {
      return new SessionSettings(roleDefaults, settings, false).getDeadline();
    } catch (SqlException _) {
      // Opening the session reports the invalid setting.
      return SettingValues.parseDuration(Setting.DEADLINE.getDefaultValue());
    }
  }

  /** Returns the retryable error for a {@code problem} that a later catalog may not have. */
  public static SqlException createUnconfirmedError(@Nullable String problem) {
    return new SqlException(
        SqlState.CANNOT_CONNECT_NOW,
        "no quorum of coordinators has confirmed this coordinator's catalog, in which: " + problem,
        "Retry, or connect to another coordinator.");
  }
}
