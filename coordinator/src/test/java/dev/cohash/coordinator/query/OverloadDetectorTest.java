package dev.cohash.coordinator.query;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.common.query.QueryBudget;
import dev.cohash.coordinator.query.OverloadDetector.Load;
import dev.cohash.coordinator.query.OverloadDetector.OpenQuery;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.Timeout.ThreadMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A coordinator with six cores. Times are in milliseconds. */
class OverloadDetectorTest {
  private final OverloadDetector detector = new OverloadDetector(6);

  @ParameterizedTest(name = "{0} queries with a timeout of {1} ms, after {2} ms")
  @CsvSource({
    "12, 3000, 1000, NORMAL",
    "20, 3000, 1000, HIGH",
    "40, 3000, 1000, SEVERE",
    "70, 3000, 400, OVERLOADED",
    "300, 3000, 100, OVERLOADED",
    "12, 100, 50, NORMAL",
    "300, 120000, 30000, NORMAL"
  })
  void classifiesABurstInWhichNoQueryCompletes(
      int queryCount, int timeoutMillis, int nowMillis, Load expected) {
    assertThat(addQueries("analyst", queryCount, 0, timeoutMillis))
        .map(query -> getLoad(query, nowMillis))
        .containsOnly(expected);
  }

  @ParameterizedTest(name = "shed: {0}")
  @CsvSource({"false, NORMAL", "true, OVERLOADED"})
  void burstOfCheapQueriesIsNoOverload(boolean wereShed, Load expected) {
    List<OpenQuery> queries = addQueries("analyst", 300, 0, 3_000);
    queries.subList(0, 30).forEach(query -> detector.removeQuery(query, wereShed, toNanos(50)));
    assertThat(getLoad(queries.getLast(), 100)).isEqualTo(expected);
  }

  @Test
  void burstStartsFewQueriesAtATimeUntilTheirRateIsKnown() {
    List<OpenQuery> queries = addQueries("analyst", 300, 0, 3_000);
    assertThat(getLoad(queries.get(14), 10)).isEqualTo(Load.NORMAL);
    assertThat(getLoad(queries.get(15), 10)).isEqualTo(Load.UNMEASURED);
    detector.removeQuery(queries.getFirst(), false, toNanos(10));
    assertThat(getLoad(queries.get(15), 10)).isEqualTo(Load.NORMAL);
    queries.subList(1, 20).forEach(query -> detector.removeQuery(query, false, toNanos(20)));
    assertThat(getLoad(queries.getLast(), 20)).isEqualTo(Load.NORMAL);
  }

  @Test
  void smallBurstIsMeasuredUntilItsFirstQueriesCanComplete() {
    List<OpenQuery> queries = addQueries("analyst", 70, 0, 3_000);
    assertThat(getLoad(queries.getFirst(), 200)).isEqualTo(Load.NORMAL);
    assertThat(getLoad(queries.getLast(), 200)).isEqualTo(Load.UNMEASURED);

    queries.subList(0, 15).forEach(query -> detector.removeQuery(query, false, toNanos(250)));

    assertThat(getLoad(queries.getLast(), 400)).isEqualTo(Load.NORMAL);
  }

  @Test
  void burstOfOneUserShedsNoQueryOfAnother() {
    List<OpenQuery> heavy = addQueries("heavy", 300, 0, 3_000);
    List<OpenQuery> light = addQueries("light", 3, 0, 3_000);
    assertThat(getLoad(heavy.getFirst(), 500)).isEqualTo(Load.OVERLOADED);
    assertThat(getLoad(light.getFirst(), 500)).isEqualTo(Load.NORMAL);
  }

  @Test
  void ignoresQueriesOlderThanTheTimeout() {
    addQueries("analyst", 300, 0, 600_000);
    assertThat(getLoad(addQueries("analyst", 1, 10_000, 3_000).getFirst(), 10_500))
        .isEqualTo(Load.NORMAL);
  }

  @Test
  void sampleWithoutAPermitStartsAtItsLatestTime() {
    assertThat(runNestedSamples(100)).isEqualTo(100);
  }

  @Test
  void ignoresQueriesWhileTheyOnlyWait() {
    List<OpenQuery> waiting = addQueries("analyst", 300, 0, 3_000);
    OpenQuery query = addQueries("analyst", 1, 0, 3_000).getFirst();
    waiting.forEach(other -> other.recordWait(true));
    assertThat(getLoad(query, 500)).isEqualTo(Load.NORMAL);
    waiting.forEach(other -> other.recordWait(false));
    assertThat(getLoad(query, 500)).isEqualTo(Load.OVERLOADED);
  }

  @Test
  @Timeout(value = 60, threadMode = ThreadMode.SEPARATE_THREAD)
  void sampleThatReleasesItsPermitDelaysNoOther() {
    assertThat(runWaitingSamples(100)).isEqualTo(100);
  }

  private int runWaitingSamples(int count) {
    return count == 0
        ? 0
        : detector.runSample(
            System.nanoTime() + Duration.ofHours(1).toNanos(),
            releasePermit -> {
              releasePermit.run();
              return 1 + runWaitingSamples(count - 1);
            });
  }

  private int runNestedSamples(int count) {
    return count == 0
        ? 0
        : detector.runSample(System.nanoTime(), _ -> 1 + runNestedSamples(count - 1));
  }

  private List<OpenQuery> addQueries(String user, int count, int startMillis, int timeoutMillis) {
    QueryBudget budget =
        new QueryBudget(toNanos(startMillis), toNanos(startMillis + timeoutMillis));
    return Stream.generate(() -> detector.addQuery(user, budget)).limit(count).toList();
  }

  private Load getLoad(OpenQuery query, int nowMillis) {
    return detector.getLoad(query, toNanos(nowMillis));
  }

  private static long toNanos(int millis) {
    return Duration.ofMillis(millis).toNanos();
  }
}
