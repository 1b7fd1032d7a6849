package dev.cohash.dispatch.wave;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class PlanningQueueTest {
  private static final long TIMEOUT_NANOS = Duration.ofSeconds(30).toNanos();

  @Test
  void slowPlannerDelaysTheNextOnlyUntilItsPermitExpires() {
    PlanningQueue queue = new PlanningQueue(1);
    long startNanos = System.nanoTime();
    long endNanos =
        queue.runPlanner(TIMEOUT_NANOS, () -> queue.runPlanner(TIMEOUT_NANOS, System::nanoTime));
    assertThat(Duration.ofNanos(endNanos - startNanos))
        .isBetween(Duration.ofMillis(50), Duration.ofSeconds(20));
  }
}
