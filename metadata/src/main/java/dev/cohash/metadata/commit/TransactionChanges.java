package dev.cohash.metadata.commit;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;
import dev.cohash.common.access.Authorizer;
import dev.cohash.common.access.Requirement;
import dev.cohash.common.catalog.AccessLevel;
import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.catalog.CatalogChange;
import dev.cohash.common.catalog.Role;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a transaction commits besides rows, and the conditions that its log entry checks.
 *
 * @param accessChecks in ascending order of their change count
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
    List<AccessCheck> accessChecks,
    List<CatalogChange> catalogChanges,
    Map<Integer, Long> removalVersions,
    List<WrittenTable> writtenTables,
    Map<Integer, Long> readVersions) {
  /** Those of a transaction of {@link Role#BOOTSTRAP} that only writes rows. */
  public static final TransactionChanges NONE =
      new TransactionChanges(List.of(), List.of(), Map.of());

  public TransactionChanges(
      List<AccessCheck> accessChecks,
      List<CatalogChange> catalogChanges,
      Map<Integer, Long> removalVersions) {
    this(accessChecks, catalogChanges, removalVersions, List.of(), Map.of());
  }

  /** Format 3 stores {@code roleId} and {@code requiredLevel} instead of {@code accessChecks}. */
  @JsonCreator
  static TransactionChanges decodeChanges(
      @JsonProperty("accessChecks") List<AccessCheck> accessChecks,
      @JsonProperty("catalogChanges") List<CatalogChange> catalogChanges,
      @JsonProperty("removalVersions") Map<Integer, Long> removalVersions,
      @JsonProperty("writtenTables") List<WrittenTable> writtenTables,
      @JsonProperty("readVersions") @Nullable Map<Integer, Long> readVersions,
      @JsonProperty("roleId") Long roleId,
      @JsonProperty("requiredLevel") @Nullable AccessLevel requiredLevel) {
    List<AccessCheck> checks =
        switch (requiredLevel) {
          case null -> accessChecks;
          case READ_ONLY -> List.of(new AccessCheck(0, roleId, new Requirement.MemberOf(roleId)));
          case LOADER -> List.of(new AccessCheck(0, roleId, new Requirement.AnyWrite()));
          case ADMIN -> List.of(new AccessCheck(0, roleId, new Requirement.Superuser("COMMIT")));
        };
    return new TransactionChanges(
        checks,
        catalogChanges,
        removalVersions,
        writtenTables,
        Objects.requireNonNullElse(readVersions, Map.of()));
  }

  public TransactionChanges withWrittenTables(List<WrittenTable> tables) {
    return new TransactionChanges(
        accessChecks, catalogChanges, removalVersions, tables, readVersions);
  }

  /** Runs the access checks that precede every catalog change, and so also apply to a resend. */
  public void checkAccess(Catalog catalog) {
    Authorizer authorizer = new Authorizer(catalog);
    accessChecks.stream()
        .filter(check -> check.changeCount() == 0)
        .forEach(check -> check.checkAccess(authorizer));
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
