package dev.cohash.metadata.state;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.catalog.CatalogChange;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.manifest.Manifest;
import dev.cohash.common.manifest.PartitionEntry;
import dev.cohash.common.manifest.StaleBounds;
import dev.cohash.common.manifest.TableStatistics;
import dev.cohash.common.vector.Batch;
import dev.cohash.metadata.cluster.PartitionLoss;
import dev.cohash.metadata.commit.BatchCommit;
import dev.cohash.metadata.commit.PartitionDelta;
import dev.cohash.metadata.commit.PriorityClaim;
import dev.cohash.metadata.commit.TransactionChanges;
import dev.cohash.metadata.placement.FailureDomains;
import dev.cohash.metadata.placement.InitialPlacement;
import dev.cohash.rpc.cluster.NodeInfo;
import dev.cohash.rpc.cluster.PartitionPlacement;
import dev.cohash.rpc.cluster.Placement;
import dev.cohash.rpc.replication.FamilyBounds;
import dev.cohash.rpc.replication.PendingDelta;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Derives the next {@link MetadataState}. An editor that has thrown is discarded. */
final class StateEditor {
  static final int MAX_OPEN_BATCH_COUNT = 1_024;
  static final int MAX_OPEN_STEP_COUNT = 16_384;
  private static final int STAGING_ID_RANDOM_BITS = 24;

  /**
   * From format version 5, this bit is set in the staging ids of steps, and clear in the others.
   */
  private static final long STEP_FLAG = 1L << (STAGING_ID_RANDOM_BITS - 1);

  /** Every node may stage the replicated tables; recording this many is enough to find a copy. */
  private static final int MAX_HOLDER_COUNT = 8;

  /** Half of the versions that nodes and coordinators keep readable. */
  private static final int MAX_WITHHELD_VERSION_COUNT = 32;

  private final MetadataState original;
  private final int formatVersion;
  private Command.CreateCluster settings;
  private Catalog catalog;
  private long catalogVersion;
  private int lastTableId;
  private Manifest manifest;
  private FamilyRefresh familyRefresh;
  private Placement placement;
  private Membership membership;
  private @Nullable Witnesses witnesses;
  private Staging staging;
  private TransactionState transactions;
  private Map<Integer, PartitionLoss> losses;
  private @Nullable Long visibleVersion;
  private Command.@Nullable RecordRollback rollback;
  private @Nullable String restoreSource;
  private @Nullable Long restoredRolesHash;

  /** Applies the rules of the release of {@code formatVersion}. */
  StateEditor(MetadataState state, int formatVersion) {
    original = state;
    this.formatVersion = formatVersion;
    settings = state.settings();
    catalog = state.catalog();
    catalogVersion = state.catalogVersion();
    lastTableId = state.lastTableId();
    manifest = state.manifest();
    if (manifest.staleBounds() == null) {
      editStaleBounds(bounds -> bounds);
    }
    manifest = upgradeManifest(manifest);
    familyRefresh = state.familyRefresh();
    placement = state.placement();
    membership = state.membership();
    witnesses = state.witnesses();
    staging = state.staging();
    transactions = state.transactions();
    losses = state.losses();
    visibleVersion = state.visibleVersion();
    rollback = state.rollback();
    restoreSource = state.restoreSource();
    restoredRolesHash = state.restoredRolesHash();
  }

  /** Returns the edited state at the next revision, or the original if nothing changed. */
  MetadataState buildState() {
    return buildState(original.revision()).equals(original)
        ? original
        : buildState(original.revision() + 1);
  }

  private MetadataState buildState(long revision) {
    return new MetadataState(
        revision,
        settings,
        catalog,
        catalogVersion,
        lastTableId,
        manifest,
        familyRefresh,
        placement,
        membership,
        witnesses,
        staging,
        transactions,
        losses,
        visibleVersion,
        rollback,
        restoreSource,
        restoredRolesHash,
        original.history());
  }

  void createCluster(Command.CreateCluster command) {
    if (settings.clusterId() == 0) {
      settings = command;
      catalog = Catalog.createInitial(command.partitionCount(), formatVersion);
      List<PartitionEntry> entries =
          Collections.nCopies(command.partitionCount(), PartitionEntry.EMPTY);
      manifest =
          new Manifest(
              0,
              entries,
              PartitionEntry.EMPTY,
              Map.of(),
              formatVersion < 5 ? null : StaleBounds.NONE.withKnownRemovals(formatVersion >= 6));
    }
  }

  void recordRollback(Command.RecordRollback command) {
    // The sender may have been one of a minority whose logs were old.
    if (original.includesVersion(command.version())) {
      return;
    }
    if (rollback == null) {
      rollback = command;
    } else if (formatVersion >= 5) {
      rollback = rollback.addNode(command.nodeId());
    }
  }

  void registerNode(NodeInfo node, @Nullable Long processId) {
    if (!membership.nodes().containsKey(node.id())
        && membership.decommissionedNodeIds().contains(node.id())) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "node %d was decommissioned".formatted(node.id()),
          "Start the node with an empty data directory and an unused id.");
    }
    NodeInfo previous = membership.nodes().get(node.id());
    if (placement.isAssigned()
        && (previous == null || !previous.location().equals(node.location()))) {
      membership.computeFailureDomains().checkLabels(node);
    }
    Map<Integer, NodeInfo> nodes = new HashMap<>(membership.nodes());
    nodes.put(node.id(), node);
    membership =
        new Membership(nodes, membership.decommissionedNodeIds(), membership.incarnations());
    if (processId != null && processId != membership.getIncarnation(node.id()).processId()) {
      beginIncarnations(List.of(node.id()), processId);
    }
    if (!placement.isAssigned() && nodes.size() >= settings.initialNodeCount()) {
      placement =
          InitialPlacement.computePlacement(
              membership.nodes().values(), catalog.partitionCount(), settings.replicationFactor());
    }
  }

  void decommissionNode(int nodeId) {
    Set<Integer> decommissionedIds = new HashSet<>(membership.decommissionedNodeIds());
    if (!decommissionedIds.add(nodeId)) {
      return;
    }
    if (!membership.nodes().containsKey(nodeId)) {
      throw new SqlException(SqlState.UNDEFINED_OBJECT, "node %d does not exist".formatted(nodeId));
    }
    long remainingCount =
        membership.nodes().keySet().stream().filter(id -> !decommissionedIds.contains(id)).count();
    if (remainingCount < settings.replicationFactor()) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "without node %d, %d nodes would remain for a replication factor of %d"
              .formatted(nodeId, remainingCount, settings.replicationFactor()),
          "Add a node first.");
    }
    membership = new Membership(membership.nodes(), decommissionedIds, membership.incarnations());
  }

  void setReplicationFactor(int factor) {
    if (factor != 2 && factor != 3) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "cohash.replication_factor must be 2 or 3, not %d".formatted(factor));
    }
    int nodeCount = membership.getActiveNodeIds().size();
    if (factor > Math.max(nodeCount, settings.replicationFactor())) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "the cluster has %d nodes, too few for a replication factor of %d"
              .formatted(nodeCount, factor),
          "Add a node first.");
    }
    settings =
        new Command.CreateCluster(
            settings.clusterId(), settings.partitionCount(), settings.initialNodeCount(), factor);
    placement =
        new Placement(placement.version() + 1, factor, placement.cells(), placement.partitions());
    catalogVersion++; // The acknowledgement waits for the witnesses of this version.
  }

  void increaseCatalogVersion() {
    catalogVersion++;
  }

  void removeNode(int nodeId) {
    if (original.canRemoveNode(nodeId)) {
      Map<Integer, NodeInfo> nodes = Maps.filterKeys(membership.nodes(), id -> id != nodeId);
      membership =
          new Membership(
              nodes,
              membership.decommissionedNodeIds(),
              Maps.filterKeys(membership.incarnations(), nodes::containsKey));
    }
  }

  void changeWitnesses(Command.ChangeWitnesses change) {
    if (change instanceof Command.ReplaceWitnesses replacement
        && !Objects.equals(replacement.expectedRollback(), rollback)) {
      return;
    }
    witnesses =
        original
            .resolveWitnesses()
            .applyChange(change, Math.max(catalogVersion + 1, change.minCatalogVersion()));
    if (change instanceof Command.ReplaceWitnesses && witnesses.catalogVersion() > catalogVersion) {
      rollback = null;
    }
    catalogVersion = Math.max(catalogVersion, witnesses.catalogVersion());
  }

  void changePlacement(Command.ChangePlacement command) {
    // A node may have been removed since the change was planned.
    if (command.expectedVersion() == placement.version()
        && command.cells().stream().allMatch(membership.nodes().keySet()::containsAll)) {
      List<PartitionPlacement> partitions = new ArrayList<>(placement.partitions());
      command.partitions().forEach(partitions::set);
      placement =
          new Placement(
              placement.version() + 1, placement.replicationFactor(), command.cells(), partitions);
      beginIncarnations(
          Objects.requireNonNullElse(command.unreachableNodeIds(), List.of()),
          Membership.Incarnation.NO_PROCESS);
    }
  }

  int reserveTableId() {
    lastTableId++;
    transactions = transactions.reserveTableId(lastTableId);
    catalogVersion++;
    return lastTableId;
  }

  void releaseTableIds(List<Integer> tableIds) {
    if (!Collections.disjoint(tableIds, transactions.reservedTableIds())) {
      transactions = transactions.releaseTableIds(tableIds);
      catalogVersion++;
    }
  }

  /** Returns the catalog after {@code changes}, without editing, or fails as they would. */
  Catalog checkTransaction(TransactionChanges changes) {
    return transactions.checkChanges(changes, catalog, manifest::hasRows, formatVersion);
  }

  /** Applies {@code changes}, which {@link #checkTransaction} has accepted. */
  void applySchemaChanges(TransactionChanges changes) {
    if (!changes.catalogChanges().isEmpty()) {
      List<String> _ = changeCatalog(new CatalogChange.Sequence(changes.catalogChanges()));
      transactions = transactions.releaseTableIds(changes.listCreatedTableIds());
    }
  }

  /** Like {@link #appendBatch}, after {@link #applySchemaChanges}. */
  long appendTransaction(BatchCommit commit, TransactionChanges changes) {
    Catalog previousCatalog = catalog;
    applySchemaChanges(changes);
    Set<Integer> tableIds = getTableIds();
    // A replica also measures the removed rows of a dropped table, until it deletes that table.
    long loadVersion = appendBatch(commit.retainStatistics(tableIds));
    transactions = transactions.recordWrites(commit.tableWrites(), loadVersion, tableIds);
    if (!changes.catalogChanges().isEmpty()) {
      // No role could read the rows that the batch removes under the access that it grants.
      editStaleBounds(bounds -> restrictRoles(bounds, previousCatalog));
      transactions =
          transactions.withPreviousCatalog(
              new TransactionState.PreviousCatalog(previousCatalog, loadVersion));
    }
    return loadVersion;
  }

  List<String> changeCatalog(CatalogChange change) {
    if (transactions.previousCatalog() != null) {
      // Queries must see this change, and so every earlier one.
      publishVersion(transactions.previousCatalog().nextLoadVersion());
    }
    CatalogEditor editor =
        new CatalogEditor(catalog, lastTableId, manifest::hasRows, formatVersion);
    Catalog previousCatalog = catalog;
    catalog = editor.applyChange(change);
    catalogVersion++;
    lastTableId = editor.getLastTableId();
    if (!CatalogOverlay.listDroppedTables(previousCatalog, catalog).isEmpty()) {
      Set<Integer> tableIds = getTableIds();
      manifest =
          new Manifest(
              manifest.loadVersion(),
              manifest.partitions().stream().map(entry -> retainTables(entry, tableIds)).toList(),
              retainTables(manifest.replicated(), tableIds),
              ImmutableMap.copyOf(Maps.filterKeys(manifest.splitRows(), tableIds::contains)),
              manifest.staleBounds());
      editStaleBounds(bounds -> bounds.retainTables(tableIds));
    }
    editStaleBounds(bounds -> restrictRoles(bounds, previousCatalog));
    return editor.getNotices();
  }

  private StaleBounds restrictRoles(StaleBounds bounds, Catalog previousCatalog) {
    Map<Integer, Set<Long>> roleIds =
        new AccessGrowth(previousCatalog, catalog)
            .findRoleIds(StaleBounds.listAffectedTableIds(manifest));
    return roleIds.isEmpty() ? bounds : bounds.restrictRoles(manifest, roleIds);
  }

  private Manifest upgradeManifest(Manifest stored) {
    return formatVersion < 6 ? stored : StaleBounds.suspectRemovals(stored);
  }

  private void editStaleBounds(UnaryOperator<StaleBounds> edit) {
    if (formatVersion >= 5) {
      manifest = manifest.withStaleBounds(edit.apply(manifest.resolveStaleBounds()));
    }
  }

  int getFormatVersion() {
    return formatVersion;
  }

  long openBatch(int randomBits) {
    long stepCount = formatVersion < 5 ? 0 : countOpenSteps();
    if (staging.openStagingIds().size() - stepCount >= MAX_OPEN_BATCH_COUNT) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "%d batches are being loaded, which is the limit".formatted(MAX_OPEN_BATCH_COUNT));
    }
    long stagingId = createStagingId(randomBits);
    return openStagingId(formatVersion < 5 ? stagingId : stagingId & ~STEP_FLAG);
  }

  /** Steps have their own limit, so that long transactions refuse no other load. */
  long openStep(int randomBits) {
    if (countOpenSteps() >= MAX_OPEN_STEP_COUNT) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "open transactions have staged their writes %d times, which is the limit"
              .formatted(MAX_OPEN_STEP_COUNT),
          "Change more rows with each statement, or commit more often.");
    }
    return openStagingId(createStagingId(randomBits) | STEP_FLAG);
  }

  private long countOpenSteps() {
    return staging.openStagingIds().stream().filter(id -> (id & STEP_FLAG) != 0).count();
  }

  private long createStagingId(int randomBits) {
    long sequenceNumber = (staging.lastStagingId() >>> STAGING_ID_RANDOM_BITS) + 1;
    return sequenceNumber << STAGING_ID_RANDOM_BITS
        | randomBits >>> (Integer.SIZE - STAGING_ID_RANDOM_BITS);
  }

  private long openStagingId(long stagingId) {
    Set<Long> openStagingIds = new HashSet<>(staging.openStagingIds());
    openStagingIds.add(stagingId);
    staging = new Staging(stagingId, openStagingIds, staging.pendingDeltas(), staging.backlogs());
    return stagingId;
  }

  void closeBatch(long stagingId) {
    staging = staging.closeBatch(stagingId);
    transactions = transactions.replaceClaim(stagingId, null);
  }

  void claimPriority(PriorityClaim claim) {
    if (staging.openStagingIds().contains(claim.stagingId())) {
      transactions = transactions.replaceClaim(claim.stagingId(), claim);
    }
  }

  /**
   * Returns whether a delta had enough copies, but those on disks that are still intact are too
   * few, or no longer in separate failure domains.
   */
  boolean hasLostCopies(BatchCommit commit) {
    int requiredCount = placement.getRequiredCopyCount();
    FailureDomains domains = membership.computeFailureDomains();
    return commit.deltas().stream()
        .anyMatch(
            delta ->
                !domains.hasEnoughCopies(
                        listIntactHolders(delta, commit.stagedRevision()), requiredCount)
                    && listIntactHolders(delta, Long.MAX_VALUE).size() >= requiredCount);
  }

  /** Makes the batch the next load version, and returns that version. */
  long appendBatch(BatchCommit commit) {
    long loadVersion = manifest.loadVersion() + 1;
    List<PartitionEntry> entries = new ArrayList<>(manifest.partitions());
    PartitionEntry replicatedEntry = manifest.replicated();
    Map<Integer, List<PendingDelta>> pendingDeltas = new HashMap<>(staging.pendingDeltas());
    Set<Integer> partitionIndexes = new HashSet<>();
    FailureDomains domains = membership.computeFailureDomains();
    for (PartitionDelta delta : commit.deltas()) {
      int partitionIndex = delta.partitionIndex();
      checkArgument(partitionIndexes.add(partitionIndex), "partition %s repeats", partitionIndex);
      delta.statistics().tables().forEach(this::checkAddedColumns);
      PartitionEntry previous = manifest.getEntry(partitionIndex);
      PartitionEntry entry = previous.applyChange(commit.stagingId(), delta.statistics());
      if (partitionIndex == PartitionEntry.REPLICATED_PARTITION_INDEX) {
        replicatedEntry = entry;
      } else {
        entries.set(partitionIndex, entry);
      }
      List<Integer> holderIds = selectHolders(delta, commit.stagedRevision(), domains);
      List<PendingDelta> deltas = new ArrayList<>(staging.getPendingDeltas(partitionIndex));
      deltas.add(
          new PendingDelta(loadVersion, commit.stagingId(), previous.contentId(), holderIds));
      pendingDeltas.put(partitionIndex, List.copyOf(deltas));
    }
    Map<Integer, Batch> splitRows = new TreeMap<>(manifest.splitRows());
    splitRows.putAll(commit.splitRows());
    splitRows.values().removeIf(rows -> rows.rowCount() == 0);
    manifest =
        new Manifest(
            loadVersion,
            List.copyOf(entries),
            replicatedEntry,
            ImmutableMap.copyOf(splitRows),
            manifest.staleBounds());
    editStaleBounds(
        bounds ->
            bounds.addChanges(
                commit.deltas().stream()
                    .collect(
                        Collectors.toMap(
                            PartitionDelta::partitionIndex, PartitionDelta::statistics))));
    if (!commit.transientTableIds().isEmpty()) {
      editStaleBounds(
          bounds ->
              bounds.restrictAllRoles(
                  manifest, partitionIndexes, commit.transientTableIds()::contains));
    }
    staging =
        new Staging(
            staging.lastStagingId(), staging.openStagingIds(), pendingDeltas, staging.backlogs());
    return loadVersion;
  }

  /**
   * Hides the version that was just appended, if {@code isWithheld} or an earlier one is hidden.
   */
  void withholdVersion(boolean isWithheld) {
    if (isWithheld && visibleVersion == null) {
      visibleVersion = manifest.loadVersion() - 1;
    }
    publishVersion(manifest.loadVersion() - MAX_WITHHELD_VERSION_COUNT);
  }

  void publishVersion(long loadVersion) {
    if (visibleVersion != null && loadVersion > visibleVersion) {
      visibleVersion = loadVersion < manifest.loadVersion() ? loadVersion : null;
    }
    TransactionState.PreviousCatalog previous = transactions.previousCatalog();
    if (previous != null
        && (visibleVersion == null || visibleVersion >= previous.nextLoadVersion())) {
      transactions = transactions.withPreviousCatalog(null);
      catalogVersion++; // The nodes may now delete the tables that the batch dropped.
    }
  }

  /**
   * Returns partitions to their surviving content, for the {@link #appendBatch} of {@code deltas}.
   *
   * @param survivorVersions null in a log of format 1 or 2
   */
  void revertPartitions(
      List<PartitionDelta> deltas,
      Map<Integer, PartitionEntry> survivors,
      @Nullable Map<Integer, Long> survivorVersions) {
    Map<Integer, PartitionEntry> entries = new HashMap<>();
    List<PartitionPlacement> partitions = new ArrayList<>(placement.partitions());
    Map<Integer, Long> measuredSizes = new TreeMap<>(familyRefresh.measuredSizes());
    publishVersion(manifest.loadVersion());
    losses = new HashMap<>(losses);
    for (PartitionDelta delta : deltas) {
      int index = delta.partitionIndex();
      PartitionEntry survivor =
          retainTables(survivors.getOrDefault(index, PartitionEntry.EMPTY), getTableIds());
      long rowCount =
          manifest.getEntry(index).statistics().countRows()
              - survivor.statistics().countRows()
              - delta.statistics().countRows();
      PartitionLoss previous = losses.get(index);
      boolean affectsAllPartitions =
          survivorVersions == null || (previous != null && previous.affectsAllPartitions());
      Long survivorVersion = survivorVersions == null ? null : survivorVersions.get(index);
      losses.put(
          index,
          new PartitionLoss(
              manifest.loadVersion() + 1,
              rowCount,
              false,
              affectsAllPartitions ? null : Boolean.FALSE,
              survivorVersion,
              survivorVersion == null ? null : PartitionLoss.PendingRepair.ALL_PARTITIONS));
      entries.put(index, survivor);
      if (!survivors.containsKey(index) && index != PartitionEntry.REPLICATED_PARTITION_INDEX) {
        partitions.set(index, new PartitionPlacement(selectReplicas(delta), List.of()));
      }
      measuredSizes.remove(index);
    }
    manifest = manifest.replaceEntries(entries);
    editStaleBounds(bounds -> bounds.restrictAllRoles(manifest, entries.keySet(), _ -> true));
    placement =
        new Placement(
            placement.version() + 1, placement.replicationFactor(), placement.cells(), partitions);
    staging = staging.releaseDeltas(Maps.toMap(entries.keySet(), _ -> Long.MAX_VALUE));
    // An excess that was measured on the discarded rows must not be subtracted.
    familyRefresh =
        new FamilyRefresh(familyRefresh.version() + 1, ImmutableMap.copyOf(measuredSizes));
  }

  void restoreBackup(MetadataState backup, String indexFile) {
    original.checkRestorable(backup.catalog().partitionCount(), formatVersion);

    catalog = RoleEditor.mergeRoles(catalog, backup.catalog());
    catalogVersion++;
    lastTableId = backup.lastTableId();
    manifest = upgradeManifest(backup.manifest());
    // The roles that this cluster had before the restore get their access now.
    editStaleBounds(
        _ -> StaleBounds.restrictAllRoles(manifest).withKnownRemovals(formatVersion >= 6));
    familyRefresh = backup.familyRefresh();
    losses = backup.losses();
    restoreSource = indexFile;
    restoredRolesHash = formatVersion >= 5 ? CatalogRestores.hashRoles(backup.catalog()) : null;
  }

  void redirectRestore(String indexFile) {
    if (restoreSource != null) {
      restoreSource = indexFile;
    }
  }

  void endRestore() {
    restoreSource = null;
  }

  void recordKeyRepair(Command.RecordKeyRepair command) {
    losses = new HashMap<>(losses);
    losses.replaceAll(
        (_, loss) ->
            loss.pendingRepair() == null || loss.loadVersion() > command.loadVersion()
                ? loss
                : loss.recordRepair(command.isComplete()));
  }

  void acceptLosses(Command.AcceptLosses command) {
    losses = new HashMap<>(losses);
    for (int index : command.partitionIndexes()) {
      PartitionLoss loss = losses.get(index);
      if (loss == null) {
        throw new SqlException(
            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
            "partition %d was not discarded".formatted(index),
            "cohash.lost_partitions lists the incomplete partitions.");
      }
      if (loss.loadVersion() <= command.loadVersion()) {
        losses.put(
            index,
            new PartitionLoss(
                loss.loadVersion(),
                loss.rowCount(),
                true,
                (loss.affectsAllPartitions() && !Objects.equals(command.keysChecked(), true))
                    ? null
                    : command.keysChecked(),
                loss.survivorVersion(),
                loss.pendingRepair()));
      }
    }
  }

  void addHolders(List<Command.AddHolders.Holder> holders) {
    staging = staging.addHolders(holders, membership.getActiveNodeIds());
    if (!staging.equals(original.staging())) {
      increasePlacementVersion();
    }
  }

  void removeHolder(Command.RemoveHolder command) {
    if (command.expectedVersion() == placement.version()) {
      staging = staging.removeHolder(command.nodeId(), command.loadVersion());
    }
  }

  void changeBacklogs(Command.ChangeBacklogs command) {
    if (command.expectedVersion() != placement.version()) {
      return;
    }
    staging = staging.changeBacklogs(command.changes());
    if (command.changes().keySet().stream()
        .anyMatch(
            index ->
                !staging
                    .getBacklogHolderIds(index)
                    .equals(original.staging().getBacklogHolderIds(index)))) {
      increasePlacementVersion();
    }
  }

  private void increasePlacementVersion() {
    placement =
        new Placement(
            placement.version() + 1,
            placement.replicationFactor(),
            placement.cells(),
            placement.partitions());
  }

  void releaseDeltas(Map<Integer, Long> loadVersions) {
    staging = staging.releaseDeltas(loadVersions);
  }

  void refreshFamilies(Command.RefreshFamilies command) {
    if (command.expectedVersion() != familyRefresh.version()) {
      return;
    }
    List<PartitionEntry> entries = new ArrayList<>(manifest.partitions());
    for (FamilyBounds excess : command.excesses()) {
      int index = excess.partitionIndex();
      entries.set(index, FamilyRefresh.subtractExcess(entries.get(index), excess));
    }
    Map<Integer, Long> sizes = new TreeMap<>(familyRefresh.measuredSizes());
    sizes.putAll(command.measuredSizes());
    familyRefresh = new FamilyRefresh(familyRefresh.version() + 1, ImmutableMap.copyOf(sizes));
    manifest =
        new Manifest(
            manifest.loadVersion(),
            List.copyOf(entries),
            manifest.replicated(),
            manifest.splitRows(),
            manifest.staleBounds());
  }

  void purgeStatistics(Map<Integer, PartitionEntry> liveEntries) {
    manifest = ManifestPurger.purgeStatistics(manifest, liveEntries);
    editStaleBounds(bounds -> bounds.restartMeasurements(manifest, liveEntries.keySet()));
    invalidateExcesses();
  }

  void replaceStaleBounds(Command.ReplaceStaleBounds command) {
    manifest =
        ManifestPurger.replaceStaleBounds(
            manifest, command, FamilyRefresh.findMeasurableTables(catalog));
    invalidateExcesses();
  }

  /** An excess that was measured against the former bounds must not be subtracted. */
  private void invalidateExcesses() {
    familyRefresh = new FamilyRefresh(familyRefresh.version() + 1, familyRefresh.measuredSizes());
  }

  void purgeSplitRows() {
    manifest =
        ManifestPurger.purgeSplitRows(manifest, original.getCatalog(original.getVisibleVersion()));
  }

  private void beginIncarnations(List<Integer> nodeIds, long processId) {
    membership =
        membership.beginIncarnations(
            nodeIds, new Membership.Incarnation(processId, original.revision() + 1));
  }

  /** Returns holders in one cell. If they are too few, the rebalancer adds replicas. */
  private List<Integer> selectReplicas(PartitionDelta delta) {
    int cellIndex = placement.findCellIndex(delta.holderNodeIds().getFirst());
    if (cellIndex < 0) {
      throw new SqlException(
          SqlState.SERIALIZATION_FAILURE,
          "node %d left the cluster during the statement"
              .formatted(delta.holderNodeIds().getFirst()));
    }
    return delta.holderNodeIds().stream()
        .filter(placement.cells().get(cellIndex)::contains)
        .limit(placement.replicationFactor())
        .toList();
  }

  private List<Integer> listIntactHolders(PartitionDelta delta, long stagedRevision) {
    return delta.holderNodeIds().stream()
        .distinct()
        .filter(nodeId -> membership.isIntactSince(nodeId, stagedRevision))
        .toList();
  }

  private List<Integer> selectHolders(
      PartitionDelta delta, long stagedRevision, FailureDomains domains) {
    int requiredCopyCount = placement.getRequiredCopyCount();
    List<Integer> holderIds = listIntactHolders(delta, stagedRevision);
    if (!domains.hasEnoughCopies(holderIds, requiredCopyCount)) {
      throw new SqlException(
          SqlState.SERIALIZATION_FAILURE,
          "partition %d is staged on the registered nodes %s, but %s are required"
              .formatted(
                  delta.partitionIndex(), holderIds, domains.describeCopies(requiredCopyCount)),
          "Send the batch again.");
    }
    int selectedCount = Math.min(MAX_HOLDER_COUNT, holderIds.size());
    List<Integer> selectedIds =
        IntStream.range(0, selectedCount)
            .mapToObj(index -> holderIds.get(index * holderIds.size() / selectedCount))
            .collect(Collectors.toCollection(ArrayList::new));
    if (!domains.isSeparated(selectedIds)) {
      selectedIds.add(Collections.min(holderIds, domains.compareAdditions(selectedIds)));
    }
    return List.copyOf(selectedIds);
  }

  /** A batch that began before ADD COLUMN has NULL in the new column. */
  private void checkAddedColumns(int tableId, TableStatistics statistics) {
    Table table = catalog.getTable(tableId);
    for (int index = statistics.columns().size(); index < table.columns().size(); index++) {
      if (statistics.rowCount() > 0 && !table.columns().get(index).nullable()) {
        throw new SqlException(
            SqlState.NOT_NULL_VIOLATION,
            "the NOT NULL column \"%s\" was added to \"%s\" during the batch"
                .formatted(table.columns().get(index).name(), table.name()));
      }
    }
  }

  private Set<Integer> getTableIds() {
    return catalog.tables().stream().map(Table::id).collect(Collectors.toSet());
  }

  private static PartitionEntry retainTables(PartitionEntry entry, Set<Integer> tableIds) {
    return new PartitionEntry(entry.contentId(), entry.statistics().retainTables(tableIds));
  }
}
