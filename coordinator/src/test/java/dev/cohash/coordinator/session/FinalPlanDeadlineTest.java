package dev.cohash.coordinator.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FinalPlanDeadlineTest {
  private final AtomicLong timeNanos = new AtomicLong();
  private final FinalPlanDeadline deadline = new FinalPlanDeadline(timeNanos::get, 1_000);

  private long countPassedChecks(int checkCount) {
    return IntStream.range(0, checkCount).filter(_ -> !deadline.checkExpiry()).count();
  }

  @Test
  void limitsOnlyTheWorkAfterTheDeadline() {
    assertThat(countPassedChecks(10_000)).isEqualTo(10_000);
    timeNanos.set(1_001);
    assertThat(countPassedChecks(10_000)).isEqualTo(FinalPlanDeadline.MAX_LATE_CHECK_COUNT);
  }

  @Test
  void limitsTheOverrunToHalfOfTheTimeout() {
    timeNanos.set(1_501);
    assertThat(deadline.checkExpiry()).isTrue();
  }
}
