package dev.cohash.metadata.state;

import com.google.common.collect.Maps;
import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.catalog.GrantAction;
import dev.cohash.common.catalog.Role;
import dev.cohash.common.catalog.RoleChange;
import dev.cohash.common.catalog.RoleGraph;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Applies one role change to a copy of the roles. */
final class RoleEditor {
  private static final int MAX_ROLE_COUNT = 10_000;

  private RoleEditor() {}

  static List<Role> applyChange(
      List<Role> currentRoles, RoleChange change, Consumer<String> noticeListener) {
    RoleGraph graph = new RoleGraph(currentRoles);
    Map<Long, Role> roles = new LinkedHashMap<>(Maps.uniqueIndex(currentRoles, Role::id));
    switch (change) {
      case RoleChange.CreateRole(Role role) -> {
        checkNewRole(currentRoles, role.name());
        roles.put(role.id(), role);
      }
      case RoleChange.AlterRole alter ->
          roles.put(alter.roleId(), alter.applyTo(graph.getRole(alter.roleId())));
      case RoleChange.SetDefault set ->
          roles.put(set.roleId(), setDefaultValue(graph.getRole(set.roleId()), set));
      case RoleChange.DropRoles(List<Long> roleIds) -> {
        roleIds.forEach(roles::remove);
        roles.replaceAll((_, role) -> role.removeMemberships(roleIds));
      }
      case RoleChange.ChangeMembers members -> {
        for (long roleId : members.roleIds()) {
          Role group = graph.getRole(roleId);
          checkMembers(graph, group, members);
          for (long memberId : members.memberIds()) {
            Role member = roles.getOrDefault(memberId, graph.getRole(memberId));
            roles.put(memberId, changeMembership(member, group, members, noticeListener));
          }
        }
      }
    }
    return List.copyOf(roles.values());
  }

  /**
   * Returns the catalog of a backup with the roles of {@code current} added. A current role
   * prevails over a restored one of the same name, since it may be the one that restores. It gets
   * that one's members, objects, privileges and saved queries. The role admin gets estimates if it
   * did in either catalog.
   */
  static Catalog mergeRoles(Catalog current, Catalog backup) {
    List<Role> currentRoles = current.roles();
    List<Role> restoredRoles = backup.roles().stream().filter(role -> !role.isBuiltIn()).toList();
    Map<String, Role> currentByName = Maps.uniqueIndex(currentRoles, Role::name);
    Map<Long, Long> newIds = new HashMap<>();
    restoredRoles.forEach(
        role -> newIds.put(role.id(), currentByName.getOrDefault(role.name(), role).id()));
    List<Role> roles = new ArrayList<>(currentRoles);
    if (isAdminAnalyst(backup) && !isAdminAnalyst(current)) {
      roles.replaceAll(role -> role.isBuiltIn() ? role.addMembership(Role.ANALYSTS) : role);
    }
    for (Role role : restoredRoles) {
      if (!currentByName.containsKey(role.name())) {
        roles.add(
            role.withMemberships(
                role.memberships().stream()
                    .map(
                        item ->
                            new Role.Membership(
                                newIds.getOrDefault(item.roleId(), item.roleId()),
                                newIds.getOrDefault(item.grantorId(), item.grantorId()),
                                item.hasAdminOption()))
                    .toList()));
      }
    }
    return new Catalog(
        backup.partitionCount(),
        backup.tables(),
        backup.views(),
        List.copyOf(roles),
        backup.schemas(),
        backup.acls().stream()
            .map(acl -> acl.replaceRoles(id -> newIds.getOrDefault(id, id)))
            .toList(),
        backup.comments(),
        SavedQueryEditor.mergeQueries(
            current.savedQueries(), backup.savedQueries(), id -> newIds.getOrDefault(id, id)));
  }

  private static boolean isAdminAnalyst(Catalog catalog) {
    return catalog
        .createRoleGraph()
        .getRole(Role.BOOTSTRAP.id())
        .findMembership(Role.ANALYSTS.id())
        .isPresent();
  }

  /**
   * Every member joins every group of {@code change}, so any cycle that it creates implies one with
   * a single new membership, which {@code graph} reveals.
   */
  private static void checkMembers(RoleGraph graph, Role group, RoleChange.ChangeMembers change) {
    Role grantor = graph.getRole(change.grantorId());
    if (group.isSuperuser() ? !grantor.isSuperuser() : !graph.hasAdminOption(grantor, group)) {
      throw new SqlException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "permission denied: changing the members of role \"%s\" requires %s"
              .formatted(group.name(), group.isSuperuser() ? "a superuser" : "its admin option"));
    }
    if (!change.action().isGrant()) {
      return;
    }
    Set<Long> ancestorIds = graph.listGroupIds(group);
    for (long memberId : change.memberIds()) {
      if (ancestorIds.contains(memberId)) {
        throw new SqlException(
            SqlState.INVALID_GRANT_OPERATION,
            "role \"%s\" is a member of role \"%s\""
                .formatted(group.name(), graph.getRole(memberId).name()));
      }
    }
  }

  private static Role changeMembership(
      Role member, Role group, RoleChange.ChangeMembers change, Consumer<String> noticeListener) {
    Role.Membership current = member.findMembership(group.id()).orElse(null);
    boolean grantsOption = change.action() == GrantAction.GRANT_WITH_OPTION;
    boolean isRedundant =
        change.action().isGrant()
            ? current != null && (current.hasAdminOption() || !grantsOption)
            : current == null;
    if (isRedundant) {
      noticeListener.accept(
          "role \"%s\" is %s a member of role \"%s\""
              .formatted(member.name(), current == null ? "not" : "already", group.name()));
      return member;
    }
    return change.action() == GrantAction.REVOKE
        ? member.removeMemberships(List.of(group.id()))
        : member.addMembership(new Role.Membership(group.id(), change.grantorId(), grantsOption));
  }

  private static void checkNewRole(List<Role> roles, String name) {
    if (name.equals(Role.BOOTSTRAP.name())
        || roles.stream().anyMatch(role -> role.name().equals(name))) {
      throw new SqlException(
          SqlState.DUPLICATE_OBJECT, "role \"%s\" already exists".formatted(name));
    }
    if (roles.stream().filter(role -> !role.isBuiltIn()).count() >= MAX_ROLE_COUNT) {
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
    return role.withSettings(settings);
  }
}
