package dev.cohash.storage.key;

import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.common.vector.DoubleVector;
import dev.cohash.common.vector.LongVector;
import dev.cohash.common.vector.ObjectVector;
import dev.cohash.common.vector.RowHash;
import dev.cohash.common.vector.Vector;
import dev.cohash.storage.file.Scratch;
import dev.cohash.storage.segment.TableLayout;
import dev.cohash.storage.table.RowChunks;
import dev.cohash.storage.table.TableSnapshot;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.math.BigDecimal;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntUnaryOperator;

/**
 * Finds the stored rows that are identical to some rows, for tables without a primary key. NULL
 * matches NULL, whereas -0 and 0, or 1.0 and 1.00, differ. Rows are compared by a 128-bit
 * fingerprint with random seeds, in an off-heap table. Not thread-safe.
 */
public final class RowIndex {
  public interface MatchConsumer {
    /** The live row {@code ordinal} equals the indexed row {@code rowIndex}, and no earlier one. */
    void acceptMatch(int rowIndex, int ordinal);
  }

  private static final long HIGH_SEED = new SecureRandom().nextLong();
  private static final long LOW_SEED = new SecureRandom().nextLong();

  /** A slot holds the two halves of a fingerprint, and its row index plus one. */
  private static final int LONGS_PER_SLOT = 3;

  private final List<DataType> types;
  private final List<Integer> columnIndexes;
  private final MemorySegment slots;
  private final long slotCount;

  private RowIndex(
      List<DataType> types, List<Integer> columnIndexes, int rowCount, Scratch scratch) {
    this.types = types;
    this.columnIndexes = columnIndexes;
    slotCount = rowCount + rowCount / 2 + 1L;
    slots = scratch.allocateBytes(slotCount * LONGS_PER_SLOT * Long.BYTES);
  }

  /** Indexes the {@code columnIndexes} of {@code rows}, which have all columns of their table. */
  public static RowIndex indexRows(Batch rows, List<Integer> columnIndexes, Scratch scratch) {
    RowIndex index = new RowIndex(rows.types(), columnIndexes, rows.rowCount(), scratch);
    index.addRows(rows.selectColumns(columnIndexes), rowIndex -> rowIndex);
    return index;
  }

  /** Indexes the columns of {@code rows} that their layout lists as its primary key. */
  public static RowIndex indexRows(TableSnapshot rows, Scratch scratch) {
    TableLayout layout = rows.readLayout();
    RowIndex index =
        new RowIndex(layout.types(), layout.primaryKey(), rows.getOrdinalCount(), scratch);
    RowChunks.scanLiveRows(rows, layout.types(), layout.primaryKey(), index::addRows);
    return index;
  }

  /** Reports each live row of {@code table} that equals an indexed row. */
  public void findMatches(TableSnapshot table, MatchConsumer consumer) {
    RowChunks.scanLiveRows(
        table,
        types,
        columnIndexes,
        (rows, ordinals) -> {
          long[] highs = hashRows(rows, HIGH_SEED);
          long[] lows = hashRows(rows, LOW_SEED);
          for (int index = 0; index < highs.length; index++) {
            long entry =
                slots.getAtIndex(ValueLayout.JAVA_LONG, findSlot(highs[index], lows[index]) + 2);
            if (entry != 0) {
              consumer.acceptMatch((int) entry - 1, ordinals.applyAsInt(index));
            }
          }
        });
  }

  private void addRows(Batch rows, IntUnaryOperator rowIndexes) {
    long[] highs = hashRows(rows, HIGH_SEED);
    long[] lows = hashRows(rows, LOW_SEED);
    for (int index = 0; index < highs.length; index++) {
      long slot = findSlot(highs[index], lows[index]);
      if (slots.getAtIndex(ValueLayout.JAVA_LONG, slot + 2) == 0) {
        slots.setAtIndex(ValueLayout.JAVA_LONG, slot, highs[index]);
        slots.setAtIndex(ValueLayout.JAVA_LONG, slot + 1, lows[index]);
        slots.setAtIndex(ValueLayout.JAVA_LONG, slot + 2, rowIndexes.applyAsInt(index) + 1L);
      }
    }
  }

  /** Returns the index of the first long of the slot that has the fingerprint, or of a free one. */
  private long findSlot(long high, long low) {
    for (long slot = Math.unsignedMultiplyHigh(high, slotCount); ; slot = (slot + 1) % slotCount) {
      long index = slot * LONGS_PER_SLOT;
      if (slots.getAtIndex(ValueLayout.JAVA_LONG, index + 2) == 0
          || (slots.getAtIndex(ValueLayout.JAVA_LONG, index) == high
              && slots.getAtIndex(ValueLayout.JAVA_LONG, index + 1) == low)) {
        return index;
      }
    }
  }

  /** Hashes the values, and a further column with what {@link RowHash} does not distinguish. */
  private static long[] hashRows(Batch rows, long seed) {
    long[] representations = new long[rows.rowCount()];
    for (int columnIndex = 0; columnIndex < rows.columns().size(); columnIndex++) {
      DataType type = rows.types().get(columnIndex);
      Vector column = rows.columns().get(columnIndex);
      for (int index = 0; index < representations.length; index++) {
        representations[index] =
            Long.rotateLeft(representations[index] * (seed | 1), 29)
                + describeRepresentation(type, column, index);
      }
    }
    List<DataType> hashedTypes = new ArrayList<>(rows.types());
    List<Vector> columns = new ArrayList<>(rows.columns());
    hashedTypes.add(DataType.BIGINT);
    columns.add(new LongVector(representations, null));
    return RowHash.hashRows(new Batch(hashedTypes, columns, rows.rowCount()), seed);
  }

  /**
   * Returns a code for NULL, for the sign of a zero, and for the scale of an unconstrained numeric.
   */
  private static int describeRepresentation(DataType type, Vector column, int rowIndex) {
    if (column.isNull(rowIndex)) {
      return -1;
    }
    if (column instanceof DoubleVector doubles) {
      return Double.doubleToRawLongBits(doubles.values()[rowIndex]) == Long.MIN_VALUE ? 1 : 0;
    }
    return type.scale() == DataType.UNSPECIFIED
            && column instanceof ObjectVector objects
            && objects.values()[rowIndex] instanceof BigDecimal number
        ? Math.max(0, number.scale())
        : 0;
  }
}
