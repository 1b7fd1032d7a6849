package dev.cohash.storage.partition;

import com.google.common.collect.ImmutableMap;
import dev.cohash.common.manifest.ColumnStatistics;
import dev.cohash.common.manifest.PartitionStatistics;
import dev.cohash.common.manifest.TableStatistics;
import dev.cohash.storage.file.ByteOutput;
import dev.cohash.storage.file.Bytes;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The stored form of {@link PartitionStatistics}.
 *
 * <pre>
 * statistics = tableCount:i32 table* removedRowCount:i64* complete:u8?
 * table      = tableId:i32 rowCount:i64 maxFamilyRowCount:i64 columnCount:i32 column*
 * column     = nullCount:i64 min:f64 max:f64 sum:f64 maxFamilyAbsoluteSum:f64
 * </pre>
 *
 * <p>There is one removed row count per table. Format versions 1 and 2 have none, so the counts
 * that derive from theirs are too low. From version 4, the byte {@code complete} marks the
 * statistics of a replica whose counts omit no row.
 */
public final class StatisticsCodec {
  private StatisticsCodec() {}

  public static void writeStatistics(ByteOutput output, PartitionStatistics statistics) {
    output.writeInt(statistics.tables().size());
    statistics
        .tables()
        .forEach(
            (tableId, table) -> {
              output
                  .writeInt(tableId)
                  .writeLong(table.rowCount())
                  .writeLong(table.maxFamilyRowCount());
              output.writeInt(table.columns().size());
              for (ColumnStatistics column : table.columns()) {
                output
                    .writeLong(column.nullCount())
                    .writeDouble(column.min())
                    .writeDouble(column.max());
                output.writeDouble(column.sum()).writeDouble(column.maxFamilyAbsoluteSum());
              }
            });
    statistics.tables().values().forEach(table -> output.writeLong(table.removedRowCount()));
  }

  public static void writeReplicaStatistics(
      ByteOutput output, PartitionStatistics statistics, boolean hasCompleteRemovedCounts) {
    writeStatistics(output, statistics);
    if (hasCompleteRemovedCounts) {
      output.writeByte(1);
    }
  }

  static boolean hasCompleteRemovedCounts(MemorySegment memory) {
    ByteBuffer input = Bytes.wrapMemory(memory);
    PartitionStatistics _ = readStatistics(input);
    return input.hasRemaining();
  }

  public static PartitionStatistics readStatistics(MemorySegment memory) {
    return readStatistics(Bytes.wrapMemory(memory));
  }

  private static PartitionStatistics readStatistics(ByteBuffer input) {
    Map<Integer, TableStatistics> tables = new LinkedHashMap<>();
    for (int tableCount = input.getInt(); tableCount > 0; tableCount--) {
      tables.put(
          input.getInt(),
          new TableStatistics(input.getLong(), input.getLong(), readColumns(input)));
    }
    if (input.hasRemaining()) {
      tables.replaceAll(
          (_, table) ->
              new TableStatistics(
                  table.rowCount(), table.maxFamilyRowCount(), table.columns(), input.getLong()));
    }
    return new PartitionStatistics(ImmutableMap.copyOf(tables));
  }

  private static List<ColumnStatistics> readColumns(ByteBuffer input) {
    ColumnStatistics[] columns = new ColumnStatistics[input.getInt()];
    for (int columnIndex = 0; columnIndex < columns.length; columnIndex++) {
      columns[columnIndex] =
          new ColumnStatistics(
              input.getLong(),
              input.getDouble(),
              input.getDouble(),
              input.getDouble(),
              input.getDouble());
    }
    return List.of(columns);
  }
}
