package dev.cohash.metadata.state;

import com.google.common.collect.ImmutableMap;
import dev.cohash.common.manifest.ColumnStatistics;
import dev.cohash.common.manifest.PartitionStatistics;
import dev.cohash.common.manifest.TableStatistics;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Flattens statistics for the log and for snapshots. As named CBOR fields, a column's statistics
 * take more than twice the bytes, and they are most of the metadata.
 *
 * <pre>
 * counts:  per table: id, row count, max family row count, column count, per column: NULL count
 * numbers: per column: min, max, sum, max family absolute sum
 * removed: per table: removed row count; absent if all are 0, and before format version 3
 * unverified: the ids of the tables without verified sums; absent before format version 3, for all
 * unmeasured: the same for verified families; absent before format version 5, for all
 * </pre>
 */
final class StatisticsCodec {
  record FlatStatistics(
      long[] counts,
      double[] numbers,
      long @Nullable [] removed,
      int @Nullable [] unverified,
      int @Nullable [] unmeasured) {}

  private static final int COUNTS_PER_TABLE = 4;
  private static final int NUMBERS_PER_COLUMN = 4;

  private StatisticsCodec() {}

  static int countColumns(PartitionStatistics statistics) {
    return statistics.tables().values().stream().mapToInt(table -> table.columns().size()).sum();
  }

  static FlatStatistics flattenStatistics(PartitionStatistics statistics) {
    int columnCount = countColumns(statistics);
    long[] counts = new long[COUNTS_PER_TABLE * statistics.tables().size() + columnCount];
    double[] numbers = new double[NUMBERS_PER_COLUMN * columnCount];
    int countIndex = 0;
    int numberIndex = 0;
    for (Map.Entry<Integer, TableStatistics> entry :
        new TreeMap<>(statistics.tables()).entrySet()) {
      TableStatistics table = entry.getValue();
      counts[countIndex++] = entry.getKey();
      counts[countIndex++] = table.rowCount();
      counts[countIndex++] = table.maxFamilyRowCount();
      counts[countIndex++] = table.columns().size();
      for (ColumnStatistics column : table.columns()) {
        counts[countIndex++] = column.nullCount();
        numbers[numberIndex++] = column.min();
        numbers[numberIndex++] = column.max();
        numbers[numberIndex++] = column.sum();
        numbers[numberIndex++] = column.maxFamilyAbsoluteSum();
      }
    }
    long[] removed =
        new TreeMap<>(statistics.tables())
            .values().stream().mapToLong(TableStatistics::removedRowCount).toArray();
    return new FlatStatistics(
        counts,
        numbers,
        Arrays.stream(removed).anyMatch(count -> count > 0) ? removed : null,
        listUnverifiedTables(statistics, TableStatistics::hasVerifiedSums),
        listUnverifiedTables(statistics, TableStatistics::hasVerifiedFamilies));
  }

  private static int[] listUnverifiedTables(
      PartitionStatistics statistics, Predicate<TableStatistics> isVerified) {
    return statistics.tables().keySet().stream()
        .filter(tableId -> !isVerified.test(statistics.getTable(tableId)))
        .mapToInt(Integer::intValue)
        .sorted()
        .toArray();
  }

  static PartitionStatistics restoreStatistics(FlatStatistics flat) {
    long[] counts = flat.counts();
    double[] numbers = flat.numbers();
    long[] removed = flat.removed();
    int[] unverified = flat.unverified();
    int[] unmeasured = flat.unmeasured();
    Map<Integer, TableStatistics> tables = new TreeMap<>();
    int countIndex = 0;
    int numberIndex = 0;
    while (countIndex < counts.length) {
      int tableId = (int) counts[countIndex++];
      long rowCount = counts[countIndex++];
      long maxFamilyRowCount = counts[countIndex++];
      long columnCount = counts[countIndex++];
      List<ColumnStatistics> columns = new ArrayList<>();
      while (columns.size() < columnCount) {
        columns.add(
            new ColumnStatistics(
                counts[countIndex++],
                numbers[numberIndex],
                numbers[numberIndex + 1],
                numbers[numberIndex + 2],
                numbers[numberIndex + 3]));
        numberIndex += NUMBERS_PER_COLUMN;
      }
      tables.put(
          tableId,
          new TableStatistics(
              rowCount,
              maxFamilyRowCount,
              List.copyOf(columns),
              removed == null ? 0 : removed[tables.size()],
              unverified != null && Arrays.binarySearch(unverified, tableId) < 0,
              unmeasured != null && Arrays.binarySearch(unmeasured, tableId) < 0));
    }
    return new PartitionStatistics(ImmutableMap.copyOf(tables));
  }
}
