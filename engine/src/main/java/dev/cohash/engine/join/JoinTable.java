package dev.cohash.engine.join;

import static dev.cohash.engine.column.Chunks.CHUNK_SIZE;
import static dev.cohash.engine.column.Chunks.NO_ROW;

import dev.cohash.common.expression.Variable;
import dev.cohash.common.plan.JoinKey;
import dev.cohash.common.plan.JoinType;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.vector.Batch;
import dev.cohash.common.vector.LongVector;
import dev.cohash.common.vector.Vector;
import dev.cohash.engine.column.ExecutionLimits;
import dev.cohash.engine.column.RowAppender;
import dev.cohash.engine.expression.ColumnSource;
import dev.cohash.engine.group.GroupTable;
import dev.cohash.engine.kernel.Kernels;
import dev.cohash.engine.operator.Layouts;
import dev.cohash.engine.operator.Operator;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The right input of a hash join, indexed by its keys. Once built, any thread may read it. */
public final class JoinTable {
  private final ExecutionLimits limits;
  private final int[] keyColumnIndexes;
  private final GroupTable keys;
  private final RowAppender appender;
  private final boolean needsRows;
  private final int[] chunkGroups = new int[CHUNK_SIZE];
  private Batch rows;
  private boolean isUnique;
  private Kernels.@Nullable Bounds consecutiveKeys;

  /** By group, its first row; by row, the next one of its group. Unused if keys are unique. */
  private int[] firstRows = {};

  private int[] nextRows = {};

  public JoinTable(PlanNode.Join join, ExecutionLimits limits) {
    this.limits = limits;
    List<Variable> layout = join.right().getOutputs();
    List<Variable> keyVariables = join.keys().stream().map(JoinKey::right).toList();
    keyColumnIndexes = Layouts.getColumnIndexes(keyVariables, layout);
    keys = new GroupTable(Layouts.getTypes(keyVariables), limits);
    needsRows = !testsExistenceOnly(join);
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
    keys.clearGroups();
    appender.clearRows();
    isUnique = true;
    consecutiveKeys = null;
    boolean isConsecutive = keyColumnIndexes.length == 1;
    ColumnSource keyColumns = keyIndex -> input.getColumn(keyColumnIndexes[keyIndex]);
    input.openCursor();
    for (int rowCount = input.nextChunk(); rowCount > 0; rowCount = input.nextChunk()) {
      isConsecutive = isConsecutive && extendConsecutiveKeys(keyColumns.getColumn(0), rowCount);
      keys.insertKeys(keyColumns, rowCount, chunkGroups);
      if (needsRows) {
        recordGroups(appender.getRowCount(), rowCount);
        appender.appendRows(input, rowCount);
      }
    }
    rows = appender.getBatch();
    if (!isUnique) {
      linkRows();
    }
  }

  /** Returns whether a left row has at most one match, whose row index is then its group. */
  public boolean isUnique() {
    return isUnique;
  }

  /** Returns the range of the only key, if its values ascend by one from row to row. */
  Kernels.@Nullable Bounds getConsecutiveKeys() {
    return consecutiveKeys;
  }

  boolean mayHaveNulls(int keyIndex) {
    return keys.mayHaveNulls(keyIndex);
  }

  boolean isEmpty() {
    return keys.getGroupCount() == 0;
  }

  Batch getRows() {
    return rows;
  }

  GroupTable.KeyFinder createFinder() {
    return keys.createFinder();
  }

  int getFirstRow(int group) {
    return isUnique || group == NO_ROW ? group : firstRows[group];
  }

  int getNextRow(int row) {
    return isUnique ? NO_ROW : nextRows[row];
  }

  private boolean extendConsecutiveKeys(Vector column, int rowCount) {
    Kernels.Bounds previous = consecutiveKeys;
    consecutiveKeys = null;
    if (!(column instanceof LongVector longs) || column.nulls() != null) {
      return false;
    }
    long[] values = longs.values();
    long first = previous == null ? values[0] : previous.max() + 1;
    for (int row = 0; row < rowCount; row++) {
      if (values[row] != first + row) {
        return false;
      }
    }
    long min = previous == null ? first : previous.min();
    if (min <= values[rowCount - 1]) {
      consecutiveKeys = new Kernels.Bounds(min, values[rowCount - 1]);
    }
    return consecutiveKeys != null;
  }

  /** From the first duplicate key on, keeps the group of each row in {@link #nextRows}. */
  private void recordGroups(int offset, int rowCount) {
    if (isUnique && keys.getGroupCount() == offset + rowCount) {
      return;
    }
    nextRows = limits.growArray(nextRows, (long) offset + rowCount);
    for (int row = 0; isUnique && row < offset; row++) {
      nextRows[row] = row;
    }
    isUnique = false;
    System.arraycopy(chunkGroups, 0, nextRows, offset, rowCount);
  }

  private void linkRows() {
    firstRows = limits.growArray(firstRows, keys.getGroupCount());
    Arrays.fill(firstRows, 0, keys.getGroupCount(), NO_ROW);
    for (int row = rows.rowCount() - 1; row >= 0; row--) {
      int group = nextRows[row];
      nextRows[row] = firstRows[group];
      firstRows[group] = row;
    }
  }
}
