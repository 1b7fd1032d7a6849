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
