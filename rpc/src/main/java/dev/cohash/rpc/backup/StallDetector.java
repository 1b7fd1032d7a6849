package dev.cohash.rpc.backup;

import com.google.common.base.Ticker;
import com.google.common.collect.Comparators;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;

/**
 * Measures for how long a hanging disk has blocked some tasks. A task makes progress while its
 * thread uses CPU time, so its total duration never counts. Tasks may nest. Thread-safe.
 */
public final class StallDetector {
  /** The disk is probed only for a task that has been idle for this long. */
  private static final Duration PROBE_DELAY = Duration.ofSeconds(2);

  /** Longer than the merge or the sync of a full-size partition, for which a task may wait. */
  static final Duration MAX_IDLE_TIME = Duration.ofMinutes(15);

  /** Keeps a pause of the whole process, after which no task has run yet, from being a stall. */
  private static final Duration MAX_SAMPLE_INTERVAL = Duration.ofSeconds(10);

  private static final class Task {
    private final long threadId = Thread.currentThread().threadId();
    private final boolean hasLongWaits;
    private long cpuNanos = -1;
    private long sampleNanos;
    private Duration idleTime = Duration.ZERO;

    Task(boolean hasLongWaits) {
      this.hasLongWaits = hasLongWaits;
    }
  }

  private final Supplier<Duration> diskDelayReader;
  private final Ticker ticker;
  private final LongUnaryOperator cpuNanosReader;
  private final Set<Task> tasks = new HashSet<>();

  /** {@code diskDelayReader} returns for how long a small write to the disk has been pending. */
  public StallDetector(Supplier<Duration> diskDelayReader) {
    this(
        diskDelayReader,
        Ticker.systemTicker(),
        threadId -> ManagementFactory.getThreadMXBean().getThreadCpuTime(threadId));
  }

  /** {@code cpuNanosReader} takes a thread id, and returns -1 if the time is unknown. */
  StallDetector(
      Supplier<Duration> diskDelayReader, Ticker ticker, LongUnaryOperator cpuNanosReader) {
    this.diskDelayReader = diskDelayReader;
    this.ticker = ticker;
    this.cpuNanosReader = cpuNanosReader;
  }

  /**
   * Runs an action that may wait for other threads or sync a large file. Up to {@link
   * #MAX_IDLE_TIME}, its idle time counts only while the node's disk does not respond.
   */
  public <T> T callWithLongWaits(Supplier<T> action) {
    return runTask(new Task(true), action);
  }

  /**
   * Runs an action whose blocking calls each transfer a few mebibytes at most, on any file system.
   * All of its idle time counts.
   */
  public <T> T callWithShortWaits(Supplier<T> action) {
    return runTask(new Task(false), action);
  }

  public void runWithShortWaits(Runnable action) {
    var _ =
        callWithShortWaits(
            () -> {
              action.run();
              return true;
            });
  }

  /** Returns the longest stall of a running task, as observed by successive calls. */
  public synchronized Duration measureStall() {
    return tasks.stream().map(this::measureTaskStall).reduce(Duration.ZERO, Comparators::max);
  }

  private <T> T runTask(Task task, Supplier<T> action) {
    synchronized (this) {
      tasks.add(task);
    }
    try {
      return action.get();
    } finally {
      synchronized (this) {
        tasks.remove(task);
      }
    }
  }

  private Duration measureTaskStall(Task task) {
    long cpuNanos = cpuNanosReader.applyAsLong(task.threadId);
    long timeNanos = ticker.read();
    Duration interval =
        Comparators.min(Duration.ofNanos(timeNanos - task.sampleNanos), MAX_SAMPLE_INTERVAL);
    Duration idleTime =
        cpuNanos < 0 || cpuNanos != task.cpuNanos ? Duration.ZERO : task.idleTime.plus(interval);
    task.cpuNanos = cpuNanos;
    task.sampleNanos = timeNanos;
    task.idleTime = idleTime;
    if (!task.hasLongWaits || idleTime.compareTo(MAX_IDLE_TIME) > 0) {
      return idleTime;
    }
    return idleTime.compareTo(PROBE_DELAY) < 0
        ? Duration.ZERO
        : Comparators.min(idleTime, diskDelayReader.get());
  }
}
