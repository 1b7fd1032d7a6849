package dev.cohash.rpc.backup;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class StallDetectorTest {
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(2);
  private static final Duration MINUTE = Duration.ofMinutes(1);

  private long timeNanos;
  private long cpuNanos;
  private Duration diskDelay = Duration.ZERO;
  private final StallDetector detector =
      new StallDetector(
          () -> diskDelay,
          new Ticker() {
            @Override
            public long read() {
              return timeNanos;
            }
          },
          _ -> cpuNanos);

  @Test
  void reportsNoStallWhileATaskUsesCpuTime() {
    diskDelay = Duration.ofHours(1);

    assertThat(detector.callWithShortWaits(() -> pollFor(Duration.ofHours(3), 1))).isZero();
    assertThat(detector.callWithLongWaits(() -> pollFor(Duration.ofHours(3), 1))).isZero();
  }

  @Test
  void countsAllIdleTimeOfShortWaits() {
    assertThat(detector.callWithShortWaits(() -> pollFor(MINUTE, 0))).isEqualTo(MINUTE);
    assertThat(detector.measureStall()).isZero();
  }

  @Test
  void countsALongWaitOnlyWhileTheDiskDoesNotRespond() {
    assertThat(detector.callWithLongWaits(() -> pollFor(StallDetector.MAX_IDLE_TIME, 0))).isZero();

    diskDelay = MINUTE;

    assertThat(detector.callWithLongWaits(() -> pollFor(MINUTE.multipliedBy(5), 0)))
        .isEqualTo(MINUTE);
  }

  @Test
  void boundsALongWaitOnAResponsiveDisk() {
    Duration idleTime = StallDetector.MAX_IDLE_TIME.plus(POLL_INTERVAL);

    assertThat(detector.callWithLongWaits(() -> pollFor(idleTime, 0))).isEqualTo(idleTime);
  }

  @Test
  void restartsTheStallTimeAfterProgress() {
    detector.runWithShortWaits(
        () -> {
          assertThat(pollFor(MINUTE, 0)).isEqualTo(MINUTE);
          cpuNanos++;
          assertThat(pollFor(POLL_INTERVAL, 0)).isEqualTo(POLL_INTERVAL);
        });
  }

  @Test
  void discountsAPauseOfTheProcess() {
    detector.runWithShortWaits(
        () -> {
          assertThat(detector.measureStall()).isZero();
          timeNanos += MINUTE.multipliedBy(5).toNanos();
          assertThat(detector.measureStall()).isEqualTo(Duration.ofSeconds(10));
        });
  }

  @Test
  void reportsNoStallWithoutACpuClock() {
    cpuNanos = -1;

    assertThat(detector.callWithShortWaits(() -> pollFor(MINUTE, 0))).isZero();
  }

  /** Returns the last stall time. */
  private Duration pollFor(Duration duration, long cpuNanosPerPoll) {
    Duration stallTime = detector.measureStall();
    for (long index = 0; index < duration.dividedBy(POLL_INTERVAL); index++) {
      timeNanos += POLL_INTERVAL.toNanos();
      cpuNanos += cpuNanosPerPoll;
      stallTime = detector.measureStall();
    }
    return stallTime;
  }
}
