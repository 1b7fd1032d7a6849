package dev.cohash.launcher;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;

/**
 * Lets a node start with a small young generation, which is all that an idle one touches. The
 * serial collector resizes that generation only in a full collection, and would first fill the
 * whole old generation with promoted objects. So this requests one when the heap first grows.
 * {@link JvmOptions} sets the sizes before and after. See journal/node-jvm.md.
 */
public final class YoungGenerationResizer {
  private static final long MAX_IDLE_HEAP_BYTES = 28 << 20;
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

  private YoungGenerationResizer() {}

  public static void startThread() {
    Thread.ofPlatform().daemon().name("young-resizer").start(YoungGenerationResizer::resizeOnce);
  }

  private static void resizeOnce() {
    while (Runtime.getRuntime().totalMemory() <= MAX_IDLE_HEAP_BYTES) {
      Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
    }
    System.gc();
  }
}
