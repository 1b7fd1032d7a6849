package dev.cohash.metadata.commit;

import com.fasterxml.jackson.annotation.JsonCreator;
import dev.cohash.common.catalog.AccessLevel;
import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.catalog.CatalogChange;
import dev.cohash.common.catalog.Role;
import dev.cohash.common.catalog.RoleGraph;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * What a transaction commits besides rows, and the conditions that its log entry checks.
 *
 * @param roleId the session's role, which must still have {@code requiredLevel}
 * @param catalogChanges applied in order, before the rows
 * @param removalVersions by the id of each table that a DROP TABLE, DROP COLUMN or TRUNCATE named,
 *     or that was altered and read, the load version after which no other batch may have written
 *     it, or {@link TableWrite#NO_READ_VERSION}. Any other table that {@code catalogChanges} drop
 *     must be empty.
 * @param writtenTables what the catalog must have after {@code catalogChanges}
 * @param readVersions by the id of each committed table that was read, the load version of its
 *     first read; null if not recorded
 */
public record TransactionChanges(
    long roleId,
    AccessLevel requiredLevel,
    List<CatalogChange> catalogChanges,
    Map<Integer, Long> removalVersions,
    List<WrittenTable> writtenTables,
    Map<Integer, Long> readVersions) {
  /** Those of a transaction of {@link Role#BOOTSTRAP} that only writes rows. */
  public static final TransactionChanges NONE =
      new TransactionChanges(Role.BOOTSTRAP.id(), AccessLevel.LOADER, List.of(), Map.of());

  @JsonCreator
  public TransactionChanges {
    readVersions = Objects.requireNonNullElse(readVersions, Map.of());
  }

  public TransactionChanges(
      long roleId,
      AccessLevel requiredLevel,
      List<CatalogChange> catalogChanges,
      Map<Integer, Long> removalVersions) {
    this(roleId, requiredLevel, catalogChanges, removalVersions, List.of(), Map.of());
  }

  public TransactionChanges withWrittenTables(List<WrittenTable> tables) {
    return new TransactionChanges(
        roleId, requiredLevel, catalogChanges, removalVersions, tables, readVersions);
  }

  /** Fails with 42501 if the role has lost the access that the transaction's statements used. */
  public void checkAccess(Catalog catalog) {
    RoleGraph roles = catalog.createRoleGraph();
    if (roles
        .findRole(roleId)
        .filter(role -> roles.getAccessLevel(role).includesLevel(requiredLevel))
        .isEmpty()) {
      throw new SqlException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "permission denied: COMMIT of this transaction requires %s access, and the session's role was demoted or dropped"
              .formatted(requiredLevel.getSqlName()));
    }
  }

  /** Returns the ids of the tables that are written, dropped or renamed, or lose a column. */
  public SortedSet<Integer> listChangedTableIds() {
    SortedSet<Integer> tableIds = new TreeSet<>(removalVersions.keySet());
    writtenTables.forEach(written -> tableIds.add(written.tableId()));
    for (CatalogChange change : catalogChanges) {
      switch (change) {
        case CatalogChange.DropColumn drop -> tableIds.add(drop.tableId());
        case CatalogChange.RenameTable rename -> tableIds.add(rename.tableId());
        default -> {}
      }
    }
    return tableIds;
  }

  /** Returns the reserved ids of the tables that {@code catalogChanges} create. */
  public List<Integer> listCreatedTableIds() {
    return catalogChanges.stream()
        .flatMap(
            change ->
                change instanceof CatalogChange.CreateReservedTable create
                    ? Stream.of(create.table().id())
                    : Stream.empty())
        .toList();
  }
}
