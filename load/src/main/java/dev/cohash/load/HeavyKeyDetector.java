package dev.cohash.load;

import dev.cohash.common.catalog.PartitionHash;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.manifest.ManifestTotals;
import dev.cohash.common.vector.Batch;
import dev.cohash.metadata.ClusterState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Finds the root keys that have too many rows in one child table, the rows of a batch included. */
final class HeavyKeyDetector {
  private static final long MIN_TABLE_ROW_COUNT = 10_000;
  private static final long MIN_THRESHOLD = 500;
  private static final double THRESHOLD_TO_MEAN_PARTITION_RATIO = 0.5;

  /** How many keys one batch may count the stored rows of. */
  private static final int MAX_LOOKUP_COUNT = 16;

  private static final int MIN_BUCKET_COUNT = 1 << 16;
  private static final int BUCKETS_PER_PARTITION = 16;

  /** {@code rowCount} is a lower bound of the key's rows in the batch. */
  private record Candidate(Object key, long rowCount, int homePartition) {}

  private final LoadContext context;
  private final ClusterState state;
  private final Table child;
  private final List<Integer> keyColumns;
  private final List<SpooledChunk> chunks;
  private final long threshold;

  /** A key with fewer rows in the batch cannot reach the threshold, or is not growing toward it. */
  private final long minBatchRowCount;

  private final long batchRowCount;

  /** {@code chunks} are the rows of one table whose {@code keyColumns} reference {@code root}. */
  HeavyKeyDetector(
      LoadContext context,
      ClusterState state,
      Table root,
      List<Integer> keyColumns,
      List<SpooledChunk> chunks) {
    this.context = context;
    this.state = state;
    this.child = chunks.getFirst().getTable();
    this.keyColumns = keyColumns;
    this.chunks = chunks;
    batchRowCount = chunks.stream().mapToLong(SpooledChunk::getRowCount).sum();
    double rowCount =
        (double)
            (ManifestTotals.getTotals(state.manifest()).getRowCount(child.id()) + batchRowCount);
    int partitionCount = state.catalog().partitionCount();
    threshold =
        Objects.requireNonNullElse(
            root.splitThreshold(),
            rowCount < MIN_TABLE_ROW_COUNT
                ? Table.SPLITTING_DISABLED
                : Math.max(
                    MIN_THRESHOLD,
                    (long) (THRESHOLD_TO_MEAN_PARTITION_RATIO * rowCount / partitionCount)));
    long maxStoredCount =
        IntStream.range(0, partitionCount).mapToLong(this::getMaxStoredCount).max().orElseThrow();
    long proportionalCount = (long) (threshold * (batchRowCount / rowCount) / 2);
    minBatchRowCount = Math.max(Math.max(1, proportionalCount), threshold - maxStoredCount);
  }

  /**
   * Returns at most {@code maxKeyCount} heavy keys other than {@code splitKeys}.
   *
   * @param selectStoredKeys returns those of some keys whose stored rows are to be counted
   */
  List<Object> findHeavyKeys(
      Set<Object> splitKeys,
      int maxKeyCount,
      Function<List<Object>, Set<Object>> selectStoredKeys) {
    List<Object> heavyKeys = new ArrayList<>();
    if (batchRowCount < minBatchRowCount || maxKeyCount == 0) {
      return heavyKeys;
    }
    List<Candidate> undecided = new ArrayList<>();
    for (Candidate candidate : findCandidates(splitKeys, maxKeyCount)) {
      if (candidate.rowCount() >= threshold) {
        heavyKeys.add(candidate.key());
      } else if (undecided.size() < MAX_LOOKUP_COUNT
          && candidate.rowCount() + getMaxStoredCount(candidate.homePartition()) >= threshold) {
        undecided.add(candidate);
      }
    }
    Set<Object> storedKeys =
        selectStoredKeys.apply(undecided.stream().map(Candidate::key).toList());
    undecided.removeIf(candidate -> !storedKeys.contains(candidate.key()));
    long[] storedCounts = countStoredRows(undecided);
    for (int index = 0; index < storedCounts.length; index++) {
      if (undecided.get(index).rowCount() + storedCounts[index] >= threshold) {
        heavyKeys.add(undecided.get(index).key());
      }
    }
    return heavyKeys;
  }

  /**
   * Returns the most frequent keys in descending order, from a Boyer-Moore majority vote in each of
   * many hash buckets. A bucket's share of the batch is far below that of a heavy key.
   */
  private List<Candidate> findCandidates(Set<Object> splitKeys, int maxKeyCount) {
    int partitionCount = state.catalog().partitionCount();
    int bucketCount =
        (int)
            Math.min(
                64 * batchRowCount,
                Math.max(MIN_BUCKET_COUNT, (long) BUCKETS_PER_PARTITION * partitionCount));
    long[] hashes = new long[bucketCount];
    long[] votes = new long[bucketCount];
    int[] chunkIndexes = new int[bucketCount];
    int[] rowIndexes = new int[bucketCount];
    for (int chunkIndex = 0; chunkIndex < chunks.size(); chunkIndex++) {
      context.checkCancellation();
      Batch keys = readKeys(chunkIndex);
      long[] rowHashes = PartitionHash.hashRows(keys, 1);
      for (int rowIndex = 0; rowIndex < rowHashes.length; rowIndex++) {
        if (keys.columns().getFirst().isNull(rowIndex)
            || (!splitKeys.isEmpty() && splitKeys.contains(keys.getValue(rowIndex, 0)))) {
          continue;
        }
        int bucket = (int) Math.unsignedMultiplyHigh(rowHashes[rowIndex], bucketCount);
        if (votes[bucket] == 0) {
          hashes[bucket] = rowHashes[rowIndex];
          chunkIndexes[bucket] = chunkIndex;
          rowIndexes[bucket] = rowIndex;
        }
        votes[bucket] += hashes[bucket] == rowHashes[rowIndex] ? 1 : -1;
      }
    }
    Map<Integer, Batch> keysByChunk = new HashMap<>();
    return IntStream.range(0, bucketCount)
        .filter(bucket -> votes[bucket] >= minBatchRowCount)
        .boxed()
        .sorted(Comparator.comparingLong(bucket -> -votes[bucket]))
        .limit(maxKeyCount)
        .map(
            bucket -> {
              Batch key =
                  keysByChunk
                      .computeIfAbsent(chunkIndexes[bucket], this::readKeys)
                      .selectRows(new int[] {rowIndexes[bucket]});
              return new Candidate(
                  Objects.requireNonNull(key.getValue(0, 0)),
                  votes[bucket],
                  PartitionHash.computePartitions(key, partitionCount)[0]);
            })
        .toList();
  }

  /** For a partition with more matches than a node returns, it assumes the manifest's bound. */
  private long[] countStoredRows(List<Candidate> candidates) {
    long[] counts = new long[candidates.size()];
    Batch keys =
        Batch.fromRows(
            keyColumns.stream().map(child.getColumnTypes()::get).toList(),
            candidates.stream().map(candidate -> List.of(candidate.key())).toList());
    KeySearch search =
        new KeySearch(
            context,
            state,
            new KeySearch.Query(child, keyColumns, keys, List.of()),
            result -> {
              long weight =
                  result.truncated()
                      ? Math.ceilDiv(
                          getMaxStoredCount(result.partitionIndex()), result.keyIndexes().length)
                      : 1;
              Arrays.stream(result.keyIndexes()).forEach(index -> counts[index] += weight);
              return true;
            });
    candidates.stream()
        .mapToInt(Candidate::homePartition)
        .forEach(
            partition ->
                search.addPartition(
                    partition,
                    IntStream.range(0, counts.length)
                        .filter(index -> candidates.get(index).homePartition() == partition)
                        .toArray()));
    search.searchPartitions();
    return counts;
  }

  private long getMaxStoredCount(int partitionIndex) {
    var statistics = state.manifest().getEntry(partitionIndex).statistics().getTable(child.id());
    return Math.min(statistics.maxFamilyRowCount(), statistics.rowCount());
  }

  private Batch readKeys(int chunkIndex) {
    return chunks.get(chunkIndex).readColumns(keyColumns);
  }
}
