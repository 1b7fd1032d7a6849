package dev.cohash.coordinator.monitoring;

import dev.cohash.dispatch.profile.NodeSummary;
import dev.cohash.dispatch.profile.NodeSummary.LastNode;
import dev.cohash.dispatch.profile.NodeSummary.Percentiles;
import dev.cohash.dispatch.profile.NodeTime;
import dev.cohash.dispatch.profile.QueryProfile;
import dev.cohash.dispatch.profile.RoundProfile;
import dev.cohash.dispatch.protocol.AttemptTiming.Purpose;
import dev.cohash.engine.profile.OperatorProfile;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;

/** Formats a {@link QueryProfile}, for EXPLAIN ANALYZE and the query log. */
public final class ProfilePrinter {
  private static final String INDENT = "  ";

  private final List<String> lines = new ArrayList<>();

  private ProfilePrinter() {}

  /** Returns the lines of {@code profile}, whose statement arrived at {@code receiptNanos}. */
  public static List<String> formatProfile(QueryProfile profile, long receiptNanos) {
    ProfilePrinter printer = new ProfilePrinter();
    profile.listRounds().forEach(round -> printer.appendRound(round, receiptNanos));
    if (profile.getOmittedRoundCount() > 0) {
      printer.lines.add(profile.getOmittedRoundCount() + " more rounds");
    }
    List<OperatorProfile> operators = profile.getCoordinatorProfiler().listProfiles();
    if (!operators.isEmpty()) {
      printer.lines.add("On the coordinator:");
      printer.appendOperators(operators, INDENT);
    }
    return printer.lines;
  }

  private void appendRound(RoundProfile round, long receiptNanos) {
    NodeSummary nodes = round.nodes();
    lines.add(
        "Round at %s, on %s: %s %s"
            .formatted(
                formatMillis(round.startNanos() - receiptNanos),
                describeScope(round.scope()),
                round.isCanceled() ? "canceled after" : "took",
                formatMillis(round.elapsedNanos())));
    LastNode last = nodes.last();
    if (last != null) {
      lines.add(INDENT + formatTotals(nodes));
      lines.add(INDENT + "Reached " + formatPercentiles(nodes.arrival()));
      lines.add(INDENT + "Finished on " + formatPercentiles(nodes.finish()));
      lines.add(INDENT + "The first 90%: " + formatShares(nodes.firstNodes()));
      lines.add(
          INDENT
              + "The last was node %d%s: %s"
                  .formatted(
                      last.nodeId(),
                      nodes.nodeCount() == 1 ? "" : ", because " + last.cause().getDescription(),
                      formatShares(last.time())));
    }
    appendOperators(round.operators(), INDENT);
  }

  private void appendOperators(List<OperatorProfile> operators, String indent) {
    for (OperatorProfile operator : operators) {
      lines.add(
          "%s-> %s [%d rows, %s CPU, %s allocated]"
              .formatted(
                  indent,
                  operator.description(),
                  operator.rowCount(),
                  formatMillis(operator.cpuNanos()),
                  formatKilobytes(operator.allocatedBytes())));
      appendOperators(operator.inputs(), indent + INDENT);
    }
  }

  private static String describeScope(RoundProfile.Scope scope) {
    return switch (scope) {
      case ALL -> "all data";
      case SAMPLE -> "a sample";
      case PRUNED -> "the partitions of its keys";
      case REPLICATED -> "replicated tables";
      case EXCHANGE -> "the rows of an exchange";
      case MERGE -> "the groups that the nodes hold";
    };
  }

  private static String formatTotals(NodeSummary nodes) {
    StringJoiner totals = new StringJoiner(", ");
    totals.add("Nodes: " + nodes.nodeCount());
    appendCount(totals, "unfinished", nodes.unfinishedCount());
    appendCount(totals, "failovers", nodes.countAttempts(Purpose.FAILOVER));
    appendCount(totals, "hedges of blocked replicas", nodes.countAttempts(Purpose.REPLICA_HEDGE));
    appendCount(totals, "hedges of slow nodes", nodes.countAttempts(Purpose.NODE_HEDGE));
    totals.add("core time: " + formatMillis(nodes.coreNanos()));
    totals.add("sent: " + formatKilobytes(nodes.resultBytes()));
    return totals.toString();
  }

  private static void appendCount(StringJoiner totals, String name, int count) {
    if (count > 0) {
      totals.add(name + ": " + count);
    }
  }

  private static String formatPercentiles(Percentiles times) {
    return "half after %s, 90%% after %s, all after %s"
        .formatted(
            formatMillis(times.halfNanos()),
            formatMillis(times.ninetyPercentNanos()),
            formatMillis(times.lastNanos()));
  }

  /** Omits the parts that round to 0%. */
  private static String formatShares(NodeTime time) {
    StringJoiner shares = new StringJoiner(", ");
    long totalNanos = time.getTotalNanos();
    appendShare(shares, time.executingNanos(), totalNanos, "executing");
    appendShare(shares, time.queuedNanos(), totalNanos, "waiting for a core");
    appendShare(shares, time.blockedNanos(), totalNanos, "blocked");
    appendShare(shares, time.requestNanos(), totalNanos, "waiting for the request");
    appendShare(shares, time.otherNanos(), totalNanos, "merging, sending or idle");
    return shares.toString();
  }

  private static void appendShare(StringJoiner shares, long nanos, long totalNanos, String name) {
    long percent = Math.round(100.0 * nanos / Math.max(1, totalNanos));
    if (percent > 0) {
      shares.add(percent + "% " + name);
    }
  }

  private static String formatMillis(long nanos) {
    return BigDecimal.valueOf(Math.round(nanos / 1e5), 1) + " ms";
  }

  private static String formatKilobytes(long byteCount) {
    return Math.ceilDiv(byteCount, 1000) + " kB";
  }
}
