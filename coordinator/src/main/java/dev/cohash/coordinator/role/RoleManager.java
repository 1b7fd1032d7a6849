package dev.cohash.coordinator.role;

import com.google.common.collect.Maps;
import dev.cohash.common.access.Requirement;
import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.catalog.CatalogChange;
import dev.cohash.common.catalog.Role;
import dev.cohash.common.catalog.RoleChange;
import dev.cohash.common.catalog.RoleGraph;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.coordinator.monitoring.Viewer;
import dev.cohash.coordinator.settings.SessionSettings;
import dev.cohash.coordinator.settings.Setting;
import dev.cohash.pgwire.ScramVerifier;
import dev.cohash.sql.statement.RoleReference;
import dev.cohash.sql.statement.RoleStatement;
import java.security.SecureRandom;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The roles of a session as of one catalog, and the role changes that it asks for.
 *
 * @param role the one whose privileges apply, which SET ROLE selects
 * @param sessionRole the one that logged in
 */
public record RoleManager(Role role, Role sessionRole, RoleGraph roles) {
  private static final int MAX_NAME_LENGTH = 63;
  private static final int MAX_VALUE_LENGTH = 1024;
  private static final Pattern MD5_HASH = Pattern.compile("md5\\p{XDigit}{32}");

  /** Looks up {@code loginRole} again, so that a change applies to the next statement. */
  public static RoleManager resolveRole(Role loginRole, Catalog catalog) {
    RoleGraph roles = catalog.createRoleGraph();
    Role role =
        roles
            .findRole(loginRole.id())
            .orElseThrow(
                () ->
                    new SqlException(
                        SqlState.INSUFFICIENT_PRIVILEGE,
                        "role \"%s\" was dropped".formatted(loginRole.name())));
    return new RoleManager(role, role, roles);
  }

  /** Applies SET ROLE. Unlike PostgreSQL, a session checks the membership at each statement. */
  public RoleManager assumeRole(String name) {
    Role assumed =
        roles
            .findRole(name)
            .orElseThrow(
                () ->
                    new SqlException(
                        SqlState.INVALID_PARAMETER_VALUE,
                        "role \"%s\" does not exist".formatted(name),
                        "RESET ROLE returns to the role that logged in."));
    if (!roles.canActAs(sessionRole, assumed)) {
      throw new SqlException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "permission denied to set role \"%s\"".formatted(name),
          "Role \"%s\" is not a member of it.".formatted(sessionRole.name()));
    }
    return new RoleManager(assumed, sessionRole, roles);
  }

  /**
   * Returns the role's default settings, without a SET ROLE that it can no longer run, and without
   * values that only an earlier release accepted.
   */
  public Map<String, String> selectDefaults() {
    return Maps.filterEntries(
        Maps.filterEntries(role.settings(), RoleManager::isValidDefault),
        entry ->
            !entry.getKey().equals(Setting.ROLE.getLowerCaseName())
                || roles
                    .findRole(entry.getValue())
                    .filter(group -> roles.canActAs(role, group))
                    .isPresent());
  }

  private static boolean isValidDefault(Map.Entry<String, String> entry) {
    try {
      String _ = Setting.parseName(entry.getKey()).normalizeValue(entry.getValue());
      return true;
    } catch (SqlException _) {
      return false;
    }
  }

  public boolean isAnalyst() {
    return roles.listGroupIds(sessionRole).contains(Role.ANALYSTS.id());
  }

  public Viewer createViewer() {
    return new Viewer(sessionRole.name(), role.isSuperuser(), sessionRole.id());
  }

  public static String getCommandName(RoleStatement statement) {
    return switch (statement) {
      case RoleStatement.Create _ -> "CREATE ROLE";
      case RoleStatement.Alter _, RoleStatement.SetDefault _ -> "ALTER ROLE";
      case RoleStatement.Drop _ -> "DROP ROLE";
      case RoleStatement.ChangeMembers change ->
          change.action().isGrant() ? "GRANT ROLE" : "REVOKE ROLE";
    };
  }

  /** A change of members checks its grantor itself, whenever it is applied. */
  public List<Requirement> listRequirements(RoleStatement statement) {
    boolean isUnrestricted =
        switch (statement) {
          case RoleStatement.Alter alter ->
              isOwnRole(alter.name())
                  && alter.options().accessLevel() == null
                  && alter.options().attributes().equals(Role.Attributes.NONE);
          case RoleStatement.SetDefault setDefault ->
              isOwnRole(setDefault.name()) && !changesLimit(setDefault);
          case RoleStatement.ChangeMembers _ -> true;
          case RoleStatement.Create _, RoleStatement.Drop _ -> false;
        };
    if (!isUnrestricted) {
      return List.of(new Requirement.Superuser(getCommandName(statement)));
    }
    return statement instanceof RoleStatement.SetDefault reset && reset.settingName() == null
        ? List.of(new Requirement.NoDefault(Setting.MAX_DEADLINE.getLowerCaseName()))
        : List.of();
  }

  /** Checks {@code statement}, and replaces its password by a verifier. */
  public CatalogChange createChange(RoleStatement statement) {
    RoleChange change = createRoleChange(statement);
    if (!(statement instanceof RoleStatement.Create create
        && change instanceof RoleChange.CreateRole(Role created))) {
      return new CatalogChange.ChangeRoles(change);
    }
    Function<String, Role> lookup =
        name -> name.equals(created.name()) ? created : roles.getRole(name);
    return new CatalogChange.Sequence(
        Stream.concat(
                Stream.of(change),
                create.grants().stream().map(grant -> resolveMembers(grant, lookup)))
            .<CatalogChange>map(CatalogChange.ChangeRoles::new)
            .toList());
  }

  private RoleChange createRoleChange(RoleStatement statement) {
    return switch (statement) {
      case RoleStatement.Create create -> {
        checkNewName(create.name());
        Role created =
            Role.createGroup(new SecureRandom().nextLong(1, Long.MAX_VALUE), create.name());
        yield new RoleChange.CreateRole(
            createAlteration(created.id(), create.options()).applyTo(created));
      }
      case RoleStatement.Alter alter ->
          createAlteration(getRoleId(resolveName(alter.name())), alter.options());
      case RoleStatement.ChangeMembers change -> resolveMembers(change, roles::getRole);
      case RoleStatement.SetDefault setDefault -> normalizeDefault(setDefault);
      case RoleStatement.Drop(List<String> names, boolean ifExists) ->
          new RoleChange.DropRoles(
              names.stream()
                  .filter(name -> !ifExists || roles.findRole(name).isPresent())
                  .map(this::getDroppedId)
                  .toList());
    };
  }

  private static boolean changesLimit(RoleStatement.SetDefault statement) {
    return statement.settingName() != null
        && Setting.parseName(statement.settingName()) == Setting.MAX_DEADLINE;
  }

  private RoleChange normalizeDefault(RoleStatement.SetDefault statement) {
    long roleId = getRoleId(resolveName(statement.name()));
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

  private String resolveName(RoleReference reference) {
    return reference.resolveName(role.name(), sessionRole.name());
  }

  /** A member cannot give its group a password, which would be a login that outlasts a REVOKE. */
  private boolean isOwnRole(RoleReference reference) {
    return role.equals(sessionRole) && resolveName(reference).equals(role.name());
  }

  private long getDroppedId(String name) {
    long roleId = getRoleId(name);
    if (roleId == role.id() || roleId == sessionRole.id()) {
      throw new SqlException(
          SqlState.OBJECT_IN_USE, "a session cannot drop its own role \"%s\"".formatted(name));
    }
    return roleId;
  }

  private static RoleChange.AlterRole createAlteration(long roleId, RoleStatement.Options options) {
    return new RoleChange.AlterRole(
        roleId, options.accessLevel(), computeVerifier(options.password()), options.attributes());
  }

  /** IN ROLE analysts must not give the access of a role of format 1 to 3 that has this name. */
  private void checkNoNamesake(RoleReference group) {
    if (group.name().equals(Role.ANALYSTS.name()) && !roles.getRole(group.name()).isBuiltIn()) {
      throw new SqlException(
          SqlState.INVALID_GRANT_OPERATION,
          "role \"%s\" is a user from an earlier release, and cannot have members"
              .formatted(group.name()),
          "Until it is dropped, the built-in role is called %s."
              .formatted(roles.getRole(Role.ANALYSTS.id()).name()));
    }
  }

  private RoleChange resolveMembers(
      RoleStatement.ChangeMembers change, Function<String, Role> lookup) {
    change.groups().forEach(this::checkNoNamesake);
    List<Long> groupIds =
        change.groups().stream()
            .map(this::resolveName)
            .map(lookup)
            .map(Role::id)
            .distinct()
            .toList();
    boolean acceptsAdmin = groupIds.equals(List.of(Role.ANALYSTS.id()));
    return new RoleChange.ChangeMembers(
        change.action(),
        groupIds,
        change.members().stream()
            .map(this::resolveName)
            .map(lookup)
            .map(
                member ->
                    acceptsAdmin && member.id() == Role.BOOTSTRAP.id()
                        ? member.id()
                        : getChangeableId(member))
            .distinct()
            .toList(),
        role.id());
  }

  /** The log does not check this, since it replays the roles that earlier releases accepted. */
  private void checkNewName(String name) {
    checkLength("role name", name, MAX_NAME_LENGTH);
    if (name.startsWith(RoleGraph.RESERVED_PREFIX)
        || name.equals("public")
        || name.equals("none")) {
      throw new SqlException(
          SqlState.RESERVED_NAME, "role name \"%s\" is reserved".formatted(name));
    }
    if (roles.findRole(name).filter(Role::isBuiltIn).isPresent()) {
      throw new SqlException(
          SqlState.DUPLICATE_OBJECT,
          "role \"%s\" already exists".formatted(name),
          "It is built in.");
    }
  }

  private long getRoleId(String name) {
    return getChangeableId(roles.getRole(name));
  }

  private static long getChangeableId(Role target) {
    if (target.isBuiltIn()) {
      throw new SqlException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "the built-in role \"%s\" cannot be changed or dropped".formatted(target.name()),
          target.canLogin()
              ? "Its password is in the file admin.password of each coordinator."
              : null);
    }
    return target.id();
  }

  /** Returns the notice for a new role that can log in, and by default gets no estimates. */
  public static List<String> listNotices(RoleStatement statement, Catalog changedCatalog) {
    if (!(statement instanceof RoleStatement.Create create)) {
      return List.of();
    }
    RoleManager created =
        resolveRole(changedCatalog.createRoleGraph().getRole(create.name()), changedCatalog);
    return created.isAnalyst() || !created.role().canLogin()
        ? List.of()
        : List.of(
            "role \"%s\" gets an exact answer or an error in clients that may drop the label; for estimates in any client, create it IN ROLE analysts, or GRANT analysts to it"
                .formatted(create.name()));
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
