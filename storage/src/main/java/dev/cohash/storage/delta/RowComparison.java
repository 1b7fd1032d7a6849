package dev.cohash.storage.delta;

import static dev.cohash.storage.table.TableSnapshot.BLOCK_ROW_COUNT;

import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.DoubleVector;
import dev.cohash.common.vector.LongVector;
import dev.cohash.common.vector.TextDictionary;
import dev.cohash.common.vector.TextVector;
import dev.cohash.common.vector.Vector;
import dev.cohash.storage.file.Bitmap;
import dev.cohash.storage.file.ByteOutput;
import dev.cohash.storage.file.IntArray;
import dev.cohash.storage.file.Scratch;
import dev.cohash.storage.segment.RunWriter;
import dev.cohash.storage.segment.Segment;
import dev.cohash.storage.segment.TableLayout;
import dev.cohash.storage.sort.RadixSorter;
import dev.cohash.storage.table.ColumnSources;
import dev.cohash.storage.table.DeletedRows;
import dev.cohash.storage.table.TableSnapshot;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;

/**
 * Compares upserted rows with the stored rows that they replace, and decides for each segment
 * whether to write its changed columns again or to move its changed rows. See
 * journal/column-patches.md.
 */
final class RowComparison {
  /** A moved row is written again by compaction, and its old copy has to be reclaimed. */
  private static final double MOVE_COST_FACTOR = 2;

  /** About the bytes that a patch has for each column of its table. */
  private static final int DIRECTORY_BYTES_PER_COLUMN = 24;

  /**
   * The new values of some columns of one segment, for the pairs {@code [firstPair, endPair)}.
   *
   * @param byteCount an estimate of its size
   */
  record Patch(
      RowComparison comparison,
      int segmentIndex,
      int firstPair,
      int endPair,
      Set<Integer> columnIndexes,
      long byteCount) {
    int getTableId() {
      return comparison.layout.tableId();
    }
  }

  private final TableLayout layout;
  private final TableSnapshot table;
  private final TableSnapshot upserts;

  /** By pair, in ascending order, the ordinal of the stored row. */
  private final IntArray ordinals;

  /** By pair, the index of the upserted row. */
  private final IntArray upsertIndexes;

  /**
   * Pairs each of {@code candidates} with the upserted row for which {@code matches} has its
   * ordinal. {@code layout} has the columns of both tables.
   */
  RowComparison(
      TableLayout layout,
      TableSnapshot table,
      TableSnapshot upserts,
      IntArray matches,
      Bitmap candidates,
      Scratch scratch) {
    this.layout = layout;
    this.table = table;
    this.upserts = upserts;
    ordinals = candidates.listBits(scratch);
    IntArray order = scratch.allocateInts(matches.getLength());
    try (Scratch sortScratch = scratch.openNested()) {
      MemorySegment keys = sortScratch.allocateBytes((long) matches.getLength() * Long.BYTES);
      for (int index = 0; index < matches.getLength(); index++) {
        int ordinal = matches.getValue(index);
        boolean isPaired = ordinal >= 0 && candidates.isSet(ordinal);
        keys.setAtIndex(ValueLayout.JAVA_LONG, index, isPaired ? ordinal : table.getOrdinalCount());
      }
      RadixSorter.sortIndexes(keys, null, order, sortScratch);
    }
    upsertIndexes = order.sliceRange(0, ordinals.getLength());
  }

  /**
   * Returns the patches that cost less than moving their rows, and adds the ordinals that stay
   * valid to {@code keptRows}.
   *
   * @param hashColumns those that determine a row's bucket
   * @param rowByteCount the mean size of a row with its descendants
   */
  List<Patch> choosePatches(List<Integer> hashColumns, double rowByteCount, Bitmap keptRows) {
    Set<Integer> fixedColumns = new HashSet<>(hashColumns);
    fixedColumns.addAll(layout.primaryKey());
    fixedColumns.addAll(layout.parentKey());
    fixedColumns.add(layout.sortColumn());
    Bitmap movedPairs = new Bitmap();
    List<Bitmap> changedPairsByColumn = new ArrayList<>();
    for (int columnIndex = 0; columnIndex < layout.types().size(); columnIndex++) {
      Bitmap changedPairs = compareColumn(columnIndex);
      changedPairsByColumn.add(changedPairs);
      if (fixedColumns.contains(columnIndex)) {
        changedPairs.forEachWord(movedPairs::setBits);
      }
    }
    changedPairsByColumn.replaceAll(pairs -> pairs.computeDifference(movedPairs));
    Bitmap changedPairs = Bitmap.createUnion(changedPairsByColumn.toArray(Bitmap[]::new));
    List<Patch> patches = new ArrayList<>();
    for (int first = 0, end = 0; first < ordinals.getLength(); first = end) {
      int segmentIndex = table.findSegment(ordinals.getValue(first));
      while (end < ordinals.getLength()
          && ordinals.getValue(end) < table.getSegmentStart(segmentIndex + 1)) {
        end++;
      }
      Patch patch = planPatch(segmentIndex, first, end, changedPairsByColumn);
      boolean isPatched =
          patch.byteCount <= MOVE_COST_FACTOR * rowByteCount * changedPairs.countBits(first, end);
      if (isPatched) {
        patches.add(patch);
      }
      for (int pair = first; pair < end; pair++) {
        if (!movedPairs.isSet(pair) && (isPatched || !changedPairs.isSet(pair))) {
          keptRows.setBit(ordinals.getValue(pair));
        }
      }
    }
    return patches;
  }

  /** Returns the indexes of the upserted rows that are paired with {@code storedRows}. */
  Bitmap findUpserts(Bitmap storedRows) {
    Bitmap indexes = new Bitmap();
    for (int pair = 0; pair < ordinals.getLength(); pair++) {
      if (storedRows.isSet(ordinals.getValue(pair))) {
        indexes.setBit(upsertIndexes.getValue(pair));
      }
    }
    return indexes;
  }

  /** Gathers the rows of the patch from its segment followed by the upserted rows. */
  void writePatch(Patch patch, Scratch scratch, ByteOutput output) {
    List<Segment> segments = new ArrayList<>(List.of(table.getSegment(patch.segmentIndex)));
    for (int index = 0; index < upserts.getSegmentCount(); index++) {
      segments.add(upserts.getSegment(index));
    }
    TableSnapshot source = new TableSnapshot(segments, DeletedRows.NONE, null);
    int rowCount = segments.getFirst().getRowCount();
    IntArray sourceRows = scratch.allocateInts(rowCount);
    sourceRows.fillWithIndexes();
    for (int pair = patch.firstPair; pair < patch.endPair; pair++) {
      sourceRows.setValue(
          ordinals.getValue(pair) - table.getSegmentStart(patch.segmentIndex),
          rowCount + upsertIndexes.getValue(pair));
    }
    RunWriter.writePatch(
        output,
        layout,
        rowCount,
        patch.columnIndexes,
        index -> ColumnSources.gatherColumn(source, index, layout.types().get(index), sourceRows));
  }

  private Patch planPatch(
      int segmentIndex, int firstPair, int endPair, List<Bitmap> changedPairsByColumn) {
    Segment segment = table.getSegment(segmentIndex);
    Set<Integer> columnIndexes = new TreeSet<>();
    long byteCount = (long) DIRECTORY_BYTES_PER_COLUMN * layout.types().size();
    for (int columnIndex = 0; columnIndex < changedPairsByColumn.size(); columnIndex++) {
      if (changedPairsByColumn.get(columnIndex).countBits(firstPair, endPair) > 0) {
        columnIndexes.add(columnIndex);
        // Each row of a column that was absent or constant now needs a code or a NULL flag.
        byteCount += Math.max(segment.getColumnByteCount(columnIndex), segment.getRowCount() / 4);
      }
    }
    return new Patch(this, segmentIndex, firstPair, endPair, columnIndexes, byteCount);
  }

  /** Returns the pairs whose values differ. An erased column is stored as NULL in any case. */
  private Bitmap compareColumn(int columnIndex) {
    Bitmap changedPairs = new Bitmap();
    if (layout.erasedColumns().contains(columnIndex)) {
      return changedPairs;
    }
    DataType type = layout.types().get(columnIndex);
    RunWriter.ColumnSource stored = ColumnSources.gatherColumn(table, columnIndex, type, ordinals);
    RunWriter.ColumnSource upserted =
        ColumnSources.gatherColumn(upserts, columnIndex, type, upsertIndexes);
    for (int start = 0, count; start < ordinals.getLength(); start += count) {
      count = Math.min(BLOCK_ROW_COUNT, ordinals.getLength() - start);
      count = upserted.getChunkRowCount(start, stored.getChunkRowCount(start, count));
      Vector oldValues = stored.readRows(start, count);
      Vector newValues = upserted.readRows(start, count);
      for (int index = 0; index < count; index++) {
        if (!areIdentical(type, oldValues, newValues, index)) {
          changedPairs.setBit(start + index);
        }
      }
    }
    return changedPairs;
  }

  /** Unlike SQL's equality, tells -0 from 0, 1.0 from 1.00, and padded text from unpadded. */
  private static boolean areIdentical(DataType type, Vector left, Vector right, int index) {
    if (left.isNull(index) || right.isNull(index)) {
      return left.isNull(index) == right.isNull(index);
    }
    if (left instanceof LongVector longs && right instanceof LongVector others) {
      return longs.values()[index] == others.values()[index];
    }
    if (left instanceof DoubleVector doubles && right instanceof DoubleVector others) {
      return Double.doubleToRawLongBits(doubles.values()[index])
          == Double.doubleToRawLongBits(others.values()[index]);
    }
    if (left instanceof TextVector text && right instanceof TextVector others) {
      TextDictionary dictionary = text.dictionary();
      TextDictionary otherDictionary = others.dictionary();
      int code = text.codes()[index];
      int otherCode = others.codes()[index];
      return Arrays.equals(
          dictionary.getBytes(),
          dictionary.getStart(code),
          dictionary.getEnd(code),
          otherDictionary.getBytes(),
          otherDictionary.getStart(otherCode),
          otherDictionary.getEnd(otherCode));
    }
    return Objects.equals(left.getValue(type, index), right.getValue(type, index));
  }
}
