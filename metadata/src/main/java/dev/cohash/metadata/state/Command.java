package dev.cohash.metadata.state;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.Nulls;
import dev.cohash.common.catalog.CatalogChange;
import dev.cohash.common.manifest.PartitionEntry;
import dev.cohash.metadata.commit.PartitionDelta;
import dev.cohash.metadata.commit.PriorityClaim;
import dev.cohash.metadata.commit.TransactionChanges;
import dev.cohash.rpc.cluster.NodeInfo;
import dev.cohash.rpc.cluster.PartitionPlacement;
import dev.cohash.rpc.replication.FamilyBounds;
import dev.cohash.rpc.replication.MetadataVersion;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** An entry of the replicated log. Each is safe to apply twice, or late, after a retry. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface Command {
  /** Creates the cluster unless it exists. */
  record CreateCluster(
      long clusterId, int partitionCount, int initialNodeCount, int replicationFactor)
      implements Command {}

  /** {@code processId} is null in logs that predate {@link Membership.Incarnation}s. */
  record RegisterNode(NodeInfo node, @Nullable Long processId) implements Command {}

  /** Starts moving a node's replicas away, and forgets the node once it has nothing. */
  record DecommissionNode(int nodeId) implements Command {}

  record SetReplicationFactor(long requestId, int replicationFactor) implements Command {}

  /** Gives a preceding change of the coordinators a version, which the witnesses can store. */
  record RecordCoordinatorChange() implements Command {}

  record RemoveNode(int nodeId) implements Command {}

  /** A change of the {@link Witnesses}. Each first has the effect of {@link RecordWitnesses}. */
  sealed interface ChangeWitnesses extends Command {
    /**
     * A change that may give up a later history skips that history's catalog versions, so that its
     * revocations, which processes keep in memory, apply to no later catalog. Is 0 before format
     * version 6.
     */
    default long minCatalogVersion() {
      return 0;
    }
  }

  /** Stores the serving nodes as the witnesses, unless the state has any. */
  record RecordWitnesses() implements ChangeWitnesses {}

  /** Has no effect unless the witnesses' catalog version is {@code expectedVersion}. */
  record ProposeWitnesses(long expectedVersion, List<Integer> nodeIds) implements ChangeWitnesses {}

  /** Completes the proposal with {@code expectedVersion}, which a write quorum has stored. */
  record ActivateWitnesses(long expectedVersion) implements ChangeWitnesses {}

  /** Removes a witness without a quorum, because an operator has given up its disk. */
  record DropWitness(int nodeId, @JsonSetter(nulls = Nulls.AS_EMPTY) long minCatalogVersion)
      implements ChangeWitnesses {
    public DropWitness(int nodeId) {
      this(nodeId, 0);
    }
  }

  /**
   * Replaces the witnesses without a quorum, and clears a recorded rollback, because an operator
   * has accepted the log. Has no effect unless their catalog version is {@code expectedVersion},
   * and the recorded rollback is {@code expectedRollback}.
   */
  record ReplaceWitnesses(
      long expectedVersion,
      @Nullable RecordRollback expectedRollback,
      List<Integer> nodeIds,
      List<Long> acceptedProcessIds,
      @JsonSetter(nulls = Nulls.AS_EMPTY) long minCatalogVersion)
      implements ChangeWitnesses {
    public ReplaceWitnesses(
        long expectedVersion,
        @Nullable RecordRollback expectedRollback,
        List<Integer> nodeIds,
        List<Long> acceptedProcessIds) {
      this(expectedVersion, expectedRollback, nodeIds, acceptedProcessIds, 0);
    }
  }

  record ChangeCatalog(long requestId, CatalogChange change) implements Command {}

  /** Commits a transaction that has neither rows nor a batch id. */
  record CommitSchemaChanges(long requestId, TransactionChanges changes) implements Command {}

  /** Assigns the id of a table that a transaction creates. */
  record ReserveTableId() implements Command {}

  /** Ends reservations, unless their transaction has committed. */
  record ReleaseTableIds(List<Integer> tableIds) implements Command {}

  /** Opens a batch. {@code randomBits} keep its id unique even among diverged copies of the log. */
  record BeginBatch(int randomBits) implements Command {}

  /** Like {@link BeginBatch}, for a further staging id of an open batch. */
  record BeginStep(int randomBits) implements Command {}

  /** Has no effect unless the batch of {@code claim} is open. */
  record ClaimPriority(PriorityClaim claim) implements Command {}

  record AbortBatch(long stagingId) implements Command {}

  /** One part of an encoded commit; {@code payloadHash} identifies the whole. */
  record UploadChunk(long stagingId, long payloadHash, int chunkIndex, byte[] bytes)
      implements Command {}

  /**
   * Commits the batch whose encoding ends with {@code lastChunk}.
   *
   * @param isWithheld whether queries see it only after {@link PublishVersion}; null in entries
   *     that predate this
   */
  record CommitBatch(UploadChunk lastChunk, @Nullable Boolean isWithheld) implements Command {}

  /** Lets queries read {@code loadVersion}, unless they already read a later one. */
  record PublishVersion(long loadVersion) implements Command {}

  /**
   * Makes further nodes holders of pending deltas, which they then fetch. It increases the
   * placement's version, so that no node returns to an assignment that would release the copy.
   */
  record AddHolders(List<Holder> holders) implements Command {
    public record Holder(int partitionIndex, long stagingId, int nodeId) {}
  }

  /**
   * Ends a decommissioned node's duty to hold the pending deltas up to {@code loadVersion}, if the
   * placement is still at that version.
   */
  record RemoveHolder(long expectedVersion, int nodeId, long loadVersion) implements Command {}

  /**
   * Creates or extends {@code Backlog}s, by partition index, if the placement is still at that
   * version. A change of holders increases that version, as {@link AddHolders} does.
   */
  record ChangeBacklogs(long expectedVersion, Map<Integer, Change> changes) implements Command {
    /** The pending deltas up to {@code loadVersion} join the backlog, unless it is new. */
    public record Change(long loadVersion, List<Integer> holderNodeIds) {}
  }

  /** Releases the staged copies of each partition's deltas up to a load version. */
  record ReleaseDeltas(Map<Integer, Long> loadVersions) implements Command {}

  /**
   * Replaces the cells and some partitions' nodes, if the placement is still at that version.
   *
   * @param unreachableNodeIds their incarnations end, since the cluster may now look fully
   *     replicated without them; null in logs that predate incarnations
   */
  record ChangePlacement(
      long expectedVersion,
      List<List<Integer>> cells,
      Map<Integer, PartitionPlacement> partitions,
      @Nullable List<Integer> unreachableNodeIds)
      implements Command {}

  /** Tightens family bounds, unless another refresh came first. See {@link FamilyRefresh}. */
  record RefreshFamilies(
      long expectedVersion, Map<Integer, Long> measuredSizes, List<FamilyBounds> excesses)
      implements Command {
    /** Format version 1 lacks {@code measuredSizes}. */
    public RefreshFamilies {
      measuredSizes = Objects.requireNonNullElse(measuredSizes, Map.of());
    }
  }

  /**
   * Removes from the statistics of partitions the values that {@code liveEntries}, which are by
   * partition index, lack. Fails with 40001 if a partition has another content id.
   */
  record PurgeStatistics(Map<Integer, PartitionEntry> liveEntries) implements Command {}

  /**
   * Replaces stale bounds by those of {@code measuredEntries}, which are by partition index. It
   * skips an entry that lacks a stale table, or is not of the content to measure.
   *
   * @param missingIndexes the partitions whose replica no longer had that content
   */
  record ReplaceStaleBounds(
      Map<Integer, PartitionEntry> measuredEntries, List<Integer> missingIndexes)
      implements Command {}

  /** Rounds the ranges of written keys, and erases dropped columns from the rows of split keys. */
  record PurgeKeys() implements Command {}

  /**
   * Commits a batch whose deltas apply to the surviving content of their partitions. Where none
   * survives, the holders of the deltas become the replicas.
   *
   * @param checkedVersion the version whose split rows the deltas contain
   * @param stagedRevision as in {@code BatchCommit}; null in logs that predate it
   * @param survivors by partition index; null in logs that predate it
   * @param survivorVersions the load version of each of {@code survivors}; likewise null
   */
  record DiscardPartitions(
      long stagingId,
      long checkedVersion,
      List<PartitionDelta> deltas,
      @Nullable Long stagedRevision,
      @Nullable Map<Integer, PartitionEntry> survivors,
      @Nullable Map<Integer, Long> survivorVersions)
      implements Command {}

  /**
   * Records that the keys of the partitions that were discarded up to {@code loadVersion} are
   * unique among the available partitions.
   *
   * @param isComplete whether all partitions were available
   */
  record RecordKeyRepair(long loadVersion, boolean isComplete) implements Command {}

  /**
   * Accepts the losses of partitions, unless they were discarded again after {@code loadVersion}.
   *
   * @param keysChecked as in {@code PartitionLoss}
   */
  record AcceptLosses(
      List<Integer> partitionIndexes, long loadVersion, @Nullable Boolean keysChecked)
      implements Command {}

  /**
   * Gives an empty cluster the catalog, the manifest and the batch ids of the snapshot whose
   * encoding ends with {@code lastChunk}. The nodes then fill their replicas from {@code
   * indexFile}.
   */
  record RestoreBackup(UploadChunk lastChunk, String indexFile) implements Command {}

  /** Makes an unfinished restore read another backup with the same content. */
  record RedirectRestore(String indexFile) implements Command {}

  /** Records that no node needs the backup any more. */
  record EndRestore() implements Command {}

  /** Makes each coordinator store the {@link StateFingerprint} of its state, unless it has one. */
  record RecordFingerprint() implements Command {}

  /**
   * Records that a node has acted on a version which this log never reached.
   *
   * @param otherNodeIds only in the state: the nodes of later such commands, or null
   */
  record RecordRollback(int nodeId, MetadataVersion version, @Nullable List<Integer> otherNodeIds)
      implements Command {
    public RecordRollback(int nodeId, MetadataVersion version) {
      this(nodeId, version, null);
    }

    public Set<Integer> listNodeIds() {
      Set<Integer> nodeIds = new TreeSet<>(Objects.requireNonNullElse(otherNodeIds, List.of()));
      nodeIds.add(nodeId);
      return nodeIds;
    }

    RecordRollback addNode(int otherNodeId) {
      Set<Integer> nodeIds = listNodeIds();
      nodeIds.add(otherNodeId);
      nodeIds.remove(nodeId);
      return nodeIds.isEmpty() ? this : new RecordRollback(nodeId, version, List.copyOf(nodeIds));
    }
  }
}
