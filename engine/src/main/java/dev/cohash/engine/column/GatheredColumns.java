package dev.cohash.engine.column;

import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.LongVector;
import dev.cohash.common.vector.Vector;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Chosen rows of another {@link ColumnSource}. A column is copied when it is first requested. */
public final class GatheredColumns implements ColumnSource {
  private enum Mode {
    RANGE,
    ROWS,
    OPTIONAL_ROWS,
    SPARSE_ROWS,
    NULLS
  }

  private final List<DataType> types;
  private final GatherBuffer[] buffers;
  private final @Nullable Vector[] columns;
  private final @Nullable Offsets[] offsets;
  private ColumnSource source = this;
  private Mode mode = Mode.NULLS;
  private int[] rows = {};
  private @Nullable RowSelection selection;
  private int[] targetRows = {};
  private int[] optionalRows = {};
  private boolean hasSparseRows;
  private boolean hasOptionalRows;
  private int valueCount;
  private int start;
  private int rowCount;

  public GatheredColumns(List<DataType> types) {
    this.types = types;
    buffers = new GatherBuffer[types.size()];
    Arrays.setAll(buffers, _ -> new GatherBuffer());
    columns = new Vector[types.size()];
    offsets = new Offsets[types.size()];
  }

  /** Exposes rows {@code [start, start + rowCount)} of {@code source}. */
  public void bindRange(ColumnSource source, int start, int rowCount) {
    bindSource(Mode.RANGE, source, rowCount);
    this.start = start;
  }

  /** Exposes the given rows of {@code source}. The caller keeps {@code rows} unchanged. */
  public void bindRows(ColumnSource source, int[] rows, int rowCount) {
    bindSource(Mode.ROWS, source, rowCount);
    this.rows = rows;
  }

  /** Like {@link #bindRows}, for the selected rows of a chunk, which may be compacted by flags. */
  public void bindSelection(ColumnSource source, RowSelection selection) {
    bindRows(source, selection.getPositions(), selection.getRowCount());
    this.selection = selection;
  }

  /** Like {@link #bindRows}, but {@link Chunks#NO_ROW} yields NULL. */
  public void bindOptionalRows(ColumnSource source, int[] rows, int rowCount) {
    int unmatchedCount = 0;
    for (int row = 0; row < rowCount; row++) {
      unmatchedCount += rows[row] >>> 31;
    }
    Mode partialMode = unmatchedCount == 0 ? Mode.ROWS : Mode.OPTIONAL_ROWS;
    bindSource(unmatchedCount == rowCount ? Mode.NULLS : partialMode, source, rowCount);
    this.rows = rows;
  }

  /**
   * Exposes NULLs, except that row {@code targetRows[i]} is row {@code rows[i]} of {@code source}.
   */
  public void bindSparseRows(
      ColumnSource source, int[] targetRows, int[] rows, int valueCount, int rowCount) {
    bindSource(valueCount == 0 ? Mode.NULLS : Mode.SPARSE_ROWS, source, rowCount);
    this.targetRows = targetRows;
    this.rows = rows;
    this.valueCount = valueCount;
    hasSparseRows = true;
    hasOptionalRows = false;
  }

  /**
   * Returns the source row or {@link Chunks#NO_ROW} for each row, after binding optional or sparse
   * rows.
   */
  public int[] getOptionalRows() {
    if (!hasSparseRows) {
      return rows;
    }
    if (!hasOptionalRows) {
      optionalRows = optionalRows.length == 0 ? new int[Chunks.CHUNK_SIZE] : optionalRows;
      Chunks.scatterMatches(targetRows, rows, valueCount, rowCount, optionalRows);
      hasOptionalRows = true;
    }
    return optionalRows;
  }

  @Override
  public @Nullable Offsets findOffsets(int columnIndex) {
    if (mode == Mode.ROWS
        && offsets[columnIndex] == null
        && columns[columnIndex] == null
        && types.get(columnIndex).hasLongEncoding()) {
      offsets[columnIndex] = gatherOffsets(columnIndex);
    }
    return offsets[columnIndex];
  }

  /** Not cached: a consumer of codes requests them once. */
  @Override
  public @Nullable Codes findCodes(int columnIndex) {
    Codes codes = mode == Mode.ROWS ? source.findCodes(columnIndex) : null;
    return codes == null ? null : buffers[columnIndex].gatherCodes(codes, rows, rowCount);
  }

  @Override
  public Vector getColumn(int columnIndex) {
    Vector column = columns[columnIndex];
    if (column == null) {
      GatherBuffer buffer = buffers[columnIndex];
      column =
          switch (mode) {
            case RANGE -> buffer.copyRange(source.getColumn(columnIndex), start, rowCount);
            case ROWS -> gatherColumn(columnIndex, buffer);
            case SPARSE_ROWS, OPTIONAL_ROWS -> gatherOptionalRows(columnIndex, buffer);
            case NULLS -> Chunks.getNullChunk(types.get(columnIndex));
          };
      columns[columnIndex] = column;
    }
    return column;
  }

  private @Nullable Offsets gatherOffsets(int columnIndex) {
    Offsets sourceOffsets = source.findOffsets(columnIndex);
    if (sourceOffsets != null) {
      return buffers[columnIndex].gatherOffsets(sourceOffsets, rows, rowCount);
    }
    NarrowColumn narrow = findNarrowColumn(columnIndex);
    return narrow == null || narrow.hasNulls()
        ? null
        : buffers[columnIndex].gatherOffsets(narrow, rows, rowCount);
  }

  private Vector gatherColumn(int columnIndex, GatherBuffer buffer) {
    Offsets gathered = findOffsets(columnIndex);
    if (gathered != null) {
      return buffer.widenOffsets(gathered, rowCount);
    }
    Vector values = gatherFromSource(columnIndex, buffer);
    if (values != null) {
      return values;
    }
    Vector column = source.getColumn(columnIndex);
    return selection != null
        ? buffer.compactRows(column, selection)
        : buffer.gatherRows(column, rows, rowCount);
  }

  /** Returns null unless the source is a {@link GatherSource} that reads the rows itself. */
  private @Nullable Vector gatherFromSource(int columnIndex, GatherBuffer buffer) {
    if (!(source instanceof GatherSource gatherSource)) {
      return null;
    }
    NarrowColumn narrow = findNarrowColumn(columnIndex);
    return narrow != null
        ? buffer.gatherRows(narrow, getOptionalRows(), mode != Mode.ROWS, rowCount)
        : gatherSource.gatherRows(columnIndex, getOptionalRows(), rowCount);
  }

  private @Nullable NarrowColumn findNarrowColumn(int columnIndex) {
    return source instanceof GatherSource narrowSource
        ? narrowSource.findNarrowColumn(columnIndex, rowCount)
        : null;
  }

  private Vector gatherOptionalRows(int columnIndex, GatherBuffer buffer) {
    Vector values = gatherFromSource(columnIndex, buffer);
    if (values != null) {
      return values;
    }
    Vector column = source.getColumn(columnIndex);
    if (mode == Mode.SPARSE_ROWS && column instanceof LongVector longs) {
      return buffer.scatterRows(longs, rows, targetRows, valueCount, rowCount);
    }
    return buffer.gatherOptionalRows(column, getOptionalRows(), rowCount);
  }

  private void bindSource(Mode mode, ColumnSource source, int rowCount) {
    this.mode = mode;
    hasSparseRows = false;
    selection = null;
    this.source = source;
    this.rowCount = rowCount;
    Arrays.fill(columns, null);
    Arrays.fill(offsets, null);
  }
}
