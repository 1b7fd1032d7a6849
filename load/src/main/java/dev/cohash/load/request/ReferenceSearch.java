package dev.cohash.load.request;

import static dev.cohash.common.manifest.PartitionEntry.REPLICATED_PARTITION_INDEX;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import dev.cohash.common.catalog.ForeignKey;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.vector.Batch;
import dev.cohash.load.context.LoadContext;
import dev.cohash.rpc.cluster.ClusterState;
import dev.cohash.rpc.load.FindKeys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Finds the stored rows of {@code table} whose {@code foreignKey} has certain values. A node
 * returns a bounded number of rows, so a partition that has more is asked again, for fewer keys at
 * a time.
 */
public record ReferenceSearch(
    LoadContext context,
    ClusterState state,
    Table table,
    ForeignKey foreignKey,
    List<FindKeys.Output> outputs) {
  private static final long MAX_PAGE_BYTES = 8 << 20;

  /**
   * Passes the first output of all matching rows to {@code consumer}, in pages that fit a request.
   */
  public void findPages(Batch keys, Consumer<Batch> consumer) {
    List<Batch> parts = new ArrayList<>();
    long[] byteCount = {0};
    Runnable flusher =
        () -> {
          if (!parts.isEmpty()) {
            consumer.accept(Batch.concatenateBatches(parts.getFirst().types(), parts));
            parts.clear();
            byteCount[0] = 0;
          }
        };
    findRows(
        keys,
        result -> {
          Batch part = result.outputs().getFirst();
          long partByteCount = part.estimateHeapBytes();
          if (byteCount[0] + partByteCount > MAX_PAGE_BYTES) {
            flusher.run();
          }
          parts.add(part);
          byteCount[0] += partByteCount;
        });
    flusher.run();
  }

  /** Passes each matching row of any partition to {@code consumer} once. */
  public void findRows(Batch keys, Consumer<FindKeys.PartitionResult> consumer) {
    int[] keyIndexes = IntStream.range(0, keys.rowCount()).toArray();
    findRows(
        keys,
        Maps.toMap(
            IntStream.range(REPLICATED_PARTITION_INDEX, state.catalog().partitionCount())
                .boxed()
                .toList(),
            _ -> keyIndexes),
        consumer);
  }

  /** Searches each partition only for its own indexes of {@code keys}. */
  public void findRows(
      Batch keys,
      Map<Integer, int[]> keyIndexesByPartition,
      Consumer<FindKeys.PartitionResult> consumer) {
    List<Integer> truncatedIndexes = new ArrayList<>();
    KeySearch search =
        new KeySearch(
            context,
            state,
            new KeySearch.Query(
                table,
                foreignKey.columnIndexes(),
                state.catalog().findPadding(table, foreignKey),
                keys,
                outputs),
            result -> {
              if (result.truncated()) {
                truncatedIndexes.add(result.partitionIndex());
              } else {
                consumer.accept(result);
              }
              return true;
            });
    keyIndexesByPartition.forEach(
        (partitionIndex, keyIndexes) -> {
          if (keyIndexes.length > 0
              && state
                      .manifest()
                      .getEntry(partitionIndex)
                      .statistics()
                      .getTable(table.id())
                      .rowCount()
                  > 0) {
            search.addPartition(partitionIndex, keyIndexes);
          }
        });
    search.searchPartitions();
    for (int partitionIndex : truncatedIndexes) {
      int[] keyIndexes = requireNonNull(keyIndexesByPartition.get(partitionIndex));
      if (keyIndexesByPartition.size() > 1) {
        findRows(keys, Map.of(partitionIndex, keyIndexes), consumer);
        continue;
      }
      if (keyIndexes.length == 1) {
        // The role may be unable to read the key, if a deletion or a move has cascaded to it.
        throw new SqlException(
            SqlState.PROGRAM_LIMIT_EXCEEDED,
            "more than %d rows of table \"%s\" in one partition reference one key, too many to move them or to check their foreign keys"
                .formatted(KeySearch.MAX_MATCH_COUNT, table.name()),
            "Delete or change the rows of that table in an earlier transaction.");
      }
      int middle = keyIndexes.length / 2;
      findRows(keys, Map.of(partitionIndex, Arrays.copyOf(keyIndexes, middle)), consumer);
      findRows(
          keys,
          Map.of(partitionIndex, Arrays.copyOfRange(keyIndexes, middle, keyIndexes.length)),
          consumer);
    }
  }
}
