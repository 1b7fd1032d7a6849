package dev.cohash.coordinator.transaction;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.cohash.common.access.Requirement;
import dev.cohash.common.catalog.AclChange;
import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.catalog.CatalogChange;
import dev.cohash.common.catalog.Comment;
import dev.cohash.common.catalog.RelationName;
import dev.cohash.common.catalog.Role;
import dev.cohash.common.catalog.Securable;
import dev.cohash.common.catalog.Table;
import dev.cohash.load.LoadBatch;
import dev.cohash.metadata.MetadataService;
import dev.cohash.metadata.commit.AccessCheck;
import dev.cohash.metadata.commit.TableWrite;
import dev.cohash.metadata.commit.TransactionChanges;
import dev.cohash.metadata.commit.WrittenTable;
import dev.cohash.metadata.state.CatalogEditor;
import dev.cohash.metadata.state.CatalogOverlay;
import dev.cohash.rpc.cluster.ClusterState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.IntToLongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The schema and role changes of one transaction. Only its session sees them, until one log entry
 * commits them with its rows. Before that, the log only reserves the ids of new tables. See
 * journal/bugs/failed-commit-deletes-rows.md.
 */
final class SchemaChanges {
  private final IntSupplier tableIdReserver;
  private final Consumer<List<Integer>> tableIdReleaser;
  private final IntToLongFunction truncationVersionReader;
  private final List<Integer> reservedTableIds = new ArrayList<>();
  private CatalogOverlay overlay = CatalogOverlay.EMPTY;

  /** As in {@link TransactionChanges}. Immutable, like {@code overlay}, so savepoints share it. */
  private Map<Integer, Long> removalVersions = Map.of();

  /** Like {@code removalVersions}, for the tables that only lose a column. Immutable. */
  private Map<Integer, Long> columnRemovalVersions = Map.of();

  /**
   * By table id, the version at which the transaction first altered a table or copied from it. A
   * later removal must not destroy what others have written since, which the copy lacks.
   */
  private final Map<Integer, Long> firstAccessVersions = new HashMap<>();

  /** The tables that a write statement has read, or any statement after their alteration. */
  private final Set<Integer> readTableIds = new HashSet<>();

  private ReadTables readTables = ReadTables.EMPTY;

  /** Immutable, and in ascending order of change count. */
  private Set<AccessCheck> accessChecks = Set.of();

  /** The committed catalog in which {@code accessChecks} last held. */
  private @Nullable Catalog checkedCatalog;

  SchemaChanges(MetadataService metadata) {
    this(metadata::reserveTableId, metadata::releaseTableIds, metadata::getLastTruncationVersion);
  }

  SchemaChanges(
      IntSupplier tableIdReserver,
      Consumer<List<Integer>> tableIdReleaser,
      IntToLongFunction truncationVersionReader) {
    this.tableIdReserver = tableIdReserver;
    this.tableIdReleaser = tableIdReleaser;
    this.truncationVersionReader = truncationVersionReader;
  }

  CatalogOverlay getOverlay() {
    return overlay;
  }

  /** Records that the role {@code roleId} must still satisfy {@code requirement} at the commit. */
  void addRequirement(long roleId, Requirement requirement) {
    AccessCheck check = new AccessCheck(overlay.getChanges().size(), roleId, requirement);
    if (roleId != Role.BOOTSTRAP.id() && !accessChecks.contains(check)) {
      accessChecks = ImmutableSet.<AccessCheck>builder().addAll(accessChecks).add(check).build();
    }
  }

  /**
   * Returns {@code committed} with these changes. Fails with 42501 if their role has lost the
   * access to make them, so that an uncommitted GRANT does not outlast a REVOKE.
   */
  @SuppressWarnings("ReferenceEquality") // An unchanged catalog is the same instance.
  ClusterState applyChanges(ClusterState committed) {
    if (!overlay.getChanges().isEmpty() && committed.catalog() != checkedCatalog) {
      overlay.checkAccess(accessChecks, committed.catalog());
      checkedCatalog = committed.catalog();
    }
    return overlay.applyChanges(committed);
  }

  /**
   * Adds {@code change}, adapts the rows of {@code batch} to it, and returns its notices.
   *
   * @param state what the statement was bound against, which includes the earlier changes
   */
  List<String> addChange(CatalogChange change, ClusterState state, @Nullable LoadBatch batch) {
    List<String> notices = new ArrayList<>();
    Catalog catalog = state.catalog();
    for (CatalogChange step :
        change instanceof CatalogChange.Sequence(var steps) ? steps : List.of(change)) {
      CatalogEditor.Preview preview =
          addStep(
              step,
              new ClusterState(catalog, state.manifest(), state.placement(), state.nodes()),
              batch);
      catalog = preview.catalog();
      notices.addAll(preview.notices());
    }
    return notices;
  }

  private CatalogEditor.Preview addStep(
      CatalogChange change, ClusterState state, @Nullable LoadBatch batch) {
    Catalog before = state.catalog();
    CatalogEditor.Preview preview = CatalogEditor.previewChange(before, change);
    if (change instanceof CatalogChange.DropTables drop) {
      drop.names().forEach(name -> readTables.checkNotDropped(name, before));
    }
    if (!SchemaChecks.isUnconditional(change) && preview.catalog().equals(before)) {
      return preview;
    }
    findAlteredTableId(change).ifPresent(id -> checkTarget(before.getTable(id)));
    if (change instanceof CatalogChange.DropColumn drop) {
      checkNotReloaded(before.getTable(drop.tableId()));
    }
    if (change instanceof CatalogChange.RenameTable rename) {
      checkRemoval(before.getTable(rename.tableId())); // A copy may take the name.
    }
    if (change instanceof CatalogChange.DropTables drop) {
      dropTables(drop.names(), state, preview.catalog(), batch, false);
    }
    if (change instanceof CatalogChange.ReplaceTable replace) {
      dropTables(List.of(replace.name()), state, preview.catalog(), batch, true);
    }
    recordAlteration(change, state.getLoadVersion());
    overlay =
        overlay
            .appendChanges(SchemaChecks.listChecks(change, before, overlay.getChanges()))
            .appendChanges(resolveChange(change, before));
    readTables = readTables.followChange(before, preview.catalog());
    if (batch != null) {
      batch.setCatalogOverlay(overlay);
      findAlteredTableId(change)
          .ifPresent(id -> batch.alterTable(before.getTable(id), preview.catalog().getTable(id)));
    }
    return preview;
  }

  /** Records that any statement reads {@code tableIds} while {@code loadVersion} is the latest. */
  void recordRead(Set<Integer> tableIds, Catalog catalog, long loadVersion) {
    if (tableIds.isEmpty()) {
      return;
    }
    readTables = readTables.addViews(catalog);
    for (Table table : catalog.tables()) {
      if (tableIds.contains(table.id())) {
        readTables = readTables.addTable(table, loadVersion);
      }
    }
  }

  /**
   * Like {@link #checkNotReloaded}, before whole rows are removed, with any columns added since.
   */
  void checkRemoval(Table table) {
    checkNotReloaded(table);
    readTables.checkNotExtended(table);
  }

  /**
   * Precedes a statement that removes or overwrites stored rows of {@code table}. Fails with 40001
   * if they have replaced the rows that the transaction has read, and perhaps copied.
   */
  void checkNotReloaded(Table table) {
    checkTarget(table);
    readTables.checkNotTruncated(table, truncationVersionReader.applyAsLong(table.id()));
  }

  /** See {@link ReadTables#checkTarget}. */
  void checkTarget(Table table) {
    readTables.checkTarget(table);
  }

  /** Records that a write statement reads a table at {@code loadVersion}. */
  void recordCopy(int tableId, long loadVersion) {
    firstAccessVersions.putIfAbsent(tableId, loadVersion);
    readTableIds.add(tableId);
  }

  /** Records that a query reads a table, whose rows the client may then copy. */
  void recordQuery(int tableId) {
    if (firstAccessVersions.containsKey(tableId)) {
      readTableIds.add(tableId);
    }
  }

  /** Records that a statement removes the rows that {@code tables} have at {@code loadVersion}. */
  void recordRemovals(List<Table> tables, long loadVersion) {
    tables.forEach(this::checkRemoval);
    Map<Integer, Long> versions = new TreeMap<>(removalVersions);
    tables.forEach(
        table ->
            versions.putIfAbsent(
                table.id(), firstAccessVersions.getOrDefault(table.id(), loadVersion)));
    removalVersions = ImmutableMap.copyOf(versions);
  }

  /**
   * Returns what the commit applies and checks.
   *
   * @param hasObservedState whether the client or a statement may have acted on a version before
   *     the commit; if not, a removal takes effect at the commit, and includes the latest rows
   */
  TransactionChanges createCommit(boolean hasObservedState, boolean hasBatch) {
    List<CatalogChange> changes = new ArrayList<>(overlay.getChanges());
    List<WrittenTable> extendedTables = List.of();
    if (!hasBatch
        && !changes.isEmpty()
        && addsEmptyColumn(changes.getLast())
        && changes.stream().noneMatch(SchemaChanges::addsRule)) {
      // Nothing depends on the index of the new column, so only the table's name is checked.
      extendedTables =
          ((CatalogChange.CheckRelations) changes.remove(changes.size() - 2))
              .tables().stream()
                  .map(
                      table ->
                          new WrittenTable(
                              table.id(), table.name(), List.of(), table.ruleVersion()))
                  .toList();
    }
    return new TransactionChanges(
        List.copyOf(accessChecks),
        List.copyOf(changes),
        hasObservedState
            ? ImmutableMap.<Integer, Long>builder()
                .putAll(findMigrationVersions())
                .putAll(columnRemovalVersions)
                .putAll(removalVersions)
                .buildKeepingLast()
            : Maps.toMap(removalVersions.keySet(), _ -> TableWrite.NO_READ_VERSION),
        extendedTables,
        ImmutableMap.copyOf(
            Maps.filterKeys(readTables.firstReadVersions(), id -> !reservedTableIds.contains(id))));
  }

  /**
   * Returns the first access to each table that the transaction both reads and alters. A concurrent
   * batch can be serialized neither before the read, which lacks its rows, nor after the
   * alteration, which it ignored. Only ADD COLUMN leaves the meaning of such a batch unchanged.
   */
  private Map<Integer, Long> findMigrationVersions() {
    Set<Integer> alteredIds =
        overlay.getChanges().stream()
            .filter(change -> !addsEmptyColumn(change))
            .flatMap(change -> findAlteredTableId(change).stream().boxed())
            .collect(Collectors.toSet());
    return Maps.filterKeys(
        firstAccessVersions, id -> alteredIds.contains(id) && readTableIds.contains(id));
  }

  private static boolean addsEmptyColumn(CatalogChange change) {
    return change instanceof CatalogChange.AddColumn add && add.column().defaultValue() == null;
  }

  /** Returns whether {@code change} may increase the {@link Table#ruleVersion} of its table. */
  private static boolean addsRule(CatalogChange change) {
    return change instanceof CatalogChange.SetNullable
        || change instanceof CatalogChange.SetChecks
        || (change instanceof CatalogChange.AddColumn && !addsEmptyColumn(change));
  }

  /** Only for a resend, which is never stored. */
  void discardOverlay() {
    accessChecks =
        ImmutableSet.copyOf(Sets.filter(accessChecks, check -> check.changeCount() == 0));
    overlay = CatalogOverlay.EMPTY;
  }

  /** Returns an action that undoes all later changes. */
  Runnable saveChanges() {
    CatalogOverlay savedOverlay = overlay;
    Map<Integer, Long> savedVersions = removalVersions;
    Map<Integer, Long> savedColumnVersions = columnRemovalVersions;
    ReadTables savedReadTables = readTables;
    Set<AccessCheck> savedChecks = accessChecks;
    return () -> {
      readTables = savedReadTables;
      accessChecks = savedChecks;
      columnRemovalVersions = savedColumnVersions;
      overlay = savedOverlay;
      removalVersions = savedVersions;
    };
  }

  /** Records that {@code changes} committed, which ended their reservations. */
  void recordCommit(TransactionChanges changes) {
    reservedTableIds.removeAll(changes.listCreatedTableIds());
  }

  void endTransaction() {
    accessChecks = Set.of();
    checkedCatalog = null;
    overlay = CatalogOverlay.EMPTY;
    removalVersions = Map.of();
    columnRemovalVersions = Map.of();
    firstAccessVersions.clear();
    readTableIds.clear();
    readTables = ReadTables.EMPTY;
    if (!reservedTableIds.isEmpty()) {
      tableIdReleaser.accept(List.copyOf(reservedTableIds));
      reservedTableIds.clear();
    }
  }

  private static OptionalInt findAlteredTableId(CatalogChange change) {
    return switch (change) {
      case CatalogChange.AddColumn add -> OptionalInt.of(add.tableId());
      case CatalogChange.DropColumn drop -> OptionalInt.of(drop.tableId());
      case CatalogChange.RenameTable rename -> OptionalInt.of(rename.tableId());
      case CatalogChange.RenameColumn rename -> OptionalInt.of(rename.tableId());
      case CatalogChange.SetDefault set -> OptionalInt.of(set.tableId());
      case CatalogChange.SetNullable set -> OptionalInt.of(set.tableId());
      case CatalogChange.SetChecks set -> OptionalInt.of(set.tableId());
      case CatalogChange.ReplaceTable replace -> OptionalInt.of(replace.tableId());
      default -> OptionalInt.empty();
    };
  }

  private void recordAlteration(CatalogChange change, long loadVersion) {
    if (change instanceof CatalogChange.DropColumn drop) {
      Long accessVersion = firstAccessVersions.get(drop.tableId());
      if (accessVersion != null) {
        columnRemovalVersions =
            ImmutableMap.<Integer, Long>builder()
                .putAll(columnRemovalVersions)
                .put(drop.tableId(), accessVersion)
                .buildKeepingLast();
      }
    }
    findAlteredTableId(change)
        .ifPresent(tableId -> firstAccessVersions.putIfAbsent(tableId, loadVersion));
  }

  private void dropTables(
      List<RelationName> names,
      ClusterState state,
      Catalog after,
      @Nullable LoadBatch batch,
      boolean hasCopy) {
    List<Table> namedTables = findRelations(names, state.catalog()).tables();
    CatalogOverlay.checkCascadedTablesEmpty(
        state.catalog(),
        after,
        tableId ->
            namedTables.stream().noneMatch(table -> table.id() == tableId)
                && ((batch != null && batch.hasRows(tableId))
                    || (!removalVersions.containsKey(tableId)
                        && state.manifest().hasRows(tableId))));
    recordRemovals(namedTables, state.getLoadVersion());
    if (batch != null) {
      List<Table> droppedTables = CatalogOverlay.listDroppedTables(state.catalog(), after);
      batch.checkDiscardedRows(droppedTables, !hasCopy);
      droppedTables.forEach(batch::dropTable);
      if (hasCopy) {
        droppedTables.forEach(batch::retainTruncation);
      }
    }
  }

  /** Returns changes that mean the same as {@code change} in a later catalog, or fail there. */
  private List<CatalogChange> resolveChange(CatalogChange change, Catalog catalog) {
    return switch (change) {
      case CatalogChange.CreateTable(Table table, boolean ifNotExists, var creator) -> {
        reservedTableIds.add(tableIdReserver.getAsInt());
        yield List.of(
            new CatalogChange.CreateReservedTable(
                table.withId(reservedTableIds.getLast()), ifNotExists, creator));
      }
      case CatalogChange.DropTables(List<RelationName> names, boolean ifExists, boolean cascade) ->
          List.of(
              findRelations(names, catalog),
              new CatalogChange.DropTables(
                  names.stream().filter(name -> catalog.findTable(name).isPresent()).toList(),
                  ifExists,
                  cascade));
      case CatalogChange.DropViews(List<RelationName> names, boolean ifExists, boolean cascade) ->
          List.of(
              findRelations(names, catalog),
              new CatalogChange.DropViews(
                  names.stream().filter(name -> catalog.findView(name).isPresent()).toList(),
                  ifExists,
                  cascade));
      case CatalogChange.ReplaceTable replace ->
          List.of(findRelations(List.of(replace.name()), catalog), change);
      case CatalogChange.ChangeAcls(AclChange acls) ->
          List.of(findRelations(acls.listRelationNames(), catalog), change);
      case CatalogChange.SetComment(Comment(Securable.OfRelation(RelationName name), _, _)) ->
          List.of(findRelations(List.of(name), catalog), change);
      case CatalogChange.RenameView rename ->
          List.of(findRelations(List.of(rename.name()), catalog), change);
      case CatalogChange.CreateView create -> {
        List<RelationName> names = new ArrayList<>(create.view().listDependencyNames());
        names.add(create.view().name());
        yield List.of(
            findRelations(names, catalog),
            new CatalogChange.CreateView(
                create.view().withId(ThreadLocalRandom.current().nextLong()),
                create.orReplace(),
                create.creator()));
      }
      default ->
          findAlteredTableId(change).stream()
              .mapToObj(tableId -> List.of(createCheck(catalog.getTable(tableId)), change))
              .findFirst()
              .orElse(List.of(change));
    };
  }

  /** The changes apply at once, so a table's first check covers the later ones. */
  private CatalogChange createCheck(Table table) {
    boolean isChecked =
        overlay.getChanges().stream()
            .anyMatch(
                change ->
                    change instanceof CatalogChange.CheckRelations check
                        && check.tables().stream().anyMatch(other -> other.id() == table.id()));
    return new CatalogChange.CheckRelations(isChecked ? List.of() : List.of(table), List.of());
  }

  private static CatalogChange.CheckRelations findRelations(
      List<RelationName> names, Catalog catalog) {
    return new CatalogChange.CheckRelations(
        names.stream().flatMap(name -> catalog.findTable(name).stream()).toList(),
        names.stream().flatMap(name -> catalog.findView(name).stream()).toList());
  }
}
