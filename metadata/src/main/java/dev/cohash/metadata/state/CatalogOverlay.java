package dev.cohash.metadata.state;

import com.google.common.collect.ImmutableList;
import dev.cohash.common.access.Authorizer;
import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.catalog.CatalogChange;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.codec.StorageFormat;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.metadata.commit.AccessCheck;
import dev.cohash.rpc.cluster.ClusterState;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Makes a transaction see its uncommitted catalog changes. Thread-safe. */
public final class CatalogOverlay {
  public static final CatalogOverlay EMPTY = new CatalogOverlay(List.of(), StorageFormat.VERSION);

  /** {@code catalog} is {@code committed} after the first {@code changeCount} changes. */
  private record CachedResult(Catalog committed, int changeCount, Catalog catalog) {}

  private final List<CatalogChange> changes;
  private final int formatVersion;
  private volatile @Nullable CachedResult cachedResult;

  CatalogOverlay(List<CatalogChange> changes, int formatVersion) {
    this.changes = changes;
    this.formatVersion = formatVersion;
  }

  public List<CatalogChange> getChanges() {
    return changes;
  }

  /** Returns an overlay that also has {@code laterChanges}. */
  public CatalogOverlay appendChanges(List<CatalogChange> laterChanges) {
    CatalogOverlay overlay =
        new CatalogOverlay(
            ImmutableList.<CatalogChange>builder().addAll(changes).addAll(laterChanges).build(),
            formatVersion);
    overlay.cachedResult = cachedResult;
    return overlay;
  }

  /** Fails if a concurrent transaction has invalidated a change. */
  @SuppressWarnings("ReferenceEquality") // An unchanged catalog is the same instance.
  public Catalog applyChanges(Catalog committed) {
    CachedResult start = cachedResult;
    if (start == null || start.committed() != committed) {
      start = new CachedResult(committed, 0, committed);
    }
    if (start.changeCount() == changes.size()) {
      return start.catalog();
    }
    CatalogChange remainder =
        new CatalogChange.Sequence(changes.subList(start.changeCount(), changes.size()));
    Catalog catalog =
        CatalogEditor.previewChange(start.catalog(), remainder, formatVersion).catalog();
    cachedResult = new CachedResult(committed, changes.size(), catalog);
    return catalog;
  }

  /** Runs each of {@code checks}, which are in order, after the changes that preceded it. */
  public void checkAccess(Collection<AccessCheck> checks, Catalog committed) {
    Catalog catalog = committed;
    Authorizer authorizer = new Authorizer(catalog);
    int appliedCount = 0;
    for (AccessCheck check : checks) {
      // A commit may omit a last change that only checks a table.
      int changeCount = Math.min(check.changeCount(), changes.size());
      if (changeCount > appliedCount) {
        catalog =
            new CatalogOverlay(changes.subList(appliedCount, changeCount), formatVersion)
                .applyChanges(catalog);
        authorizer = new Authorizer(catalog);
        appliedCount = changeCount;
      }
      check.checkAccess(authorizer);
    }
  }

  public ClusterState applyChanges(ClusterState committed) {
    return changes.isEmpty()
        ? committed
        : new ClusterState(
            applyChanges(committed.catalog()),
            committed.manifest(),
            committed.placement(),
            committed.nodes());
  }

  /** Returns the tables of {@code before} that {@code after} lacks. */
  public static List<Table> listDroppedTables(Catalog before, Catalog after) {
    Set<Integer> remainingIds = after.tables().stream().map(Table::id).collect(Collectors.toSet());
    return before.tables().stream().filter(table -> !remainingIds.contains(table.id())).toList();
  }

  /**
   * Fails with 2BP01 if {@code after} lacks a table whose rows no statement has asked to delete.
   * PostgreSQL's CASCADE keeps such a table, which cannot be stored without its parent.
   */
  public static void checkCascadedTablesEmpty(
      Catalog before, Catalog after, IntPredicate hasProtectedRows) {
    for (Table table : listDroppedTables(before, after)) {
      if (hasProtectedRows.test(table.id())) {
        throw new SqlException(
            SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
            "cannot drop the parent of table \"%s\", which is colocated with it and has rows"
                .formatted(table.name()),
            "Name that table in the statement too, if its rows are to be deleted.");
      }
    }
  }
}
