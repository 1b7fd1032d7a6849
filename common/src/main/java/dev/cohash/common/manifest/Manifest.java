package dev.cohash.common.manifest;

import dev.cohash.common.catalog.Table;
import dev.cohash.common.vector.Batch;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Describes every partition at one load version, whether or not its replicas are reachable.
 *
 * @param splitRows by table id, the root rows of the {@link SplitKeys}, if there are any. The
 *     statistics of each partition include its copies of them.
 * @param staleBounds null until the first command of format version 5
 */
public record Manifest(
    long loadVersion,
    List<PartitionEntry> partitions,
    PartitionEntry replicated,
    Map<Integer, Batch> splitRows,
    @Nullable StaleBounds staleBounds) {
  /** {@code splitRows} is null in metadata that was stored before keys could be split. */
  public Manifest(
      long loadVersion,
      List<PartitionEntry> partitions,
      PartitionEntry replicated,
      @Nullable Map<Integer, Batch> splitRows,
      @Nullable StaleBounds staleBounds) {
    this.loadVersion = loadVersion;
    this.partitions = partitions;
    this.replicated = replicated;
    this.splitRows = splitRows == null ? Map.of() : splitRows;
    this.staleBounds = staleBounds;
  }

  public Manifest(
      long loadVersion,
      List<PartitionEntry> partitions,
      PartitionEntry replicated,
      Map<Integer, Batch> splitRows) {
    this(loadVersion, partitions, replicated, splitRows, StaleBounds.NONE);
  }

  public Manifest(long loadVersion, List<PartitionEntry> partitions, PartitionEntry replicated) {
    this(loadVersion, partitions, replicated, Map.of());
  }

  /** Returns the split keys of {@code table}, if it is a root table that has any. */
  public Optional<SplitKeys> findSplitKeys(Table table) {
    return Optional.ofNullable(splitRows.get(table.id())).map(rows -> new SplitKeys(table, rows));
  }

  /** Returns the rows of a table in all partitions, with each copy of a split key's row. */
  public long countStoredRows(int tableId) {
    return Stream.concat(Stream.of(replicated), partitions.stream())
        .mapToLong(entry -> entry.statistics().getTable(tableId).rowCount())
        .sum();
  }

  /** Returns the {@code count(*)} of {@code table}. */
  public long countLogicalRows(Table table) {
    return countStoredRows(table.id())
        - findSplitKeys(table)
            .map(keys -> Arrays.stream(keys.countCopies(partitions.size())).asLongStream().sum())
            .orElse(0L);
  }

  public boolean hasRows(int tableId) {
    return Stream.concat(Stream.of(replicated), partitions.stream())
        .anyMatch(entry -> entry.statistics().getTable(tableId).rowCount() > 0);
  }

  /** Returns this manifest with other entries, by partition index. */
  public Manifest replaceEntries(Map<Integer, PartitionEntry> entries) {
    return new Manifest(
        loadVersion,
        IntStream.range(0, partitions.size())
            .mapToObj(index -> entries.getOrDefault(index, partitions.get(index)))
            .toList(),
        entries.getOrDefault(PartitionEntry.REPLICATED_PARTITION_INDEX, replicated),
        splitRows,
        staleBounds);
  }

  /** Earlier formats do not record which roles got their access after a removal. */
  public StaleBounds resolveStaleBounds() {
    return staleBounds == null
        ? StaleBounds.restrictAllRoles(this).withKnownRemovals(false)
        : staleBounds;
  }

  public Manifest withStaleBounds(@Nullable StaleBounds otherBounds) {
    // Caches compare manifests by identity.
    return Objects.equals(otherBounds, staleBounds)
        ? this
        : new Manifest(loadVersion, partitions, replicated, splitRows, otherBounds);
  }

  public PartitionEntry getEntry(int partitionIndex) {
    return partitionIndex == PartitionEntry.REPLICATED_PARTITION_INDEX
        ? replicated
        : partitions.get(partitionIndex);
  }
}
