package dev.cohash.common;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Ticker;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** On four cores. Time passes only when a computation sleeps, or the test advances it. */
class CoreThrottleTest {
  private long nowNanos;
  private long sleptNanos;
  private final CoreThrottle throttle =
      new CoreThrottle(
          4,
          new Ticker() {
            @Override
            public long read() {
              return nowNanos;
            }
          },
          delay -> {
            nowNanos += delay.toNanos();
            sleptNanos += delay.toNanos();
          });

  @Test
  void oneComputationForEachCoreNeverWaits() {
    List<CoreThrottle.Computation> computations = startComputations(4);
    for (int tick = 0; tick < 2_000; tick++) {
      nowNanos += Duration.ofMillis(5).toNanos();
      computations.forEach(computation -> computation.awaitSlice(() -> {}));
    }
    assertThat(sleptNanos).isZero();
  }

  @Test
  void onlyOldComputationsTakeTurns() {
    List<CoreThrottle.Computation> computations = startComputations(104);
    assertThat(sleptNanos).isZero();
    nowNanos += Duration.ofSeconds(3).toNanos();

    computations.forEach(computation -> computation.awaitSlice(() -> {}));
    assertThat(Duration.ofNanos(sleptNanos)).hasMillis(625);

    assertThat(startComputations(100)).hasSize(100);
    assertThat(Duration.ofNanos(sleptNanos)).hasMillis(625);
    assertThatThrownBy(
            () ->
                computations
                    .getFirst()
                    .awaitSlice(
                        () -> {
                          throw new CancellationException();
                        }))
        .isInstanceOf(CancellationException.class);
  }

  @Test
  void unqueuedComputationsTakeTurnsFromTheirStart() {
    assertThat(countReservedMillis("analyst", 104)).isEqualTo(250);
  }

  @Test
  void backlogOfOneRoleDelaysNoOther() {
    assertThat(countReservedMillis("analyst", 300)).isGreaterThan(500);
    assertThat(countReservedMillis("dashboard", 2)).isZero();
    assertThat(countReservedMillis("reports", 41)).isBetween(150L, 300L);
  }

  /** Starts unqueued computations at one instant, and returns how long the last one waits. */
  private long countReservedMillis(String roleName, int count) {
    long startNanos = nowNanos;
    for (int index = 0; index < count; index++) {
      sleptNanos = 0;
      CoreThrottle.Computation computation =
          throttle.startComputation(new CoreThrottle.Owner(roleName, false));
      computation.awaitSlice(() -> {});
      computation.awaitSlice(() -> {});
      nowNanos = startNanos;
    }
    return Duration.ofNanos(sleptNanos).toMillis();
  }

  /** Each has passed 20 checks. */
  private List<CoreThrottle.Computation> startComputations(int count) {
    List<CoreThrottle.Computation> computations =
        Stream.generate(throttle::startComputation).limit(count).toList();
    for (int index = 0; index < 20; index++) {
      computations.forEach(computation -> computation.awaitSlice(() -> {}));
    }
    return computations;
  }
}
