package dev.cohash.coordinator.query;

import dev.cohash.common.access.Authorizer;
import dev.cohash.common.access.Requirement;
import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.catalog.Privilege;
import dev.cohash.common.catalog.RelationName;
import dev.cohash.common.catalog.Role;
import dev.cohash.common.catalog.Securable;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.catalog.View;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.plan.PlanNode;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Refuses to read a table at an earlier load version if the role's access to it has grown since.
 * That version may have values which were masked or deleted before the role got its access.
 *
 * @param pinnedCatalog the last catalog while {@code loadVersion} was the latest version
 */
record PinnedAccessCheck(Catalog catalog, Catalog pinnedCatalog, long loadVersion, Role role) {
  /**
   * A column that may be selected.
   *
   * @param source the view that has the column, or null for the table
   * @param reader the view whose owner may select it, or null for the role
   */
  private record ColumnRead(
      @Nullable RelationName source, int columnIndex, @Nullable View reader) {}

  void checkPlan(PlanNode plan) {
    Collection<Integer> tableIds = ScannedTables.listTableIds(plan);
    for (Table table : pinnedCatalog.tables()) {
      if (tableIds.contains(table.id()) && !role.isSuperuser() && !hadAccess(table)) {
        throw new SqlException(
            SqlState.INSUFFICIENT_PRIVILEGE,
            "permission denied: role \"%s\" got access to table \"%s\" after load version %d"
                .formatted(role.name(), catalog.getTable(table.id()).name(), loadVersion),
            "Pin a later version, or use RESET cohash.load_version.");
      }
    }
  }

  private boolean hadAccess(Table table) {
    Authorizer pinned = new Authorizer(pinnedCatalog);
    return pinned
        .getRoles()
        .findRole(role.id())
        .filter(
            pinnedRole ->
                pinned.canReadColumns(pinnedRole, table.name(), table.listColumnIndexes())
                    || new ReadCollector(pinnedCatalog, pinnedRole)
                        .listReads(table.name())
                        .containsAll(
                            new ReadCollector(catalog, role)
                                .listReads(catalog.getTable(table.id()).name())))
        .isPresent();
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
      return IntStream.range(0, catalog.getColumns(relation).size())
          .filter(
              index ->
                  authorizer.isSatisfied(
                      grantee, Requirement.createGranted(relation, Privilege.SELECT, index)))
          .mapToObj(index -> new ColumnRead(isView ? relation : null, index, reader))
          .toList();
    }
  }
}
