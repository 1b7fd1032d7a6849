package dev.cohash.engine.aggregate;

import static dev.cohash.engine.column.Chunks.CHUNK_SIZE;

import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.vector.LongVector;
import dev.cohash.common.vector.Vector;
import dev.cohash.engine.column.ColumnSource;
import dev.cohash.engine.column.GatheredColumns;
import dev.cohash.engine.column.Offsets;
import dev.cohash.engine.column.RowSelection;
import dev.cohash.engine.expression.ExpressionCompiler;
import dev.cohash.engine.expression.Projection;
import dev.cohash.engine.operator.Layouts;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Selects the rows of a chunk in which the argument of a value set is not NULL. The filters of all
 * sets share their subexpressions, and a value is computed only for the rows that pass.
 */
final class ValueSelector {
  /** {@code values} has one column, and is valid until the next selection. */
  record Selection(GroupedRows rows, ColumnSource values) {}

  private final List<ValueSetPlan.ValueSet> sets;
  private final Projection filters;
  private final List<Projection> values;
  private final List<GatheredColumns> nonNullValues;
  private final GatheredColumns filteredInput;
  private final RowSelection filteredRows = new RowSelection();
  private final RowSelection nonNullRows = new RowSelection();
  private final int[] selectedGroups = new int[CHUNK_SIZE];
  private ColumnSource input;
  private GroupedRows chunk = new GroupedRows(selectedGroups, 0, 0, false);

  ValueSelector(List<ValueSetPlan.ValueSet> sets, List<Variable> layout) {
    this.sets = sets;
    filters =
        ExpressionCompiler.compileProjection(
            sets.stream()
                .map(set -> Objects.<Expression>requireNonNullElse(set.findFilter(), Literal.TRUE))
                .toList(),
            layout);
    values =
        sets.stream()
            .map(set -> ExpressionCompiler.compileProjection(List.of(set.getValue()), layout))
            .toList();
    nonNullValues =
        sets.stream().map(set -> new GatheredColumns(List.of(set.argument().type()))).toList();
    filteredInput = new GatheredColumns(Layouts.getTypes(layout));
    input = filteredInput;
  }

  void bindRows(ColumnSource source, GroupedRows rows) {
    input = source;
    chunk = rows;
    filters.bindRows(source, rows.rowCount());
  }

  Selection selectRows(int setIndex) {
    GroupedRows rows = chunk;
    ColumnSource source = input;
    if (sets.get(setIndex).findFilter() != null && !applyFilter(setIndex)) {
      rows = retainRows(rows, filteredRows);
      if (rows.rowCount() == 0) {
        return new Selection(rows, source);
      }
      filteredInput.bindSelection(input, filteredRows);
      source = filteredInput;
    }
    Projection projection = values.get(setIndex);
    projection.bindRows(source, rows.rowCount());
    ColumnSource column = new ProjectedColumn(projection, 0);
    boolean[] nulls = column.findOffsets(0) == null ? column.getColumn(0).nulls() : null;
    if (nulls == null) {
      return new Selection(rows, column);
    }
    nonNullRows.setFlags(
        rows.rowCount(), invertFlags(nulls, rows.rowCount(), nonNullRows.getFlagBuffer()));
    nonNullValues.get(setIndex).bindSelection(column, nonNullRows);
    return new Selection(retainRows(rows, nonNullRows), nonNullValues.get(setIndex));
  }

  /** Sets {@link #filteredRows}, and returns whether all rows pass. */
  private boolean applyFilter(int setIndex) {
    Offsets flags = filters.findOffsets(setIndex);
    if (flags == null) {
      filteredRows.selectRange(
          (LongVector) filters.evaluateColumn(setIndex), 1, 1, chunk.rowCount());
    } else {
      filteredRows.selectEqual(flags.values(), (int) (1 - flags.min()), chunk.rowCount());
    }
    return filteredRows.isWhole();
  }

  private GroupedRows retainRows(GroupedRows rows, RowSelection selection) {
    if (selection.getRowCount() > 0) {
      selection.compactInts(rows.getGroups(), selectedGroups);
    }
    return new GroupedRows(
        () -> selectedGroups, selection.getRowCount(), rows.groupCount(), false, rows.sums());
  }

  private static int invertFlags(boolean[] flags, int rowCount, boolean[] output) {
    int setCount = 0;
    for (int row = 0; row < rowCount; row++) {
      output[row] = flags[row] ^ true;
      setCount += flags[row] ? 0 : 1;
    }
    return setCount;
  }

  /** One expression of a projection, as the only column. */
  record ProjectedColumn(Projection projection, int expressionIndex) implements ColumnSource {
    @Override
    public Vector getColumn(int columnIndex) {
      return projection.evaluateColumn(expressionIndex);
    }

    @Override
    public @Nullable Offsets findOffsets(int columnIndex) {
      return projection.findOffsets(expressionIndex);
    }
  }
}
