package dev.cohash.coordinator.history;

import static java.util.stream.Collectors.toMap;

import dev.cohash.common.access.Authorizer;
import dev.cohash.common.access.Requirement;
import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.catalog.Privilege;
import dev.cohash.common.catalog.Role;
import dev.cohash.common.catalog.Securable;
import dev.cohash.common.catalog.Table;
import dev.cohash.metadata.commit.FileLoad;
import dev.cohash.metadata.commit.FileSet;
import dev.cohash.metadata.commit.TableHistory;
import dev.cohash.sql.system.SystemCatalog;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/**
 * What a role may know of loaded files. A path can hold column values, and a hash confirms a guess
 * at whole rows, so both need the privilege to read every column. Confined to one thread.
 */
public final class HistoryAccess {
  private final Role role;
  private final Authorizer authorizer;
  private final Map<Long, Table> tablesByOid;
  private final Map<Integer, Boolean> readabilityByTableId = new HashMap<>();
  private final Map<Integer, Boolean> ownershipByTableId = new HashMap<>();
  private final Map<Integer, Boolean> insertabilityByTableId = new HashMap<>();

  public HistoryAccess(Role role, Catalog catalog) {
    this.role = role;
    authorizer = new Authorizer(catalog);
    tablesByOid =
        catalog.tables().stream()
            .collect(toMap(SystemCatalog::getTableOid, table -> table, (original, _) -> original));
  }

  private boolean canReadTable(Table table) {
    return readabilityByTableId.computeIfAbsent(
        table.id(), _ -> authorizer.canReadColumns(role, table.name(), table.listColumnIndexes()));
  }

  /** A role that loads into the table needs every load, or it would load a directory twice. */
  boolean canReadAllLoads(Table table) {
    return canReadTable(table)
        && insertabilityByTableId.computeIfAbsent(
            table.id(),
            _ ->
                isOwner(table)
                    || authorizer.isSatisfied(
                        role, new Requirement.AnyColumn(table.name(), Privilege.INSERT)));
  }

  public boolean canReadLoad(Table table, TableHistory history, FileLoad load) {
    return canReadPath(table, history, load) || canReadAllLoads(table);
  }

  /** A path with {@code COLUMN=VALUE} directories shows values, as the hashes do. */
  public boolean canReadPath(Table table, TableHistory history, FileLoad load) {
    FileSet fileSet = load.fileSet();
    boolean hasValues = !fileSet.partitionHashes().isEmpty() || fileSet.location().contains("=");
    return canReadHashes(table, history, load) || (!hasValues && canReadTable(table));
  }

  /**
   * The role that sent the files has seen them. To others, the hashes may show columns that were
   * never stored, or rows that were deleted before the role could read them.
   */
  public boolean canReadHashes(Table table, TableHistory history, FileLoad load) {
    boolean hasOnlyStoredValues =
        load.loadVersion() > history.staleVersion() && !load.job().ignoresColumns();
    return load.job().roleId() == role.id()
        || (canReadTable(table) && (hasOnlyStoredValues || isOwner(table)));
  }

  /** Returns true for any id that is not a {@link LegacyBatchId}, and so has no hashes of rows. */
  public boolean canReadBatchId(String batchId) {
    return role.isSuperuser()
        || !batchId.contains("@")
        || LegacyBatchId.parseId(batchId).map(this::canReadLegacyId).orElse(true);
  }

  /** Only a superuser can read the id of a dropped table. */
  public boolean canReadLegacyId(LegacyBatchId id) {
    Collection<Long> oids = id.tableOids().isEmpty() ? tablesByOid.keySet() : id.tableOids();
    return role.isSuperuser()
        || (!oids.isEmpty()
            && oids.stream()
                .map(tablesByOid::get)
                .allMatch(table -> Objects.nonNull(table) && canReadTable(table)));
  }

  private boolean isOwner(Table table) {
    return ownershipByTableId.computeIfAbsent(
        table.id(),
        _ ->
            authorizer.isSatisfied(
                role, new Requirement.OwnerOf(new Securable.OfRelation(table.name()))));
  }
}
