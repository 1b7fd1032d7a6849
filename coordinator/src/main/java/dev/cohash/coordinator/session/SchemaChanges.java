package dev.cohash.coordinator.session;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.catalog.CatalogChange;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.metadata.MetadataService;
import dev.cohash.metadata.cluster.StateRead;
import dev.cohash.metadata.state.CatalogEditor;
import dev.cohash.rpc.cluster.ClusterState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The schema changes of one transaction. One that only adds a table, column or view takes effect at
 * once. Any other, and all after it, are visible only to the session until the commit applies them
 * together, so a rollback loses nothing. A table that must receive rows before then is created
 * under a provisional name, and renamed by the commit. See journal/own-writes.md.
 */
final class SchemaChanges {
  private static final Logger LOG = LoggerFactory.getLogger(SchemaChanges.class);

  private static final Duration READ_TIMEOUT = Duration.ofSeconds(10);

  private final MetadataService metadata;
  private final List<CatalogChange> deferredChanges = new ArrayList<>();
  private final List<String> provisionalNames = new ArrayList<>();
  private boolean hasAppliedChange;

  SchemaChanges(MetadataService metadata) {
    this.metadata = metadata;
  }

  /** Returns {@code committed} as the session sees it. */
  Catalog getCatalog(Catalog committed) {
    return hasDeferredChanges()
        ? CatalogEditor.previewChange(committed, new CatalogChange.Sequence(deferredChanges))
            .catalog()
        : committed;
  }

  boolean hasDeferredChanges() {
    return !deferredChanges.isEmpty();
  }

  /** Returns whether a change took effect that a rollback does not undo. */
  boolean hasAppliedChange() {
    return hasAppliedChange;
  }

  /** Applies or defers {@code change}, and returns its notices. */
  @CanIgnoreReturnValue
  List<String> addChange(CatalogChange change) {
    if (change instanceof CatalogChange.ChangeRoles
        || (!hasDeferredChanges() && isAddition(change))) {
      return applyChange(change);
    }
    return deferChange(change);
  }

  /** Like {@link #addChange}, but other sessions never see the change before the commit. */
  List<String> deferChange(CatalogChange change) {
    ClusterState state = readLatestState();
    Catalog before = getCatalog(state.catalog());
    CatalogEditor.Preview preview = CatalogEditor.previewChange(before, change);
    if (preview.catalog().equals(before)) {
      return preview.notices();
    }
    switch (change) {
      case CatalogChange.CreateTable create -> createProvisionalTable(create.table());
      case CatalogChange.AddColumn add -> addColumn(add, state.catalog());
      case CatalogChange.DropTables drop -> {
        before.tables().stream()
            .filter(
                table ->
                    !drop.names().contains(table.name())
                        && preview.catalog().findTable(table.name()).isEmpty())
            .forEach(table -> checkEmpty(table, state));
        deferredChanges.add(change);
      }
      default -> deferredChanges.add(change);
    }
    return preview.notices();
  }

  /** Fails if a concurrent change has invalidated the deferred ones. */
  void checkChanges() {
    Catalog _ = getCatalog(metadata.getLastKnownState().catalog());
  }

  void commitChanges() {
    if (hasDeferredChanges()) {
      metadata.changeCatalog(new CatalogChange.Sequence(List.copyOf(deferredChanges)));
      provisionalNames.clear();
    }
  }

  /** Forgets the transaction, and drops the provisional tables that it did not commit. */
  void endTransaction() {
    List<String> names = List.copyOf(provisionalNames);
    deferredChanges.clear();
    provisionalNames.clear();
    hasAppliedChange = false;
    if (!names.isEmpty()) {
      try {
        metadata.changeCatalog(new CatalogChange.DropTables(names, true, true));
      } catch (SqlException e) {
        LOG.warn(
            "The provisional tables {} of a rolled back transaction were not dropped", names, e);
      }
    }
  }

  private static boolean isAddition(CatalogChange change) {
    return switch (change) {
      case CatalogChange.CreateTable _, CatalogChange.AddColumn _ -> true;
      case CatalogChange.CreateView create -> !create.orReplace();
      default -> false;
    };
  }

  @CanIgnoreReturnValue
  private List<String> applyChange(CatalogChange change) {
    List<String> notices = metadata.changeCatalog(change);
    hasAppliedChange = true;
    return notices;
  }

  private ClusterState readLatestState() {
    StateRead read = metadata.readState(READ_TIMEOUT);
    if (!read.linearizable()) {
      throw new SqlException(
          SqlState.CANNOT_CONNECT_NOW,
          "no quorum of coordinators responded within %d s".formatted(READ_TIMEOUT.toSeconds()));
    }
    return read.state();
  }

  private void createProvisionalTable(Table table) {
    String name =
        "%s$uncommitted_%016x".formatted(table.name(), ThreadLocalRandom.current().nextLong());
    provisionalNames.add(name);
    metadata.changeCatalog(new CatalogChange.CreateTable(table.withName(name), false));
    int tableId = readLatestState().catalog().findTable(name).orElseThrow().id();
    deferredChanges.add(new CatalogChange.RenameTable(tableId, table.name()));
  }

  /** Rows are stored with all columns of the committed catalog, so this cannot be deferred. */
  private void addColumn(CatalogChange.AddColumn add, Catalog committed) {
    if (committed.getTable(add.tableId()).findColumnIndex(add.column().name()).isPresent()) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "column \"%s\" cannot be added in the transaction that dropped or renamed it"
              .formatted(add.column().name()),
          "Commit that change first.");
    }
    applyChange(add);
  }

  /** PostgreSQL's CASCADE keeps such a table, which cannot be stored without its parent. */
  private static void checkEmpty(Table table, ClusterState state) {
    if (state.manifest().partitions().stream()
        .anyMatch(entry -> entry.statistics().getTable(table.id()).rowCount() > 0)) {
      throw new SqlException(
          SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
          "cannot drop the parent of table \"%s\", which is colocated with it and has rows"
              .formatted(table.name()),
          "Name that table in the statement too, if its rows are to be deleted.");
    }
  }
}
