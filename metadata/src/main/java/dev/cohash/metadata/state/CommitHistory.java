package dev.cohash.metadata.state;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.ImmutableMap;
import com.google.common.primitives.Bytes;
import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.load.KeyRanges;
import dev.cohash.metadata.commit.BatchCommit;
import dev.cohash.metadata.commit.BatchExclusion;
import dev.cohash.metadata.commit.BatchIdentity;
import dev.cohash.metadata.commit.CommitResult;
import dev.cohash.metadata.commit.CommittedBatch;
import dev.cohash.metadata.commit.StatementRecord;
import dev.cohash.metadata.commit.TableWrite;
import dev.cohash.metadata.state.Command.UploadChunk;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The bounded records of earlier commands that make commands idempotent and detect conflicts. */
final class CommitHistory {
  /** About a year of one batch every 30 seconds. */
  static final int MAX_BATCH_ID_COUNT = 1_000_000;

  private static final int MAX_OUTCOME_COUNT = 10_000;
  private static final int MAX_FOOTPRINT_COUNT = 1_024;
  private static final int MAX_FOOTPRINT_BOUND_COUNT = 2 << 20;

  /** 32 MiB, or 256 tables of scattered keys. Wider ranges only cause more key lookups. */
  static final int MAX_WRITTEN_BOUND_COUNT = 4 << 20;

  /**
   * The contents, for a snapshot. Maps are in insertion order.
   *
   * @param writtenKeys by table id; null in a snapshot that predates this component
   * @param statements likewise null
   * @param loadHistory likewise null
   */
  record Contents(
      Map<String, CommittedBatch> batches,
      Map<Long, CommitResult> outcomes,
      Map<Long, List<TableWrite>> footprints,
      Map<Long, List<String>> catalogNotices,
      List<UploadChunk> chunks,
      @Nullable Map<Integer, KeyRanges> writtenKeys,
      @Nullable List<StatementHistory.Entry> statements,
      LoadHistory.@Nullable Contents loadHistory) {
    static final Contents EMPTY =
        new Contents(Map.of(), Map.of(), Map.of(), Map.of(), List.of(), Map.of(), List.of(), null);
  }

  private final SequencedMap<String, CommittedBatch> batches;
  private final Map<String, Long> directoryVersions = new LinkedHashMap<>();
  private final NavigableMap<Long, CommitResult> outcomes;
  private final NavigableMap<Long, List<TableWrite>> footprints;
  private final SequencedMap<Long, List<String>> catalogNotices;
  private final List<UploadChunk> chunks;

  private final Map<Integer, KeyRanges> writtenKeys;
  private final StatementHistory statements;
  private final LoadHistory loadHistory;
  private final Set<EvictedWrites> retainedWrites = new LinkedHashSet<>();
  private long batchByteCount;

  CommitHistory(Contents contents, Catalog catalog) {
    writtenKeys = new TreeMap<>(Objects.requireNonNullElse(contents.writtenKeys(), Map.of()));
    if (contents.writtenKeys() == null) {
      catalog.tables().forEach(table -> writtenKeys.put(table.id(), KeyRanges.ALL));
    }
    batches = new LinkedHashMap<>(contents.batches());
    batches.forEach(this::indexBatchId);
    batchByteCount = batches.keySet().stream().mapToLong(StateLimits::estimateBatchBytes).sum();
    outcomes = new TreeMap<>(contents.outcomes());
    footprints = new TreeMap<>(contents.footprints());
    catalogNotices = new LinkedHashMap<>(contents.catalogNotices());
    chunks = new ArrayList<>(contents.chunks());
    statements = new StatementHistory(Objects.requireNonNullElse(contents.statements(), List.of()));
    loadHistory = new LoadHistory(contents.loadHistory());
  }

  /** Returns a view that is valid until the next change. */
  Contents getContents() {
    return new Contents(
        batches,
        outcomes,
        footprints,
        catalogNotices,
        chunks,
        writtenKeys,
        statements.listEntries(),
        loadHistory.getContents());
  }

  LoadHistory getLoadHistory() {
    return loadHistory;
  }

  /** Makes the ranges show no single key. Wider ones cause only more lookups and conflicts. */
  void roundKeyRanges() {
    writtenKeys.replaceAll((_, keys) -> keys.roundOutward());
    footprints.replaceAll((_, writes) -> writes.stream().map(TableWrite::roundKeyRanges).toList());
  }

  KeyRanges getWrittenKeys(int tableId) {
    return writtenKeys.getOrDefault(tableId, KeyRanges.EMPTY);
  }

  /**
   * Empty if the writes after {@code afterVersion} are no longer all recorded. After an eviction,
   * the result may also cover writes of other versions.
   */
  Optional<List<TableWrite>> findWrites(int tableId, long afterVersion, long lastVersion) {
    List<TableWrite> writes =
        footprints.subMap(afterVersion, false, lastVersion, true).values().stream()
            .flatMap(List::stream)
            .filter(write -> write.tableId() == tableId)
            .toList();
    return !hasEvictedWritesAfter(afterVersion)
        ? Optional.of(writes)
        : retainedWrites.stream()
            .filter(evicted -> evicted.coversWrites(tableId, afterVersion))
            .max(Comparator.comparingLong(EvictedWrites::getAfterVersion))
            .map(evicted -> Stream.concat(evicted.streamWrites(), writes.stream()).toList());
  }

  boolean hasEvictedWritesAfter(long loadVersion) {
    return !footprints.isEmpty() && loadVersion + 1 < footprints.firstKey();
  }

  /** Returns the action that ends the retention. */
  Runnable retainWrites(int tableId, long afterVersion) {
    EvictedWrites evicted = new EvictedWrites(tableId, afterVersion);
    if (!hasEvictedWritesAfter(afterVersion)) {
      retainedWrites.add(evicted);
    }
    return () -> retainedWrites.remove(evicted);
  }

  Optional<CommittedBatch> findBatch(String batchId) {
    return Optional.ofNullable(batches.get(batchId));
  }

  /** Returns whether {@code exclusion} names a batch after {@code afterVersion}. */
  private boolean hasExcludedId(BatchExclusion exclusion, long afterVersion) {
    long lastIgnoredVersion = Math.max(afterVersion, exclusion.afterVersion());
    return batches.reversed().entrySet().stream()
        .takeWhile(entry -> entry.getValue().loadVersion() > lastIgnoredVersion)
        .map(Map.Entry::getKey)
        .anyMatch(exclusion::matchesId);
  }

  StatementRecord getStatement(long statementHash, long loadVersion) {
    return statements.getStatement(statementHash, loadVersion);
  }

  /** Returns the newest {@code maxCount} batches, the newest first. */
  Map<String, CommittedBatch> listRecentBatches(int maxCount) {
    return batches.reversed().entrySet().stream()
        .limit(maxCount)
        .collect(ImmutableMap.toImmutableMap(Map.Entry::getKey, Map.Entry::getValue));
  }

  /** Returns the load version of each id with an at sign, which all ids of directories had. */
  Map<String, Long> listDirectoryIds() {
    return ImmutableMap.copyOf(directoryVersions);
  }

  /** Fails with 54000 unless there is room to record the id and the files of {@code commit}. */
  void checkGrowth(BatchCommit commit, Catalog catalog, StateLimits limits) {
    BatchIdentity identity = commit.identity();
    long idByteCount = identity == null ? batchByteCount : estimateBytesAfter(identity.batchId());
    limits.checkBatchIds(
        batchByteCount + loadHistory.getByteCount(),
        idByteCount + loadHistory.getByteCount() + loadHistory.estimateGrowth(commit, catalog));
  }

  private void indexBatchId(String batchId, CommittedBatch batch) {
    if (batchId.contains("@")) {
      directoryVersions.put(batchId, batch.loadVersion());
    }
  }

  private long estimateBytesAfter(String batchId) {
    long evictedByteCount =
        batches.size() < MAX_BATCH_ID_COUNT
            ? 0
            : StateLimits.estimateBatchBytes(batches.firstEntry().getKey());
    return batchByteCount + StateLimits.estimateBatchBytes(batchId) - evictedByteCount;
  }

  Optional<CommitResult> findOutcome(long stagingId) {
    return Optional.ofNullable(outcomes.get(stagingId));
  }

  /** Returns whether a batch without a recorded outcome is known not to have committed. */
  boolean coversStagingId(long stagingId) {
    return outcomes.size() < MAX_OUTCOME_COUNT || stagingId > outcomes.firstKey();
  }

  void recordOutcome(BatchCommit commit, CommitResult result, Catalog catalog) {
    outcomes.put(commit.stagingId(), result);
    evictOldest(outcomes, MAX_OUTCOME_COUNT);
    if (!(result instanceof CommitResult.Committed(long loadVersion))) {
      return;
    }
    BatchIdentity identity = commit.identity();
    if (identity != null) {
      batchByteCount = estimateBytesAfter(identity.batchId());
      CommittedBatch batch = new CommittedBatch(loadVersion, identity.contentDigest());
      batches.put(identity.batchId(), batch);
      indexBatchId(identity.batchId(), batch);
      while (batches.size() > MAX_BATCH_ID_COUNT) {
        Map.Entry<String, CommittedBatch> oldest = batches.pollFirstEntry();
        directoryVersions.remove(oldest.getKey());
        loadHistory.expireBatch(oldest.getValue().loadVersion());
      }
      for (StatementRecord statement : identity.statements()) {
        statements.addEntry(new StatementHistory.Entry(loadVersion, statement));
      }
    }
    loadHistory.recordCommit(commit, loadVersion, catalog);
    commit
        .tableWrites()
        .forEach(
            write -> writtenKeys.merge(write.tableId(), write.keys(), KeyRanges::computeUnion));
    writtenKeys.keySet().retainAll(catalog.tables().stream().map(Table::id).collect(toSet()));
    if (writtenKeys.values().stream().mapToLong(keys -> keys.bounds().length).sum()
        > MAX_WRITTEN_BOUND_COUNT) {
      commit
          .tableWrites()
          .forEach(
              write ->
                  writtenKeys.computeIfPresent(write.tableId(), (_, keys) -> keys.closeGaps()));
    }
    footprints.put(loadVersion, commit.tableWrites());
    while (footprints.size() > MAX_FOOTPRINT_COUNT
        || (footprints.size() > 1 && countFootprintBounds() > MAX_FOOTPRINT_BOUND_COUNT)) {
      Map.Entry<Long, List<TableWrite>> oldest = footprints.pollFirstEntry();
      retainedWrites.forEach(evicted -> evicted.addWrites(oldest.getKey(), oldest.getValue()));
    }
  }

  /**
   * Returns whether a batch after the checked version may invalidate the commit's checks.
   *
   * @param state the latest
   */
  boolean hasConflict(BatchCommit commit, Catalog catalog, MetadataState state) {
    BatchExclusion exclusion = commit.identity() == null ? null : commit.identity().exclusion();
    if ((exclusion != null && hasExcludedId(exclusion, commit.checkedVersion()))
        || loadHistory.hasConflict(commit)) {
      return true;
    }
    return commit.tableWrites().stream()
        .anyMatch(proposed -> hasConflict(proposed, commit, catalog, state));
  }

  private boolean hasConflict(
      TableWrite proposed, BatchCommit commit, Catalog catalog, MetadataState state) {
    long checkedVersion = commit.checkedVersion();
    long firstVersion = Math.min(checkedVersion, proposed.readVersion()) + 1;
    if (hasEvictedWritesAfter(firstVersion - 1)) {
      // The replay of an entry of format 1 or 2 must decide as that release did.
      return commit.transaction() == null
          || hasWrittenRelatedTable(proposed, firstVersion, catalog, state);
    }
    for (Map.Entry<Long, List<TableWrite>> footprint :
        footprints.tailMap(firstVersion, true).entrySet()) {
      for (TableWrite committed : footprint.getValue()) {
        if (committed.overlapsWith(proposed)
            || (committed.involvesRemoval(proposed, catalog)
                && footprint.getKey() > checkedVersion)) {
          return true;
        }
      }
    }
    return false;
  }

  /** Assumes that each write since {@code firstVersion} may have removed any row of its table. */
  private static boolean hasWrittenRelatedTable(
      TableWrite proposed, long firstVersion, Catalog catalog, MetadataState state) {
    return state.losses().values().stream().anyMatch(loss -> loss.loadVersion() >= firstVersion)
        || state.transactions().lastWriteVersions().entrySet().stream()
            .filter(entry -> entry.getValue() >= firstVersion)
            .map(entry -> new TableWrite(entry.getKey(), KeyRanges.ALL, true))
            .anyMatch(committed -> committed.involvesRemoval(proposed, catalog));
  }

  Optional<List<String>> findCatalogNotices(long requestId) {
    return Optional.ofNullable(catalogNotices.get(requestId));
  }

  void recordCatalogNotices(long requestId, List<String> notices) {
    catalogNotices.put(requestId, notices);
    evictOldest(catalogNotices, MAX_OUTCOME_COUNT);
  }

  void addChunk(UploadChunk chunk) {
    chunks.removeIf(
        other -> isSamePayload(other, chunk) && other.chunkIndex() == chunk.chunkIndex());
    chunks.add(chunk);
  }

  /** Concatenates a commit's chunks. They stay until the batch ends, as a command may repeat. */
  byte[] joinChunks(UploadChunk lastChunk) {
    addChunk(lastChunk);
    byte[][] parts =
        chunks.stream()
            .filter(chunk -> isSamePayload(chunk, lastChunk))
            .sorted(Comparator.comparingInt(UploadChunk::chunkIndex))
            .map(UploadChunk::bytes)
            .toArray(byte[][]::new);

    return Bytes.concat(parts);
  }

  void discardChunks(long stagingId) {
    chunks.removeIf(chunk -> chunk.stagingId() == stagingId);
  }

  private static boolean isSamePayload(UploadChunk first, UploadChunk second) {
    return first.stagingId() == second.stagingId() && first.payloadHash() == second.payloadHash();
  }

  private long countFootprintBounds() {
    return footprints.values().stream()
        .flatMap(List::stream)
        .mapToLong(
            write ->
                write.keys().bounds().length
                    + write.parentKeys().bounds().length
                    + write.keyHashes().bounds().length)
        .sum();
  }

  private static void evictOldest(SequencedMap<?, ?> map, int maxSize) {
    while (map.size() > maxSize) {
      map.pollFirstEntry();
    }
  }
}
