package dev.cohash.dispatch.wave;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.query.QueryBudget;
import dev.cohash.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.OptionalDouble;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Competing queries on a coordinator of 8 cores. */
class WaveSchedulerTest {
  private final Simulation clock = new Simulation(1);
  private WaveScheduler scheduler = new WaveScheduler(clock, 8);
  private ScanSize scanSize = new ScanSize(4_000, 1_000, 16);
  private Duration timeout = ofSeconds(3);
  private boolean requiresExact;

  @Test
  void burstOfLightQueriesAfterAnOverloadComputesNoEstimate() {
    submitQueries("analyst", 300).forEach(query -> query.finishFirstWave(0));
    clock.runFor(timeout.plusSeconds(2));

    List<FakeQuery> burst = submitQueries("analyst", 60);
    for (int step = 0; step < 5; step++) {
      selectStarted(burst).forEach(query -> query.finishLastWave(1));
      clock.runFor(ofMillis(100));
    }
    assertThat(burst)
        .allMatch(query -> query.result.isDone() && query.firstWave == null)
        .allMatch(query -> requireNonNull(query.lastWave).share() == 1);
  }

  @Test
  void largeBurstRunsAllFirstWavesAndThenTheCheapestUsefulAnswers() {
    List<FakeQuery> burst = submitQueries("analyst", 300);
    assertThat(burst)
        .filteredOn(query -> query.firstWave != null)
        .hasSize(32)
        .allMatch(query -> new Wave.First(true, false).equals(query.firstWave));
    assertThat(selectStarted(burst)).isEmpty();

    burst.subList(0, 100).forEach(query -> query.finishFirstWave(1));
    burst.subList(100, 300).forEach(query -> query.finishFirstWave(0.25));
    clock.runFor(ofMillis(100));
    assertThat(selectStarted(burst))
        .hasSize(48)
        .allMatch(query -> requireNonNull(query.lastWave).share() == 0.25);

    clock.runFor(ofMillis(2_850));
    assertThat(burst).allMatch(query -> query.result.resultNow().equals("first"));
  }

  @Test
  void slowLastWaveOnColdProcessesDelaysOnlyTheLastWavesOfItsRole() {
    scheduler = new WaveScheduler(clock, 8, 2);
    FakeQuery slow = submitQueries("analyst", 1).getFirst();
    clock.runFor(ofMillis(400));
    assertThat(slow.firstWave).isNull();

    FakeQuery next = submitQueries("analyst", 1).getFirst();
    FakeQuery other = submitQueries("loader", 1).getFirst();
    next.finishFirstWave(1);
    clock.runFor(ofMillis(20));
    assertThat(List.of(slow, next)).allMatch(query -> query.firstWave != null);
    assertThat(selectStarted(List.of(next, other))).containsExactly(other);

    slow.finishLastWave(1);
    other.finishLastWave(1);
    clock.runFor(ofMillis(400));
    assertThat(next.lastWave).isNotNull();
    assertThat(submitQueries("analyst", 1))
        .as("after two queries, the processes are warm")
        .allMatch(query -> query.lastWave != null && query.firstWave == null);
  }

  @Test
  void largeBurstStopsTheLastWavesOfItsFirstQueries() {
    List<FakeQuery> first = submitQueries("analyst", 12);
    assertThat(selectStarted(first)).hasSize(12);
    submitQueries("analyst", 400);
    clock.runFor(ofMillis(20));
    first.forEach(query -> query.failLastWave(SqlState.QUERY_CANCELED));
    clock.runFor(ofMillis(20));
    assertThat(first).allMatch(query -> query.lastWave == null && !query.result.isDone());
  }

  @Test
  void slowLastWavesMakeLaterQueriesStartWithTheirFirstWaves() {
    List<FakeQuery> slow = submitQueries("analyst", 3);
    slow.forEach(query -> query.activityListener.accept(Activity.NODES));
    clock.runFor(ofMillis(760));
    assertThat(slow).allMatch(query -> query.firstWave != null);

    FakeQuery later = submitQueries("analyst", 1).getFirst();
    assertThat(later.firstWave).isNotNull();
    later.finishFirstWave(1);
    clock.runFor(ofMillis(20));
    assertThat(later.lastWave).isNull();

    slow.forEach(query -> query.finishFirstWave(1));
    clock.runFor(ofMillis(20));
    assertThat(later.lastWave).isEqualTo(new Wave.Last(1, OptionalDouble.of(1)));
  }

  @Test
  void burstOfOneRoleDelaysNoOther() {
    submitQueries("dashboards", 2_000);
    assertThat(submitQueries("analyst", 1).getFirst().lastWave)
        .isEqualTo(new Wave.Last(1, OptionalDouble.empty()));
  }

  @Test
  void exactQueryStartsDespiteABurstAndIsNeverSampled() {
    submitQueries("analyst", 300);
    requiresExact = true;
    FakeQuery query = submitQueries("analyst", 1).getFirst();
    assertThat(query.lastWave).isEqualTo(new Wave.Last(1, OptionalDouble.empty()));
    clock.runFor(timeout);
    assertThat(query.firstWave).isNull();
    assertThat(query.hasGroupSample).isFalse();
  }

  @Test
  void longExactScansWaitForEachOtherButDelayNoShortQuery() {
    requiresExact = true;
    timeout = ofSeconds(60);
    List<FakeQuery> scans = submitQueries("analyst", 30);
    scans.forEach(query -> query.activityListener.accept(Activity.NODES));
    timeout = ofSeconds(3);
    requiresExact = false;
    assertThat(submitQueries("analyst", 1).getFirst().lastWave)
        .isEqualTo(new Wave.Last(1, OptionalDouble.empty()));

    clock.runFor(ofSeconds(10));
    assertThat(selectStarted(scans)).hasSize(12);
    requiresExact = true;
    assertThat(selectStarted(submitQueries("analyst", 1))).hasSize(1);
  }

  @Test
  void lookupWaitsForNoLargerExactScan() {
    requiresExact = true;
    timeout = Duration.ofHours(1);
    scanSize = new ScanSize(4_000, 1_000, 16, 4_000_000_000L);
    submitQueries("analyst", 30).forEach(query -> query.activityListener.accept(Activity.NODES));

    scanSize = new ScanSize(4_000, 1_000, 16, 1_000_000);
    assertThat(selectStarted(submitQueries("analyst", 30))).hasSize(12);
  }

  @ParameterizedTest
  @CsvSource({"1000, analyst0, 1", "4000000000, loader, 1", "4000000000, analyst0, 0"})
  void onlyAFurtherLargeScanOfARoleWaitsForLongOnes(
      long rowCount, String user, int expectedStartCount) {
    requiresExact = true;
    timeout = Duration.ofHours(1);
    scanSize = new ScanSize(4_000, 1_000, 16, rowCount);
    for (int roleIndex = 0; roleIndex < 12; roleIndex++) {
      submitQueries("analyst" + roleIndex, 1).getFirst().activityListener.accept(Activity.NODES);
    }

    List<FakeQuery> later = submitQueries(user, 1);
    assertThat(selectStarted(later)).isEmpty();
    clock.runFor(ofSeconds(3));
    assertThat(selectStarted(later)).hasSize(expectedStartCount);
  }

  @Test
  void oldWavesDelayNoQuery() {
    timeout = ofSeconds(60);
    submitQueries("analyst", 12);
    clock.runFor(ofSeconds(3));
    assertThat(selectStarted(submitQueries("analyst", 20))).hasSize(12);
  }

  @ParameterizedTest
  @CsvSource({"30, 24", "300, 64"})
  void wavesThatWaitForSilentNodesDelayNoOther(int queryCount, int expectedStartCount) {
    List<FakeQuery> queries = submitQueries("analyst", queryCount);
    queries.forEach(query -> query.activityListener.accept(Activity.NONE));
    clock.runFor(ofMillis(5));
    assertThat(queries)
        .filteredOn(query -> query.firstWave != null || query.lastWave != null)
        .hasSize(expectedStartCount);
  }

  @Test
  void firstWavesThatWaitForManyNodesOccupyNoCore() {
    scanSize = new ScanSize(4_000, 1_000, 2_000);
    List<FakeQuery> burst = submitQueries("analyst", 300);
    assertThat(burst).filteredOn(query -> query.firstWave != null).hasSize(32);
    for (int step = 0; step < 12; step++) {
      burst.forEach(query -> query.activityListener.accept(Activity.NODES));
      clock.runFor(ofMillis(10));
    }
    assertThat(burst).filteredOn(query -> query.firstWave != null).hasSize(250);
  }

  @Test
  void slowFirstWavesShrinkTheWindowUntilItRecovers() {
    List<FakeQuery> slow = submitQueries("analyst", 20);
    clock.runFor(ofMillis(2_100));
    slow.forEach(query -> query.result.cancel(false));
    clock.runFor(ofMillis(20));
    List<FakeQuery> later = submitQueries("analyst", 12);
    assertThat(selectStarted(later)).hasSizeBetween(1, 6);

    later.forEach(query -> query.result.cancel(false));
    clock.runFor(ofSeconds(12));
    assertThat(selectStarted(submitQueries("analyst", 12))).hasSize(12);
  }

  @Test
  void windowOnManyNodesFollowsTheirLatency() {
    scanSize = new ScanSize(4_000, 1_000, 2_000);
    List<FakeQuery> fast = submitQueries("analyst", 30);
    assertThat(selectStarted(fast)).hasSize(4);
    selectStarted(fast).forEach(query -> query.finishLastWave(1));
    clock.runFor(ofMillis(10));
    assertThat(selectStarted(fast)).hasSize(4 + 8);

    fast.forEach(query -> query.activityListener.accept(Activity.NODES));
    fast.forEach(query -> query.finishFirstWave(1));
    clock.runFor(timeout);
    assertThat(selectStarted(submitQueries("analyst", 30))).hasSize(4);
  }

  @Test
  void queryWithoutPartitionsNeverWaits() {
    submitQueries("analyst", 2_000);
    scanSize = new ScanSize(0, 0, 0);
    assertThat(selectStarted(submitQueries("analyst", 100))).hasSize(100);
  }

  @Test
  void queriesWithoutPartitionsWaitForThoseOfTheirRole() {
    scanSize = new ScanSize(0, 0, 0);
    int limit = WaveScheduler.MAX_LOCAL_WAVE_COUNT;
    List<FakeQuery> burst = submitQueries("analyst", limit + 10);
    clock.runFor(ofMillis(100));
    assertThat(selectStarted(burst)).hasSize(limit);

    List<FakeQuery> others = submitQueries("dashboard", 1);
    clock.runFor(ofMillis(100));
    assertThat(selectStarted(others)).hasSize(1);

    selectStarted(burst).forEach(query -> query.finishLastWave(1));
    clock.runFor(ofMillis(100));
    assertThat(selectStarted(burst)).hasSize(limit + 10);
  }

  @Test
  void longScanBesideAnotherQueryFirstMeasuresItsUsefulShare() {
    scanSize = new ScanSize(8, 125_000_000, 4);
    assertThat(submitQueries("analyst", 1).getFirst().firstWave).isNull();
    List<FakeQuery> queries = submitQueries("analyst", 3);
    assertThat(selectStarted(queries)).isEmpty();

    queries.get(0).finishFirstWave(0.2);
    queries
        .get(1)
        .firstAnswer
        .completeExceptionally(new SqlException(SqlState.DIVISION_BY_ZERO, "only in the sample"));
    clock.runFor(ofMillis(400));
    assertThat(queries)
        .map(query -> query.lastWave)
        .containsExactly(
            new Wave.Last(1, OptionalDouble.of(0.2)),
            new Wave.Last(1, OptionalDouble.of(1)),
            new Wave.Last(1, OptionalDouble.empty()));
  }

  @Test
  void longScansThatNeedLittleDataLeaveTheWindowToOthers() {
    scanSize = new ScanSize(8, 125_000_000, 4);
    submitQueries("analyst", 1);
    submitQueries("analyst", 15).forEach(query -> query.finishFirstWave(0.1));
    FakeQuery listing = submitQueries("analyst", 1).getFirst();
    listing.finishFirstWave(1);
    clock.runFor(ofMillis(20));
    assertThat(listing.lastWave).isEqualTo(new Wave.Last(1, OptionalDouble.of(1)));
  }

  @Test
  void refusesAtOnceAndOnlyPastTheGuaranteedBurst() {
    assertThat(submitQueries("analyst", AdmissionRule.GUARANTEED_BURST_COUNT))
        .noneMatch(query -> query.result.isDone());
    assertThat(submitQueries("analyst", 20).getLast().result.exceptionNow())
        .hasMessageContaining("over 80 queries a second");
  }

  @Test
  void admitsALargerBurstWithALongerTimeout() {
    timeout = ofSeconds(6);
    assertThat(submitQueries("analyst", 2 * AdmissionRule.GUARANTEED_BURST_COUNT))
        .noneMatch(query -> query.result.isDone());
    assertThat(submitQueries("analyst", 40).getLast().result.exceptionNow())
        .hasMessageContaining("over 80 queries a second");
  }

  @Test
  void answeredSurgeLeavesTheWholeBurst() {
    for (int step = 0; step < 300; step++) {
      submitQueries("analyst", 10).forEach(query -> query.finishLastWave(1));
    }
    clock.runFor(ofSeconds(1));
    assertThat(submitQueries("analyst", AdmissionRule.GUARANTEED_BURST_COUNT))
        .noneMatch(query -> query.result.isDone());
  }

  private static List<FakeQuery> selectStarted(List<FakeQuery> queries) {
    return queries.stream().filter(query -> query.lastWave != null).toList();
  }

  private List<FakeQuery> submitQueries(String user, int queryCount) {
    Demand demand =
        new Demand(
            user,
            1,
            requiresExact,
            new QueryBudget(clock.getTimeNanos(), clock.getTimeNanos() + timeout.toNanos()));
    List<FakeQuery> queries =
        Stream.generate(() -> new FakeQuery(scheduler, demand, scanSize))
            .limit(queryCount)
            .toList();
    clock.runFor(ofMillis(10));
    return queries;
  }
}
