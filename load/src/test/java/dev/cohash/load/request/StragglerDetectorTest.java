package dev.cohash.load.request;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class StragglerDetectorTest {
  @Test
  void comparesARequestWithThreeQuartersOfItsRound() {
    StragglerDetector detector = new StragglerDetector();
    for (int index = 0; index < 4; index++) {
      detector.recordRequest();
    }
    detector.recordResponse(Duration.ofMillis(10).toNanos());
    detector.recordResponse(Duration.ofMillis(20).toNanos());
    assertThat(detector.isStraggler(Duration.ofHours(1).toNanos())).isFalse();

    detector.recordResponse(Duration.ofMillis(100).toNanos());
    assertThat(detector.isStraggler(Duration.ofMillis(240).toNanos())).isFalse();
    assertThat(detector.isStraggler(Duration.ofMillis(260).toNanos())).isTrue();
  }
}
