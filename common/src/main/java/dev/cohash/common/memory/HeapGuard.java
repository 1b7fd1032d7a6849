package dev.cohash.common.memory;

import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fails the largest running query when the heap is nearly exhausted, whether or not its memory is
 * charged to the {@link MemoryPool}. It acts on two signals:
 *
 * <ul>
 *   <li>A full collection leaves more than 4/5 of the heap in use.
 *   <li>The collector frees the reserve, as it does before it fails an allocation, and the heap has
 *       no room for twice its size. Other threads use the freed bytes until the query has stopped.
 * </ul>
 *
 * <p>Thread-safe.
 */
final class HeapGuard {
  private static final Logger LOG = LoggerFactory.getLogger(HeapGuard.class);

  private static final double MAX_LIVE_SHARE = 4.0 / 5;

  /** Unusable ends of G1's regions can exhaust a heap of which little more than this is in use. */
  private static final double MAX_FRAGMENTED_SHARE = 5.0 / 8;

  /** A process that uses less, garbage included, does not pay for a reserve. */
  private static final double MIN_USED_SHARE_FOR_RESERVE = 1.0 / 2;

  private static final int RESERVE_DIVISOR = 16;
  private static final int MAX_RESERVE_BYTES = 128 << 20;

  /** Failing a query with less than this share of the heap would not help. */
  private static final int MIN_QUERY_DIVISOR = 64;

  /** Beyond this share of the heap, allocation indicates garbage rather than size. */
  private static final int MAX_ALLOCATION_DIVISOR = 4;

  private static final long INSPECTION_INTERVAL_NANOS = Duration.ofNanos(500_000).toNanos();

  /** A revoked query has this long to stop, before the next largest may be revoked. */
  private static final Duration MAX_STOP_TIME = Duration.ofSeconds(2);

  /** Allocating a reserve for which there is no room costs a full collection. */
  private static final Duration RESERVE_RETRY_DELAY = Duration.ofSeconds(10);

  private final Heap heap;
  private final long maxBytes;
  private final int reserveBytes;
  private final ReentrantLock lock = new ReentrantLock();

  private volatile long nextInspectionNanos = System.nanoTime();
  private volatile boolean hasReserve;
  private volatile boolean isProbing;
  private volatile @Nullable MemoryAccount stoppingQuery;

  // Guarded by the lock.
  private long fullCollectionCount;

  private long stopDeadlineNanos;
  private long reserveRetryNanos = System.nanoTime();

  HeapGuard(Heap heap) {
    this.heap = heap;
    maxBytes = heap.getMaxBytes();
    reserveBytes = (int) Math.min(maxBytes / RESERVE_DIVISOR, MAX_RESERVE_BYTES);
    fullCollectionCount = heap.getFullCollectionCount();
  }

  long getAllocatedBytes(Thread thread) {
    return heap.getAllocatedBytes(thread);
  }

  /**
   * Returns whether {@code caller} must wait, and call again, because a revoked query has not yet
   * freed its memory. Small queries never wait.
   */
  boolean requiresPause(QueryComputation caller, Collection<QueryComputation> running) {
    long nowNanos = System.nanoTime();
    if ((nowNanos - nextInspectionNanos > 0 || hasLostReserve()) && lock.tryLock()) {
      try {
        inspectHeap(running, nowNanos);
        nextInspectionNanos = nowNanos + INSPECTION_INTERVAL_NANOS;
      } finally {
        isProbing = false;
        lock.unlock();
      }
    }
    return isUnderPressure() && caller.getAllocatedBytes() > maxBytes / MIN_QUERY_DIVISOR;
  }

  /** Takes a few nanoseconds. */
  boolean isUnderPressure() {
    return stoppingQuery != null || isProbing || hasLostReserve();
  }

  private boolean hasLostReserve() {
    return hasReserve && heap.isReserveFreed();
  }

  /** Requires the lock, or a single thread. */
  void inspectHeap(Collection<QueryComputation> running, long nowNanos) {
    MemoryAccount stopping = stoppingQuery;
    if (stopping != null) {
      if (nowNanos - stopDeadlineNanos < 0 && holdsMemory(stopping, running)) {
        return;
      }
      stoppingQuery = null;
      ignoreEarlierSignals();
    }
    if (heap.getUsedBytes() < maxBytes * MIN_USED_SHARE_FOR_RESERVE) {
      ignoreEarlierSignals();
      return;
    }
    if (detectPressure()) {
      if (!revokeLargest(running)) {
        reserveRetryNanos = nowNanos + RESERVE_RETRY_DELAY.toNanos();
      }
    } else if (!hasReserve && nowNanos - reserveRetryNanos >= 0) {
      heap.allocateReserve(reserveBytes);
      hasReserve = true;
    }
  }

  private void ignoreEarlierSignals() {
    fullCollectionCount = heap.getFullCollectionCount();
    hasReserve = hasReserve && !heap.isReserveFreed();
  }

  private boolean detectPressure() {
    long previousCount = fullCollectionCount;
    boolean hadReserve = hasReserve;
    hasReserve = hadReserve && heap.retainReserve();
    fullCollectionCount = heap.getFullCollectionCount();
    if (fullCollectionCount == previousCount) {
      return false;
    }
    double liveShare = (double) (heap.getLiveBytes() - (hasReserve ? reserveBytes : 0)) / maxBytes;
    if (liveShare > MAX_LIVE_SHARE
        || liveShare < MAX_FRAGMENTED_SHARE
        || hasReserve
        || !hadReserve) {
      return liveShare > MAX_LIVE_SHARE;
    }
    isProbing = true;
    heap.allocateReserve(2 * reserveBytes);
    return heap.isReserveFreed();
  }

  /** Waits for {@code query}, which is failing because of an allocation, before revoking others. */
  void announceStop(MemoryAccount query) {
    lock.lock();
    try {
      stopDeadlineNanos = System.nanoTime() + MAX_STOP_TIME.toNanos();
      stoppingQuery = query;
    } finally {
      lock.unlock();
    }
  }

  /** The size of a query is its reservation, plus what its running threads have allocated. */
  private boolean revokeLargest(Collection<QueryComputation> running) {
    Map<MemoryAccount, Long> allocatedBytes = new HashMap<>();
    for (QueryComputation computation : running) {
      allocatedBytes.merge(computation.getMemory(), computation.getAllocatedBytes(), Long::sum);
    }
    MemoryAccount largest = null;
    long largestBytes = maxBytes / MIN_QUERY_DIVISOR;
    for (Map.Entry<MemoryAccount, Long> query : allocatedBytes.entrySet()) {
      long byteCount =
          query.getKey().getReservedBytes()
              + Math.min(query.getValue(), maxBytes / MAX_ALLOCATION_DIVISOR);
      if (byteCount > largestBytes) {
        largest = query.getKey();
        largestBytes = byteCount;
      }
    }
    if (largest == null) {
      return false;
    }
    announceStop(largest);
    largest.revokeMemory();
    LOG.warn(
        "The heap of {} bytes is nearly exhausted; failing a query that has reserved {} bytes",
        maxBytes,
        largest.getReservedBytes());
    return true;
  }

  private static boolean holdsMemory(MemoryAccount query, Collection<QueryComputation> running) {
    for (QueryComputation computation : running) {
      if (computation.getMemory().equals(query)) {
        return true;
      }
    }
    return query.getReservedBytes() > 0;
  }
}
