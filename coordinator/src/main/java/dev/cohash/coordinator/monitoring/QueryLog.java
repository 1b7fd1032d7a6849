package dev.cohash.coordinator.monitoring;

import static dev.cohash.coordinator.monitoring.ViewRows.createColumn;

import com.google.common.base.Strings;
import com.google.common.collect.EvictingQueue;
import dev.cohash.common.catalog.Role;
import dev.cohash.common.type.DataType;
import dev.cohash.dispatch.profile.QueryProfile;
import dev.cohash.dispatch.profile.RoundProfile;
import dev.cohash.estimation.Answer;
import dev.cohash.pgwire.WriteListener;
import dev.cohash.rpc.cluster.ClusterState;
import dev.cohash.sql.context.SystemTable;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** The running and the most recent queries of one coordinator. Thread-safe. */
public final class QueryLog {
  private static final int MAX_RECORD_COUNT = 2000;
  private static final int MAX_TEXT_CHARS = 4000;
  private static final int MAX_PROFILE_CHARS = 16_000;

  /** {@code profile} is null if it would describe data that the role cannot read. */
  record RunningQuery(
      long queryId,
      Instant startedAt,
      long receiptNanos,
      double planningMs,
      long roleId,
      String user,
      String sql,
      AtomicReference<@Nullable Long> writtenRowCount,
      AtomicReference<@Nullable String> timeline,
      @Nullable QueryProfile profile) {
    @Nullable String formatProfile() {
      return profile == null
          ? null
          : Strings.emptyToNull(
              truncateText(
                  String.join("\n", ProfilePrinter.formatProfile(profile, receiptNanos)),
                  MAX_PROFILE_CHARS));
    }
  }

  /** The profile of {@code origin} also gets the rounds that end after the query. */
  private record OwnedRecord(RunningQuery origin, QueryRecord query) {}

  private final QueryTotals totals;
  private final Metrics metrics;
  private final LogFile logFile;
  private final QueryHistory history;
  private final Set<RunningQuery> runningQueries = new LinkedHashSet<>();
  private final Queue<OwnedRecord> records = EvictingQueue.create(MAX_RECORD_COUNT);
  private long lastQueryId;

  QueryLog(QueryTotals totals, Metrics metrics, LogFile logFile, QueryHistory history) {
    this.history = history;
    this.totals = totals;
    this.metrics = metrics;
    this.logFile = logFile;
  }

  /**
   * Runs {@code execution}, which reports its timeline, and records its outcome unless its answer
   * has no label.
   *
   * @param profile the one that {@code execution} fills; null if the role must not see it
   */
  public Answer recordQuery(
      Role role,
      UncommittedQueries session,
      String sql,
      long receiptNanos,
      double samplePercent,
      @Nullable QueryProfile profile,
      Function<Consumer<String>, Answer> execution) {
    RunningQuery running = startQuery(role, truncateText(sql), receiptNanos, profile);
    return runQuery(
        running,
        session,
        () -> execution.apply(running.timeline()::set),
        (query, answer) -> {
          totals.recordAnswer(answer);
          return Optional.ofNullable(answer.label())
              .map(
                  label ->
                      new HistoryEntry(
                          QueryRecord.fromAnswer(query, answer, label),
                          query.planningMs(),
                          HistoryEntry.Work.fromAnswer(answer, samplePercent)));
        });
  }

  /**
   * Runs and records {@code write}, which reads {@code state}, reports its progress and returns its
   * row count.
   */
  public long recordWrite(
      Role role,
      UncommittedQueries session,
      String sql,
      long receiptNanos,
      ClusterState state,
      ToLongFunction<LongConsumer> write) {
    RunningQuery running = startQuery(role, truncateText(sql), receiptNanos, null);
    return runQuery(
        running,
        session,
        () -> write.applyAsLong(running.writtenRowCount()::set),
        (query, rowCount) ->
            Optional.of(
                new HistoryEntry(
                    QueryRecord.fromWrite(query, state, rowCount), query.planningMs(), null)));
  }

  private <T> T runQuery(
      RunningQuery query,
      UncommittedQueries session,
      Supplier<T> execution,
      BiFunction<RunningQuery, T, Optional<HistoryEntry>> recorder) {
    HistoryEntry entry = null;
    try {
      T result = execution.get();
      entry = recorder.apply(query, result).orElse(null);
      return result;
    } catch (RuntimeException e) {
      entry = new HistoryEntry(QueryRecord.fromFailure(query, e), query.planningMs(), null);
      throw e;
    } finally {
      finishQuery(query, entry == null ? null : entry.query());
      if (entry != null) {
        session.addEntry(query.roleId(), entry);
      }
    }
  }

  /** Returns the listener of a session's writes, which also informs {@code clientListener}. */
  public UncommittedQueries trackWrites(WriteListener clientListener) {
    return new UncommittedQueries(this, clientListener);
  }

  /** Stores {@code entry}, whose outcome is final, and replaces its {@code executed} record. */
  void storeEntry(long roleId, QueryRecord executed, HistoryEntry entry) {
    if (!executed.equals(entry.query())) {
      synchronized (this) {
        List<OwnedRecord> updated =
            records.stream()
                .map(
                    record ->
                        record.query().queryId() == executed.queryId()
                            ? new OwnedRecord(record.origin(), entry.query())
                            : record)
                .toList();
        records.clear();
        records.addAll(updated);
      }
    }
    logFile.appendRecord(entry.query());
    history.addEntry(roleId, entry);
  }

  SystemTable createView(Viewer viewer) {
    return ViewRows.createView(
        "queries",
        () -> listRecords().stream().<List<?>>map(record -> createRow(record, viewer)).toList(),
        createColumn("query_id", DataType.BIGINT),
        createColumn("started_at", DataType.TIMESTAMPTZ),
        createColumn("user_name", DataType.TEXT),
        createColumn("state", DataType.TEXT),
        createColumn("elapsed_ms", DataType.DOUBLE),
        createColumn("partitions_included", DataType.BIGINT),
        createColumn("partitions_total", DataType.BIGINT),
        createColumn("load_version", DataType.BIGINT),
        createColumn("row_count", DataType.BIGINT),
        createColumn("sqlstate", DataType.TEXT),
        createColumn("detail", DataType.TEXT),
        createColumn("query", DataType.TEXT),
        createColumn("timeline", DataType.TEXT),
        createColumn("planning_ms", DataType.DOUBLE),
        createColumn("profile", DataType.TEXT));
  }

  SystemTable createRoundView(Viewer viewer) {
    return RoundView.createView(
        () -> {
          List<RoundView.Row> rows = new ArrayList<>();
          for (OwnedRecord record : listRecords()) {
            RunningQuery query = record.origin();
            if (query.profile() != null && viewer.canReadDetails(query.roleId())) {
              for (RoundProfile round : query.profile().listRounds()) {
                rows.add(new RoundView.Row(query.queryId(), query.receiptNanos(), round));
              }
            }
          }
          return rows;
        });
  }

  public static String truncateText(String text) {
    return truncateText(text, MAX_TEXT_CHARS);
  }

  private static String truncateText(String text, int length) {
    if (text.length() <= length) {
      return text;
    }
    return text.substring(0, Character.isLowSurrogate(text.charAt(length)) ? length - 1 : length)
        + "...";
  }

  private static List<?> createRow(OwnedRecord owned, Viewer viewer) {
    QueryRecord record = owned.query();
    long roleId = owned.origin().roleId();
    return Arrays.<@Nullable Object>asList(
        record.queryId(),
        record.startedAt(),
        record.userName(),
        record.state(),
        record.elapsedMs(),
        record.partitionsIncluded(),
        record.partitionsTotal(),
        record.loadVersion(),
        record.rowCount(),
        record.sqlstate(),
        viewer.filterText(roleId, record.detail()),
        viewer.filterText(roleId, record.query()),
        viewer.filterText(roleId, record.timeline()),
        owned.origin().planningMs(),
        viewer.filterText(roleId, record.profile()));
  }

  private synchronized RunningQuery startQuery(
      Role role, String sql, long receiptNanos, @Nullable QueryProfile profile) {
    RunningQuery query =
        new RunningQuery(
            ++lastQueryId,
            ViewRows.getInstant(receiptNanos),
            receiptNanos,
            ViewRows.getElapsedMillis(receiptNanos),
            role.id(),
            role.name(),
            sql,
            new AtomicReference<>(),
            new AtomicReference<>(),
            profile);
    runningQueries.add(query);
    metrics.setRunningQueryCount(runningQueries.size());
    return query;
  }

  private synchronized void finishQuery(RunningQuery query, @Nullable QueryRecord record) {
    runningQueries.remove(query);
    metrics.setRunningQueryCount(runningQueries.size());
    if (record != null) {
      records.add(new OwnedRecord(query, record));
      metrics.recordQuery(record);
    }
  }

  private synchronized List<OwnedRecord> listRecords() {
    List<OwnedRecord> all = new ArrayList<>(records);
    runningQueries.forEach(
        query -> all.add(new OwnedRecord(query, QueryRecord.fromRunning(query))));
    return all;
  }
}
