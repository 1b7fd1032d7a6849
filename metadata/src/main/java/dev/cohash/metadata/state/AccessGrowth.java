package dev.cohash.metadata.state;

import com.google.common.collect.Maps;
import dev.cohash.common.access.Authorizer;
import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.catalog.RelationName;
import dev.cohash.common.catalog.Role;
import dev.cohash.common.catalog.Securable;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.catalog.View;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Finds the roles whose access to a table may have grown from one catalog to the next. */
final class AccessGrowth {
  private final Catalog previousCatalog;
  private final Catalog catalog;
  private final Authorizer previousAuthorizer;
  private final Authorizer authorizer;

  AccessGrowth(Catalog previousCatalog, Catalog catalog) {
    this.previousCatalog = previousCatalog;
    this.catalog = catalog;
    previousAuthorizer = new Authorizer(previousCatalog);
    authorizer = new Authorizer(catalog);
  }

  /** Returns the ids of the roles for each of {@code tableIds} that has any. */
  Map<Integer, Set<Long>> findRoleIds(Set<Integer> tableIds) {
    Map<Integer, Set<Long>> roleIdsByTableId = new HashMap<>();
    if (tableIds.isEmpty()) {
      return roleIdsByTableId;
    }
    List<Role> roles = authorizer.getRoles().listRoles();
    List<Role> changedRoles = roles.stream().filter(this::hasNewMembership).toList();
    List<Long> newLoginIds = roles.stream().filter(this::hasNewLogin).map(Role::id).toList();
    Map<Integer, Table> previousTables = Maps.uniqueIndex(previousCatalog.tables(), Table::id);
    for (Table table : catalog.tables()) {
      if (!tableIds.contains(table.id())) {
        continue;
      }
      Table previous = previousTables.get(table.id());
      boolean hasSameGrants =
          previous != null
              && listGrants(previousCatalog, previousAuthorizer, previous.name())
                  .containsAll(listGrants(catalog, authorizer, table.name()));
      Set<Long> roleIds =
          (hasSameGrants ? changedRoles : roles)
              .stream()
                  .filter(role -> previous == null || !couldReadAll(role, previous))
                  .map(Role::id)
                  .collect(Collectors.toCollection(HashSet::new));
      roleIds.addAll(newLoginIds);
      if (!roleIds.isEmpty()) {
        roleIdsByTableId.put(table.id(), roleIds);
      }
    }
    return roleIdsByTableId;
  }

  private boolean hasNewLogin(Role role) {
    return authorizer.canConnect(role)
        && previousAuthorizer
            .getRoles()
            .findRole(role.id())
            .filter(previousAuthorizer::canConnect)
            .isEmpty();
  }

  private boolean hasNewMembership(Role role) {
    Role previous = previousAuthorizer.getRoles().findRole(role.id()).orElse(null);
    return previous == null
        || !previousAuthorizer
            .getRoles()
            .listGroupIds(previous)
            .containsAll(authorizer.getRoles().listGroupIds(role))
        || !previousAuthorizer
            .getRoles()
            .listInheritedIds(previous)
            .containsAll(authorizer.getRoles().listInheritedIds(role));
  }

  private boolean couldReadAll(Role role, Table previous) {
    return previousAuthorizer
        .getRoles()
        .findRole(role.id())
        .filter(
            found ->
                previousAuthorizer.canReadColumns(
                    found, previous.name(), previous.listColumnIndexes()))
        .isPresent();
  }

  /**
   * Lists the views over {@code table}, what decides their rows, and the privileges on both and on
   * their schemas.
   */
  private static List<Object> listGrants(
      Catalog catalog, Authorizer authorizer, RelationName table) {
    List<Object> grants = new ArrayList<>();
    List<RelationName> names = new ArrayList<>(List.of(table));
    for (int index = 0; index < names.size(); index++) {
      RelationName name = names.get(index);
      authorizer.findAcl(new Securable.OfRelation(name)).ifPresent(grants::add);
      authorizer.findAcl(new Securable.OfSchema(name.schemaName())).ifPresent(grants::add);
      for (View view : catalog.views()) {
        if (view.listDependencyNames().contains(name) && !names.contains(view.name())) {
          names.add(view.name());
          Role owner = authorizer.getOwner(new Securable.OfRelation(view.name()));
          grants.add(
              List.of(view, owner.isSuperuser(), authorizer.getRoles().listInheritedIds(owner)));
          if (!view.functions().isEmpty()) {
            catalog.schemas().forEach(schema -> grants.addAll(schema.functions()));
          }
        }
      }
    }
    return grants;
  }
}
