package dev.cohash.load.request;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.load.context.LoadContext;
import dev.cohash.rpc.Request;
import dev.cohash.rpc.cluster.ClusterState;
import dev.cohash.rpc.load.FindKeys;
import dev.cohash.rpc.load.PartitionContent;
import dev.cohash.rpc.load.ScanRows;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The request for one page of the rows of a table in one partition. */
public final class RowScan extends ReplicaRequests<ScanRows.Response, ScanRows.Page> {
  private final ScanRows request;
  private ScanRows.@Nullable Page page;
  private boolean isDisputed;

  private RowScan(LoadContext context, ScanRows request) {
    super(context);
    this.request = request;
  }

  /** Throws {@link ReplicaRefusalException} if the replica is compacted between two pages. */
  public static void scanRows(
      LoadContext context,
      ClusterState state,
      int partitionIndex,
      FindKeys.Output output,
      Consumer<ScanRows.Page> consumer) {
    PartitionContent partition =
        new PartitionContent(partitionIndex, state.manifest().getEntry(partitionIndex).contentId());
    ScanRows.Cursor cursor = null;
    do {
      RowScan scan =
          new RowScan(context, new ScanRows(output, state.getLoadVersion(), partition, cursor));
      try {
        scan.askPartitions(List.of(partitionIndex), "the stored keys cannot be checked");
      } catch (ReplicaRefusalException refusal) {
        throw scan.isDisputed ? createDisputeError(List.of(partitionIndex)) : refusal;
      }
      ScanRows.Page page = Objects.requireNonNull(scan.page);
      consumer.accept(page);
      cursor = page.nextCursor();
    } while (cursor != null);
  }

  /** Returns the error of a key repair that needs the disputed {@code partitionIndexes}. */
  static SqlException createDisputeError(Collection<Integer> partitionIndexes) {
    return new SqlException(
        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
        "the primary keys of discarded partitions cannot be checked, because the replicas of partitions %s differ"
            .formatted(partitionIndexes),
        "Nothing was loaded. Have an admin resolve the dispute; see \"The replicas of a partition differ\" in docs/operations.md.");
  }

  @Override
  Request<ScanRows.Response> createRequest(List<Integer> partitionIndexes) {
    return request;
  }

  @Override
  int countKeys(List<Integer> partitionIndexes) {
    return 0;
  }

  @Override
  Map<Integer, ScanRows.Page> getAnswers(ScanRows.Response response) {
    isDisputed |= response.isDisputed();
    return response.pagesByPartition();
  }

  @Override
  boolean acceptAnswer(int partitionIndex, ScanRows.Page answer) {
    page = answer;
    return true;
  }
}
