package dev.cohash.pgwire;

import dev.cohash.common.query.CursorMotion;
import dev.cohash.common.query.ResultColumn;
import dev.cohash.common.query.ResultRows;
import dev.cohash.common.vector.Batch;
import java.io.IOException;
import java.io.InputStream;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The outcome of a statement, or for COPY the exchange that completes it. Its receiver closes its
 * rows.
 */
public sealed interface StatementResult {
  /** A statement without rows; {@code tag} is PostgreSQL's command tag. */
  record Command(String tag) implements StatementResult {}

  /** {@code commandName} is SELECT, FETCH, SHOW or EXPLAIN. */
  record Rows(String commandName, List<ResultColumn> columns, ResultRows rows)
      implements StatementResult {
    public Rows(String commandName, List<ResultColumn> columns, Batch rows) {
      this(commandName, columns, ResultRows.fromBatch(rows));
    }
  }

  record CopyIn(int columnCount, boolean isBinary, CopyReader reader) implements StatementResult {}

  /** {@code messages} formats the header, if any, and {@code rows}. */
  record CopyOut(ResultRows rows, boolean isBinary, Iterator<byte[]> messages)
      implements StatementResult {}

  /**
   * COMMIT, ROLLBACK or a statement about a savepoint.
   *
   * @param savepointCount the savepoints that exist afterwards
   * @param closesPortals whether the portals end that were bound since the last of those
   *     savepoints, or without one since the transaction began
   */
  record TransactionControl(String tag, int savepointCount, boolean closesPortals)
      implements StatementResult {}

  /**
   * PREPARE, whose {@code statement} the connection keeps. Its text has {@code sqlLength}
   * characters.
   */
  record Prepare(String name, ClientStatement statement, int sqlLength)
      implements StatementResult {}

  /** A null {@code statementName} means every named prepared statement. */
  record Deallocate(String tag, @Nullable String statementName) implements StatementResult {}

  /** A cursor that {@code isHoldable} outlives the commit of its transaction. */
  record DeclareCursor(String name, Rows rows, boolean isScrollable, boolean isHoldable)
      implements StatementResult {}

  /** FETCH, or MOVE if {@code discardsRows}. */
  record FetchRows(String cursorName, CursorMotion motion, boolean discardsRows)
      implements StatementResult {}

  /** A null {@code name} means every portal. */
  record CloseCursor(@Nullable String name) implements StatementResult {}

  /** DISCARD ALL, which ends every portal and every named prepared statement. */
  record Discard() implements StatementResult {}

  default Optional<ResultRows> findRows() {
    return switch (this) {
      case Rows rows -> Optional.of(rows.rows());
      case CopyOut copy -> Optional.of(copy.rows());
      default -> Optional.empty();
    };
  }

  /** Consumes the data of COPY FROM STDIN. */
  interface CopyReader {
    /** Returns the number of rows in {@code input}. */
    long readRows(InputStream input) throws IOException;
  }
}
