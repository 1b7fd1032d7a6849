package dev.cohash.metadata.state;

import dev.cohash.common.catalog.AccessLevel;
import dev.cohash.common.catalog.Role;
import dev.cohash.common.catalog.RoleChange;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Applies one role change to a copy of the roles. */
final class RoleEditor {
  private static final int MAX_ROLE_COUNT = 10_000;

  private RoleEditor() {}

  static List<Role> applyChange(List<Role> currentRoles, RoleChange change) {
    List<Role> roles = new ArrayList<>(currentRoles);
    switch (change) {
      case RoleChange.CreateRole(Role role) -> {
        checkNewRole(roles, role.name());
        roles.add(role);
      }
      case RoleChange.AlterRole(long roleId, AccessLevel accessLevel, String verifier) -> {
        int index = getRoleIndex(roles, roleId);
        Role role = roles.get(index);
        roles.set(
            index,
            new Role(
                roleId,
                role.name(),
                Objects.requireNonNullElse(accessLevel, role.accessLevel()),
                verifier == null ? role.passwordVerifier() : verifier,
                role.settings()));
      }
      case RoleChange.SetDefault setDefault -> {
        int index = getRoleIndex(roles, setDefault.roleId());
        roles.set(index, setDefaultValue(roles.get(index), setDefault));
      }
      case RoleChange.DropRoles(List<Long> roleIds) ->
          roles.removeIf(role -> roleIds.contains(role.id()));
    }
    return List.copyOf(roles);
  }

  private static void checkNewRole(List<Role> roles, String name) {
    if (name.equals(Role.BOOTSTRAP.name())
        || roles.stream().anyMatch(role -> role.name().equals(name))) {
      throw new SqlException(
          SqlState.DUPLICATE_OBJECT, "role \"%s\" already exists".formatted(name));
    }
    if (roles.size() >= MAX_ROLE_COUNT) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a cluster can have at most %d roles".formatted(MAX_ROLE_COUNT));
    }
  }

  private static Role setDefaultValue(Role role, RoleChange.SetDefault change) {
    Map<String, String> settings = new TreeMap<>(role.settings());
    if (change.settingName() == null) {
      settings.clear();
    } else if (change.value() == null) {
      settings.remove(change.settingName());
    } else {
      settings.put(change.settingName(), change.value());
    }
    return new Role(role.id(), role.name(), role.accessLevel(), role.passwordVerifier(), settings);
  }

  private static int getRoleIndex(List<Role> roles, long roleId) {
    return IntStream.range(0, roles.size())
        .filter(index -> roles.get(index).id() == roleId)
        .findFirst()
        .orElseThrow(
            () -> new SqlException(SqlState.UNDEFINED_OBJECT, "the role was dropped concurrently"));
  }
}
