package dev.cohash.storage;

import static dev.cohash.storage.TableSnapshot.BLOCK_ROW_COUNT;

import dev.cohash.common.manifest.PartitionStatistics;
import dev.cohash.common.manifest.TableStatistics;
import dev.cohash.storage.file.IntArray;
import dev.cohash.storage.file.Scratch;
import dev.cohash.storage.segment.TableLayout;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Computes the statistics of a whole replica. A family is a root row, or a row without a parent,
 * with its descendants; the join index assigns every row to one.
 */
final class ReplicaFamilies {
  /** Each ordinal's family, numbered below {@code familyCount}. */
  private record Families(IntArray rowFamilies, int familyCount) {}

  private ReplicaFamilies() {}

  static PartitionStatistics computeStatistics(PartitionSnapshot snapshot, Scratch scratch) {
    Map<Integer, Families> familiesByTableId = new HashMap<>();
    Map<Integer, TableStatistics> tables = new TreeMap<>();
    for (TableLayout layout : snapshot.readLayouts()) {
      TableSnapshot table = snapshot.getTable(layout.tableId());
      Families families =
          assignFamilies(table, familiesByTableId.get(layout.parentTableId()), scratch);
      familiesByTableId.put(layout.tableId(), families);
      try (Scratch nested = scratch.openNested()) {
        tables.put(layout.tableId(), collectStatistics(table, layout, families, nested));
      }
    }
    return new PartitionStatistics(tables);
  }

  private static Families assignFamilies(
      TableSnapshot table, @Nullable Families parent, Scratch scratch) {
    IntArray families = scratch.allocateInts(table.getOrdinalCount());
    int familyCount = parent == null ? StatisticsCollector.UNKNOWN_FAMILY + 1 : parent.familyCount;
    ParentReader reader = new ParentReader();
    for (int start = 0; start < families.getLength(); start += BLOCK_ROW_COUNT) {
      int count = Math.min(BLOCK_ROW_COUNT, families.getLength() - start);
      int[] parentOrdinals = parent == null ? null : reader.readRange(table, start, count);
      for (int index = 0; index < count; index++) {
        families.setValue(
            start + index,
            parent == null || parentOrdinals == null || parentOrdinals[index] < 0
                ? familyCount++
                : parent.rowFamilies.getValue(parentOrdinals[index]));
      }
    }
    return new Families(families, familyCount);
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
    int liveCount =
        (int)
            IntStream.range(0, table.getOrdinalCount())
                .filter(ordinal -> !table.isDeleted(ordinal))
                .count();
    IntArray liveOrdinals = scratch.allocateInts(liveCount);
    IntArray liveFamilies = scratch.allocateInts(liveCount);
    for (int ordinal = 0, liveIndex = 0; liveIndex < liveCount; ordinal++) {
      if (!table.isDeleted(ordinal)) {
        liveOrdinals.setValue(liveIndex, ordinal);
        liveFamilies.setValue(liveIndex++, families.rowFamilies.getValue(ordinal));
      }
    }
    return new StatisticsCollector(liveFamilies, familySums)
        .collectStatistics(
            layout.types(),
            index ->
                ColumnSources.gatherColumn(table, index, layout.types().get(index), liveOrdinals));
  }
}
