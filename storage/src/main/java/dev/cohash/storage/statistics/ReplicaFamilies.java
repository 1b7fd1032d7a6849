package dev.cohash.storage.statistics;

import static dev.cohash.storage.table.TableSnapshot.BLOCK_ROW_COUNT;

import dev.cohash.common.catalog.PartitionHash;
import dev.cohash.common.manifest.PartitionStatistics;
import dev.cohash.common.manifest.TableStatistics;
import dev.cohash.storage.bucket.RootKeys;
import dev.cohash.storage.file.IntArray;
import dev.cohash.storage.file.Scratch;
import dev.cohash.storage.key.KeyHashReader;
import dev.cohash.storage.partition.PartitionSnapshot;
import dev.cohash.storage.segment.TableLayout;
import dev.cohash.storage.table.ColumnSources;
import dev.cohash.storage.table.ParentReader;
import dev.cohash.storage.table.TableSnapshot;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Computes the statistics of a whole replica. A family is a row whose own key selected the
 * partition, with its descendants: a root row, a row without a parent, or a child that arrived
 * after its parent was split. The join index assigns every row to one. See also {@link
 * EqualRowFamilies}.
 */
public final class ReplicaFamilies {
  /**
   * Each ordinal's family, numbered below {@code familyCount}.
   *
   * @param splitOrdinals the root rows of split keys
   */
  private record Families(IntArray rowFamilies, int familyCount, BitSet splitOrdinals) {}

  private ReplicaFamilies() {}

  /** Scans the tables whose id {@code isSelected} accepts. A family ends below any other table. */
  public static PartitionStatistics computeStatistics(
      PartitionSnapshot snapshot, IntPredicate isSelected, Scratch scratch) {
    Map<Integer, Families> familiesByTableId = new HashMap<>();
    Map<Integer, TableStatistics> tables = new TreeMap<>();
    RootKeys rootKeys = snapshot.getBucketPolicy().completeRootKeys(snapshot);
    for (TableLayout layout : snapshot.readLayouts()) {
      if (!isSelected.test(layout.tableId())) {
        continue;
      }
      TableSnapshot table = snapshot.getTable(layout.tableId());
      Families families =
          assignFamilies(
              snapshot, layout, rootKeys, familiesByTableId.get(layout.parentTableId()), scratch);
      familiesByTableId.put(layout.tableId(), families);
      try (Scratch nested = scratch.openNested()) {
        tables.put(layout.tableId(), collectStatistics(table, layout, families, nested));
      }
    }
    return new PartitionStatistics(tables);
  }

  private static Families assignFamilies(
      PartitionSnapshot snapshot,
      TableLayout layout,
      RootKeys rootKeys,
      @Nullable Families parent,
      Scratch scratch) {
    TableSnapshot table = snapshot.getTable(layout.tableId());
    IntArray families = scratch.allocateInts(table.getOrdinalCount());
    int familyCount = parent == null ? StatisticsCollector.UNKNOWN_FAMILY + 1 : parent.familyCount;
    int partitionCount = snapshot.getBucketPolicy().getDistributionKeys().partitionCount();
    ParentReader reader = new ParentReader();
    KeyHashReader ownKeyReader =
        new KeyHashReader(
            table,
            layout.types(),
            layout.primaryKey().isEmpty()
                ? IntStream.range(0, layout.types().size()).boxed().toList()
                : layout.primaryKey());
    EqualRowFamilies equalRows =
        layout.hasParent() && layout.primaryKey().isEmpty()
            ? new EqualRowFamilies(familyCount)
            : null;
    int[] hashedRows = new int[Math.min(BLOCK_ROW_COUNT, families.getLength())];
    for (int start = 0; start < families.getLength(); start += BLOCK_ROW_COUNT) {
      int count = Math.min(BLOCK_ROW_COUNT, families.getLength() - start);
      int[] parentOrdinals = parent == null ? null : reader.readRange(table, start, count);
      int hashedCount = 0;
      for (int index = 0; index < count; index++) {
        if (parent != null && parentOrdinals != null && parentOrdinals[index] >= 0) {
          families.setValue(start + index, parent.rowFamilies.getValue(parentOrdinals[index]));
          if (parent.splitOrdinals.get(parentOrdinals[index])) {
            hashedRows[hashedCount++] = start + index;
          }
        } else if (equalRows == null) {
          families.setValue(start + index, familyCount++);
        } else {
          hashedRows[hashedCount++] = start + index;
        }
      }
      long[] hashes = ownKeyReader.readHashes(hashedRows, hashedCount);
      int[] equalFamilies = equalRows == null ? null : equalRows.assignFamilies(hashes);
      for (int index = 0; index < hashedCount; index++) {
        int ordinal = hashedRows[index];
        if (parentOrdinals == null
            || parentOrdinals[ordinal - start] < 0
            || PartitionHash.getPartition(hashes[index], partitionCount)
                == snapshot.getPartitionIndex()) {
          families.setValue(ordinal, equalFamilies == null ? familyCount++ : equalFamilies[index]);
        }
      }
    }
    return new Families(
        families,
        equalRows == null ? familyCount : equalRows.getFamilyCount(),
        findSplitOrdinals(snapshot, layout.tableId(), rootKeys));
  }

  /** Returns none until the store has the distribution keys, and so the partition count. */
  private static BitSet findSplitOrdinals(
      PartitionSnapshot snapshot, int tableId, RootKeys rootKeys) {
    BitSet ordinals = new BitSet();
    Set<Long> splitHashes = rootKeys.getSplitHashes(tableId);
    List<Integer> columnIndexes =
        snapshot.getBucketPolicy().getDistributionKeys().columnIndexesByTableId().get(tableId);
    if (columnIndexes != null && !splitHashes.isEmpty()) {
      KeyHashReader.scanLiveRows(
          snapshot.getTable(tableId),
          columnIndexes,
          (ordinal, hash) -> {
            if (splitHashes.contains(hash)) {
              ordinals.set(ordinal);
            }
          });
    }
    return ordinals;
  }

  private static TableStatistics collectStatistics(
      TableSnapshot table, TableLayout layout, Families families, Scratch scratch) {
    var familySums = scratch.allocateBytes((long) families.familyCount * Double.BYTES);
    if (!table.hasDeletedRows()) {
      return new StatisticsCollector(families.rowFamilies, familySums)
          .collectStatistics(
              layout.types(),
              index -> ColumnSources.scanColumn(table, index, layout.types().get(index)));
    }
    IntArray liveOrdinals = table.listLiveRows(0, table.getOrdinalCount(), scratch);
    IntArray liveFamilies = scratch.allocateInts(liveOrdinals.getLength());
    for (int index = 0; index < liveOrdinals.getLength(); index++) {
      liveFamilies.setValue(index, families.rowFamilies.getValue(liveOrdinals.getValue(index)));
    }
    return new StatisticsCollector(liveFamilies, familySums)
        .collectStatistics(
            layout.types(),
            index ->
                ColumnSources.gatherColumn(table, index, layout.types().get(index), liveOrdinals));
  }
}
