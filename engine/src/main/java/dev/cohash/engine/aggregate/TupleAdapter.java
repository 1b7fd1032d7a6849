package dev.cohash.engine.aggregate;

import static dev.cohash.engine.column.Chunks.CHUNK_SIZE;

import com.google.common.collect.ImmutableList;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.common.vector.LongVector;
import dev.cohash.common.vector.Vector;
import dev.cohash.engine.column.ColumnSource;
import dev.cohash.engine.column.GatheredColumns;
import dev.cohash.engine.column.Offsets;
import dev.cohash.engine.kernel.Kernels;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/** Converts the input of an accumulator to tuples of (group, arguments...), and back. */
final class TupleAdapter {
  private final List<DataType> tupleTypes;
  private final GatheredColumns chunk;
  private final long[] widenedGroups = new long[CHUNK_SIZE];
  private final int[] groups = new int[CHUNK_SIZE];

  TupleAdapter(List<DataType> argumentTypes) {
    tupleTypes =
        ImmutableList.<DataType>builder().add(DataType.INTEGER).addAll(argumentTypes).build();
    chunk = new GatheredColumns(tupleTypes);
  }

  List<DataType> getTupleTypes() {
    return tupleTypes;
  }

  /** Returns the tuples of one chunk, valid until the next call. */
  ColumnSource createTuples(GroupedRows rows, ColumnSource arguments) {
    return new ColumnSource() {
      @Override
      public Vector getColumn(int columnIndex) {
        if (columnIndex > 0) {
          return arguments.getColumn(columnIndex - 1);
        }
        Kernels.getCurrent().widenInts(rows.getGroups(), 0, rows.rowCount(), widenedGroups);
        return new LongVector(widenedGroups, null, 0, rows.groupCount() - 1L);
      }

      @Override
      public @Nullable Offsets findOffsets(int columnIndex) {
        return columnIndex > 0
            ? arguments.findOffsets(columnIndex - 1)
            : new Offsets(rows.getGroups(), 0, rows.groupCount() - 1L);
      }
    };
  }

  /** Adds {@code tuples} to {@code target}, which has {@code groupCount} groups. */
  void replayTuples(
      Batch tuples, IntUnaryOperator groupMapping, int groupCount, Accumulator target) {
    long[] storedGroups = ((LongVector) tuples.columns().getFirst()).values();
    for (int start = 0; start < tuples.rowCount(); start += CHUNK_SIZE) {
      int rowCount = Math.min(CHUNK_SIZE, tuples.rowCount() - start);
      for (int row = 0; row < rowCount; row++) {
        groups[row] = groupMapping.applyAsInt((int) storedGroups[start + row]);
      }
      chunk.bindRange(tuples.columns()::get, start, rowCount);
      target.addRows(
          new GroupedRows(groups, rowCount, groupCount, false),
          argumentIndex -> chunk.getColumn(argumentIndex + 1));
    }
  }
}
