package dev.cohash.coordinator.session;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.query.ResultColumn;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.coordinator.monitoring.Viewer;
import dev.cohash.estimation.AnswerMode;
import dev.cohash.execution.QueryExecutor;
import dev.cohash.pgwire.Notice;
import dev.cohash.pgwire.StatementResult;
import dev.cohash.sql.statement.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Completes a query that calls pg_cancel_backend or pg_terminate_backend. */
record SignalSender(SessionRegistry sessions, Consumer<Notice> noticeListener) {
  private static final int MAX_ROW_COUNT = 10_000;

  static List<ResultColumn> describeColumns(Statement.SignalSessions statement) {
    List<ResultColumn> columns =
        new ArrayList<>(QueryExecutor.describeColumns(statement.plan(), AnswerMode.EXACT));
    statement
        .signals()
        .keySet()
        .forEach(
            index ->
                columns.set(index, new ResultColumn(columns.get(index).name(), DataType.BOOLEAN)));
    return columns;
  }

  /** Signals the process ids in {@code selected}, and replaces each by the outcome. */
  StatementResult sendSignals(Statement.SignalSessions statement, Batch selected, Viewer sender) {
    if (selected.rowCount() > MAX_ROW_COUNT) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a query can signal at most %d sessions, not %d"
              .formatted(MAX_ROW_COUNT, selected.rowCount()));
    }
    List<List<@Nullable Object>> rows = new ArrayList<>();
    for (int rowIndex = 0; rowIndex < selected.rowCount(); rowIndex++) {
      List<@Nullable Object> row = new ArrayList<>(selected.getRow(rowIndex));
      statement
          .signals()
          .forEach(
              (index, signal) -> {
                if (row.get(index) instanceof Long processId) {
                  boolean isDelivered =
                      sessions.signalSession(processId.intValue(), signal, sender);
                  if (!isDelivered) {
                    noticeListener.accept(
                        new Notice(
                            Notice.Severity.WARNING,
                            SqlState.WARNING,
                            "no session has the process id " + processId));
                  }
                  row.set(index, isDelivered);
                }
              });
      rows.add(row);
    }
    List<ResultColumn> columns = describeColumns(statement);
    return new StatementResult.Rows(
        "SELECT", columns, Batch.fromRows(columns.stream().map(ResultColumn::type).toList(), rows));
  }
}
