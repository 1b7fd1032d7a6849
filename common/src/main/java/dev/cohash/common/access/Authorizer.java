package dev.cohash.common.access;

import com.google.common.base.Suppliers;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.cohash.common.catalog.Acl;
import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.catalog.Permission;
import dev.cohash.common.catalog.Privilege;
import dev.cohash.common.catalog.RelationName;
import dev.cohash.common.catalog.Role;
import dev.cohash.common.catalog.RoleGraph;
import dev.cohash.common.catalog.Securable;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Evaluates requirements in one catalog. One about an object that the catalog lacks is satisfied:
 * system relations are open to every role, and other checks report a dropped one. Not thread-safe.
 */
public final class Authorizer {
  private static final Set<Privilege> WRITE_PRIVILEGES =
      Set.of(Privilege.INSERT, Privilege.UPDATE, Privilege.DELETE, Privilege.TRUNCATE);

  private final Catalog catalog;
  private final RoleGraph roles;
  private final Supplier<Map<Securable, Acl>> aclsByObject;
  private final Supplier<Map<Long, RelationName>> namesById;
  private final Map<Long, Set<Long>> granteeIdsByRole = new HashMap<>();

  public Authorizer(Catalog catalog) {
    this(catalog, List.of());
  }

  /** {@code temporaryAcls} are those of a session's temporary relations. */
  public Authorizer(Catalog catalog, List<Acl> temporaryAcls) {
    this.catalog = catalog;
    roles = catalog.createRoleGraph();
    namesById = Suppliers.memoize(catalog::indexRelationNames);
    aclsByObject =
        Suppliers.memoize(
            () -> Maps.uniqueIndex(Iterables.concat(catalog.acls(), temporaryAcls), Acl::object));
  }

  public RoleGraph getRoles() {
    return roles;
  }

  public Optional<Acl> findAcl(Securable object) {
    return Optional.ofNullable(aclsByObject.get().get(object));
  }

  /**
   * The role admin owns the objects that the catalog does not store, and those of dropped roles.
   */
  public Role getOwner(Securable object) {
    return findAcl(object).flatMap(acl -> roles.findRole(acl.ownerId())).orElse(Role.BOOTSTRAP);
  }

  /** Fails with 42501 unless {@code role} satisfies {@code requirement}. */
  public void checkRequirement(Role role, Requirement requirement) {
    if (!isSatisfied(role, requirement)) {
      if (requirement instanceof Requirement.OfRole other) {
        roles
            .findRole(other.roleId())
            .ifPresent(found -> checkRequirement(found, other.requirement()));
      }
      throw new SqlException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          describeFailure(requirement),
          "The check was for role \"%s\". An owner or admin can give it access with GRANT."
              .formatted(role.name()));
    }
  }

  public boolean isSatisfied(Role role, Requirement requirement) {
    return role.isSuperuser()
        || switch (requirement) {
          case Requirement.Superuser _ -> false;
          case Requirement.MemberOf(long roleId) -> roles.listGroupIds(role).contains(roleId);
          case Requirement.Granted(Permission(var object, var privilege, var columnIndex)) ->
              hasPrivilege(
                  role, object, privilege, grant -> grant.coversPrivilege(privilege, columnIndex));
          case Requirement.AnyColumn(var relation, var privilege) ->
              hasPrivilege(
                  role,
                  new Securable.OfRelation(relation),
                  privilege,
                  grant -> grant.privilege() == privilege);
          case Requirement.OwnerOf(Securable object) -> isOwner(role, object);
          case Requirement.MayDrop(RelationName name) ->
              isOwner(role, new Securable.OfRelation(name))
                  || isOwner(role, new Securable.OfSchema(name.schemaName()));
          case Requirement.AnyWrite _ -> canWriteAnything(role);
          case Requirement.OfRole other ->
              roles
                  .findRole(other.roleId())
                  .filter(found -> isSatisfied(found, other.requirement()))
                  .isPresent();
          case Requirement.ReadById read -> canReadById(role, read);
          case Requirement.NoDefault(String name) -> !role.settings().containsKey(name);
        };
  }

  /** Returns whether {@code role} has LOGIN and CONNECT. */
  public boolean canConnect(Role role) {
    return role.canLogin()
        && isSatisfied(
            role, Requirement.createGranted(new Securable.OfDatabase(), Privilege.CONNECT));
  }

  /** Returns whether {@code role} can name {@code relation}, and select {@code columnIndexes}. */
  public boolean canReadColumns(Role role, RelationName relation, List<Integer> columnIndexes) {
    return isSatisfied(role, Requirement.createUsage(relation.schemaName()))
        && columnIndexes.stream()
            .allMatch(
                index ->
                    isSatisfied(
                        role, Requirement.createGranted(relation, Privilege.SELECT, index)));
  }

  /** Returns the id of the role in whose name {@code role} can grant a privilege of {@code acl}. */
  public Optional<Long> findGrantorId(Role role, Acl acl, Permission permission) {
    if (role.isSuperuser() || listGranteeIds(role).contains(acl.ownerId())) {
      return Optional.of(acl.ownerId());
    }
    return listGranteeIds(role).stream()
        .filter(
            id ->
                acl.grants().stream()
                    .anyMatch(
                        grant ->
                            grant.granteeId() == id
                                && grant.isGrantable()
                                && grant.coversPrivilege(
                                    permission.privilege(), permission.columnIndex())))
        .findFirst();
  }

  /** Returns whether {@code role} owns {@code object}, or has any privilege on it or a column. */
  public boolean hasAnyPrivilege(Role role, Securable object) {
    return role.isSuperuser()
        || isOwner(role, object)
        || object.listPrivileges().stream()
            .anyMatch(privilege -> hasPrivilege(role, object, privilege, _ -> true));
  }

  private boolean canReadById(Role role, Requirement.ReadById read) {
    RelationName name = namesById.get().getOrDefault(read.relationId(), read.name());
    return isSatisfied(role, Requirement.createRead(name, read.columnIndex()))
        && (!read.needsUsage()
            || name.schemaName().equals(read.name().schemaName())
            || isSatisfied(role, Requirement.createUsage(name.schemaName())));
  }

  private boolean isOwner(Role role, Securable object) {
    return findAcl(object).map(acl -> listGranteeIds(role).contains(acl.ownerId())).orElse(true);
  }

  private boolean hasPrivilege(
      Role role, Securable object, Privilege privilege, Predicate<Acl.Grant> isSufficient) {
    Set<Long> ids = listGranteeIds(role);
    boolean isUsage = privilege == Privilege.USAGE;
    return (ids.contains(Role.READ_ALL_DATA.id()) && (isUsage || privilege == Privilege.SELECT))
        || (ids.contains(Role.WRITE_ALL_DATA.id())
            && (isUsage || WRITE_PRIVILEGES.contains(privilege)))
        || findAcl(object).map(acl -> streamGrants(role, acl).anyMatch(isSufficient)).orElse(true);
  }

  private boolean canWriteAnything(Role role) {
    return listGranteeIds(role).contains(Role.WRITE_ALL_DATA.id())
        || catalog.acls().stream()
            .filter(acl -> !(acl.object() instanceof Securable.OfDefaults))
            .flatMap(acl -> streamGrants(role, acl))
            .map(Acl.Grant::privilege)
            .anyMatch(
                privilege -> privilege == Privilege.CREATE || WRITE_PRIVILEGES.contains(privilege));
  }

  private Stream<Acl.Grant> streamGrants(Role role, Acl acl) {
    Set<Long> ids = listGranteeIds(role);
    return acl.grants().stream().filter(grant -> ids.contains(grant.granteeId()));
  }

  private Set<Long> listGranteeIds(Role role) {
    return granteeIdsByRole.computeIfAbsent(
        role.id(), _ -> Sets.union(roles.listInheritedIds(role), Set.of(Role.PUBLIC.id())));
  }

  private String describeFailure(Requirement requirement) {
    return switch (requirement) {
      case Requirement.Superuser(String commandName) ->
          "permission denied: %s requires admin access".formatted(commandName);
      case Requirement.MemberOf(long roleId) ->
          "permission denied: must be a member of "
              + roles
                  .findRole(roleId)
                  .map(role -> "role \"%s\"".formatted(role.name()))
                  .orElse("a role that was dropped");
      case Requirement.Granted(Permission permission) ->
          "permission denied for %s: %s%s is required"
              .formatted(permission.object(), permission.privilege(), describeColumn(permission));
      case Requirement.AnyColumn(var relation, var privilege) ->
          describeFailure(Requirement.createGranted(relation, privilege, null));
      case Requirement.OwnerOf(Securable object) -> "permission denied: must be owner of " + object;
      case Requirement.MayDrop(RelationName name) ->
          "permission denied: must be owner of relation %s or of its schema".formatted(name);
      case Requirement.AnyWrite _ ->
          "permission denied: a batch requires loader access, or a privilege to write or create a table";
      case Requirement.ReadById read ->
          "permission denied: the role can no longer read relation " + read.name();
      case Requirement.OfRole other -> describeFailure(other.requirement());
      case Requirement.NoDefault(String name) ->
          "permission denied: removing the default of %s requires admin access".formatted(name);
    };
  }

  private String describeColumn(Permission permission) {
    return permission.columnIndex() != null
            && permission.object() instanceof Securable.OfRelation(RelationName name)
            && catalog.containsRelation(name)
            && permission.columnIndex() < catalog.getColumns(name).size()
        ? " on column \"%s\""
            .formatted(catalog.getColumns(name).get(permission.columnIndex()).name())
        : "";
  }
}
