package dev.cohash.storage.statistics;

import static dev.cohash.storage.statistics.StatisticsCollector.UNKNOWN_FAMILY;
import static dev.cohash.storage.table.TableSnapshot.BLOCK_ROW_COUNT;

import com.google.common.collect.ImmutableMap;
import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.catalog.Distribution;
import dev.cohash.common.catalog.ForeignKey;
import dev.cohash.common.catalog.PartitionHash;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.manifest.PartitionStatistics;
import dev.cohash.common.manifest.TableStatistics;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.storage.file.IntArray;
import dev.cohash.storage.key.KeyBlock;
import dev.cohash.storage.key.KeySet;
import dev.cohash.storage.segment.RunWriter.ColumnSource;
import dev.cohash.storage.table.ColumnSources;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Computes the statistics of one delta. A row's family follows from its own columns if they include
 * the root key, else from its parent if that is in the delta, and is otherwise unknown. A new child
 * of a split key is hashed on its own key, and so starts a family.
 */
public final class DeltaFamilies {
  /** Each row's family, numbered below {@code familyCount}. */
  private record Families(int[] rowFamilies, int familyCount) {}

  private final Catalog catalog;
  private final Map<Integer, Batch> rowsByTableId;
  private final Map<Integer, BitSet> spreadRowsByTableId;
  private final Map<Integer, Families> familiesByTableId = new HashMap<>();

  /** {@code spreadRowsByTableId} holds the row indexes of the new children of split keys. */
  public DeltaFamilies(
      Catalog catalog,
      Map<Integer, Batch> rowsByTableId,
      Map<Integer, BitSet> spreadRowsByTableId) {
    this.spreadRowsByTableId = spreadRowsByTableId;
    this.catalog = catalog;
    this.rowsByTableId = rowsByTableId;
  }

  public PartitionStatistics computeStatistics() {
    ImmutableMap.Builder<Integer, TableStatistics> tables = ImmutableMap.builder();
    rowsByTableId.forEach(
        (tableId, rows) -> {
          Table table = catalog.getTable(tableId);
          Families families = getFamilies(table, rows);
          StatisticsCollector collector =
              new StatisticsCollector(
                  new IntArray(MemorySegment.ofArray(families.rowFamilies)),
                  MemorySegment.ofArray(new double[families.familyCount]));
          tables.put(
              tableId,
              collector.collectStatistics(
                  rows.types(), index -> ColumnSources.wrapVector(rows.columns().get(index))));
        });
    return new PartitionStatistics(tables.buildOrThrow());
  }

  private Families getFamilies(Table table, Batch rows) {
    Families families = familiesByTableId.get(table.id());
    if (families == null) {
      List<Integer> rootKey = findRootKeyColumns(table);
      families =
          rootKey.isEmpty()
                  && table.distribution() instanceof Distribution.Colocated(ForeignKey parentKey)
              ? inheritFamilies(table, rows, parentKey)
              : groupRows(table, rows, rootKey);
      familiesByTableId.put(table.id(), families);
    }
    return families;
  }

  /** Returns the columns of {@code table} that hold the root key, or none. */
  private List<Integer> findRootKeyColumns(Table table) {
    return switch (table.distribution()) {
      case Distribution.Replicated _ -> List.of();
      case Distribution.Hashed(List<Integer> columnIndexes) -> columnIndexes;
      case Distribution.Colocated(ForeignKey parentKey) -> {
        Table parent = catalog.getTable(parentKey.referencedTableId());
        List<Integer> parentColumns = findRootKeyColumns(parent);
        // A parent with a NULL in its own parent key starts a family that no root key identifies.
        yield parent.primaryKey().containsAll(parentColumns)
                && !canBeOrphan(parent)
                && catalog.findPadding(table, parentKey).isEmpty()
            ? parentColumns.stream()
                .map(column -> parentKey.columnIndexes().get(parent.primaryKey().indexOf(column)))
                .toList()
            : List.of();
      }
    };
  }

  private static boolean canBeOrphan(Table table) {
    return table.distribution() instanceof Distribution.Colocated(ForeignKey parentKey)
        && parentKey.columnIndexes().stream()
            .anyMatch(index -> table.columns().get(index).nullable());
  }

  private Families groupRows(Table table, Batch rows, List<Integer> rootKey) {
    int[] families = new int[rows.rowCount()];
    int familyCount = UNKNOWN_FAMILY + 1;
    if (rootKey.isEmpty()) {
      Arrays.fill(families, KeySet.NULL_KEY);
    } else {
      KeySet keys = new KeySet(selectTypes(rows, rootKey));
      keys.addKeys(selectColumns(rows, rootKey), 0, families.length, families, 0);
      familyCount += keys.getKeyCount();
    }
    spreadRowsByTableId.getOrDefault(table.id(), new BitSet()).stream()
        .forEach(rowIndex -> families[rowIndex] = KeySet.NULL_KEY);
    // Root rows with a NULL key share a hash; any other row with one starts a family.
    boolean isRoot = table.distribution() instanceof Distribution.Hashed;
    for (int rowIndex = 0; rowIndex < families.length; rowIndex++) {
      int keyId = families[rowIndex];
      families[rowIndex] = keyId >= 0 ? keyId + 1 : isRoot ? UNKNOWN_FAMILY : KeySet.NULL_KEY;
    }
    return startFamilies(table, rows, families, familyCount);
  }

  /**
   * Replaces each {@link KeySet#NULL_KEY} in {@code families} by a number from {@code familyCount}.
   */
  private static Families startFamilies(Table table, Batch rows, int[] families, int familyCount) {
    int[] rowIndexes =
        IntStream.range(0, families.length)
            .filter(index -> families[index] == KeySet.NULL_KEY)
            .toArray();
    // The rows of a replicated table are never missing.
    int[] started =
        table.primaryKey().isEmpty() && !table.isReplicated()
            ? new EqualRowFamilies(familyCount)
                .assignFamilies(PartitionHash.hashKeys(rows.selectRows(rowIndexes)))
            : IntStream.range(familyCount, familyCount + rowIndexes.length).toArray();
    for (int index = 0; index < rowIndexes.length; index++) {
      families[rowIndexes[index]] = started[index];
    }
    return new Families(families, Arrays.stream(started).max().orElse(familyCount - 1) + 1);
  }

  private Families inheritFamilies(Table table, Batch rows, ForeignKey parentKey) {
    Table parent = catalog.getTable(parentKey.referencedTableId());
    Batch parentRows = rowsByTableId.get(parent.id());
    KeySet parentKeys =
        new KeySet(parent.primaryKey().stream().map(parent.getColumnTypes()::get).toList());
    int[] familiesByKeyId = {};
    int familyCount = UNKNOWN_FAMILY + 1;
    if (parentRows != null) {
      Families parentFamilies = getFamilies(parent, parentRows);
      int[] keyIds = new int[parentRows.rowCount()];
      parentKeys.addKeys(
          selectColumns(parentRows, parent.primaryKey()), 0, keyIds.length, keyIds, 0);
      familiesByKeyId = new int[parentKeys.getKeyCount()];
      for (int rowIndex = 0; rowIndex < keyIds.length; rowIndex++) {
        familiesByKeyId[keyIds[rowIndex]] = parentFamilies.rowFamilies[rowIndex];
      }
      familyCount = parentFamilies.familyCount;
    }
    int[] families = new int[rows.rowCount()];
    KeyBlock block = new KeyBlock(selectTypes(rows, parentKey.columnIndexes()));
    List<ColumnSource> columns =
        catalog
            .findPadding(table, parentKey)
            .trimKeys(rows.selectColumns(parentKey.columnIndexes()))
            .columns()
            .stream()
            .map(ColumnSources::wrapVector)
            .toList();
    for (int start = 0; start < families.length; start += BLOCK_ROW_COUNT) {
      int count = Math.min(BLOCK_ROW_COUNT, families.length - start);
      block.encodeKeys(columns, start, count);
      for (int index = 0; index < count; index++) {
        int keyId = parentKeys.findKey(block, index);
        families[start + index] =
            keyId >= 0
                ? familiesByKeyId[keyId]
                : keyId == KeySet.ABSENT ? UNKNOWN_FAMILY : KeySet.NULL_KEY;
      }
    }
    return startFamilies(table, rows, families, familyCount);
  }

  private static List<DataType> selectTypes(Batch rows, List<Integer> columnIndexes) {
    return columnIndexes.stream().map(rows.types()::get).toList();
  }

  private static List<ColumnSource> selectColumns(Batch rows, List<Integer> columnIndexes) {
    return columnIndexes.stream().map(rows.columns()::get).map(ColumnSources::wrapVector).toList();
  }
}
