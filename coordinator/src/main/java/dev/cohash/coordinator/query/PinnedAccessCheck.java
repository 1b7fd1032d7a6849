package dev.cohash.coordinator.query;

import com.google.common.collect.Sets;
import dev.cohash.common.access.Authorizer;
import dev.cohash.common.access.Requirement;
import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.catalog.Privilege;
import dev.cohash.common.catalog.RelationName;
import dev.cohash.common.catalog.Role;
import dev.cohash.common.catalog.RoleGraph;
import dev.cohash.common.catalog.Securable;
import dev.cohash.common.catalog.SqlFunction;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.catalog.View;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.plan.Disclosure;
import dev.cohash.common.plan.QueryPlan;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Refuses to read a table at an earlier load version if the role's access to it has grown since.
 * That version may have values which were masked or deleted before the role got its access.
 *
 * @param pinnedCatalog the last catalog while {@code loadVersion} was the latest version
 * @param loginRole the role that logged in, which may have assumed {@code role}
 */
record PinnedAccessCheck(
    Catalog catalog, Catalog pinnedCatalog, long loadVersion, Role role, Role loginRole) {
  /**
   * A column that may be selected.
   *
   * @param source the view that has the column, or null for the table
   * @param reader the view whose owner may select it, or null for the role
   * @param functions those that {@code reader} calls, directly or not
   */
  private record ColumnRead(
      @Nullable RelationName source,
      int columnIndex,
      @Nullable View reader,
      Set<SqlFunction> functions) {}

  /**
   * Returns {@code query}, whose answer may name no key of a table that the role could not read.
   */
  QueryPlan checkQuery(QueryPlan query) {
    if (role.isSuperuser()) {
      return query;
    }
    boolean hidesKeys = false;
    for (Table table : listScannedTables(query)) {
      if (!hadAccess(table)) {
        throw new SqlException(
            SqlState.INSUFFICIENT_PRIVILEGE,
            "permission denied: role \"%s\" got access to table \"%s\" after load version %d"
                .formatted(
                    couldConnect() && couldAssumeRole() ? role.name() : loginRole.name(),
                    catalog.getTable(table.id()).name(),
                    loadVersion),
            "Pin a later version, or use RESET cohash.load_version.");
      }
      hidesKeys |= !streamKeyTables(table).allMatch(this::hadAccess);
    }
    return hidesKeys && query.disclosure() == Disclosure.FULL
        ? query.withDisclosure(Disclosure.NO_KEYS)
        : query;
  }

  private List<Table> listScannedTables(QueryPlan query) {
    Collection<Integer> tableIds = ScannedTables.listTableIds(query.root());
    return pinnedCatalog.tables().stream().filter(table -> tableIds.contains(table.id())).toList();
  }

  /** Returns the tables whose keys an estimate or a plan over {@code table} may list. */
  private Stream<Table> streamKeyTables(Table table) {
    Set<Integer> tableIds = Sets.newHashSet(pinnedCatalog.getRootTable(table).id());
    catalog
        .getTable(table.id())
        .foreignKeys()
        .forEach(key -> tableIds.add(key.referencedTableId()));
    return pinnedCatalog.tables().stream().filter(other -> tableIds.contains(other.id()));
  }

  private boolean hadAccess(Table table) {
    RoleGraph pinnedRoles = pinnedCatalog.createRoleGraph();
    return pinnedRoles
            .findRole(role.id())
            .filter(pinned -> hadReads(pinned, role, table))
            .isPresent()
        && couldConnect()
        && (couldAssumeRole()
            || pinnedRoles
                .findRole(loginRole.id())
                .filter(pinned -> couldReadAll(pinned, table))
                .isPresent());
  }

  private boolean couldConnect() {
    Authorizer pinned = new Authorizer(pinnedCatalog);
    return isSuperuserLogin()
        || pinned.getRoles().findRole(loginRole.id()).filter(pinned::canConnect).isPresent();
  }

  private boolean isSuperuserLogin() {
    return catalog.createRoleGraph().findRole(loginRole.id()).filter(Role::isSuperuser).isPresent();
  }

  private boolean couldAssumeRole() {
    RoleGraph pinnedRoles = pinnedCatalog.createRoleGraph();
    return loginRole.id() == role.id()
        || isSuperuserLogin()
        || pinnedRoles
            .findRole(loginRole.id())
            .filter(pinned -> pinnedRoles.canActAs(pinned, role))
            .isPresent();
  }

  private boolean couldReadAll(Role pinnedRole, Table table) {
    return new Authorizer(pinnedCatalog)
        .canReadColumns(pinnedRole, table.name(), table.listColumnIndexes());
  }

  private boolean hadReads(Role pinnedRole, Role latestRole, Table table) {
    return couldReadAll(pinnedRole, table)
        || new ReadCollector(pinnedCatalog, pinnedRole)
            .listReads(table.name())
            .containsAll(
                new ReadCollector(catalog, latestRole)
                    .listReads(catalog.getTable(table.id()).name()));
  }

  /** Collects the reads by which a role reaches a table, directly or through views. */
  private static final class ReadCollector {
    private final Catalog catalog;
    private final Authorizer authorizer;
    private final Role role;
    private final Map<RelationName, Set<ColumnRead>> readsByRelation = new HashMap<>();

    ReadCollector(Catalog catalog, Role role) {
      this.catalog = catalog;
      this.role = role;
      authorizer = new Authorizer(catalog);
    }

    Set<ColumnRead> listReads(RelationName relation) {
      Set<ColumnRead> reads = new HashSet<>();
      Set<ColumnRead> cachedReads = readsByRelation.putIfAbsent(relation, reads);
      if (cachedReads != null) {
        return cachedReads;
      }
      if (authorizer.isSatisfied(role, Requirement.createUsage(relation.schemaName()))) {
        reads.addAll(listGrantedReads(relation, null));
      }
      for (View view : catalog.views()) {
        if (view.listDependencyNames().contains(relation) && !listReads(view.name()).isEmpty()) {
          reads.addAll(listReads(view.name()));
          reads.addAll(listGrantedReads(relation, view));
        }
      }
      return reads;
    }

    private List<ColumnRead> listGrantedReads(RelationName relation, @Nullable View reader) {
      Role grantee =
          reader == null ? role : authorizer.getOwner(new Securable.OfRelation(reader.name()));
      boolean isView = catalog.findView(relation).isPresent();
      Set<SqlFunction> functions = new HashSet<>();
      collectFunctions(reader == null ? List.of() : reader.functions(), functions);
      return IntStream.range(0, catalog.getColumns(relation).size())
          .filter(
              index ->
                  authorizer.isSatisfied(
                      grantee, Requirement.createGranted(relation, Privilege.SELECT, index)))
          .mapToObj(index -> new ColumnRead(isView ? relation : null, index, reader, functions))
          .toList();
    }

    private void collectFunctions(List<SqlFunction.Signature> calls, Set<SqlFunction> functions) {
      for (SqlFunction.Signature call : calls) {
        catalog
            .findFunction(call.name())
            .filter(functions::add)
            .ifPresent(function -> collectFunctions(function.functions(), functions));
      }
    }
  }
}
