package dev.cohash.load.routing;

import dev.cohash.common.catalog.Buckets;
import dev.cohash.common.catalog.PartitionHash;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.manifest.ManifestTotals;
import dev.cohash.common.vector.Batch;
import dev.cohash.common.vector.RowHash;
import dev.cohash.load.context.LoadContext;
import dev.cohash.load.request.KeySearch;
import dev.cohash.load.spool.SpooledPage;
import dev.cohash.rpc.cluster.ClusterState;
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

  /**
   * A key with fewer rows burdens no bucket, however small the others are. Without this limit,
   * young tables would spend their split keys, which are permanent, on ordinary customers.
   */
  private static final long MIN_BUCKET_THRESHOLD = 1 << 15;

  /** How many keys one batch may count the stored rows of. */
  private static final int MAX_LOOKUP_COUNT = 16;

  private static final int MIN_SLOT_COUNT = 1 << 16;
  private static final int MAX_SLOT_COUNT = 1 << 20;
  private static final int SLOTS_PER_THRESHOLD = 8;

  /** {@code rowCount} is a lower bound of the key's rows in the batch. */
  private record Candidate(Object key, long rowCount, int homePartition) {}

  private final LoadContext context;
  private final ClusterState state;
  private final Table child;
  private final List<Integer> keyColumns;
  private final List<SpooledPage> pages;
  private final long threshold;

  /** A key with fewer rows in the batch cannot reach the threshold, or is not growing toward it. */
  private final long minBatchRowCount;

  private final long batchRowCount;
  private final int slotCount;

  /** {@code pages} are the rows of one table whose {@code keyColumns} reference {@code root}. */
  HeavyKeyDetector(
      LoadContext context,
      ClusterState state,
      Table root,
      List<Integer> keyColumns,
      List<SpooledPage> pages) {
    this.context = context;
    this.state = state;
    this.child = pages.getFirst().getTable();
    this.keyColumns = keyColumns;
    this.pages = pages;
    batchRowCount = pages.stream().mapToLong(SpooledPage::getRowCount).sum();
    double rowCount =
        (double)
            (ManifestTotals.getTotals(state.manifest()).getRowCount(child.id()) + batchRowCount);
    int partitionCount = state.catalog().partitionCount();
    threshold =
        Objects.requireNonNullElse(
            root.splitThreshold(), computeThreshold((long) rowCount, partitionCount));
    slotCount =
        (int)
            Math.min(
                64 * batchRowCount,
                Math.clamp(
                    (long) (SLOTS_PER_THRESHOLD * rowCount / threshold),
                    MIN_SLOT_COUNT,
                    MAX_SLOT_COUNT));
    long maxStoredCount =
        IntStream.range(0, partitionCount).mapToLong(this::getMaxStoredCount).max().orElseThrow();
    long proportionalCount = (long) (threshold * (batchRowCount / rowCount) / 2);
    minBatchRowCount = Math.max(Math.max(1, proportionalCount), threshold - maxStoredCount);
  }

  /**
   * Returns the rows at which a key is split in a child table of {@code rowCount} rows: half of a
   * small partition's mean, or the mean of a large partition's bucket. It never falls as rows
   * arrive.
   */
  static long computeThreshold(long rowCount, int partitionCount) {
    if (rowCount < MIN_TABLE_ROW_COUNT) {
      return Table.SPLITTING_DISABLED;
    }
    long partitionThreshold =
        (long) (THRESHOLD_TO_MEAN_PARTITION_RATIO * rowCount / partitionCount);
    long bucketThreshold =
        Math.max(MIN_BUCKET_THRESHOLD, rowCount / partitionCount / Buckets.COUNT);
    return Math.clamp(partitionThreshold, MIN_THRESHOLD, bucketThreshold);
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
   * many hash slots. A slot's share of the batch is far below that of a heavy key.
   */
  private List<Candidate> findCandidates(Set<Object> splitKeys, int maxKeyCount) {
    int partitionCount = state.catalog().partitionCount();
    long[] hashes = new long[slotCount];
    long[] votes = new long[slotCount];
    int[] pageIndexes = new int[slotCount];
    int[] rowIndexes = new int[slotCount];
    for (int pageIndex = 0; pageIndex < pages.size(); pageIndex++) {
      context.checkCancellation();
      Batch keys = readKeys(pageIndex);
      long[] rowHashes = RowHash.hashRows(keys, 1);
      for (int rowIndex = 0; rowIndex < rowHashes.length; rowIndex++) {
        if (keys.columns().getFirst().isNull(rowIndex)
            || (!splitKeys.isEmpty() && splitKeys.contains(keys.getValue(rowIndex, 0)))) {
          continue;
        }
        int slot = (int) Math.unsignedMultiplyHigh(rowHashes[rowIndex], slotCount);
        if (votes[slot] == 0) {
          hashes[slot] = rowHashes[rowIndex];
          pageIndexes[slot] = pageIndex;
          rowIndexes[slot] = rowIndex;
        }
        votes[slot] += hashes[slot] == rowHashes[rowIndex] ? 1 : -1;
      }
    }
    Map<Integer, Batch> keysByPage = new HashMap<>();
    return IntStream.range(0, slotCount)
        .filter(slot -> votes[slot] >= minBatchRowCount)
        .boxed()
        .sorted(Comparator.comparingLong(slot -> -votes[slot]))
        .limit(maxKeyCount)
        .map(
            slot -> {
              Batch key =
                  keysByPage
                      .computeIfAbsent(pageIndexes[slot], this::readKeys)
                      .selectRows(new int[] {rowIndexes[slot]});
              return new Candidate(
                  Objects.requireNonNull(key.getValue(0, 0)),
                  votes[slot],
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

  private Batch readKeys(int pageIndex) {
    return pages.get(pageIndex).readColumns(keyColumns);
  }
}
