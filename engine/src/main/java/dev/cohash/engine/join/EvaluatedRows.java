package dev.cohash.engine.join;

import static dev.cohash.engine.column.Chunks.CHUNK_SIZE;
import static dev.cohash.engine.column.Chunks.NO_ROW;

import com.google.common.base.Suppliers;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.common.vector.LongVector;
import dev.cohash.common.vector.Vector;
import dev.cohash.engine.column.Chunks;
import dev.cohash.engine.column.ExecutionLimits;
import dev.cohash.engine.column.GatherBuffer;
import dev.cohash.engine.column.LongValues;
import dev.cohash.engine.column.NarrowColumn;
import dev.cohash.engine.column.RowAppender;
import dev.cohash.engine.column.RowSelection;
import dev.cohash.engine.dimension.TableColumn;
import dev.cohash.engine.kernel.Kernels;
import dev.cohash.engine.operator.Layouts;
import dev.cohash.storage.table.ColumnReader;
import dev.cohash.storage.table.TableSnapshot;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The result of the right input of a {@link DimensionJoin}, by ordinal: which rows its filters
 * accept, and its computed columns. Immutable.
 */
final class EvaluatedRows {
  private final TableSnapshot table;
  private final ExecutionLimits limits;
  private final List<Integer> computedOutputs;
  private final Batch computedColumns;
  private final List<Supplier<Optional<NarrowColumn>>> narrowColumns;

  /** The bit after those of the ordinals stands for {@code NO_ROW}. */
  private final int[] acceptedBits;

  private final boolean acceptsAllRows;
  private int[] ordinalsByRow = {};

  /** Indexed by the ordinal plus one. */
  private final Supplier<int[]> rowsByOrdinal = Suppliers.memoize(this::invertOrdinals);

  EvaluatedRows(DimensionJoin join) {
    table = join.table;
    limits = join.limits;
    List<DataType> types = Layouts.getTypes(join.plan.right().getOutputs());
    computedOutputs =
        IntStream.range(0, types.size())
            .filter(output -> join.findStoredColumn(output) == null)
            .boxed()
            .toList();
    RowAppender appender =
        new RowAppender(computedOutputs.stream().map(types::get).toList(), limits);
    acceptsAllRows = appendRows(join.rightInput.pipeline().get(), appender);
    computedColumns = appender.getBatch();
    acceptedBits = limits.growArray(new int[0], table.getOrdinalCount() / Integer.SIZE + 1L);
    for (int row = 0; !acceptsAllRows && row < computedColumns.rowCount(); row++) {
      acceptedBits[ordinalsByRow[row] / Integer.SIZE] |= 1 << ordinalsByRow[row];
    }
    narrowColumns =
        computedColumns.columns().stream()
            .<Supplier<Optional<NarrowColumn>>>map(
                column -> Suppliers.memoize(() -> Optional.ofNullable(narrowColumn(column))))
            .toList();
  }

  boolean acceptsAllRows() {
    return acceptsAllRows;
  }

  /** Selects the rows whose ordinal is accepted, and moves those ordinals to the front. */
  void selectRows(int[] ordinals, boolean mayLackRows, int rowCount, RowSelection rows) {
    int absentBit = table.getOrdinalCount();
    for (int row = 0; mayLackRows && row < rowCount; row++) {
      ordinals[row] = Math.min(ordinals[row] & Integer.MAX_VALUE, absentBit);
    }
    rows.setFlags(
        rowCount,
        Kernels.getCurrent()
            .flagSetBits(
                acceptedBits, ordinals, rowCount, rows.getFlagBuffer(), rows.getPositionBuffer()));
  }

  @Nullable NarrowColumn findNarrowColumn(int outputIndex) {
    return narrowColumns.get(computedOutputs.indexOf(outputIndex)).get().orElse(null);
  }

  /** Returns a computed column at {@code ordinals}, of which one at least is accepted. */
  Vector gatherRows(int outputIndex, int[] ordinals, int rowCount, GatherBuffer buffer) {
    int[] rows = new int[rowCount];
    Chunks.addToInts(ordinals, 1, rowCount, rows);
    Chunks.gatherInts(rowsByOrdinal.get(), rows, rowCount, rows);
    return buffer.gatherAnyRows(
        computedColumns.columns().get(computedOutputs.indexOf(outputIndex)), rows, rowCount);
  }

  /** Returns the bounds of a long-encoded column in the accepted rows. */
  Kernels.Bounds computeBounds(TableColumn column) {
    ColumnReader reader = column.createReader();
    long min = Long.MAX_VALUE;
    long max = Long.MIN_VALUE;
    for (int start = 0; start < computedColumns.rowCount(); start += CHUNK_SIZE) {
      int count = Math.min(CHUNK_SIZE, computedColumns.rowCount() - start);
      int[] ordinals = Arrays.copyOfRange(ordinalsByRow, start, start + count);
      LongVector values =
          LongValues.tightenBounds((LongVector) reader.gatherRows(table, ordinals, count), count);
      min = Math.min(min, values.min());
      max = Math.max(max, values.max());
    }
    return new Kernels.Bounds(min, max);
  }

  /** Runs {@code pipeline} on all rows, and returns whether it has rejected no live one. */
  private boolean appendRows(SeekablePipeline pipeline, RowAppender appender) {
    int[] outputIndexes = computedOutputs.stream().mapToInt(Integer::intValue).toArray();
    int[] ordinals = new int[CHUNK_SIZE];
    boolean hasRejectedRows = false;
    pipeline.output().openCursor();
    for (int start = 0; start < table.getOrdinalCount(); start += CHUNK_SIZE) {
      limits.checkCancellation();
      int count = Math.min(CHUNK_SIZE, table.getOrdinalCount() - start);
      pipeline.scan().seekRange(start, count);
      int acceptedCount = pipeline.output().nextChunk();
      hasRejectedRows |= acceptedCount < pipeline.scan().getLiveRowCount();
      if (acceptedCount == count) {
        Chunks.fillSequence(start, count, ordinals);
      } else if (acceptedCount > 0) {
        Chunks.addToInts(pipeline.scan().getRetainedPositions(), start, acceptedCount, ordinals);
      }
      if (acceptedCount > 0) {
        int firstRow = appender.getRowCount();
        ordinalsByRow = limits.growArray(ordinalsByRow, (long) firstRow + acceptedCount);
        System.arraycopy(ordinals, 0, ordinalsByRow, firstRow, acceptedCount);
        appender.appendRows(pipeline.output().selectColumns(outputIndexes), acceptedCount);
      }
    }
    return !hasRejectedRows;
  }

  private @Nullable NarrowColumn narrowColumn(Vector column) {
    return NarrowColumn.narrowColumn(
        column, computedColumns.rowCount(), ordinalsByRow, table.getOrdinalCount(), limits);
  }

  private int[] invertOrdinals() {
    int[] rows = limits.growArray(new int[0], table.getOrdinalCount() + 1L);
    rows[0] = NO_ROW;
    for (int row = 0; row < computedColumns.rowCount(); row++) {
      rows[ordinalsByRow[row] + 1] = row;
    }
    return rows;
  }
}
