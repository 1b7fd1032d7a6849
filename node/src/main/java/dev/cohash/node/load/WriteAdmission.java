package dev.cohash.node.load;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.util.concurrent.Monitor;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.memory.MemoryAccount;
import dev.cohash.common.memory.MemoryPool;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;

/**
 * Keeps the concurrent writes of one role from failing each other for memory. A job's need is not
 * known in advance, so jobs start side by side. One whose memory is revoked fails with 53200, and
 * one whose fragment does not fit with 53400. Its coordinator sends it again as an exclusive job,
 * which runs without the others. Thread-safe.
 */
final class WriteAdmission {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

  /** A role's fragments, which waiting jobs hold too, get the capacity divided by this. */
  private static final int FRAGMENT_SHARE_DIVISOR = 4;

  /** A fragment is not counted if it has at most the capacity divided by this. */
  private static final int SMALL_FRAGMENT_DIVISOR = 1024;

  private static final class Entry {
    final WriteJob job;
    final long fragmentBytes;
    final boolean isExclusive;
    boolean isRunning;

    Entry(WriteJob job, long fragmentBytes, boolean isExclusive) {
      this.job = job;
      this.fragmentBytes = fragmentBytes;
      this.isExclusive = isExclusive;
    }
  }

  private final MemoryPool pool;
  private final Monitor monitor = new Monitor();

  /** In the order of their arrival. Guarded by the monitor. */
  private final ListMultimap<String, Entry> entriesByRole = ArrayListMultimap.create();

  WriteAdmission(MemoryPool pool) {
    this.pool = pool;
  }

  /** Charges the fragment to {@code job}, and runs {@code work} in its turn. */
  <R> R runJob(WriteJob job, long fragmentBytes, boolean isExclusive, Supplier<R> work) {
    Entry entry = new Entry(job, fragmentBytes, isExclusive);
    addEntry(entry);
    try (MemoryAccount memory = job.openAccount()) {
      memory.reserveAllocatedBytes(fragmentBytes, job::checkNotFailed);
      awaitTurn(entry);
      return work.get();
    } finally {
      monitor.enter();
      entriesByRole.remove(job.getRoleName(), entry);
      monitor.leave();
    }
  }

  private void addEntry(Entry entry) {
    monitor.enter();
    try {
      List<Entry> entries = entriesByRole.get(entry.job.getRoleName());
      long heldBytes = entries.stream().mapToLong(other -> other.fragmentBytes).sum();
      long shareBytes = pool.getCapacityBytes() / FRAGMENT_SHARE_DIVISOR;
      if (!entries.isEmpty()
          && entry.fragmentBytes > pool.getCapacityBytes() / SMALL_FRAGMENT_DIVISOR
          && entry.fragmentBytes
              > Math.min(shareBytes - heldBytes, pool.getAvailableBytes() - shareBytes)) {
        throw new SqlException(
            SqlState.CONFIGURATION_LIMIT_EXCEEDED,
            "a fragment of %d bytes does not fit beside %d other write jobs"
                .formatted(entry.fragmentBytes, entries.size()));
      }
      entries.add(entry);
    } finally {
      monitor.leave();
    }
  }

  private void awaitTurn(Entry entry) {
    Monitor.Guard hasTurn = monitor.newGuard(() -> mayStart(entry));
    while (!monitor.enterWhenUninterruptibly(hasTurn, POLL_INTERVAL)) {
      entry.job.checkNotFailed();
    }
    try {
      for (Entry other : entriesByRole.get(entry.job.getRoleName())) {
        if (other.isRunning) {
          other.job.markConcurrent();
          entry.job.markConcurrent();
        }
      }
      entry.isRunning = true;
    } finally {
      monitor.leave();
    }
  }

  /** An exclusive job holds up younger ones only once it is the oldest. */
  private boolean mayStart(Entry entry) {
    List<Entry> entries = entriesByRole.get(entry.job.getRoleName());
    return entry.isExclusive
        ? entries.getFirst().equals(entry) && entries.stream().noneMatch(other -> other.isRunning)
        : !entries.getFirst().isExclusive;
  }
}
