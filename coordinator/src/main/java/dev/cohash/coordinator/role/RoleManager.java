package dev.cohash.coordinator.role;

import dev.cohash.common.catalog.AccessLevel;
import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.catalog.Role;
import dev.cohash.common.catalog.RoleChange;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.coordinator.monitoring.Viewer;
import dev.cohash.coordinator.settings.SessionSettings;
import dev.cohash.coordinator.settings.Setting;
import dev.cohash.pgwire.ScramVerifier;
import dev.cohash.sql.statement.RoleStatement;
import java.security.SecureRandom;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The role of a session as of one catalog: what it may do, and the role changes that it asks for.
 */
public record RoleManager(Role role, Catalog catalog) {
  private static final int MAX_NAME_LENGTH = 63;
  private static final int MAX_VALUE_LENGTH = 1024;
  private static final Pattern MD5_HASH = Pattern.compile("md5\\p{XDigit}{32}");

  /** Looks up {@code loginRole} again, so that a change applies to the next statement. */
  public static RoleManager resolveRole(Role loginRole, Catalog catalog) {
    Role role =
        catalog
            .findRole(loginRole.name())
            .filter(current -> current.id() == loginRole.id())
            .orElseThrow(
                () ->
                    new SqlException(
                        SqlState.INSUFFICIENT_PRIVILEGE,
                        "role \"%s\" was dropped".formatted(loginRole.name())));
    return new RoleManager(role, catalog);
  }

  boolean isAdmin() {
    return role.accessLevel() == AccessLevel.ADMIN;
  }

  public Viewer createViewer() {
    return new Viewer(role.name(), isAdmin());
  }

  public void checkAccess(AccessLevel requiredLevel, String commandName) {
    if (!role.accessLevel().includesLevel(requiredLevel)) {
      throw new SqlException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "permission denied: %s requires %s access, and role \"%s\" has %s access"
              .formatted(
                  commandName,
                  requiredLevel.getSqlName(),
                  role.name(),
                  role.accessLevel().getSqlName()),
          "Every role can use temporary tables. An admin can change its access with ALTER ROLE.");
    }
  }

  public static String getCommandName(RoleStatement statement) {
    return switch (statement) {
      case RoleStatement.Create _ -> "CREATE ROLE";
      case RoleStatement.Alter _, RoleStatement.SetDefault _ -> "ALTER ROLE";
      case RoleStatement.Drop _ -> "DROP ROLE";
    };
  }

  public AccessLevel getRequiredLevel(RoleStatement statement) {
    boolean changesOwnRole =
        switch (statement) {
          case RoleStatement.Alter alter ->
              alter.name().equals(role.name()) && alter.accessLevel() == null;
          case RoleStatement.SetDefault setDefault ->
              setDefault.name().equals(role.name()) && !changesLimit(setDefault);
          case RoleStatement.Create _, RoleStatement.Drop _ -> false;
        };
    return changesOwnRole ? AccessLevel.READ_ONLY : AccessLevel.ADMIN;
  }

  /** Checks {@code statement}, and replaces its password by a verifier. */
  public RoleChange createChange(RoleStatement statement) {
    return switch (statement) {
      case RoleStatement.Create create -> {
        checkLength("role name", create.name(), MAX_NAME_LENGTH);
        yield new RoleChange.CreateRole(
            new Role(
                new SecureRandom().nextLong(1, Long.MAX_VALUE),
                create.name(),
                Objects.requireNonNullElse(create.accessLevel(), AccessLevel.READ_ONLY),
                computeVerifier(create.password()),
                Map.of()));
      }
      case RoleStatement.Alter alter ->
          new RoleChange.AlterRole(
              getRoleId(alter.name()), alter.accessLevel(), computeVerifier(alter.password()));
      case RoleStatement.SetDefault setDefault -> normalizeDefault(setDefault);
      case RoleStatement.Drop(List<String> names, boolean ifExists) ->
          new RoleChange.DropRoles(
              names.stream()
                  .filter(name -> !ifExists || catalog.findRole(name).isPresent())
                  .map(this::getRoleId)
                  .toList());
    };
  }

  private boolean changesLimit(RoleStatement.SetDefault statement) {
    String limitName = Setting.MAX_DEADLINE.getLowerCaseName();
    return statement.settingName() == null
        ? role.settings().containsKey(limitName)
        : Setting.parseName(statement.settingName()) == Setting.MAX_DEADLINE;
  }

  private RoleChange normalizeDefault(RoleStatement.SetDefault statement) {
    long roleId = getRoleId(statement.name());
    if (statement.settingName() == null) {
      return new RoleChange.SetDefault(roleId, null, null);
    }
    Setting setting = Setting.parseName(statement.settingName());
    SessionSettings.checkSessionScope(setting);
    String value = statement.value();
    if (value != null) {
      checkLength("setting value", value, MAX_VALUE_LENGTH);
    }
    return new RoleChange.SetDefault(
        roleId, setting.getLowerCaseName(), value == null ? null : setting.normalizeValue(value));
  }

  private long getRoleId(String name) {
    if (name.equals(Role.BOOTSTRAP.name())) {
      throw new SqlException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "role \"%s\" cannot be changed or dropped".formatted(name),
          "Its password is in the file admin.password of each coordinator.");
    }
    return catalog
        .findRole(name)
        .orElseThrow(
            () ->
                new SqlException(
                    SqlState.UNDEFINED_OBJECT, "role \"%s\" does not exist".formatted(name)))
        .id();
  }

  private static @Nullable String computeVerifier(RoleStatement.@Nullable Password password) {
    if (password == null) {
      return null;
    }
    String text = password.text();
    checkLength("password", text, MAX_VALUE_LENGTH);
    if (text.isEmpty() || MD5_HASH.matcher(text).matches()) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "a password cannot be empty or an MD5 hash",
          "Give the password itself, or a SCRAM-SHA-256 verifier as psql's \\password does.");
    }
    return (text.startsWith(ScramVerifier.TEXT_PREFIX)
            ? ScramVerifier.parseText(text)
            : ScramVerifier.fromPassword(text))
        .formatText();
  }

  private static void checkLength(String description, String text, int maxLength) {
    if (text.length() > maxLength) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a %s can have at most %d characters".formatted(description, maxLength));
    }
  }
}
