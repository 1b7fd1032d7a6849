package dev.cohash.metadata.state;

import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.catalog.Schema;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.manifest.Manifest;
import dev.cohash.common.manifest.PartitionEntry;
import dev.cohash.metadata.cluster.PartitionLoss;
import dev.cohash.rpc.cluster.Placement;
import dev.cohash.rpc.replication.MetadataVersion;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The immutable part of the replicated state.
 *
 * @param revision increases with every change
 * @param settings with the current replication factor; its cluster id is 0 until the creation
 * @param catalogVersion also increases with a change of the witnesses, the coordinators or the
 *     replication factor
 * @param lastTableId the highest table id ever assigned
 * @param witnesses null until {@link Command.RecordWitnesses}, which formats 1 to 3 lack
 * @param transactions null in a snapshot of format 1 or 2
 * @param losses by partition index, the latest; null in a snapshot from before they existed
 * @param visibleVersion the load version that queries read while later ones are withheld, or null
 * @param rollback the evidence that this log lacks acknowledged commands, or null
 * @param restoreSource the index file of the backup that is being restored, or null
 * @param restoredRolesHash identifies the roles of the backup that this cluster has restored; null
 *     if there is none, or if a release before format 5 restored it
 * @param history null in a snapshot of format version 1 or 2
 */
public record MetadataState(
    long revision,
    Command.CreateCluster settings,
    Catalog catalog,
    long catalogVersion,
    int lastTableId,
    Manifest manifest,
    FamilyRefresh familyRefresh,
    Placement placement,
    Membership membership,
    @Nullable Witnesses witnesses,
    Staging staging,
    TransactionState transactions,
    Map<Integer, PartitionLoss> losses,
    @Nullable Long visibleVersion,
    Command.@Nullable RecordRollback rollback,
    @Nullable String restoreSource,
    @Nullable Long restoredRolesHash,
    StateHistory history) {

  /** The state before the first log entry. */
  static final MetadataState INITIAL_STATE =
      new MetadataState(
          0,
          new Command.CreateCluster(0, 0, Integer.MAX_VALUE, 0),
          new Catalog(0, List.of(), List.of()),
          0,
          0,
          new Manifest(0, List.of(), PartitionEntry.EMPTY),
          FamilyRefresh.NONE,
          Placement.UNASSIGNED,
          Membership.EMPTY,
          null,
          Staging.EMPTY,
          TransactionState.EMPTY,
          Map.of(),
          null,
          null,
          null,
          null,
          StateHistory.EMPTY);

  public MetadataState {
    transactions = Objects.requireNonNullElse(transactions, TransactionState.EMPTY);
    losses = ImmutableSortedMap.copyOf(Objects.requireNonNullElse(losses, Map.of()));
    history = Objects.requireNonNullElse(history, StateHistory.EMPTY);
  }

  public long getClusterId() {
    return settings.clusterId();
  }

  public long getLoadVersion() {
    return manifest.loadVersion();
  }

  /** Returns the load version that queries read. It includes every acknowledged batch. */
  public long getVisibleVersion() {
    return visibleVersion == null ? getLoadVersion() : visibleVersion;
  }

  /**
   * Returns the latest catalog, without the changes of a withheld batch after {@code loadVersion}.
   */
  public Catalog getCatalog(long loadVersion) {
    TransactionState.PreviousCatalog previous = transactions.previousCatalog();
    return previous == null || loadVersion >= previous.nextLoadVersion()
        ? catalog
        : previous.catalog();
  }

  public MetadataVersion getVersion() {
    return new MetadataVersion(
        getClusterId(),
        placement.version(),
        catalogVersion,
        getLoadVersion(),
        history.findVersionEpochId());
  }

  /** Returns whether {@code version} is that of this state, or of one that led to it. */
  public boolean includesVersion(MetadataVersion version) {
    return history.includesVersion(getVersion(), version);
  }

  /** Returns the nodes that are in a cell and are not being decommissioned. */
  public Set<Integer> getServingNodeIds() {
    return Sets.difference(Set.copyOf(placement.getNodeIds()), membership.decommissionedNodeIds());
  }

  /** Returns the recorded witnesses, or else the serving nodes. */
  public Witnesses resolveWitnesses() {
    return witnesses == null
        ? new Witnesses(0, getServingNodeIds(), Set.of(), Set.of())
        : witnesses;
  }

  /**
   * Returns whether the first start is incomplete. It ends when a read quorum of the nodes has
   * stored a version, so that the cluster can confirm its log after a restart.
   */
  public boolean isFirstStart() {
    return !placement.isAssigned() || (witnesses == null && lastTableId == 0);
  }

  /** Fails with 57P03 until the partitions are placed. */
  public void checkPlaced() {
    if (!placement.isAssigned()) {
      throw new SqlException(
          SqlState.CANNOT_CONNECT_NOW,
          "the cluster is starting: %d nodes have registered".formatted(membership.nodes().size()));
    }
  }

  /**
   * Fails with 55000 unless this cluster can take a backup of {@code partitionCount} partitions.
   */
  public void checkRestorable(int partitionCount, int formatVersion) {
    if (lastTableId > 0
        || !catalog.views().isEmpty()
        || catalog.schemas().stream().anyMatch(schema -> !schema.name().equals(Schema.PUBLIC))
        || getLoadVersion() > 0) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "a backup can be restored only into a cluster that has never had a table, and has no view or added schema",
          "Start a new cluster.");
    }
    if (formatVersion >= 5
        && (restoredRolesHash != null || !CatalogRestores.isRetained(catalog, formatVersion))) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "this cluster has already been restored, or has functions, privileges, owners, quotas or comments that the backup would replace",
          "Start a new cluster. Only roles, their memberships and saved queries may be created before a restore.");
    }
    if (partitionCount != catalog.partitionCount()) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "the backup has %d partitions, but this cluster has %d"
              .formatted(partitionCount, catalog.partitionCount()),
          "Start a new cluster with --partitions %d.".formatted(partitionCount));
    }
  }

  /** Returns whether a node is decommissioned, and is in no cell, no holder and no witness. */
  public boolean canRemoveNode(int nodeId) {
    return membership.nodes().containsKey(nodeId)
        && membership.decommissionedNodeIds().contains(nodeId)
        && placement.findCellIndex(nodeId) < 0
        && (witnesses == null || !witnesses.listAllNodeIds().contains(nodeId))
        && !staging.isHolder(nodeId);
  }

  /** Returns how many partitions were discarded and have not been accepted since. */
  public int countIncompletePartitions() {
    return (int) getPartitionLosses().values().stream().filter(loss -> !loss.isComplete()).count();
  }

  /** Omits the replicated tables, which are discarded and accepted only with other partitions. */
  public Map<Integer, PartitionLoss> getPartitionLosses() {
    return Maps.filterKeys(losses, index -> index != PartitionEntry.REPLICATED_PARTITION_INDEX);
  }

  /** Fails with 55000 if this log is known to lack acknowledged commands. */
  public void checkNoRollback() {
    if (rollback != null) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "the coordinators have lost metadata: they have %s, but node %d has seen %s"
              .formatted(getVersion(), rollback.nodeId(), rollback.version()),
          "Restore the newest coordinator disk; see docs/operations.md.");
    }
  }

  MetadataState withManifest(Manifest otherManifest) {
    return copyState(otherManifest, history);
  }

  /** Records that {@code command} led from {@code previous} to this state. */
  MetadataState recordCommand(LogHistory.CommandId command, MetadataState previous) {
    return copyState(manifest, history.appendCommand(command, previous.getVersion(), getVersion()));
  }

  private MetadataState copyState(Manifest otherManifest, StateHistory otherHistory) {
    return new MetadataState(
        revision,
        settings,
        catalog,
        catalogVersion,
        lastTableId,
        otherManifest,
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
        otherHistory);
  }
}
