package dev.cohash.load;

import static dev.cohash.common.manifest.PartitionEntry.REPLICATED_PARTITION_INDEX;
import static dev.cohash.load.KeyIndex.ABSENT;

import com.google.common.hash.Hashing;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.cohash.common.catalog.Distribution;
import dev.cohash.common.catalog.ForeignKey;
import dev.cohash.common.catalog.PartitionHash;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.load.ConflictAction;
import dev.cohash.common.manifest.SplitKeys;
import dev.cohash.common.vector.Batch;
import dev.cohash.common.vector.Vector;
import dev.cohash.metadata.BatchCommit;
import dev.cohash.metadata.ClusterState;
import dev.cohash.metadata.KeyRanges;
import dev.cohash.metadata.TableWrite;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Assigns each row of a batch to a partition and enforces its keys, against the batch itself and
 * one load version. Tables are processed parents first, each in two passes: the first routes rows
 * and indexes their primary keys, the second checks the other foreign keys, which may reference the
 * table itself.
 */
final class BatchRouter implements AutoCloseable {
  /** A larger key index is a mapped file, whose page faults and write-back cost more. */
  private static final long MAX_ANONYMOUS_BYTES =
      Math.min(256 << 20, Runtime.getRuntime().maxMemory() / 8);

  /**
   * The outcome of routing.
   *
   * @param routeDigest equal in two runs only if every row has the same partition in both
   * @param splitRows as in {@link BatchCommit}
   */
  record Routing(List<TableWrite> tableWrites, long routeDigest, Map<Integer, Batch> splitRows) {}

  /** Receives checked rows, or keys to delete, and the partition of each; concurrently. */
  interface RowSink {
    void addRows(int tableId, RowRole role, Batch rows, int[] partitions);
  }

  /** {@code partitions} is ABSENT for a row that ON CONFLICT DO NOTHING omits. */
  private record RoutedChunk(
      RowChunk chunk, int[] partitions, KeyFingerprints keys, KeyRanges keyRanges) {}

  private final LoadContext context;
  private final ClusterState state;
  private final SpoolFile rowSpool;
  private final boolean countsStoredRows;
  private final DeletedKeys deletedKeys;
  private final KeyLocator locator;
  private final SpoolFile scratchSpool;
  private final Arena arena = Arena.ofShared();

  /** The partition of each primary key that the batch writes, by table id. */
  private final Map<Integer, KeyIndex> batchKeys = new HashMap<>();

  /** Tables in which a key of the batch may also be a stored one. */
  private final Set<Integer> upsertedTableIds = new HashSet<>();

  /** One for each root table whose keys can be split, by table id. */
  private final Map<Integer, KeySplitter> splitters = new HashMap<>();

  private long routeDigest;
  private final Map<Integer, KeyRanges> keyRanges = new HashMap<>();

  BatchRouter(
      LoadContext context, ClusterState state, SpoolFile rowSpool, boolean countsStoredRows) {
    this.countsStoredRows = countsStoredRows;
    this.context = context;
    this.state = state;
    this.rowSpool = rowSpool;
    this.deletedKeys = new DeletedKeys(state.catalog());
    this.locator = new KeyLocator(context, state, deletedKeys);
    this.scratchSpool = new SpoolFile(context.spoolDirectory());
    state.catalog().tables().stream()
        .filter(SplitKeys::supportsSplitting)
        .forEach(root -> splitters.put(root.id(), new KeySplitter(context, state, root, locator)));
  }

  /** Routes the deletions, which take effect first, and then the rows. */
  Routing routeChunks(BatchContents contents, RowSink sink) {
    routeDeletions(contents.deletions(), sink);
    List<TableWrite> tableWrites = new ArrayList<>();
    Map<Integer, Batch> splitRows = new HashMap<>();
    for (Table table : state.catalog().tables()) {
      List<RowChunk.Spooled> tableChunks =
          contents.chunks().stream().filter(chunk -> chunk.table().id() == table.id()).toList();
      KeySplitter splitter = splitters.get(table.id());
      if (splitter != null) {
        splitter.detectKeys(contents.chunks(), rowSpool, countsStoredRows);
      }
      if (!tableChunks.isEmpty()) {
        emitChunks(
            tableChunks,
            indexChunks(table, tableChunks),
            splitter == null ? sink : splitter.captureRows(sink));
      }
      if (splitter != null) {
        splitter.writeCopies(getRole(table.id()), sink);
        if (splitter.hasChanges()) {
          splitRows.put(table.id(), splitter.getSplitRows());
          keyRanges.merge(table.id(), splitter.getChangedKeys(), KeyRanges::computeUnion);
          routeDigest = splitter.digestChanges(routeDigest);
        }
      }
      if (!tableChunks.isEmpty()
          || deletedKeys.affectsTable(table)
          || splitRows.containsKey(table.id())) {
        tableWrites.add(
            new TableWrite(
                table.id(),
                deletedKeys.cascadesTo(table)
                    ? KeyRanges.ALL
                    : keyRanges.getOrDefault(table.id(), KeyRanges.EMPTY),
                deletedKeys.affectsTable(table),
                contents.readVersions().getOrDefault(table.id(), TableWrite.NO_READ_VERSION)));
      }
    }
    return new Routing(tableWrites, routeDigest, splitRows);
  }

  /** Returns the ranges by which concurrent batches that write {@code keys} are detected. */
  static KeyRanges coverKeys(Batch keys) {
    return KeyRanges.coverValues(KeyLocator.getRangeValues(keys));
  }

  private RowRole getRole(int tableId) {
    return upsertedTableIds.contains(tableId) ? RowRole.UPSERTED : RowRole.INSERTED;
  }

  @Override
  public void close() {
    arena.close();
    scratchSpool.close();
  }

  private void routeDeletions(List<DeletedKeys.Chunk> deletions, RowSink sink) {
    Map<Table, KeyIndex> indexes = new HashMap<>();
    for (DeletedKeys.Chunk chunk : deletions) {
      Table table = chunk.table();
      Batch keys = Batch.fromBytes(rowSpool.readBytes(chunk.keys()));
      KeyIndex index =
          indexes.computeIfAbsent(
              table,
              _ ->
                  createIndex(
                      deletions.stream()
                          .filter(other -> other.table().equals(table))
                          .mapToLong(DeletedKeys.Chunk::keyCount)
                          .sum()));
      KeyFingerprints fingerprints = KeyFingerprints.hashKeys(keys);
      IntStream.range(0, keys.rowCount())
          .forEach(rowIndex -> index.putIfAbsent(fingerprints, rowIndex, 0));
      int[] partitions = locator.locateKeys(table, keys);
      digestRoutes(partitions);
      keyRanges.merge(table.id(), coverKeys(keys), KeyRanges::computeUnion);
      sink.addRows(table.id(), RowRole.DELETED_KEY, keys, partitions);
      KeySplitter splitter = splitters.get(table.id());
      if (splitter != null) {
        splitter.deleteCopies(keys, sink);
      }
    }
    indexes.forEach(deletedKeys::addTable);
    ReferenceCheck check = new ReferenceCheck(context, state, deletedKeys);
    deletions.forEach(
        chunk ->
            check.checkReferences(
                chunk.table(), Batch.fromBytes(rowSpool.readBytes(chunk.keys()))));
  }

  /** A task spends about half its time waiting for key lookups. */
  private int getWindowSize() {
    return 2 * context.parallelism();
  }

  private KeyIndex createIndex(long keyCount) {
    return new KeyIndex(
        keyCount,
        byteCount ->
            byteCount <= MAX_ANONYMOUS_BYTES
                ? arena.allocate(byteCount)
                : scratchSpool.mapZeroes(byteCount, arena));
  }

  /** The first pass. Returns the spooled partitions of each chunk. */
  private List<SpoolFile.Extent> indexChunks(Table table, List<RowChunk.Spooled> chunks) {
    long keyCount =
        table.primaryKey().isEmpty()
            ? 0
            : chunks.stream().mapToLong(RowChunk.Spooled::rowCount).sum();
    KeyIndex index = createIndex(keyCount);
    List<SpoolFile.Extent> routes = new ArrayList<>();
    try (TaskWindow<RoutedChunk> tasks =
        new TaskWindow<>(
            Thread::startVirtualThread,
            getWindowSize(),
            routed -> routes.add(indexChunk(routed, index)))) {
      chunks.forEach(chunk -> tasks.submitTask(() -> routeChunk(chunk.readChunk(rowSpool))));
      tasks.finishTasks();
    }
    batchKeys.put(table.id(), index);
    if (!table.primaryKey().isEmpty()
        && chunks.stream().anyMatch(chunk -> chunk.onConflict() == ConflictAction.REPLACE)) {
      upsertedTableIds.add(table.id());
    }
    return routes;
  }

  /** The second pass. */
  private void emitChunks(
      List<RowChunk.Spooled> chunks, List<SpoolFile.Extent> routes, RowSink sink) {
    try (TaskWindow<Integer> tasks =
        new TaskWindow<>(
            Thread::startVirtualThread, getWindowSize(), _ -> context.checkCancellation())) {
      IntStream.range(0, chunks.size())
          .forEach(
              chunkIndex ->
                  tasks.submitTask(
                      () -> {
                        RowChunk chunk = chunks.get(chunkIndex).readChunk(rowSpool);
                        int[] partitions = new int[chunk.rows().rowCount()];
                        ByteBuffer.wrap(scratchSpool.readBytes(routes.get(chunkIndex)))
                            .asIntBuffer()
                            .get(partitions);
                        for (ForeignKey foreignKey : chunk.table().foreignKeys()) {
                          if (!chunk
                              .table()
                              .distribution()
                              .equals(new Distribution.Colocated(foreignKey))) {
                            resolveReferences(chunk, foreignKey, new boolean[partitions.length]);
                          }
                        }
                        int tableId = chunk.table().id();
                        sink.addRows(tableId, getRole(tableId), chunk.rows(), partitions);
                        return chunkIndex;
                      }));
      tasks.finishTasks();
    }
  }

  private RoutedChunk routeChunk(RowChunk chunk) {
    Table table = chunk.table();
    int rowCount = chunk.rows().rowCount();
    boolean[] hasNewParent = new boolean[rowCount];
    int[] partitions =
        switch (table.distribution()) {
          case Distribution.Replicated _ ->
              IntStream.generate(() -> REPLICATED_PARTITION_INDEX).limit(rowCount).toArray();
          case Distribution.Hashed(List<Integer> columnIndexes) ->
              hashColumns(chunk.rows().selectColumns(columnIndexes));
          case Distribution.Colocated(ForeignKey parentKey) ->
              followParents(chunk, parentKey, hasNewParent);
        };
    Batch keys = chunk.rows().selectColumns(table.primaryKey());
    KeyFingerprints fingerprints = KeyFingerprints.hashKeys(keys);
    if (table.primaryKey().isEmpty()) {
      return new RoutedChunk(chunk, partitions, fingerprints, KeyRanges.EMPTY);
    }
    int[] storedPartitions = locateStoredRows(chunk, keys, partitions, hasNewParent);
    for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
      if (storedPartitions[rowIndex] != ABSENT && chunk.onConflict() != ConflictAction.REPLACE) {
        resolveConflict(chunk, partitions, rowIndex, "it already exists");
      } else if (storedPartitions[rowIndex] != ABSENT) {
        // A row that was stored before its root key was split stays in the home partition.
        partitions[rowIndex] = storedPartitions[rowIndex];
      }
    }
    return new RoutedChunk(chunk, partitions, fingerprints, coverKeys(keys));
  }

  private SpoolFile.Extent indexChunk(RoutedChunk routed, KeyIndex index) {
    context.checkCancellation();
    int[] partitions = routed.partitions();
    for (int rowIndex = 0;
        !routed.chunk().table().primaryKey().isEmpty() && rowIndex < partitions.length;
        rowIndex++) {
      if (rowIndex % KeyIndex.PREFETCH_COUNT == 0) {
        index.prefetchSlots(routed.keys(), rowIndex);
      }
      if (partitions[rowIndex] != ABSENT
          && index.putIfAbsent(routed.keys(), rowIndex, partitions[rowIndex]) != ABSENT) {
        resolveConflict(routed.chunk(), partitions, rowIndex, "it occurs earlier in this batch");
      }
    }
    keyRanges.merge(routed.chunk().table().id(), routed.keyRanges(), KeyRanges::computeUnion);
    return scratchSpool.appendBytes(digestRoutes(partitions));
  }

  /** Adds {@code partitions} to the route digest, and returns them as bytes. */
  @CanIgnoreReturnValue
  private byte[] digestRoutes(int[] partitions) {
    ByteBuffer bytes = ByteBuffer.allocate(partitions.length * Integer.BYTES);
    bytes.asIntBuffer().put(partitions);
    routeDigest =
        Hashing.murmur3_128()
            .newHasher()
            .putLong(routeDigest)
            .putBytes(bytes.array())
            .hash()
            .asLong();
    return bytes.array();
  }

  private static void resolveConflict(
      RowChunk chunk, int[] partitions, int rowIndex, String reason) {
    if (chunk.onConflict() == ConflictAction.REPLACE) {
      throw chunk.createViolation(
          SqlState.CARDINALITY_VIOLATION,
          rowIndex,
          chunk.table().primaryKey(),
          "ON CONFLICT DO UPDATE cannot affect a row a second time: " + reason);
    }
    if (chunk.onConflict() == ConflictAction.ERROR) {
      throw chunk.createViolation(
          SqlState.UNIQUE_VIOLATION,
          rowIndex,
          chunk.table().primaryKey(),
          "duplicate key value violates unique constraint \"%s_pkey\": %s"
              .formatted(chunk.table().name(), reason));
    }
    partitions[rowIndex] = ABSENT;
  }

  /** A key that contains its parent's can exist only beside that parent, and not if it is new. */
  private int[] locateStoredRows(
      RowChunk chunk, Batch keys, int[] partitions, boolean[] hasNewParent) {
    Table table = chunk.table();
    int[] candidates = null;
    int[] splitRowIndexes = {};
    if (table.distribution() instanceof Distribution.Colocated(ForeignKey parentKey)
        && table.primaryKey().containsAll(parentKey.columnIndexes())) {
      candidates =
          IntStream.range(0, partitions.length)
              .map(rowIndex -> hasNewParent[rowIndex] ? ABSENT : partitions[rowIndex])
              .toArray();
      splitRowIndexes = findSplitRows(chunk, parentKey);
    }
    PlacementCheck check = new PlacementCheck(chunk);
    int[] located = locator.locateKeys(table, keys, candidates, check.getColumnIndexes(), check);
    if (splitRowIndexes.length > 0) {
      // The row may also have been stored before its root key was split.
      ForeignKey parentKey = ((Distribution.Colocated) table.distribution()).parentKey();
      Batch rows = chunk.rows().selectRows(splitRowIndexes);
      int[] atHome =
          locator.locateKeys(
              table,
              keys.selectRows(splitRowIndexes),
              hashColumns(rows.selectColumns(parentKey.columnIndexes())),
              List.of(),
              (_, _, _) -> {});
      for (int position = 0; position < atHome.length; position++) {
        if (atHome[position] != ABSENT) {
          located[splitRowIndexes[position]] = atHome[position];
        }
      }
    }
    return located;
  }

  /** Returns the indexes of the rows whose parent has a split key. */
  private int[] findSplitRows(RowChunk chunk, ForeignKey parentKey) {
    KeySplitter splitter = splitters.get(parentKey.referencedTableId());
    return splitter == null
        ? new int[0]
        : splitter.findSplitRows(chunk.rows().selectColumns(parentKey.columnIndexes()));
  }

  private int[] followParents(RowChunk chunk, ForeignKey parentKey, boolean[] hasNewParent) {
    int[] partitions = resolveReferences(chunk, parentKey, hasNewParent);
    // Like a row without a parent, a child of a split key is hashed on its own key.
    Arrays.stream(findSplitRows(chunk, parentKey))
        .forEach(rowIndex -> partitions[rowIndex] = ABSENT);
    int[] orphanIndexes =
        IntStream.range(0, partitions.length)
            .filter(rowIndex -> partitions[rowIndex] == ABSENT)
            .toArray();
    List<Integer> primaryKey = chunk.table().primaryKey();
    int[] orphanPartitions =
        hashColumns(
            (primaryKey.isEmpty() ? chunk.rows() : chunk.rows().selectColumns(primaryKey))
                .selectRows(orphanIndexes));
    for (int position = 0; position < orphanIndexes.length; position++) {
      partitions[orphanIndexes[position]] = orphanPartitions[position];
    }
    return partitions;
  }

  /**
   * Returns the partition of the row that each row references, or ABSENT for a key with a NULL.
   * Sets {@code isNewRow} where this batch creates the referenced row.
   */
  private int[] resolveReferences(RowChunk chunk, ForeignKey foreignKey, boolean[] isNewRow) {
    Table referenced = state.catalog().getTable(foreignKey.referencedTableId());
    Batch keys = chunk.rows().selectColumns(foreignKey.columnIndexes());
    KeyFingerprints fingerprints = KeyFingerprints.hashKeys(keys);
    KeyIndex written = batchKeys.get(referenced.id());
    boolean onlyInserted = !upsertedTableIds.contains(referenced.id());
    int[] partitions = new int[keys.rowCount()];
    IntStream.Builder unresolved = IntStream.builder();
    for (int rowIndex = 0; rowIndex < partitions.length; rowIndex++) {
      boolean hasNull = hasNullColumn(keys, rowIndex);
      partitions[rowIndex] =
          hasNull || written == null ? ABSENT : written.getValue(fingerprints, rowIndex);
      isNewRow[rowIndex] = onlyInserted && partitions[rowIndex] != ABSENT;
      if (!hasNull && partitions[rowIndex] == ABSENT) {
        unresolved.add(rowIndex);
      }
    }
    int[] rowIndexes = unresolved.build().toArray();
    int[] storedPartitions = locateDistinctKeys(referenced, keys, fingerprints, rowIndexes);
    for (int position = 0; position < rowIndexes.length; position++) {
      if (storedPartitions[position] == ABSENT) {
        throw chunk.createViolation(
            SqlState.FOREIGN_KEY_VIOLATION,
            rowIndexes[position],
            foreignKey.columnIndexes(),
            "the key violates a foreign key constraint: it is not present in table \"%s\""
                .formatted(referenced.name()));
      }
      partitions[rowIndexes[position]] = storedPartitions[position];
    }
    return partitions;
  }

  /** Locates the keys at {@code rowIndexes}, sending each distinct key to the nodes once. */
  private int[] locateDistinctKeys(
      Table table, Batch keys, KeyFingerprints fingerprints, int[] rowIndexes) {
    KeyIndex distinctIndexes =
        new KeyIndex(
            rowIndexes.length,
            byteCount -> MemorySegment.ofArray(new byte[Math.toIntExact(byteCount)]));
    int[] distinctRows = new int[rowIndexes.length];
    int distinctCount = 0;
    for (int rowIndex : rowIndexes) {
      if (distinctIndexes.putIfAbsent(fingerprints, rowIndex, distinctCount) == ABSENT) {
        distinctRows[distinctCount++] = rowIndex;
      }
    }
    int[] located = locator.locateKeys(table, keys.selectRows(distinctRows, 0, distinctCount));
    return Arrays.stream(rowIndexes)
        .map(rowIndex -> located[distinctIndexes.getValue(fingerprints, rowIndex)])
        .toArray();
  }

  private int[] hashColumns(Batch columns) {
    return PartitionHash.computePartitions(columns, state.catalog().partitionCount());
  }

  private static boolean hasNullColumn(Batch keys, int rowIndex) {
    for (Vector column : keys.columns()) {
      if (column.isNull(rowIndex)) {
        return true;
      }
    }
    return false;
  }
}
