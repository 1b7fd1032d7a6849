package dev.cohash.coordinator.monitoring;

import dev.cohash.common.query.MissingReason;
import dev.cohash.estimation.Answer;
import dev.cohash.estimation.RoundStatistics;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A finished query, with what explains its duration and its label.
 *
 * @param planningMs from the receipt of the statement until its execution was requested
 * @param work null for a failure or a write
 */
record HistoryEntry(QueryRecord query, double planningMs, @Nullable Work work) {
  /**
   * The execution that gave the answer.
   *
   * @param nodeMs the sum, over the rounds, of the duration of the slowest fragment
   * @param samplePercent the share of the partitions that the session asked for
   */
  record Work(
      double nodeMs,
      int roundCount,
      int hedgeCount,
      double samplePercent,
      Set<MissingReason> missingReasons) {
    static Work fromAnswer(Answer answer, double samplePercent) {
      Map<Integer, Long> nanosByRound = new HashMap<>();
      int hedgeCount = 0;
      for (RoundStatistics round : answer.rounds()) {
        nanosByRound.merge(round.roundNumber(), round.elapsedTime().toNanos(), Math::max);
        hedgeCount += round.hedgeCount();
      }
      return new Work(
          nanosByRound.values().stream().mapToLong(Long::longValue).sum() / 1e6,
          nanosByRound.size(),
          hedgeCount,
          samplePercent,
          answer.label() == null
              ? Set.of()
              : Set.copyOf(answer.label().missingPartitionCounts().keySet()));
    }
  }

  private record Phase(double millis, String description) {}

  /** Returns the phases of the query, the longest first. It omits those of under half a ms. */
  String explainDuration() {
    double executionMs = Math.max(0, query.elapsedMs() - planningMs);
    List<Phase> phases = new ArrayList<>();
    phases.add(new Phase(planningMs, "in planning and admission"));
    if (work == null) {
      phases.add(new Phase(executionMs, "queued or executing"));
    } else {
      double nodeMs = Math.min(work.nodeMs(), executionMs);
      String rounds = work.roundCount() > 1 ? " in %d rounds".formatted(work.roundCount()) : "";
      String hedges =
          work.hedgeCount() > 0
              ? " (%d hedged executions for slow replicas)".formatted(work.hedgeCount())
              : "";
      phases.add(new Phase(nodeMs, "on the nodes" + rounds + hedges));
      phases.add(
          new Phase(executionMs - nodeMs, "queued, on earlier samples or on the coordinator"));
    }
    return phases.stream()
        .filter(phase -> phase.millis() >= 0.5)
        .sorted(Comparator.comparingDouble(Phase::millis).reversed())
        .map(
            phase -> String.format(Locale.ROOT, "%,.0f ms %s", phase.millis(), phase.description()))
        .collect(Collectors.joining("; "));
  }

  /** Returns the error, or the label's reasons with their causes; null for an exact answer. */
  @Nullable String explainOutcome() {
    if (work == null || query.detail() == null) {
      return query.detail();
    }
    return Stream.concat(
            Stream.of(query.detail()),
            work.missingReasons().stream()
                .sorted()
                .map(reason -> explainReason(reason, work.samplePercent()))
                .distinct())
        .collect(Collectors.joining("; "));
  }

  private static String explainReason(MissingReason reason, double samplePercent) {
    return switch (reason) {
      case SAMPLED ->
          samplePercent < 100
              ? String.format(
                  Locale.ROOT,
                  "cohash.sample_percent or cohash.max_error limited the sample to %.3g%%",
                  samplePercent)
              : "reading everything did not fit the deadline at the cluster's load, or a size limit";
      case DOWN -> "some partitions had no reachable, current replica";
      case LATE, CUT_OFF -> "some partitions had not finished at the deadline";
    };
  }
}
