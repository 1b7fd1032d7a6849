package dev.cohash.engine.join;

import static dev.cohash.engine.column.Chunks.NO_ROW;

import com.google.common.base.Suppliers;
import dev.cohash.common.plan.JoinKey;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.LongVector;
import dev.cohash.common.vector.Vector;
import dev.cohash.engine.column.ColumnSource;
import dev.cohash.engine.column.GatherSource;
import dev.cohash.engine.column.NarrowColumn;
import dev.cohash.engine.column.RowSelection;
import dev.cohash.engine.dimension.JoinIndex;
import dev.cohash.engine.dimension.KeyIndex;
import dev.cohash.engine.dimension.TableColumn;
import dev.cohash.engine.kernel.Kernels;
import dev.cohash.engine.operator.Layouts;
import dev.cohash.engine.operator.PartitionCursor;
import dev.cohash.engine.scan.BucketCursor;
import dev.cohash.storage.key.KeyLookup;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs a {@link DimensionJoin} on one thread. It finds the ordinal of each key in the table's
 * cached index, or, while there is none and the probes are few, in the stored table. If the cache
 * has no room for the index, it probes a {@link JoinTable}.
 */
public final class DimensionLookup implements RowLookup, GatherSource {
  /** A search for one key decodes a block, which costs about as much as indexing its rows. */
  private static final int INDEXED_ROWS_PER_SEARCH = 1024;

  /** The same if a key column has no long encoding. */
  private static final int INDEXED_TEXTS_PER_SEARCH = 128;

  /**
   * A chunk reads the bounds of all blocks, which costs about as much as searching this many keys.
   */
  private static final int SEARCHES_PER_CHUNK = 16;

  private final DimensionJoin join;
  private final List<DataType> keyTypes;
  private final int[] keyColumnIndexes;
  private final int rowsPerSearch;
  private final Supplier<JoinIndex> joinIndex;
  private final DimensionColumns columns;
  private final Supplier<IndexLookup> pipelineLookup;

  /** The rows to which the current matches refer. */
  private ColumnSource output;

  public DimensionLookup(DimensionJoin join) {
    this.join = join;
    PlanNode.Join plan = join.plan;
    keyTypes = join.keys.stream().map(key -> key.left().type()).toList();
    keyColumnIndexes =
        Layouts.getColumnIndexes(
            join.keys.stream().map(JoinKey::left).toList(), plan.left().getOutputs());
    rowsPerSearch =
        keyTypes.stream().allMatch(DataType::hasLongEncoding)
            ? INDEXED_ROWS_PER_SEARCH
            : INDEXED_TEXTS_PER_SEARCH;
    joinIndex = Suppliers.memoize(join::createJoinIndex);
    columns = new DimensionColumns(join);
    pipelineLookup = Suppliers.memoize(this::openPipelineLookup);
    output = columns;
  }

  @Override
  public void selectMatches(
      ColumnSource left, int rowCount, RowSelection leftRows, int[] rightRows) {
    if (!(output instanceof HashLookup)) {
      long searchCost = join.addProbes(rowCount + SEARCHES_PER_CHUNK) * rowsPerSearch;
      boolean searches = join.allowsSearch() && searchCost <= join.table.getOrdinalCount();
      KeyIndex index = join.findIndex(!searches);
      if (index != null || searches) {
        ColumnSource keys = left.selectColumns(keyColumnIndexes);
        boolean matchesAllRows =
            index != null
                ? joinIndex.get().findOrdinals(index, keys, rowCount, rightRows)
                : searchOrdinals(keys, rowCount, rightRows);
        selectOrdinals(matchesAllRows, rowCount, leftRows, rightRows);
        return;
      }
      output = new HashLookup(join.plan, join.rightInput.joinTable().get());
    }
    ((HashLookup) output).selectMatches(left, rowCount, leftRows, rightRows);
  }

  @Override
  public Vector getColumn(int columnIndex) {
    return output.getColumn(columnIndex);
  }

  @Override
  public @Nullable NarrowColumn findNarrowColumn(int columnIndex, int rowCount) {
    return output instanceof GatherSource source
        ? source.findNarrowColumn(columnIndex, rowCount)
        : null;
  }

  @Override
  public @Nullable Vector gatherRows(int columnIndex, int[] rows, int rowCount) {
    return output instanceof GatherSource source
        ? source.gatherRows(columnIndex, rows, rowCount)
        : null;
  }

  @Override
  public long @Nullable [] findSparseKeys() {
    KeyIndex index = output instanceof DimensionColumns ? join.findIndex(false) : null;
    return index == null ? null : index.findSparseKeys();
  }

  @Override
  public boolean encodesTextKeys() {
    return output instanceof DimensionColumns;
  }

  /** Selects the rows whose ordinal the right input accepts. */
  private void selectOrdinals(
      boolean matchesAllRows, int rowCount, RowSelection leftRows, int[] ordinals) {
    EvaluatedRows evaluated = join.needsEvaluation() ? join.findEvaluatedRows() : null;
    output = columns;
    if (evaluated == null && join.needsEvaluation()) {
      long[] values = new long[rowCount];
      boolean[] nulls = new boolean[rowCount];
      Kernels.getCurrent().widenInts(ordinals, 0, rowCount, values);
      var _ = Kernels.getCurrent().flagInts(ordinals, NO_ROW, NO_ROW, rowCount, nulls);
      LongVector column = new LongVector(values, nulls);
      pipelineLookup.get().selectMatches(_ -> column, rowCount, leftRows, ordinals);
      output = pipelineLookup.get();
    } else if (evaluated != null && !evaluated.acceptsAllRows()) {
      evaluated.selectRows(ordinals, !matchesAllRows, rowCount, leftRows);
    } else if (matchesAllRows) {
      leftRows.selectAll(rowCount);
    } else {
      leftRows.selectMatches(ordinals, rowCount);
    }
  }

  /** Like {@link KeyIndex#findOrdinals}. */
  private boolean searchOrdinals(ColumnSource keys, int rowCount, int[] ordinals) {
    List<Integer> primaryKey = join.keyColumns.stream().map(TableColumn::columnIndex).toList();
    KeyLookup.Matches matches =
        new KeyLookup(keys.toBatch(keyTypes, rowCount))
            .findRows(join.table, primaryKey, Integer.MAX_VALUE);
    Arrays.fill(ordinals, 0, rowCount, NO_ROW);
    for (int index = 0; index < matches.ordinals().length; index++) {
      ordinals[matches.keyRowIndexes()[index]] = matches.ordinals()[index];
    }
    return false;
  }

  private IndexLookup openPipelineLookup() {
    IndexLookup lookup =
        new IndexLookup(
            0,
            join.rightInput.pipeline().get(),
            join.plan,
            new BucketCursor(new PartitionCursor()),
            join.limits);
    lookup.openLookup();
    return lookup;
  }
}
