package dev.cohash.coordinator.session;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.Timeout.ThreadMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PlanThreadsTest {
  @ParameterizedTest(name = "deadline in {0} ms")
  @ValueSource(ints = {-1, 0, 50})
  @Timeout(value = 60, threadMode = ThreadMode.SEPARATE_THREAD)
  void timesOutAlthoughThePlanNeverChecksForCancellation(int timeoutMillis) {
    CompletableFuture<String> result = new CompletableFuture<>();
    long deadlineNanos = System.nanoTime() + Duration.ofMillis(timeoutMillis).toNanos();
    assertThatThrownBy(() -> PlanThreads.runUntil(deadlineNanos, result::join))
        .isInstanceOf(TimeoutException.class);
    result.complete("late");
  }
}
