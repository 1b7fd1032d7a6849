package dev.cohash.coordinator.monitoring;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.estimation.Answer;
import dev.cohash.estimation.AnswerLabel;
import dev.cohash.rpc.cluster.ClusterState;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * A row of {@code cohash.queries}, and a line of the query log.
 *
 * @param state {@code running}, {@code exact}, {@code approximate} or {@code failed}; for a write
 *     also {@code rolled_back} or {@code unknown}
 * @param detail why the answer is approximate, or the error message
 * @param timeline the events of the query's waves, once it has ended
 * @param profile the lines of {@link ProfilePrinter}, once it has ended, if its role may see them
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
    @Nullable String timeline,
    @Nullable String profile) {

  static QueryRecord fromRunning(QueryLog.RunningQuery query) {
    return createUnanswered(query, null);
  }

  static QueryRecord fromFailure(QueryLog.RunningQuery query, RuntimeException failure) {
    return createUnanswered(query, query.formatProfile()).markFailed(failure);
  }

  private static QueryRecord createUnanswered(
      QueryLog.RunningQuery query, @Nullable String profile) {
    return new QueryRecord(
        query.queryId(),
        query.startedAt(),
        query.user(),
        "running",
        ViewRows.getElapsedMillis(query.receiptNanos()),
        null,
        null,
        null,
        query.writtenRowCount().get(),
        null,
        null,
        query.sql(),
        query.timeline().get(),
        profile);
  }

  QueryRecord markFailed(RuntimeException failure) {
    SqlException error =
        failure instanceof SqlException known
            ? known
            : new SqlException(SqlState.INTERNAL_ERROR, failure.toString());
    return withOutcome(
        error.getSqlState() == SqlState.TRANSACTION_RESOLUTION_UNKNOWN ? "unknown" : "failed",
        error.getSqlState().getCode(),
        QueryLog.truncateText(error.getMessage()));
  }

  QueryRecord markRolledBack() {
    return withOutcome("rolled_back", null, "the write was rolled back, and nothing was stored");
  }

  private QueryRecord withOutcome(String newState, @Nullable String newSqlstate, String newDetail) {
    return new QueryRecord(
        queryId,
        startedAt,
        userName,
        newState,
        elapsedMs,
        partitionsIncluded,
        partitionsTotal,
        loadVersion,
        rowCount,
        newSqlstate,
        newDetail,
        query,
        timeline,
        profile);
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
        query.timeline().get(),
        query.formatProfile());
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
        query.timeline().get(),
        null);
  }
}
