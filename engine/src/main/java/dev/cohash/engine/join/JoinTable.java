package dev.cohash.engine.join;

import static dev.cohash.engine.column.Chunks.CHUNK_SIZE;

import com.google.common.base.Suppliers;
import dev.cohash.common.plan.JoinKey;
import dev.cohash.common.plan.JoinType;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.vector.Batch;
import dev.cohash.common.vector.LongVector;
import dev.cohash.engine.column.Chunks;
import dev.cohash.engine.column.ColumnSource;
import dev.cohash.engine.column.ExecutionLimits;
import dev.cohash.engine.column.NarrowColumn;
import dev.cohash.engine.column.RowAppender;
import dev.cohash.engine.column.RowSelection;
import dev.cohash.engine.group.GroupRuns;
import dev.cohash.engine.group.GroupTable;
import dev.cohash.engine.kernel.Kernels;
import dev.cohash.engine.operator.Layouts;
import dev.cohash.engine.operator.Operator;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The right input of a hash join, indexed by its keys. Once built, any thread may read it. */
public final class JoinTable {
  /** Shorter columns fit the cache as they are. */
  private static final int MIN_NARROWED_ROW_COUNT = 1 << 14;

  private final RangeIndex rangeIndex;
  private final ExecutionLimits limits;
  private final int[] keyColumnIndexes;
  private final boolean hasIntegerKey;
  private final GroupTable keys;
  private final RowAppender appender;
  private final boolean needsRows;

  private final Kernels.Bounds[] keyBounds;
  private long buildCount;
  private Batch rows;
  private boolean isUnique;
  private boolean hasRangeIndex;

  /** Whether the rows of each group are adjacent, so that a position is a row. */
  private boolean areRowsGrouped;

  private List<Supplier<Optional<NarrowColumn>>> narrowColumns = List.of();
  private Supplier<Optional<DenseKeyIndex>> denseIndex = Optional::empty;

  /** While this is not null, it describes all keys, and {@link #keys} is empty. */
  private Kernels.@Nullable Bounds consecutiveKeys;

  /** If keys repeat, group {@code g} has the rows at positions {@code groupStarts[g, g + 1)}. */
  private int[] groupStarts = {};

  private int[] rowsByPosition = {};
  private int[] groupsByRow = {};

  public JoinTable(PlanNode.Join join, ExecutionLimits limits) {
    rangeIndex = new RangeIndex(join, limits);
    this.limits = limits;
    List<Variable> layout = join.right().getOutputs();
    List<Variable> keyVariables = join.keys().stream().map(JoinKey::right).toList();
    keyColumnIndexes = Layouts.getColumnIndexes(keyVariables, layout);
    hasIntegerKey = keyVariables.size() == 1 && keyVariables.getFirst().type().kind().isInteger();
    needsRows = !testsExistenceOnly(join);
    keyBounds = new Kernels.Bounds[keyVariables.size()];
    keys = GroupTable.createLookupTable(Layouts.getTypes(keyVariables), needsRows, limits);
    appender = new RowAppender(needsRows ? Layouts.getTypes(layout) : List.of(), limits);
    rows = appender.getBatch();
  }

  /** Returns whether {@code join} depends only on the set of right keys. */
  public static boolean testsExistenceOnly(PlanNode.Join join) {
    return (join.type() == JoinType.SEMI || join.type() == JoinType.ANTI)
        && !JoinCondition.isPresent(join);
  }

  /** Replaces the content with the rows of {@code input}. */
  public void buildTable(Operator input) {
    buildTable(input, null);
  }

  /** The same; {@code inputRows}, if not null, holds those rows already, so they are not copied. */
  public void buildTable(Operator input, @Nullable Batch inputRows) {
    int builtRowCount = 0;
    buildCount++;
    Arrays.fill(keyBounds, new Kernels.Bounds(Long.MAX_VALUE, Long.MIN_VALUE));
    keys.clearGroups();
    appender.clearRows();
    isUnique = true;
    consecutiveKeys = null;
    ColumnSource keyColumns = input.selectColumns(keyColumnIndexes);
    input.openCursor();
    for (int rowCount = input.nextChunk(); rowCount > 0; rowCount = input.nextChunk()) {
      if (!hasIntegerKey
          || keys.getGroupCount() > 0
          || !extendConsecutiveKeys((LongVector) keyColumns.getColumn(0), rowCount)) {
        insertConsecutiveKeys();
        GroupRuns groups = keys.insertKeys(keyColumns, rowCount);
        if (needsRows) {
          recordGroups(groups, builtRowCount, rowCount);
        }
      }
      extendKeyBounds(keyColumns, rowCount);
      if (inputRows == null) {
        appender.appendRows(input, rowCount);
      }
      builtRowCount += rowCount;
    }
    rows = inputRows == null ? appender.getBatch() : inputRows;
    keys.prepareLookups();
    if (!isUnique) {
      sortRowsByGroup();
    }
    hasRangeIndex =
        !isUnique && rangeIndex.buildIndex(rows, groupsByRow, keys.getGroupCount(), rowsByPosition);
  }

  /** Adds a dense index and narrow columns. For a table that is built once and probed for long. */
  public void enableNarrowColumns() {
    if (hasIntegerKey) {
      denseIndex = Suppliers.memoize(() -> DenseKeyIndex.createIndex(keys.getKeys(), limits));
    }
    if (rows.rowCount() >= MIN_NARROWED_ROW_COUNT) {
      narrowColumns =
          rows.columns().stream()
              .<Supplier<Optional<NarrowColumn>>>map(
                  column ->
                      Suppliers.memoize(
                          () ->
                              Optional.ofNullable(
                                  NarrowColumn.narrowColumn(
                                      column, rows.rowCount(), null, rows.rowCount(), limits))))
              .toList();
    }
  }

  /** Returns the index of the only key, which is made on first use. */
  Optional<DenseKeyIndex> findDenseIndex() {
    return denseIndex.get();
  }

  /** Returns the narrow copy of a column, which is made on first use. */
  Optional<NarrowColumn> findNarrowColumn(int columnIndex) {
    return narrowColumns.isEmpty() ? Optional.empty() : narrowColumns.get(columnIndex).get();
  }

  /** Returns whether a left row has at most one match, whose row index is then its group. */
  public boolean isUnique() {
    return isUnique;
  }

  /** Returns the range of the only key, if its values ascend by one from row to row. */
  Kernels.@Nullable Bounds getConsecutiveKeys() {
    return consecutiveKeys;
  }

  /** Returns bounds of the long encodings of a key. */
  public Kernels.Bounds getKeyBounds(int keyIndex) {
    return keyBounds[keyIndex];
  }

  /** Returns a number that changes whenever the content does. */
  long getBuildCount() {
    return buildCount;
  }

  boolean mayHaveNulls(int keyIndex) {
    return keys.mayHaveNulls(keyIndex);
  }

  boolean isEmpty() {
    return keys.getGroupCount() == 0 && consecutiveKeys == null;
  }

  public int getRowCount() {
    return rows.rowCount();
  }

  Batch getRows() {
    return rows;
  }

  @Nullable RangeIndex findRangeIndex() {
    return hasRangeIndex ? rangeIndex : null;
  }

  GroupTable.KeyFinder createFinder() {
    return keys.createFinder();
  }

  /** Returns the position of a group's first row; that of the next group is its end. */
  int getGroupStart(int group) {
    return isUnique ? group : groupStarts[group];
  }

  /**
   * Writes the range of positions of each left row, given the {@code groups} of {@code leftRows}.
   */
  void findPositions(RowSelection leftRows, int[] groups, int[] starts, int[] ends) {
    int rowCount = leftRows.getWholeRowCount();
    Chunks.scatterMatches(
        leftRows.getPositions(), groups, leftRows.getRowCount(), rowCount, starts);
    for (int row = 0; row < rowCount; row++) {
      int group = starts[row];
      starts[row] = getGroupStart(Math.max(group, 0));
      ends[row] = getGroupStart(group + 1);
    }
  }

  /** Replaces positions by the rows at them. */
  void findRows(int[] positions, int count) {
    if (!isUnique && (hasRangeIndex || !areRowsGrouped)) {
      Chunks.gatherInts(rowsByPosition, positions, count, positions);
    }
  }

  private void extendKeyBounds(ColumnSource keyColumns, int rowCount) {
    for (int index = 0; index < keyBounds.length; index++) {
      Kernels.Bounds added =
          keyColumns.getColumn(index) instanceof LongVector longs
              ? Kernels.getCurrent().computeBounds(longs.values(), rowCount)
              : new Kernels.Bounds(Long.MIN_VALUE, Long.MAX_VALUE);
      keyBounds[index] =
          new Kernels.Bounds(
              Math.min(keyBounds[index].min(), added.min()),
              Math.max(keyBounds[index].max(), added.max()));
    }
  }

  private boolean extendConsecutiveKeys(LongVector column, int rowCount) {
    long[] values = column.values();
    long min = consecutiveKeys == null ? values[0] : consecutiveKeys.min();
    long first = consecutiveKeys == null ? min : consecutiveKeys.max() + 1;
    if (column.nulls() != null || values[rowCount - 1] < min) {
      return false;
    }
    for (int row = 0; row < rowCount; row++) {
      if (values[row] != first + row) {
        return false;
      }
    }
    consecutiveKeys = new Kernels.Bounds(min, values[rowCount - 1]);
    return true;
  }

  private void insertConsecutiveKeys() {
    Kernels.Bounds range = consecutiveKeys;
    consecutiveKeys = null;
    for (long offset = 0;
        range != null && offset <= range.max() - range.min();
        offset += CHUNK_SIZE) {
      long first = range.min() + offset;
      long[] values = new long[(int) Math.min(CHUNK_SIZE, range.max() - first + 1)];
      Arrays.setAll(values, row -> first + row);
      keys.insertKeys(_ -> new LongVector(values, null), values.length);
    }
  }

  /** From the first duplicate key on, keeps the group of each row. */
  private void recordGroups(GroupRuns groups, int offset, int rowCount) {
    if (isUnique && keys.getGroupCount() == offset + rowCount) {
      return;
    }
    groupsByRow = limits.growArray(groupsByRow, (long) offset + rowCount);
    for (int row = 0; isUnique && row < offset; row++) {
      groupsByRow[row] = row;
    }
    isUnique = false;
    System.arraycopy(groups.getRowGroups(), 0, groupsByRow, offset, rowCount);
  }

  /** A counting sort. Unlike following a chain per key, reading its result misses no cache. */
  private void sortRowsByGroup() {
    int groupCount = keys.getGroupCount();
    int rowCount = rows.rowCount();
    groupStarts = limits.growArray(groupStarts, groupCount + 1L);
    rowsByPosition = limits.growArray(rowsByPosition, rowCount);
    int descents = 0;
    for (int row = 1; row < rowCount; row++) {
      descents |= groupsByRow[row] - groupsByRow[row - 1];
    }
    areRowsGrouped = descents >= 0;
    if (areRowsGrouped) {
      // Children are stored by parent. Counting them would make each row wait for the previous one.
      var _ = Kernels.getCurrent().selectRunStarts(groupsByRow, rowCount, rowsByPosition);
      System.arraycopy(rowsByPosition, 0, groupStarts, 0, groupCount);
      groupStarts[groupCount] = rowCount;
      return;
    }
    Arrays.fill(groupStarts, 0, groupCount + 1, 0);
    for (int row = 0; row < rowCount; row++) {
      groupStarts[groupsByRow[row]]++;
    }
    for (int group = 0; group < groupCount; group++) {
      groupStarts[group + 1] += groupStarts[group];
    }
    for (int row = rowCount - 1; row >= 0; row--) {
      rowsByPosition[--groupStarts[groupsByRow[row]]] = row;
    }
  }
}
