package dev.cohash.metadata.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Ticker;
import java.io.IOException;
import java.time.Duration;
import org.apache.ratis.protocol.exceptions.TimeoutIOException;
import org.junit.jupiter.api.Test;

class SnapshotRequesterTest {
  private int requestCount;

  /** Each request takes 25 s. */
  private final SnapshotRequester requester =
      new SnapshotRequester(
          Duration.ofSeconds(60),
          new Ticker() {
            @Override
            public long read() {
              return Duration.ofSeconds(25).multipliedBy(requestCount).toNanos();
            }
          });

  @Test
  void repeatsARequestThatTimesOutEarly() throws IOException {
    requester.requestSnapshot(() -> failFirstRequests(2));

    assertThat(requestCount).isEqualTo(3);
  }

  @Test
  void failsOnceItsOwnTimeoutHasElapsed() {
    assertThatThrownBy(() -> requester.requestSnapshot(() -> failFirstRequests(10)))
        .isInstanceOf(TimeoutIOException.class);

    assertThat(requestCount).isEqualTo(3);
  }

  private void failFirstRequests(int failureCount) throws TimeoutIOException {
    if (++requestCount <= failureCount) {
      throw new TimeoutIOException("request " + requestCount);
    }
  }
}
