package dev.cohash.coordinator.monitoring;

import dev.cohash.common.error.SqlException;
import dev.cohash.estimation.Answer;
import dev.cohash.estimation.AnswerLabel;
import dev.cohash.rpc.cluster.ClusterState;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * A row of {@code cohash.queries}, and a line of the query log.
 *
 * @param state {@code running}, {@code exact}, {@code approximate} or {@code failed}
 * @param detail why the answer is approximate, or the error message
 * @param timeline the events of the query's waves, once it has ended
 */
record QueryRecord(
    long queryId,
    Instant startedAt,
    String userName,
    String state,
    double elapsedMs,
    @Nullable Long partitionsIncluded,
    @Nullable Long partitionsTotal,
    @Nullable Long loadVersion,
    @Nullable Long rowCount,
    @Nullable String sqlstate,
    @Nullable String detail,
    String query,
    @Nullable String timeline) {

  static QueryRecord fromRunning(QueryLog.RunningQuery query) {
    return createUnanswered(query, "running", null, null);
  }

  static QueryRecord fromFailure(QueryLog.RunningQuery query, SqlException error) {
    return createUnanswered(
        query, "failed", error.getSqlState().getCode(), QueryLog.truncateText(error.getMessage()));
  }

  static QueryRecord fromAnswer(QueryLog.RunningQuery query, Answer answer, AnswerLabel label) {
    return new QueryRecord(
        query.queryId(),
        query.startedAt(),
        query.user(),
        label.getAnswerKind(),
        ViewRows.getElapsedMillis(query.receiptNanos()),
        (long) label.includedPartitionCount(),
        (long) label.totalPartitionCount(),
        label.loadVersion(),
        (long) answer.result().getRowCount(),
        null,
        label.isExact() ? null : label.formatReasons(),
        query.sql(),
        query.timeline().get());
  }

  static QueryRecord fromWrite(QueryLog.RunningQuery query, ClusterState state, long rowCount) {
    long partitionCount = state.catalog().partitionCount();
    return new QueryRecord(
        query.queryId(),
        query.startedAt(),
        query.user(),
        "exact",
        ViewRows.getElapsedMillis(query.receiptNanos()),
        partitionCount,
        partitionCount,
        state.getLoadVersion(),
        rowCount,
        null,
        null,
        query.sql(),
        query.timeline().get());
  }

  private static QueryRecord createUnanswered(
      QueryLog.RunningQuery query,
      String state,
      @Nullable String sqlstate,
      @Nullable String detail) {
    return new QueryRecord(
        query.queryId(),
        query.startedAt(),
        query.user(),
        state,
        ViewRows.getElapsedMillis(query.receiptNanos()),
        null,
        null,
        null,
        query.writtenRowCount().get(),
        sqlstate,
        detail,
        query.sql(),
        query.timeline().get());
  }
}
