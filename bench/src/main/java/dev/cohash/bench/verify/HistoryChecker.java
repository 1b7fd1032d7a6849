package dev.cohash.bench.verify;

import static dev.cohash.bench.check.Promise.P4;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.common.collect.Range;
import dev.cohash.bench.check.AnswerCheck;
import dev.cohash.demo.client.LabeledAnswer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Replays the committed batches on a {@link Model} in version order, and checks every answer and
 * every constraint violation against the model at its version.
 */
final class HistoryChecker {
  /** A failure that the constraints must explain at one of {@code versions}. */
  private record Rejection(Event.Attempt attempt, String sqlState, Range<Long> versions) {}

  private final History history;
  private final Findings findings;
  private final int partitionCount;
  private final Map<Long, Event.Batch> batches;
  private final CommitOrder order;
  private final Model model = new Model();
  private final CoverageChecker coverage = new CoverageChecker();
  private final NavigableMap<Long, List<Event.Query>> queriesByVersion = new TreeMap<>();
  private final Map<Long, List<Consumer<Model>>> pinnedEffects = new HashMap<>();
  private final List<Rejection> unexplainedRejections = new ArrayList<>();

  HistoryChecker(History history, int partitionCount, Findings findings) {
    this.history = history;
    this.findings = findings;
    this.partitionCount = partitionCount;
    batches = Maps.uniqueIndex(history.getEvents(Event.Batch.class), Event.Batch::batchIndex);
    order = new CommitOrder(history, findings);
  }

  void checkHistory(boolean enforcesDeadlines) {
    history.getEvents(Event.SchemaStep.class).forEach(this::checkSchemaStep);
    RefusalChecker refusals =
        new RefusalChecker(
            new AvailabilityOracle(history, partitionCount), enforcesDeadlines, findings);
    for (Event.Query query : history.getEvents(Event.Query.class)) {
      refusals.checkQuery(query);
      LabeledAnswer answer = query.answer();
      if (answer != null) {
        countAnswer(query.request(), answer);
        order.checkQueryVersion(query, answer);
        queriesByVersion.computeIfAbsent(answer.loadVersion(), _ -> new ArrayList<>()).add(query);
      }
    }
    history.getEvents(Event.Attempt.class).forEach(this::collectRejection);
    long previousVersion = 0;
    for (Map.Entry<Long, CommitOrder.Commit> entry : order.getCommits().entrySet()) {
      checkVersions(previousVersion, entry.getKey());
      long batchIndex = entry.getValue().batchIndex();
      Set<String> errorStates = model.applyBatch(getEffects(batchIndex));
      if (!errorStates.isEmpty()) {
        findings.addViolation(
            P4,
            "batch %d committed at version %d despite %s",
            batchIndex,
            entry.getKey(),
            errorStates);
      }
      previousVersion = entry.getKey();
    }
    checkVersions(previousVersion, Long.MAX_VALUE);
    unexplainedRejections.forEach(
        rejection -> findings.addViolation(P4, "a valid batch was rejected: %s", rejection));
    coverage.checkCoverage(findings);
  }

  String formatReport() {
    return coverage.formatReport() + "\n" + findings.formatReport();
  }

  private void checkSchemaStep(Event.SchemaStep step) {
    findings.incrementCount("schema steps");
    if (!step.actual().equals(step.expected())) {
      findings.addViolation(P4, "a schema change is not visible as acknowledged: %s", step);
    }
  }

  private void countAnswer(Event.Request request, LabeledAnswer answer) {
    String kind =
        answer.exact()
            ? "exact"
            : !answer.hasQuorum()
                ? "without a quorum"
                : request.samplePercent() < 100 ? "sampled" : "approximate";
    findings.incrementCount("answers " + kind);
    if (request.pinnedVersion() != null) {
      findings.incrementCount("answers pinned");
    }
  }

  private void collectRejection(Event.Attempt attempt) {
    Event.Failure failure = attempt.failure();
    if (failure != null && failure.sqlState().startsWith("23")) {
      unexplainedRejections.add(
          new Rejection(attempt, failure.sqlState(), order.findPossibleVersions(attempt.span())));
    }
  }

  /** The model has the contents of the versions from {@code start} to before {@code end}. */
  private void checkVersions(long start, long end) {
    Range<Long> versions = Range.closedOpen(start, end);
    for (Event.Batch batch : batches.values()) {
      if (batch.pinnedVersion() != null && versions.contains(batch.pinnedVersion())) {
        pinnedEffects.put(batch.batchIndex(), computeEffects(batch));
      }
    }
    unexplainedRejections.removeIf(
        rejection ->
            rejection.versions().isConnected(versions)
                && !rejection.versions().intersection(versions).isEmpty()
                && model
                    .checkBatch(getEffects(rejection.attempt().batchIndex()))
                    .contains(rejection.sqlState()));
    Map<ModelQuery, Map<String, ModelQuery.Aggregate>> trueResults = new HashMap<>();
    for (List<Event.Query> queries : queriesByVersion.subMap(start, end).values()) {
      for (Event.Query query : queries) {
        QueryChecker checker =
            new QueryChecker(
                query,
                trueResults.computeIfAbsent(
                    query.request().query(), definition -> definition.aggregateGroups(model)),
                findings);
        AnswerCheck check = checker.checkAnswer(partitionCount);
        coverage.addAnswer(
            query.request(), check.getCoveringIntervalCount(), check.getIntervalCount());
      }
    }
  }

  private List<Consumer<Model>> getEffects(long batchIndex) {
    return pinnedEffects.containsKey(batchIndex)
        ? pinnedEffects.get(batchIndex)
        : computeEffects(requireNonNull(batches.get(batchIndex)));
  }

  private List<Consumer<Model>> computeEffects(Event.Batch batch) {
    return batch.mutations().stream().map(mutation -> mutation.computeEffect(model)).toList();
  }
}
