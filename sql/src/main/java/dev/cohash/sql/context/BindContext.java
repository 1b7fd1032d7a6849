package dev.cohash.sql.context;

import dev.cohash.common.access.Requirement;
import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.format.DateOrder;
import dev.cohash.common.format.InputSettings;
import java.time.Instant;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The session state that a statement is bound against.
 *
 * @param transactionTime the value of {@code now()}
 * @param viewTime the value of {@code now()} in a permanent view of relations, which a resend does
 *     not set back
 * @param userName the current role, whose privileges apply
 * @param sessionUserName the role that logged in
 * @param processId the value of {@code pg_backend_pid()}
 * @param settings current values by lower-case name, for {@code current_setting} and {@code
 *     pg_settings}
 * @param systemTables tables that the server adds to pg_catalog and information_schema, which the
 *     binder derives from {@code catalog}
 * @param requirementListener gets what a write requires of the current role, once that is checked
 * @param literalSettings those under which the statement was prepared; null to read its literals by
 *     the current ones
 * @param argumentRequirements what the arguments of EXECUTE required of the current role
 */
public record BindContext(
    Catalog catalog,
    ZoneId timeZone,
    Instant transactionTime,
    Instant viewTime,
    String userName,
    String sessionUserName,
    int processId,
    Map<String, String> settings,
    List<SystemTable> systemTables,
    Consumer<Requirement> requirementListener,
    DependenceListener dependenceListener,
    @Nullable InputSettings literalSettings,
    List<Requirement> argumentRequirements) {
  /** The name of the only database. */
  public static final String DATABASE_NAME = "cohash";

  /** The PostgreSQL release whose dialect and catalog the binder follows. */
  public static final String SERVER_VERSION = "15.0";

  /** Creates the context of a statement that belongs to no client's session. */
  public BindContext(
      Catalog catalog,
      ZoneId timeZone,
      Instant transactionTime,
      String userName,
      Map<String, String> settings,
      List<SystemTable> systemTables) {
    this(
        catalog,
        timeZone,
        transactionTime,
        transactionTime,
        userName,
        userName,
        0,
        settings,
        systemTables,
        _ -> {},
        DependenceListener.NONE,
        null,
        List.of());
  }

  public void recordRoleDependence() {
    dependenceListener.recordRole();
  }

  /** Returns the name of a role of the session, for use as a value of the statement. */
  public String readUserName(boolean isSessionUser) {
    recordRoleDependence();
    return isSessionUser ? sessionUserName : userName;
  }

  public InputSettings getInputSettings() {
    return new InputSettings(
        timeZone, DateOrder.fromDateStyle(settings.getOrDefault("datestyle", "")));
  }
}
