package dev.cohash.bench.verify;

import static dev.cohash.bench.check.Promise.P1;
import static dev.cohash.bench.check.Promise.P2;
import static dev.cohash.bench.check.Promise.P3;
import static dev.cohash.bench.check.Promise.P4;
import static dev.cohash.bench.check.Promise.P5;
import static dev.cohash.bench.verify.Row.createRow;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.bench.check.Promise;
import dev.cohash.bench.verify.Event.Failure;
import dev.cohash.bench.verify.Event.Outcome;
import dev.cohash.bench.verify.Event.Request;
import dev.cohash.bench.verify.Event.Span;
import dev.cohash.bench.verify.Mutation.ConflictAction;
import dev.cohash.demo.client.LabeledAnswer;
import dev.cohash.demo.client.ResultTable;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each history starts with version 1: one event of value 10, and the account ('a', 1). */
class HistoryCheckerTest {
  private static final int PARTITION_COUNT = 200;
  private static final Request FULL = new Request(ModelQuery.EVENT_TOTAL, false, 100, null, 3_000);
  private static final Request SAMPLED =
      new Request(ModelQuery.EVENT_TOTAL, false, 50, null, 3_000);
  private static final String NO_RESPONSE = "0 of 200 partitions responded before the deadline";
  private static final Label HALF = new Label(false, 100, PARTITION_COUNT, 1);
  private static final Estimate UNKNOWN = new Estimate(null, null, null);
  private static final Mutation INSERT_EVENT =
      new Mutation.CopyRows(ModelTable.EVENTS, ConflictAction.ERROR, List.of(createRow(0L, 10L)));
  private static final Mutation INSERT_ACCOUNT =
      new Mutation.CopyRows(
          ModelTable.ACCOUNTS, ConflictAction.ERROR, List.of(createRow("a", 1L, 0L, 2L)));

  private record Label(boolean exact, int includedCount, int partitionCount, long loadVersion) {}

  private record Estimate(@Nullable Double value, @Nullable Double low, @Nullable Double high) {}

  private record Group(
      @Nullable String key,
      Estimate rowCount,
      Estimate total,
      String status,
      boolean groupsPossiblyMissing,
      Label label) {}

  private final History history = new History();
  private long timeMicros;
  private long batchCount;

  @BeforeEach
  void commitFirstBatch() {
    addBatch(Outcome.ACKNOWLEDGED, null, 1L, null, INSERT_EVENT, INSERT_ACCOUNT);
  }

  @Test
  void acceptsVersionGapsUnknownOutcomesAndJustifiedFailures() {
    addBatch(Outcome.UNKNOWN, "08006", 5L, null, INSERT_EVENT);
    addBatch(Outcome.UNKNOWN, "08007", null, null, INSERT_EVENT);
    addBatch(Outcome.FAILED, "23505", null, null, INSERT_EVENT, INSERT_ACCOUNT);
    addExactAnswer(FULL, 4, 1, 10);
    addExactAnswer(FULL, 9, 2, 20);
    addExactAnswer(new Request(ModelQuery.EVENT_TOTAL, false, 100, 1L, 3_000), 1, 1, 10);
    addFailure("53000", "1 of 200 partitions responded before the deadline");

    assertThat(findViolations()).isEmpty();
  }

  @Test
  void reportsAnExactAnswerThatCountsARowTwice() {
    addExactAnswer(FULL, 1, 2, 20);

    assertThat(findViolations()).containsExactly(P1);
  }

  @ParameterizedTest
  @CsvSource({"10, false", "11, true"})
  void checksThePlainResultOfTheExactAnswerMode(long total, boolean isViolation) {
    addRow(
        new Request(ModelQuery.EVENT_TOTAL, true, 100, null, 3_000),
        new Label(true, PARTITION_COUNT, PARTITION_COUNT, 1),
        Map.of("group_key", ModelQuery.ALL_ROWS, "row_count", 1, "total", total));

    assertThat(findViolations()).isEqualTo(isViolation ? Set.of(P1) : Set.of());
  }

  @Test
  void reportsAnEstimateForAGroupThatDoesNotExist() {
    addGroup(FULL, new Group("other", createExact(1), createExact(10), "present", true, HALF));

    assertThat(findViolations()).containsExactly(P1);
  }

  @Test
  void reportsAnUncertainRowInAnExactAnswer() {
    Label label = new Label(true, PARTITION_COUNT, PARTITION_COUNT, 1);
    addGroup(
        FULL,
        new Group(ModelQuery.ALL_ROWS, createExact(1), createExact(10), "uncertain", false, label));

    assertThat(findViolations()).containsExactly(P1);
  }

  @Test
  void reportsAnExactLabelWithoutEveryPartition() {
    addAnswer(FULL, new Label(true, 199, PARTITION_COUNT, 1), createExact(1), createExact(10));

    assertThat(findViolations()).containsExactly(P1);
  }

  @Test
  void reportsAWrongValueWithAnIntervalOfZeroWidth() {
    addAnswer(FULL, HALF, createExact(1), createExact(11));

    assertThat(findViolations()).containsExactly(P1);
  }

  @Test
  void reportsLowCoverageOfSampledAnswers() {
    for (int index = 0; index < 100; index++) {
      addAnswer(
          SAMPLED, HALF, createExact(1), new Estimate(12.0, index % 2 == 0 ? 9.0 : 11.0, null));
    }

    assertThat(findViolations()).containsExactly(P2);
  }

  @Test
  void reportsARefusalDespiteOnePercentOfPartitions() {
    addFailure("53000", "2 of 200 partitions responded before the deadline");

    assertThat(findViolations()).containsExactly(P3);
  }

  @Test
  void reportsARefusalWhileTheFaultsSparedOnePercentOfPartitions() {
    addFault(1, "node-0");
    addFailure("53000", NO_RESPONSE);
    addFault(PARTITION_COUNT, "coordinator-0");
    addFailure("53000", NO_RESPONSE);
    assertThat(findViolations()).isEmpty();

    addFault(2, "node-0", "coordinator-1");
    addFailure("53000", NO_RESPONSE);
    assertThat(findViolations()).containsExactly(P3);
  }

  @Test
  void acceptsARefusalThatOverlapsTheStartOfAFault() {
    addFault(PARTITION_COUNT);
    addFailure("53000", NO_RESPONSE);
    history.addEvent(new Event.Fault(timeMicros - 1, "", Set.of("node-0"), 0));

    assertThat(findViolations()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"0, 2, 1000, true", "0, 1, 1000, false", "1, 2, 1000, false", "0, 2, 3000, false"})
  void reportsARefusalBetweenProbesThatLeaveNoTimeForAnOutage(
      int coordinatorIndex, int availableCount, long gapMillis, boolean isViolation) {
    history.addEvent(new Event.Probe(0, advanceTime(), PARTITION_COUNT));
    addFailure("53000", NO_RESPONSE);
    timeMicros += 1_000 * gapMillis;
    history.addEvent(new Event.Probe(coordinatorIndex, advanceTime(), availableCount));

    assertThat(findViolations()).isEqualTo(isViolation ? Set.of(P3) : Set.of());
  }

  @Test
  void reportsAnAcknowledgedTableThatIsNotVisible() {
    history.addEvent(
        new Event.SchemaStep("INSERT INTO t VALUES (1)", advanceTime(), "", "42P01", ""));

    assertThat(findViolations()).containsExactly(P4);
  }

  @Test
  void reportsAnInternalError() {
    addFailure("XX000", "internal error");

    assertThat(findViolations()).containsExactly(P3);
  }

  @Test
  void reportsALateResponseOnlyIfDeadlinesAreEnforced() {
    history.addEvent(
        new Event.Query(FULL, 0, new Span(100, 4_000_000), null, new Failure("53000", "")));
    Findings findings = new Findings();

    new HistoryChecker(history, PARTITION_COUNT, findings).checkHistory(true);

    assertThat(findings.getViolatedPromises()).containsExactly(P3);
    assertThat(findViolations()).isEmpty();
  }

  @Test
  void reportsAReadThatMissesAnAcknowledgedBatch() {
    addBatch(Outcome.ACKNOWLEDGED, null, 2L, null, INSERT_EVENT);
    addExactAnswer(FULL, 1, 1, 10);

    assertThat(findViolations()).containsExactly(P4);
  }

  @Test
  void reportsAReadThatIsOlderThanAnEarlierRead() {
    addBatch(Outcome.UNKNOWN, "08006", 2L, null, INSERT_EVENT);
    addExactAnswer(FULL, 2, 2, 20);
    addExactAnswer(FULL, 1, 1, 10);

    assertThat(findViolations()).containsExactly(P4);
  }

  @Test
  void reportsAReadOfABatchThatWasNotYetSent() {
    addExactAnswer(FULL, 2, 2, 20);
    addBatch(Outcome.ACKNOWLEDGED, null, 2L, null, INSERT_EVENT);

    assertThat(findViolations()).containsExactly(P4);
  }

  @Test
  void reportsALostBatch() {
    addBatch(Outcome.ACKNOWLEDGED, null, null, null, INSERT_EVENT);

    assertThat(findViolations()).containsExactly(P4);
  }

  @Test
  void reportsAFailedBatchThatCommitted() {
    addBatch(Outcome.FAILED, "40001", 2L, null, INSERT_EVENT);

    assertThat(findViolations()).containsExactly(P4);
  }

  @Test
  void reportsAResentBatchThatCommittedAgain() {
    history.addEvent(new Event.Attempt(0, 0, advanceTime(), Outcome.ACKNOWLEDGED, null, null));

    assertThat(findViolations()).containsExactly(P4);
  }

  @Test
  void reportsACommittedDuplicateKey() {
    addBatch(Outcome.ACKNOWLEDGED, null, 2L, null, INSERT_ACCOUNT);

    assertThat(findViolations()).containsExactly(P4);
  }

  @Test
  void reportsARejectionThatNoVersionExplains() {
    addBatch(
        Outcome.ACKNOWLEDGED,
        null,
        2L,
        1L,
        new Mutation.DeleteRows(ModelTable.ACCOUNTS, "a", 2, 0));
    addBatch(Outcome.FAILED, "23505", null, null, INSERT_ACCOUNT);

    assertThat(findViolations()).containsExactly(P4);
  }

  @Test
  void reportsADeleteOfARowThatChangedAfterItWasRead() {
    addBatch(
        Outcome.ACKNOWLEDGED,
        null,
        2L,
        null,
        new Mutation.IncrementRow(ModelTable.ACCOUNTS, createRow("a", 1L, 0L, 1L)));
    addBatch(
        Outcome.ACKNOWLEDGED,
        null,
        3L,
        1L,
        new Mutation.DeleteRows(ModelTable.ACCOUNTS, "a", 2, 0));

    assertThat(findViolations()).containsExactly(P4);
  }

  @Test
  void reportsAnUnseenGroupShownAsZero() {
    addAnswer(FULL, HALF, new Estimate(0.0, 0.0, null), UNKNOWN);

    assertThat(findViolations()).containsExactly(P5);
  }

  @Test
  void requiresTheFlagWhenAGroupIsAbsent() {
    addGroup(FULL, new Group(null, UNKNOWN, UNKNOWN, "possibly_missing", true, HALF));
    assertThat(findViolations()).isEmpty();

    addGroup(FULL, new Group(null, UNKNOWN, UNKNOWN, "possibly_missing", false, HALF));
    assertThat(findViolations()).containsExactly(P5);
  }

  private Set<Promise> findViolations() {
    Findings findings = new Findings();
    new HistoryChecker(history, PARTITION_COUNT, findings).checkHistory(false);
    return findings.getViolatedPromises();
  }

  private void addBatch(
      Outcome outcome,
      @Nullable String sqlState,
      @Nullable Long commitVersion,
      @Nullable Long pinnedVersion,
      Mutation... mutations) {
    long batchIndex = batchCount++;
    Failure failure = sqlState == null ? null : new Failure(sqlState, "");
    history.addEvent(new Event.Batch(batchIndex, pinnedVersion, List.of(mutations)));
    history.addEvent(new Event.Attempt(batchIndex, 0, advanceTime(), outcome, null, failure));
    history.addEvent(new Event.Resolution(batchIndex, commitVersion));
  }

  private void addExactAnswer(Request request, long version, double rowCount, double total) {
    Label label = new Label(true, PARTITION_COUNT, PARTITION_COUNT, version);
    addAnswer(request, label, createExact(rowCount), createExact(total));
  }

  private void addAnswer(Request request, Label label, Estimate rowCount, Estimate total) {
    addGroup(request, new Group(ModelQuery.ALL_ROWS, rowCount, total, "present", false, label));
  }

  private void addGroup(Request request, Group group) {
    Label label = group.label();
    Map<String, @Nullable Object> row = new LinkedHashMap<>();
    row.put("group_key", group.key());
    Map.of("row_count", group.rowCount(), "total", group.total())
        .forEach(
            (name, estimate) -> {
              row.put(name, estimate.value());
              row.put(name + "_low", estimate.low());
              row.put(name + "_high", estimate.high());
            });
    row.put("_status", group.status());
    row.put("_groups_possibly_missing", group.groupsPossiblyMissing() ? "t" : "f");
    row.put("_answer", label.exact() ? "exact" : "approximate");
    row.put("_partitions_included", label.includedCount());
    row.put("_partitions_total", label.partitionCount());
    row.put("_load_version", label.loadVersion());
    addRow(request, label, row);
  }

  private void addRow(Request request, Label label, Map<String, @Nullable Object> row) {
    ResultTable table =
        new ResultTable(
            List.copyOf(row.keySet()),
            List.of(row.values().stream().map(value -> Objects.toString(value, null)).toList()));
    LabeledAnswer answer =
        new LabeledAnswer(
            table,
            label.exact(),
            label.includedCount(),
            label.partitionCount(),
            label.loadVersion(),
            "");
    history.addEvent(new Event.Query(request, 0, advanceTime(), answer, null));
  }

  private void addFailure(String sqlState, String message) {
    history.addEvent(new Event.Query(FULL, 0, advanceTime(), null, new Failure(sqlState, message)));
  }

  private void addFault(int availableCount, String... impairedIds) {
    history.addEvent(
        new Event.Fault(advanceTime().endMicros(), "", Set.of(impairedIds), availableCount));
  }

  private Span advanceTime() {
    timeMicros += 10;
    return new Span(timeMicros - 5, timeMicros);
  }

  private static Estimate createExact(double value) {
    return new Estimate(value, value, value);
  }
}
