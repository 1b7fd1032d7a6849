package dev.cohash.common.load;

import dev.cohash.common.catalog.Table;
import dev.cohash.common.vector.Batch;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One effect that the rows of a query have on a table.
 *
 * @param outputIndexes the outputs of the query that hold all columns of the table, or for a
 *     deletion its {@link dev.cohash.common.catalog.Table#listIdentityColumns}
 * @param conditionIndex a boolean output that is true in the rows with this effect; null for all
 *     rows
 */
public record RowChange(Kind kind, List<Integer> outputIndexes, @Nullable Integer conditionIndex) {
  public enum Kind {
    INSERT,
    /** Skips a row whose primary key is taken. */
    INSERT_IF_ABSENT,
    /** Replaces any row that has the same primary key. */
    UPSERT,
    DELETE;

    public static Kind fromConflictAction(ConflictAction action) {
      return switch (action) {
        case ERROR -> INSERT;
        case IGNORE -> INSERT_IF_ABSENT;
        case REPLACE -> UPSERT;
      };
    }

    public ConflictAction toConflictAction() {
      return switch (this) {
        case INSERT -> ConflictAction.ERROR;
        case INSERT_IF_ABSENT -> ConflictAction.IGNORE;
        case UPSERT -> ConflictAction.REPLACE;
        case DELETE -> throw new IllegalStateException("a deletion has no conflict action");
      };
    }
  }

  /** Returns the change of all rows whose values are the outputs {@code [start, end)}. */
  public static RowChange fromRange(Kind kind, int start, int end) {
    return new RowChange(kind, IntStream.range(start, end).boxed().toList(), null);
  }

  /** Returns whether {@code changes} delete rows of a {@code table} that has no primary key. */
  public static boolean deletesByValue(Table table, List<RowChange> changes) {
    return table.primaryKey().isEmpty()
        && changes.stream().anyMatch(change -> change.kind == Kind.DELETE);
  }

  /** Returns the values of this change in {@code rows}, which have all outputs of the query. */
  public Batch selectRows(Batch rows) {
    Batch values = rows.selectColumns(outputIndexes);
    if (conditionIndex == null) {
      return values;
    }
    int columnIndex = conditionIndex;
    return values.selectRows(
        IntStream.range(0, rows.rowCount())
            .filter(rowIndex -> Objects.equals(rows.getValue(rowIndex, columnIndex), true))
            .toArray());
  }
}
