package dev.cohash.rpc.load;

import dev.cohash.common.catalog.KeyPadding;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.rpc.Bulk;
import dev.cohash.rpc.Request;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Asks which rows of a table have certain keys in some partitions, at one load version.
 *
 * @param keyColumns the primary key, or else a foreign key, whose matches are limited in number
 * @param outputs the columns to return of each matching row; each change of table moves to the
 *     parent
 * @param maxOutputByteCount bounds the outputs of all results together
 * @param padding the stored columns that match without their trailing spaces; null for none
 */
public record FindKeys(
    int tableId,
    List<Integer> keyColumns,
    List<Output> outputs,
    long loadVersion,
    List<Probe> probes,
    long maxOutputByteCount,
    @Nullable KeyPadding padding)
    implements Request<FindKeys.Response>, Bulk {
  /** Searches each of {@code partitions} for all {@code keys}. */
  public record Probe(Batch keys, List<PartitionContent> partitions, int maxMatchCount) {}

  /**
   * The columns to return of one table.
   *
   * @param isCopied whether the sender stores the values, which a disputed replica must not provide
   * @param isForRepair whether the sender also acts on the absence of a key, so that a disputed
   *     replica must not answer at all
   */
  public record Output(
      int tableId,
      List<Integer> columnIndexes,
      List<DataType> types,
      boolean isCopied,
      boolean isForRepair) {
    public Output(int tableId, List<Integer> columnIndexes, List<DataType> types) {
      this(tableId, columnIndexes, types, false, false);
    }

    public Output markForRepair() {
      return new Output(tableId, columnIndexes, types, isCopied, true);
    }
  }

  /**
   * Has a result for each partition that the node holds at the requested content id, except the
   * {@code disputedIndexes}, which must not provide one of the outputs.
   */
  public record Response(List<PartitionResult> results, List<Integer> disputedIndexes) {}

  /**
   * The matches in one partition.
   *
   * @param keyIndexes for each matching row, the row of the partition's probe that it matches
   * @param outputs the requested columns of the matching rows; NULL where an ancestor is absent
   * @param truncated whether more than {@code maxMatchCount} rows match
   * @param oversized whether {@code outputs} is empty because it would exceed the request's bound
   */
  public record PartitionResult(
      int partitionIndex,
      int[] keyIndexes,
      List<Batch> outputs,
      boolean truncated,
      boolean oversized) {}
}
