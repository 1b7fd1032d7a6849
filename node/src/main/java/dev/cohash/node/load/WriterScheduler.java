package dev.cohash.node.load;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.cohash.common.CoreThrottle;
import dev.cohash.common.memory.MemoryPool;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;

/**
 * Runs the workers of a node's write jobs, with fair shares for roles. A worker may take hours for
 * one partition, so a job without any starts beside slow ones while the memory lasts, and all take
 * turns on the writers' cores. Thread-safe.
 */
final class WriterScheduler implements AutoCloseable {
  /** A job waits for the end of younger workers, instead of adding one. */
  private static final Duration MIN_SLOW_WORKER_AGE = Duration.ofMillis(200);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(25);

  /** This many roles have a worker even if the pool is short of memory. */
  private static final int MIN_ROLE_COUNT = 4;

  private static final ScopedValue<CoreThrottle.Computation> CURRENT_TURNS =
      ScopedValue.newInstance();

  private record Worker(WriteJob job, long startNanos) {}

  private final int coreCount;
  private final MemoryPool pool;
  private final CoreThrottle throttle;
  private final ExecutorService threads =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("writer-", 0).daemon().factory());
  private final ReentrantLock lock = new ReentrantLock();
  private final Condition hasChanged = lock.newCondition();

  // Guarded by the lock.
  private final List<Worker> workers = new ArrayList<>();
  private final List<WriteJob> waitingJobs = new ArrayList<>();
  private final Map<String, Long> lastStartIndexByRole = new HashMap<>();
  private long startCount;

  WriterScheduler(int coreCount, MemoryPool pool) {
    this.coreCount = coreCount;
    this.pool = pool;
    throttle = new CoreThrottle(coreCount);
  }

  /** Blocks until {@code work} has started on its own thread. Throws the failure of {@code job}. */
  <R> CompletableFuture<R> startWorker(WriteJob job, Supplier<R> work) {
    Worker worker = addWorker(job);
    return CompletableFuture.completedFuture(work)
        .thenApplyAsync(supplier -> runWorker(job, supplier), threads)
        .whenComplete((_, _) -> removeWorker(worker));
  }

  /**
   * Waits until this thread, if it is a worker, may continue. Throws the failure of {@code job}.
   */
  static void awaitTurn(WriteJob job) {
    if (CURRENT_TURNS.isBound()) {
      CURRENT_TURNS.get().awaitSlice(job::checkNotFailed);
    }
  }

  /** Returns when the workers have stopped. */
  @Override
  public void close() {
    threads.close();
  }

  private <R> R runWorker(WriteJob job, Supplier<R> work) {
    try (CoreThrottle.Computation turns =
        throttle.startComputation(new CoreThrottle.Owner(job.getRoleName(), false))) {
      return ScopedValue.where(CURRENT_TURNS, turns).call(work::get);
    }
  }

  private Worker addWorker(WriteJob job) {
    lock.lock();
    try {
      waitingJobs.add(job);
      job.checkNotFailed();
      while (!isNext(job)) {
        var _ = Uninterruptibles.awaitUninterruptibly(hasChanged, POLL_INTERVAL);
        job.checkNotFailed();
      }
      Worker worker = new Worker(job, System.nanoTime());
      workers.add(worker);
      lastStartIndexByRole.put(job.getRoleName(), ++startCount);
      return worker;
    } finally {
      waitingJobs.remove(job);
      hasChanged.signalAll();
      lock.unlock();
    }
  }

  private void removeWorker(Worker worker) {
    lock.lock();
    try {
      workers.remove(worker);
      if (workers.isEmpty() && waitingJobs.isEmpty()) {
        lastStartIndexByRole.clear();
      }
      hasChanged.signalAll();
    } finally {
      lock.unlock();
    }
  }

  /** Roles with fewer workers come first, and alternate; then jobs, in the same way. */
  private boolean isNext(WriteJob job) {
    long slowStartNanos = System.nanoTime() - MIN_SLOW_WORKER_AGE.toNanos();
    if (workers.stream().filter(worker -> worker.startNanos() - slowStartNanos > 0).count()
        >= coreCount) {
      return false;
    }
    Multiset<WriteJob> runningJobs = HashMultiset.create();
    Multiset<String> runningRoles = HashMultiset.create();
    for (Worker worker : workers) {
      runningJobs.add(worker.job());
      runningRoles.add(worker.job().getRoleName());
    }
    return waitingJobs.stream()
        .filter(
            waiting ->
                workers.size() < coreCount
                    || (!runningJobs.contains(waiting) && hasMemoryFor(waiting, runningRoles)))
        .min(
            Comparator.<WriteJob>comparingInt(waiting -> runningRoles.count(waiting.getRoleName()))
                .thenComparingLong(
                    waiting -> lastStartIndexByRole.getOrDefault(waiting.getRoleName(), 0L))
                .thenComparingInt(runningJobs::count))
        .filter(job::equals)
        .isPresent();
  }

  private boolean hasMemoryFor(WriteJob job, Multiset<String> runningRoles) {
    return runningRoles.contains(job.getRoleName())
        ? pool.getAvailableBytes() > pool.getCapacityBytes() / 2
        : runningRoles.elementSet().size() < MIN_ROLE_COUNT
            || pool.getAvailableBytes() > pool.getCapacityBytes() / 4;
  }
}
