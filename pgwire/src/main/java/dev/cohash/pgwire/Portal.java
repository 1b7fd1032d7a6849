package dev.cohash.pgwire;

import static java.util.Objects.requireNonNull;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.query.CursorMotion;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A statement with its parameter values and, once executed, the position in its result. A cursor is
 * a portal that DECLARE has executed.
 */
final class Portal {
  enum Lifetime {
    TRANSACTION,
    /** Becomes {@link #SESSION} if its transaction commits. */
    HOLDABLE,
    SESSION
  }

  /** Null for an empty query, and for a cursor. */
  final @Nullable ClientStatement statement;

  /** The name that {@link #statement} had at Bind. It may since be closed or redefined. */
  final String statementName;

  final List<@Nullable Object> parameters;
  final ValueFormats resultFormats;
  StatementResult.@Nullable Rows result;

  /** The number of the current row: 0 before the first, and the row count plus 1 after the last. */
  int position;

  /** Whether the portal's transaction or savepoint has failed since Bind. */
  boolean precedesFailure;

  boolean isScrollable;
  Lifetime lifetime = Lifetime.TRANSACTION;

  /** How many of the transaction's savepoints precede the portal. */
  int savepointCount;

  /** Without a result, a portal that has started has run a command or has failed. */
  boolean hasStarted;

  /** For the first fetch, if the portal ran before it and failed or returned no result set. */
  @Nullable Supplier<StatementResult> deferredOutcome;

  Portal(
      @Nullable ClientStatement statement,
      String statementName,
      List<@Nullable Object> parameters,
      ValueFormats resultFormats,
      int savepointCount) {
    this.statement = statement;
    this.statementName = statementName;
    this.parameters = parameters;
    this.resultFormats = resultFormats;
    this.savepointCount = savepointCount;
  }

  Portal(StatementResult.DeclareCursor cursor, int savepointCount) {
    this(null, PreparedObjects.UNNAMED, List.of(), ValueFormats.ALL_TEXT, savepointCount);
    result = cursor.rows();
    isScrollable = cursor.isScrollable();
    lifetime = cursor.isHoldable() ? Lifetime.HOLDABLE : Lifetime.TRANSACTION;
  }

  /** Executes FETCH or MOVE on a portal that has its result. */
  StatementResult fetchRows(StatementResult.FetchRows fetch) {
    StatementResult.Rows all = requireNonNull(result);
    int rowCount = all.rows().getRowCount();
    long count = fetch.motion().count();
    long target =
        switch (fetch.motion().kind()) {
          case SCAN, RELATIVE -> position + count;
          case ABSOLUTE -> count < 0 ? rowCount + count + 1 : count;
        };
    boolean rereadsRow =
        target == position && position >= 1 && position <= rowCount && !fetch.discardsRows();
    if (!isScrollable && (target < position || rereadsRow)) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "cursor can only scan forward",
          "Declare it with SCROLL to enable a backward scan.");
    }
    long first =
        fetch.motion().kind() == CursorMotion.Kind.SCAN
            ? (long) position + Long.signum(count)
            : target;
    int start = Math.clamp(Math.min(first, target) - 1, 0, rowCount);
    int end = Math.clamp(Math.max(first, target), 0, rowCount);
    position = Math.clamp(target, 0, rowCount + 1);
    if (fetch.discardsRows()) {
      return new StatementResult.Command("MOVE " + (end - start));
    }
    return new StatementResult.Rows(
        "FETCH", all.columns(), all.rows().selectRows(start, end, target < first));
  }

  void closeResult() {
    if (result != null) {
      result.rows().close();
    }
  }
}
