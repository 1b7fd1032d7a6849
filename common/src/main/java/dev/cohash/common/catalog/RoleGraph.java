package dev.cohash.common.catalog;

import com.google.common.collect.ImmutableSet;
import com.google.common.graph.SuccessorsFunction;
import com.google.common.graph.Traverser;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/** The built-in and stored roles of one catalog, and the memberships between them. Immutable. */
public final class RoleGraph {
  /** No statement can give a role a name with this prefix. */
  public static final String RESERVED_PREFIX = "pg_";

  private final Map<Long, Role> rolesById = new LinkedHashMap<>();
  private final Map<String, Role> rolesByName = new HashMap<>();

  /**
   * A stored role of format 1 to 3 may have the name of a built-in one. It keeps the name, so that
   * it can log in, and the built-in role gets {@link #RESERVED_PREFIX} before its own.
   */
  public RoleGraph(List<Role> storedRoles) {
    storedRoles.forEach(role -> rolesByName.put(role.name(), role));
    for (Role builtIn : Role.BUILT_IN) {
      Role role = builtIn;
      while (rolesByName.getOrDefault(role.name(), role).id() != role.id()) {
        role = role.withName(RESERVED_PREFIX + role.name());
      }
      rolesByName.putIfAbsent(role.name(), role);
      rolesById.put(role.id(), role);
    }
    storedRoles.forEach(role -> rolesById.put(role.id(), role));
  }

  /** Returns the built-in roles, then the others in creation order. */
  public List<Role> listRoles() {
    return List.copyOf(rolesById.values());
  }

  public Optional<Role> findRole(String name) {
    return Optional.ofNullable(rolesByName.get(name));
  }

  public Optional<Role> findRole(long roleId) {
    return Optional.ofNullable(rolesById.get(roleId));
  }

  /** Fails with 42704 if there is no such role. */
  public Role getRole(String name) {
    return findRole(name)
        .orElseThrow(
            () ->
                new SqlException(
                    SqlState.UNDEFINED_OBJECT, "role \"%s\" does not exist".formatted(name)));
  }

  /** Returns a role that a statement resolved earlier, or fails with 42704. */
  public Role getRole(long roleId) {
    return findRole(roleId)
        .orElseThrow(
            () -> new SqlException(SqlState.UNDEFINED_OBJECT, "the role was dropped concurrently"));
  }

  /**
   * Returns the id of {@code role}, and of each role of which it is a direct or indirect member.
   */
  public Set<Long> listGroupIds(Role role) {
    return listReachableIds(role, _ -> true);
  }

  /** Returns the ids of the roles whose privileges {@code role} has, its own included. */
  public Set<Long> listInheritedIds(Role role) {
    return listReachableIds(role, Role::inheritsPrivileges);
  }

  /** Returns whether {@code role} is {@code group}, one of its members or a superuser. */
  public boolean canActAs(Role role, Role group) {
    return role.isSuperuser() || listGroupIds(role).contains(group.id());
  }

  public boolean hasPrivilegesOf(Role role, long groupId) {
    return role.isSuperuser() || listInheritedIds(role).contains(groupId);
  }

  public boolean hasAdminOption(Role role, Role group) {
    return role.isSuperuser()
        || listGroupIds(role).stream()
            .flatMap(id -> getRole(id).findMembership(group.id()).stream())
            .anyMatch(Role.Membership::hasAdminOption);
  }

  /** Returns the highest level whose privileges {@code role} has. */
  public Optional<AccessLevel> findAccessLevel(Role role) {
    if (role.isSuperuser()) {
      return Optional.of(AccessLevel.ADMIN);
    }
    AccessLevel level =
        hasPrivilegesOf(role, Role.WRITE_ALL_DATA.id())
            ? AccessLevel.LOADER
            : AccessLevel.READ_ONLY;
    return Optional.of(level).filter(_ -> hasPrivilegesOf(role, Role.READ_ALL_DATA.id()));
  }

  private Set<Long> listReachableIds(Role start, Predicate<Role> followsMemberships) {
    SuccessorsFunction<Long> groups =
        roleId ->
            findRole(roleId).filter(followsMemberships).stream()
                .flatMap(role -> role.memberships().stream())
                .map(Role.Membership::roleId)
                .toList();
    return ImmutableSet.copyOf(Traverser.forGraph(groups).breadthFirst(start.id()));
  }
}
