package dev.cohash.coordinator.monitoring;

import com.google.common.base.Ascii;
import dev.cohash.common.catalog.Column;
import dev.cohash.common.type.DataType;
import dev.cohash.dispatch.profile.NodeSummary;
import dev.cohash.dispatch.profile.NodeSummary.LastNode;
import dev.cohash.dispatch.profile.RoundProfile;
import dev.cohash.dispatch.protocol.AttemptTiming.Purpose;
import dev.cohash.sql.context.SystemTable;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** The view {@code cohash.query_rounds}. */
final class RoundView {
  /** A round of the query {@code queryId}, whose statement arrived at {@code receiptNanos}. */
  record Row(long queryId, long receiptNanos, RoundProfile round) {
    NodeSummary getNodes() {
      return round.nodes();
    }

    Optional<LastNode> findLastNode() {
      return Optional.ofNullable(round.nodes().last());
    }
  }

  private record Field(Column column, Function<Row, @Nullable Object> value) {}

  private static final List<Field> FIELDS =
      List.of(
          createCount("query_id", Row::queryId),
          createField("scope", DataType.TEXT, row -> formatName(row.round().scope())),
          createField("canceled", DataType.BOOLEAN, row -> row.round().isCanceled()),
          createTime("start_ms", row -> row.round().startNanos() - row.receiptNanos()),
          createTime("elapsed_ms", row -> row.round().elapsedNanos()),
          createCount("node_count", row -> row.getNodes().nodeCount()),
          createCount("unfinished_count", row -> row.getNodes().unfinishedCount()),
          createAttemptCount("failover_count", Purpose.FAILOVER),
          createAttemptCount("replica_hedge_count", Purpose.REPLICA_HEDGE),
          createAttemptCount("node_hedge_count", Purpose.NODE_HEDGE),
          createTime("reached_half_ms", row -> row.getNodes().arrival().halfNanos()),
          createTime("reached_90_ms", row -> row.getNodes().arrival().ninetyPercentNanos()),
          createTime("reached_last_ms", row -> row.getNodes().arrival().lastNanos()),
          createTime("finished_half_ms", row -> row.getNodes().finish().halfNanos()),
          createTime("finished_90_ms", row -> row.getNodes().finish().ninetyPercentNanos()),
          createTime("finished_last_ms", row -> row.getNodes().finish().lastNanos()),
          createTime("request_ms", row -> row.getNodes().firstNodes().requestNanos()),
          createTime("executing_ms", row -> row.getNodes().firstNodes().executingNanos()),
          createTime("queued_ms", row -> row.getNodes().firstNodes().queuedNanos()),
          createTime("blocked_ms", row -> row.getNodes().firstNodes().blockedNanos()),
          createTime("other_ms", row -> row.getNodes().firstNodes().otherNanos()),
          createField(
              "last_node_id",
              DataType.BIGINT,
              row -> row.findLastNode().map(last -> (long) last.nodeId()).orElse(null)),
          createField(
              "last_cause",
              DataType.TEXT,
              row -> row.findLastNode().map(last -> formatName(last.cause())).orElse(null)),
          createField("slowdown", DataType.DOUBLE, row -> row.getNodes().slowdown()),
          createTime("core_ms", row -> row.getNodes().coreNanos()),
          createCount("result_bytes", row -> row.getNodes().resultBytes()));

  private RoundView() {}

  static SystemTable createView(Supplier<List<Row>> rows) {
    return ViewRows.createView(
        "query_rounds",
        () -> rows.get().stream().<List<?>>map(RoundView::listValues).toList(),
        FIELDS.stream().map(Field::column).toArray(Column[]::new));
  }

  private static List<?> listValues(Row row) {
    return FIELDS.stream().map(field -> field.value().apply(row)).toList();
  }

  private static Field createField(
      String name, DataType type, Function<Row, @Nullable Object> value) {
    return new Field(ViewRows.createColumn(name, type), value);
  }

  private static Field createCount(String name, ToLongFunction<Row> count) {
    return createField(name, DataType.BIGINT, count::applyAsLong);
  }

  private static Field createAttemptCount(String name, Purpose purpose) {
    return createCount(name, row -> row.getNodes().countAttempts(purpose));
  }

  private static Field createTime(String name, ToLongFunction<Row> nanos) {
    return createField(
        name, DataType.DOUBLE, row -> Math.round(nanos.applyAsLong(row) / 1e3) / 1e3);
  }

  private static String formatName(Enum<?> constant) {
    return Ascii.toLowerCase(constant.name());
  }
}
