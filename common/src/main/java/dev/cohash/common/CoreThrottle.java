package dev.cohash.common;

import com.google.common.base.Ticker;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * Makes long computations take turns, so that about one for each core is runnable. The kernel
 * shares the cores by thread, so hundreds of slow statements would leave little to short ones, Raft
 * and loads. A turn is a span of time, not a lock, and so a computation may block in it. Roles get
 * max-min fair shares of the cores. Thread-safe.
 */
public final class CoreThrottle {
  /**
   * The work that a computation belongs to.
   *
   * @param isQueued whether another queue bounds the number of such computations, so that they take
   *     no turns within the default deadline
   */
  public record Owner(String roleName, boolean isQueued) {
    static final Owner UNKNOWN = new Owner("", true);
  }

  /** The first slices of a role's computations have their own queue, and overtake its long ones. */
  private record QueueKey(String roleName, boolean hasFirstSlices) {
    long getSliceNanos() {
      return hasFirstSlices ? FIRST_SLICE_NANOS : SLICE_NANOS;
    }
  }

  /** Written under the throttle's lock. */
  private static final class SliceQueue {
    long lastStartNanos;

    /** The sum of the unused times by which its waiting slices have moved forward. */
    final AtomicLong advanceNanos = new AtomicLong();

    SliceQueue(long lastStartNanos) {
      this.lastStartNanos = lastStartNanos;
    }
  }

  /** A reserved turn. {@code spacingNanos} is its part of the time of {@code queue}. */
  private record Slice(
      QueueKey key,
      SliceQueue queue,
      long startNanos,
      long initialAdvanceNanos,
      long spacingNanos) {
    long getStartNanos() {
      return startNanos - (queue.advanceNanos.get() - initialAdvanceNanos);
    }
  }

  /** The default deadline, within which no queued computation waits. */
  private static final long MIN_AGE_NANOS = Duration.ofSeconds(3).toNanos();

  /** A computation that has passed fewer checks has mostly waited. */
  private static final int MIN_CHECK_COUNT = 10;

  private static final int MIN_UNQUEUED_CHECK_COUNT = 2;

  private static final long SLICE_NANOS = Duration.ofMillis(25).toNanos();

  /** Short, so that each computation of a burst soon has one. */
  private static final long FIRST_SLICE_NANOS = Duration.ofMillis(10).toNanos();

  private static final int FIRST_SLICE_COUNT = 20;

  /** A computation competes for this long from the start of its last slice. */
  private static final long MAX_ACTIVE_NANOS = 3 * SLICE_NANOS;

  private static final long POLL_NANOS = Duration.ofMillis(40).toNanos();

  private final int coreCount;
  private final Ticker clock;
  private final Consumer<Duration> sleeper;

  /** The computations that wait for a slice, are in one, or have just ended one. */
  private final Map<Computation, Slice> activeSlices = new HashMap<>();

  /** The queues that have an active computation. */
  private final Map<QueueKey, SliceQueue> queues = new HashMap<>();

  public CoreThrottle(int coreCount) {
    this(coreCount, Ticker.systemTicker(), Uninterruptibles::sleepUninterruptibly);
  }

  CoreThrottle(int coreCount, Ticker clock, Consumer<Duration> sleeper) {
    this.coreCount = coreCount;
    this.clock = clock;
    this.sleeper = sleeper;
  }

  /** The turns of one computation. Confined to its thread. */
  public final class Computation implements AutoCloseable {
    private final Owner owner;
    private long sliceEndNanos;
    private long checkCount;
    private long sliceCount;

    private Computation(Owner owner) {
      this.owner = owner;
      sliceEndNanos = clock.read() + (owner.isQueued() ? MIN_AGE_NANOS : 0);
    }

    Owner getOwner() {
      return owner;
    }

    /** Waits for a new slice if the last has ended; {@code check} runs meanwhile, and may throw. */
    public void awaitSlice(Runnable check) {
      if (++checkCount < (owner.isQueued() ? MIN_CHECK_COUNT : MIN_UNQUEUED_CHECK_COUNT)
          || clock.read() - sliceEndNanos < 0) {
        return;
      }
      boolean isFirstSlice = sliceCount++ < FIRST_SLICE_COUNT && !owner.isQueued();
      Slice slice = reserveSlice(this, new QueueKey(owner.roleName(), isFirstSlice));
      for (long waitNanos = slice.getStartNanos() - clock.read();
          waitNanos > 0;
          waitNanos = slice.getStartNanos() - clock.read()) {
        sleeper.accept(Duration.ofNanos(Math.min(waitNanos, POLL_NANOS)));
        check.run();
      }
      sliceEndNanos = clock.read() + slice.key().getSliceNanos();
    }

    /** Returns the unused part of its last slice. */
    @Override
    public void close() {
      if (sliceCount > 0) {
        releaseSlice(this, sliceEndNanos - clock.read());
      }
    }
  }

  public Computation startComputation(Owner owner) {
    return new Computation(owner);
  }

  Computation startComputation() {
    return startComputation(Owner.UNKNOWN);
  }

  /** After an idle time, one slice for each core starts at once. */
  private synchronized Slice reserveSlice(Computation computation, QueueKey key) {
    long nowNanos = clock.read();
    activeSlices.remove(computation);
    activeSlices.values().removeIf(other -> nowNanos - other.startNanos() > MAX_ACTIVE_NANOS);
    Multiset<QueueKey> activeKeys = HashMultiset.create();
    activeSlices.values().forEach(other -> activeKeys.add(other.key()));
    queues.keySet().retainAll(activeKeys.elementSet());

    long earliestNanos = nowNanos - key.getSliceNanos();
    SliceQueue queue = queues.computeIfAbsent(key, _ -> new SliceQueue(earliestNanos));
    long spacingNanos = (long) (key.getSliceNanos() / computeCoreShare(key, activeKeys));
    long delayNanos =
        Math.max(0, queue.lastStartNanos - earliestNanos) + spacingNanos - key.getSliceNanos();
    queue.lastStartNanos =
        nowNanos + (activeSlices.size() < coreCount ? Math.min(0, delayNanos) : delayNanos);
    Slice slice =
        new Slice(key, queue, queue.lastStartNanos, queue.advanceNanos.get(), spacingNanos);
    activeSlices.put(computation, slice);
    return slice;
  }

  /** Returns the cores of {@code key}: an equal share of those that smaller queues do not use. */
  private double computeCoreShare(QueueKey key, Multiset<QueueKey> activeKeys) {
    int[] otherCounts =
        activeKeys.entrySet().stream()
            .filter(entry -> !key.equals(entry.getElement()))
            .mapToInt(Multiset.Entry::getCount)
            .sorted()
            .toArray();
    double freeCoreCount = coreCount;
    int queueCount = otherCounts.length + 1;
    for (int otherCount : otherCounts) {
      if (otherCount <= freeCoreCount / queueCount) {
        freeCoreCount -= otherCount;
        queueCount--;
      }
    }
    return freeCoreCount / queueCount;
  }

  private synchronized void releaseSlice(Computation computation, long unusedNanos) {
    Slice slice = activeSlices.remove(computation);
    if (slice != null) {
      double unusedShare = Math.clamp((double) unusedNanos / slice.key().getSliceNanos(), 0, 1);
      long advanceNanos = (long) (unusedShare * slice.spacingNanos());
      slice.queue().lastStartNanos -= advanceNanos;
      slice.queue().advanceNanos.addAndGet(advanceNanos);
    }
  }
}
