package dev.cohash.metadata.commit;

import dev.cohash.common.vector.Batch;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A request to commit a staged batch.
 *
 * @param stagingId from {@code MetadataService.beginBatch}
 * @param identity null if the client gave no batch id
 * @param checkedVersion the load version at which the batch's keys were checked
 * @param tableWrites one for each table that the batch changes
 * @param deltas one for each partition that the batch changes
 * @param stagedRevision a revision of the metadata: each holder stored its deltas after it, or was
 *     intact until it. See {@code Membership.Incarnation}.
 * @param splitRows the new {@code Manifest.splitRows} of each table for which the batch changes
 *     them
 * @param transaction null for a discard, and in log entries of formats 1 and 2
 * @param transientTableIds the tables from which the batch may remove rows that it has added
 * @param files null if the batch records none in the load history
 */
public record BatchCommit(
    long stagingId,
    @Nullable BatchIdentity identity,
    long checkedVersion,
    List<TableWrite> tableWrites,
    List<PartitionDelta> deltas,
    long stagedRevision,
    Map<Integer, Batch> splitRows,
    @Nullable TransactionChanges transaction,
    List<Integer> transientTableIds,
    @Nullable FileCommit files) {
  public BatchCommit(
      long stagingId,
      @Nullable BatchIdentity identity,
      long checkedVersion,
      List<TableWrite> tableWrites,
      List<PartitionDelta> deltas,
      long stagedRevision,
      Map<Integer, Batch> splitRows,
      @Nullable TransactionChanges transaction) {
    this(
        stagingId,
        identity,
        checkedVersion,
        tableWrites,
        deltas,
        stagedRevision,
        splitRows,
        transaction,
        List.of(),
        null);
  }

  public BatchCommit(
      long stagingId,
      @Nullable BatchIdentity identity,
      long checkedVersion,
      List<TableWrite> tableWrites,
      List<PartitionDelta> deltas,
      long stagedRevision,
      Map<Integer, Batch> splitRows) {
    this(stagingId, identity, checkedVersion, tableWrites, deltas, stagedRevision, splitRows, null);
  }

  /** Returns this commit with the statistics of only the tables {@code tableIds}. */
  public BatchCommit retainStatistics(Set<Integer> tableIds) {
    List<PartitionDelta> retainedDeltas =
        deltas.stream()
            .map(
                delta ->
                    new PartitionDelta(
                        delta.partitionIndex(),
                        delta.statistics().retainTables(tableIds),
                        delta.holderNodeIds()))
            .toList();
    return new BatchCommit(
        stagingId,
        identity,
        checkedVersion,
        tableWrites,
        retainedDeltas,
        stagedRevision,
        splitRows,
        transaction,
        transientTableIds,
        files);
  }
}
