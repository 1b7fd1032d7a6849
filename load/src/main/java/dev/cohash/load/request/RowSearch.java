package dev.cohash.load.request;

import dev.cohash.common.catalog.Table;
import dev.cohash.common.vector.Batch;
import dev.cohash.load.context.LoadContext;
import dev.cohash.rpc.Request;
import dev.cohash.rpc.cluster.ClusterState;
import dev.cohash.rpc.load.FindRows;
import dev.cohash.rpc.load.PartitionContent;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Finds the partitions that have rows equal to some rows of a table without a primary key. */
public final class RowSearch extends ReplicaRequests<FindRows.Response, int[]> {
  private final ClusterState state;
  private final Table table;
  private final Batch rows;
  private final SortedMap<Integer, int[]> rowIndexesByPartition = new TreeMap<>();

  public RowSearch(LoadContext context, ClusterState state, Table table, Batch rows) {
    super(context);
    this.state = state;
    this.table = table;
    this.rows = rows;
  }

  /** Returns, by partition index, the indexes of the rows that are stored there. */
  public SortedMap<Integer, int[]> searchPartitions() {
    askPartitions(
        IntStream.range(0, state.catalog().partitionCount())
            .filter(
                index ->
                    state.manifest().getEntry(index).statistics().getTable(table.id()).rowCount()
                        > 0)
            .boxed()
            .toList(),
        "the rows of table \"%s\" cannot be found".formatted(table.name()));
    return rowIndexesByPartition;
  }

  @Override
  Request<FindRows.Response> createRequest(List<Integer> partitionIndexes) {
    return new FindRows(
        table.id(),
        rows,
        table.listColumnIndexes(),
        state.getLoadVersion(),
        PartitionContent.listContents(state.manifest(), partitionIndexes));
  }

  @Override
  int countKeys(List<Integer> partitionIndexes) {
    return rows.rowCount() * rows.columns().size();
  }

  @Override
  Map<Integer, int[]> getAnswers(FindRows.Response response) {
    return response.rowIndexesByPartition();
  }

  @Override
  boolean acceptAnswer(int partitionIndex, int[] rowIndexes) {
    rowIndexesByPartition.put(partitionIndex, rowIndexes);
    return true;
  }
}
