package dev.cohash.dispatch.wave;

import java.util.StringJoiner;
import java.util.concurrent.TimeUnit;

/** The events of one query in the queue, for the query log. Thread-safe. */
final class Timeline {
  private static final int MAX_LENGTH = 1_000;

  private final long startNanos;
  private final StringJoiner events = new StringJoiner(", ");
  private long maxLoopDelayNanos;

  Timeline(long startNanos) {
    this.startNanos = startNanos;
  }

  synchronized void recordEvent(long nowNanos, String event) {
    if (events.length() < MAX_LENGTH) {
      events.add(TimeUnit.NANOSECONDS.toMillis(nowNanos - startNanos) + " " + event);
    }
  }

  /** Records that a timer of the coordinator's event loop ran {@code delayNanos} late. */
  synchronized void recordLoopDelay(long delayNanos) {
    maxLoopDelayNanos = Math.max(maxLoopDelayNanos, delayNanos);
  }

  synchronized String formatEvents() {
    return "%s; event loop delay %d"
        .formatted(events, TimeUnit.NANOSECONDS.toMillis(maxLoopDelayNanos));
  }
}
