package dev.cohash.metadata.state;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.metadata.commit.PriorityClaim;
import dev.cohash.metadata.commit.TableWrite;
import dev.cohash.metadata.commit.TransactionChanges;
import dev.cohash.metadata.commit.WrittenTable;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The part of the replicated state that lets rows and schema changes commit in one log entry.
 *
 * @param reservedTableIds the ids of the tables that open transactions create, in ascending order
 * @param lastWriteVersions by table id, the load version of the last transaction that wrote it
 * @param lastTruncationVersions likewise, of the last that truncated it; null if not recorded
 * @param previousCatalog what queries see while a batch that changed the catalog is withheld
 * @param priorityClaims those of open batches, in ascending order of staging id
 */
public record TransactionState(
    List<Integer> reservedTableIds,
    Map<Integer, Long> lastWriteVersions,
    Map<Integer, Long> lastTruncationVersions,
    @Nullable PreviousCatalog previousCatalog,
    List<PriorityClaim> priorityClaims) {
  static final TransactionState EMPTY =
      new TransactionState(List.of(), Map.of(), Map.of(), null, List.of());

  /** The oldest reservation expires beyond this count, since a crash leaves reservations behind. */
  private static final int MAX_RESERVATION_COUNT = CatalogEditor.MAX_RELATION_COUNT;

  /** The catalog of the load versions before {@code nextLoadVersion}. */
  public record PreviousCatalog(Catalog catalog, long nextLoadVersion) {}

  public TransactionState {
    lastTruncationVersions = Objects.requireNonNullElse(lastTruncationVersions, Map.of());
  }

  /** Returns the ids that a node must not treat as dropped, although the catalog may lack them. */
  public Stream<Integer> streamRetainedTableIds() {
    return Stream.concat(
        reservedTableIds.stream(),
        previousCatalog == null
            ? Stream.empty()
            : previousCatalog.catalog().tables().stream().map(Table::id));
  }

  TransactionState reserveTableId(int tableId) {
    List<Integer> tableIds = new ArrayList<>(reservedTableIds);
    tableIds.add(tableId);
    if (tableIds.size() > MAX_RESERVATION_COUNT) {
      tableIds.removeFirst();
    }
    return new TransactionState(
        List.copyOf(tableIds),
        lastWriteVersions,
        lastTruncationVersions,
        previousCatalog,
        priorityClaims);
  }

  TransactionState releaseTableIds(Collection<Integer> tableIds) {
    return new TransactionState(
        reservedTableIds.stream().filter(id -> !tableIds.contains(id)).toList(),
        lastWriteVersions,
        lastTruncationVersions,
        previousCatalog,
        priorityClaims);
  }

  TransactionState recordWrites(List<TableWrite> writes, long loadVersion, Set<Integer> tableIds) {
    Map<Integer, Long> versions = new TreeMap<>(lastWriteVersions);
    Map<Integer, Long> truncationVersions = new TreeMap<>(lastTruncationVersions);
    for (TableWrite write : writes) {
      versions.put(write.tableId(), loadVersion);
      if (write.isTruncation()) {
        truncationVersions.put(write.tableId(), loadVersion);
      }
    }
    return new TransactionState(
        reservedTableIds,
        ImmutableMap.copyOf(Maps.filterKeys(versions, tableIds::contains)),
        ImmutableMap.copyOf(Maps.filterKeys(truncationVersions, tableIds::contains)),
        previousCatalog,
        priorityClaims);
  }

  TransactionState withPreviousCatalog(@Nullable PreviousCatalog catalog) {
    return new TransactionState(
        reservedTableIds, lastWriteVersions, lastTruncationVersions, catalog, priorityClaims);
  }

  /** Replaces the claim of {@code stagingId}, or with a null {@code claim} removes it. */
  TransactionState replaceClaim(long stagingId, @Nullable PriorityClaim claim) {
    List<PriorityClaim> claims =
        Stream.concat(
                priorityClaims.stream().filter(other -> other.stagingId() != stagingId),
                Stream.ofNullable(claim))
            .sorted(Comparator.comparingLong(PriorityClaim::stagingId))
            .toList();
    return new TransactionState(
        reservedTableIds, lastWriteVersions, lastTruncationVersions, previousCatalog, claims);
  }

  /** Returns {@code catalog} after {@code changes}, or fails if one of their conditions does. */
  Catalog checkChanges(
      TransactionChanges changes, Catalog catalog, IntPredicate tableHasRows, int formatVersion) {
    CatalogOverlay overlay = new CatalogOverlay(changes.catalogChanges(), formatVersion);
    overlay.checkAccess(changes.accessChecks(), catalog);
    if (!reservedTableIds.containsAll(changes.listCreatedTableIds())) {
      throw new SqlException(
          SqlState.SERIALIZATION_FAILURE,
          "the id of a table that the transaction created is no longer reserved",
          "Nothing was stored. Repeat the transaction.");
    }
    Catalog result = overlay.applyChanges(catalog);
    for (Table table : catalog.tables()) {
      Long removalVersion = changes.removalVersions().get(table.id());
      if (removalVersion != null
          && lastWriteVersions.getOrDefault(table.id(), 0L) > removalVersion) {
        throw new SqlException(
            SqlState.SERIALIZATION_FAILURE,
            "could not serialize access: a concurrent batch wrote table \"%s\" after this transaction had begun to remove its rows, or to alter and read it"
                .formatted(table.name()),
            "Nothing was stored. Repeat the transaction.");
      }
    }
    changes.writtenTables().forEach(written -> checkWrittenTable(written, result));
    changes.listChangedTableIds().forEach(tableId -> checkReadRowsExist(tableId, changes, catalog));
    CatalogOverlay.checkCascadedTablesEmpty(
        catalog, result, id -> !changes.removalVersions().containsKey(id) && tableHasRows.test(id));
    return result;
  }

  /**
   * A transaction that reads and changes a table has no serial order with another that removes all
   * its rows in between.
   */
  private void checkReadRowsExist(int tableId, TransactionChanges changes, Catalog catalog) {
    Long readVersion = changes.readVersions().get(tableId);
    if (readVersion == null) {
      return;
    }
    boolean isDropped = catalog.tables().stream().noneMatch(table -> table.id() == tableId);
    if (isDropped || lastTruncationVersions.getOrDefault(tableId, 0L) > readVersion) {
      throw new SqlException(
          SqlState.SERIALIZATION_FAILURE,
          "could not serialize access: a concurrent transaction %s after this one had read it"
              .formatted(
                  isDropped
                      ? "dropped the table with id " + tableId
                      : "truncated table \"%s\"".formatted(catalog.getTable(tableId).name())),
          "Nothing was stored. Repeat the transaction.");
    }
  }

  private static void checkWrittenTable(WrittenTable written, Catalog catalog) {
    if (catalog.tables().stream().noneMatch(written::matchesTable)) {
      throw new SqlException(
          SqlState.SERIALIZATION_FAILURE,
          "table \"%s\" was altered or dropped during the load".formatted(written.name()),
          "Nothing was stored. Repeat the transaction.");
    }
  }
}
