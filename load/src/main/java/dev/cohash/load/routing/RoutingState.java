package dev.cohash.load.routing;

import static dev.cohash.load.key.KeyIndex.ABSENT;

import com.google.common.hash.Hashing;
import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.catalog.ForeignKey;
import dev.cohash.common.catalog.PartitionHash;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.load.KeyRanges;
import dev.cohash.common.manifest.SplitKeys;
import dev.cohash.common.vector.Batch;
import dev.cohash.load.batch.DeletedKeys;
import dev.cohash.load.context.LoadContext;
import dev.cohash.load.key.KeyFingerprints;
import dev.cohash.load.key.KeyIndex;
import dev.cohash.load.spool.ScratchMemory;
import dev.cohash.rpc.cluster.ClusterState;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * What one routing of a batch knows of the tables routed so far. One thread changes it, and tasks
 * read it only in between.
 */
final class RoutingState implements AutoCloseable {
  private final LoadContext context;
  private final ClusterState clusterState;
  private final DeletedKeys deletedKeys;
  private final KeyLocator locator;
  private final ScratchMemory memory;

  /** The partition of each primary key that the batch writes, by table id. */
  private final Map<Integer, KeyIndex> batchKeys = new HashMap<>();

  /** Tables in which a key of the batch may also be a stored one. */
  private final Set<Integer> upsertedTableIds = new HashSet<>();

  /** One for each root table whose keys can be split, by table id. */
  private final Map<Integer, KeySplitter> splitters = new HashMap<>();

  private final Map<Integer, KeyRanges> keyRanges = new HashMap<>();
  private final Map<Integer, KeyRanges> oldParentKeys = new ConcurrentHashMap<>();
  private final ReadVersionCheck readCheck;
  private long routeDigest;

  RoutingState(
      LoadContext context,
      ClusterState clusterState,
      Set<Integer> truncatedTableIds,
      ReadVersionCheck readCheck) {
    this.readCheck = readCheck;
    this.context = context;
    this.clusterState = clusterState;
    memory = new ScratchMemory(context.spoolDirectory());
    deletedKeys = new DeletedKeys(clusterState.catalog(), truncatedTableIds, memory);
    locator = new KeyLocator(context, clusterState, deletedKeys);
    for (Table table : clusterState.catalog().tables()) {
      if (SplitKeys.supportsSplitting(table)) {
        splitters.put(table.id(), new KeySplitter(context, clusterState, table, locator));
      }
    }
  }

  Catalog getCatalog() {
    return clusterState.catalog();
  }

  DeletedKeys getDeletedKeys() {
    return deletedKeys;
  }

  KeyLocator getLocator() {
    return locator;
  }

  ScratchMemory getMemory() {
    return memory;
  }

  @Nullable KeySplitter findSplitter(Table root) {
    return splitters.get(root.id());
  }

  KeyGroups createGroups(TableRows rows, List<Integer> columnIndexes) {
    return new KeyGroups(context, getCatalog().partitionCount(), rows, columnIndexes);
  }

  int[] computePartitions(Batch hashKeys) {
    return PartitionHash.computePartitions(hashKeys, getCatalog().partitionCount());
  }

  /** Returns the indexes of those values of {@code parentKey} that are split keys. */
  int[] findSplitRows(ForeignKey parentKey, Batch keys) {
    KeySplitter splitter = splitters.get(parentKey.referencedTableId());
    return splitter == null ? new int[0] : splitter.findSplitRows(keys);
  }

  void addBatchKeys(TableRows rows, KeyIndex index) {
    batchKeys.put(rows.getTable().id(), index);
    if (rows.hasUpserts()) {
      upsertedTableIds.add(rows.getTable().id());
    }
  }

  /** Returns the partition to which the batch writes each of {@code keys}, or ABSENT. */
  int[] locateBatchRows(Table table, Batch keys) {
    KeyIndex index = batchKeys.get(table.id());
    if (index != null) {
      return index.getValues(KeyFingerprints.hashKeys(keys));
    }
    int[] partitions = new int[keys.rowCount()];
    Arrays.fill(partitions, ABSENT);
    return partitions;
  }

  RowRole getRole(Table table) {
    return upsertedTableIds.contains(table.id()) ? RowRole.UPSERTED : RowRole.INSERTED;
  }

  void addKeyRanges(Table table, KeyRanges ranges) {
    keyRanges.merge(table.id(), ranges, KeyRanges::computeUnion);
  }

  /** Returns ranges that cover the keys that the batch writes or deletes. */
  KeyRanges getKeyRanges(Table table) {
    return keyRanges.getOrDefault(table.id(), KeyRanges.EMPTY);
  }

  /** Records the parents of stored rows that the batch deletes or moves. Thread-safe. */
  void addOldParentKeys(Table table, KeyRanges ranges) {
    if (table.findParentKey().filter(table::cascadesDeletes).isPresent()) {
      oldParentKeys.merge(table.id(), ranges, KeyRanges::computeUnion);
    }
  }

  KeyRanges getOldParentKeys(Table table) {
    return oldParentKeys.getOrDefault(table.id(), KeyRanges.EMPTY);
  }

  ReadVersionCheck getReadCheck() {
    return readCheck;
  }

  static long hashRoutes(int[] partitions) {
    ByteBuffer bytes = ByteBuffer.allocate(partitions.length * Integer.BYTES);
    bytes.asIntBuffer().put(partitions);
    return Hashing.farmHashFingerprint64().hashBytes(bytes.array()).asLong();
  }

  void extendRouteDigest(long hash) {
    routeDigest =
        Hashing.murmur3_128().newHasher().putLong(routeDigest).putLong(hash).hash().asLong();
  }

  long getRouteDigest() {
    return routeDigest;
  }

  @Override
  public void close() {
    memory.close();
  }
}
