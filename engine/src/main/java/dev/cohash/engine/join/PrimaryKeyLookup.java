package dev.cohash.engine.join;

import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.common.vector.LongVector;
import dev.cohash.common.vector.Vector;
import dev.cohash.engine.column.ColumnSource;
import dev.cohash.engine.column.GatherSource;
import dev.cohash.engine.column.NarrowColumn;
import dev.cohash.engine.column.RowSelection;
import dev.cohash.engine.operator.Layouts;
import dev.cohash.storage.key.KeyLookup;
import dev.cohash.storage.table.TableSnapshot;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds the rows of a large replicated table by primary key. It searches the stored table, until
 * all threads together have probed so many rows that a {@link JoinTable} pays for itself. See
 * journal/key-index.md.
 */
public final class PrimaryKeyLookup implements RowLookup, GatherSource {
  /** A smaller table is hashed within milliseconds. */
  public static final int MIN_TABLE_ROW_COUNT = 1 << 18;

  /** A search for one key decodes a block, which costs about as much as hashing its rows. */
  private static final int HASHED_ROWS_PER_SEARCH = 1024;

  /** The same if a key column has no long encoding, and so must be interned. */
  private static final int INTERNED_ROWS_PER_SEARCH = 128;

  /**
   * A chunk reads the bounds of all blocks, which costs about as much as searching this many keys.
   */
  private static final int SEARCHES_PER_CHUNK = 16;

  /**
   * The table, and what all threads that probe it share.
   *
   * @param leftKey the left input's columns that match {@code primaryKey}
   */
  public record Target(
      TableSnapshot table,
      List<Integer> primaryKey,
      List<Variable> leftKey,
      Supplier<JoinTable> joinTable,
      AtomicLong probeCount) {}

  private final PlanNode.Join join;
  private final Target target;
  private final IndexLookup storedRows;
  private final List<DataType> keyTypes;
  private final int[] keyColumnIndexes;
  private final int rowsPerSearch;
  private RowLookup delegate;

  /** {@code storedRows} reads the right input at the ordinals in column 0. */
  public PrimaryKeyLookup(PlanNode.Join join, Target target, IndexLookup storedRows) {
    this.join = join;
    this.target = target;
    this.storedRows = storedRows;
    List<Variable> keys = target.leftKey();
    keyTypes = Layouts.getTypes(keys);
    keyColumnIndexes = Layouts.getColumnIndexes(keys, join.left().getOutputs());
    rowsPerSearch =
        keyTypes.stream().allMatch(DataType::hasLongEncoding)
            ? HASHED_ROWS_PER_SEARCH
            : INTERNED_ROWS_PER_SEARCH;
    delegate = storedRows;
  }

  @Override
  public void openLookup() {
    delegate.openLookup();
  }

  @Override
  public void selectMatches(
      ColumnSource left, int rowCount, RowSelection leftRows, int[] rightRows) {
    if (delegate instanceof IndexLookup) {
      if (target.probeCount().addAndGet(rowCount + SEARCHES_PER_CHUNK) * rowsPerSearch
          <= target.table().getOrdinalCount()) {
        LongVector ordinals = findOrdinals(left, rowCount);
        storedRows.selectMatches(_ -> ordinals, rowCount, leftRows, rightRows);
        return;
      }
      delegate = new HashLookup(join, target.joinTable().get());
    }
    delegate.selectMatches(left, rowCount, leftRows, rightRows);
  }

  @Override
  public Vector getColumn(int columnIndex) {
    return delegate.getColumn(columnIndex);
  }

  @Override
  public @Nullable NarrowColumn findNarrowColumn(int columnIndex, int rowCount) {
    return delegate instanceof GatherSource source
        ? source.findNarrowColumn(columnIndex, rowCount)
        : null;
  }

  private LongVector findOrdinals(ColumnSource left, int rowCount) {
    Batch keys =
        new Batch(
            keyTypes, Arrays.stream(keyColumnIndexes).mapToObj(left::getColumn).toList(), rowCount);
    KeyLookup.Matches matches =
        new KeyLookup(keys).findRows(target.table(), target.primaryKey(), Integer.MAX_VALUE);
    long[] ordinals = new long[rowCount];
    boolean[] nulls = new boolean[rowCount];
    Arrays.fill(nulls, true);
    for (int index = 0; index < matches.ordinals().length; index++) {
      ordinals[matches.keyRowIndexes()[index]] = matches.ordinals()[index];
      nulls[matches.keyRowIndexes()[index]] = false;
    }
    return new LongVector(ordinals, nulls);
  }
}
