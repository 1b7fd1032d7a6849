package dev.cohash.common.memory;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Set;

/**
 * A budget of heap bytes, from which every large allocation is reserved beforehand. A request that
 * does not fit waits for others to release memory. If none do, the largest reservation is revoked,
 * so one oversized query fails instead of its neighbors or the process. Thread-safe.
 */
public final class MemoryPool {
  /** The hint of every error from {@link #createLimitError}. */
  public static final String LIMIT_HINT =
      "Add a filter or a LIMIT, or group by fewer distinct values.";

  /** The other half holds garbage, the copy of a growing array, and small unaccounted objects. */
  private static final MemoryPool PROCESS_POOL =
      new MemoryPool(Runtime.getRuntime().maxMemory() / 2);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(2);

  /** A request revokes the largest reservation after this many polls, about a quarter second. */
  private static final int MAX_POLL_COUNT = 125;

  private static final int MAX_WAITING_SHARE_DIVISOR = 64;

  private final long capacityBytes;
  private final Set<Reservation> holders = new HashSet<>();
  private volatile long reservedBytes;

  public MemoryPool(long capacityBytes) {
    checkArgument(capacityBytes > 0, "capacityBytes is %s", capacityBytes);
    this.capacityBytes = capacityBytes;
  }

  /** Returns the pool that all queries, results and loads of this process share. */
  public static MemoryPool getProcessPool() {
    return PROCESS_POOL;
  }

  public long getCapacityBytes() {
    return capacityBytes;
  }

  public long getAvailableBytes() {
    return capacityBytes - reservedBytes;
  }

  /** Returns an empty reservation whose owner polls {@link Reservation#checkRevocation}. */
  public Reservation openReservation() {
    return openReservation(() -> {});
  }

  /**
   * Returns an empty reservation. If it is revoked, {@code revocationListener} runs once, on
   * another thread, and must cause the reservation to be closed soon without blocking.
   */
  public Reservation openReservation(Runnable revocationListener) {
    return new Reservation(revocationListener);
  }

  /** The bytes that one query, result or load holds. Thread-safe. */
  public final class Reservation implements AutoCloseable {
    private final Runnable revocationListener;
    private volatile long heldBytes;
    private volatile boolean isRevoked;
    private boolean isClosing;
    private boolean isClosed;

    private Reservation(Runnable revocationListener) {
      this.revocationListener = revocationListener;
    }

    public MemoryPool getPool() {
      return MemoryPool.this;
    }

    public long getReservedBytes() {
      return heldBytes;
    }

    /** Reserves {@code byteCount} bytes if they are available now. A closed one accounts none. */
    public boolean tryReserveBytes(long byteCount) {
      synchronized (holders) {
        if (byteCount > getAvailableBytes()) {
          return false;
        }
        if (!isClosed) {
          // First, since it allocates and so may fail.
          holders.add(this);
          heldBytes += byteCount;
          reservedBytes += byteCount;
        }
        return true;
      }
    }

    /**
     * Reserves {@code byteCount} bytes, waiting for them if need be. Fails with SQLSTATE 54000 if
     * they can never fit, or if this reservation is revoked.
     *
     * @param checkpoint runs repeatedly while waiting, and throws to stop
     */
    public void reserveBytes(long byteCount, Runnable checkpoint) {
      for (int pollCount = 1; !tryReserveBytes(byteCount); pollCount++) {
        if (byteCount > capacityBytes - heldBytes) {
          throw createLimitError(
              "query needs at least %d bytes of memory in one process; the limit is %d bytes"
                  .formatted(heldBytes + byteCount, capacityBytes));
        }
        if (pollCount % MAX_POLL_COUNT == 0) {
          OutOfMemoryHandler.runSharedAction(revokeLargest(byteCount));
        }
        checkRevocation();
        checkpoint.run();
        Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
      }
    }

    /**
     * As {@link #reserveBytes}, for data that is already on the heap. A large request fails instead
     * of waiting, because the data of many waiting requests would exhaust the heap.
     */
    public void reserveAllocatedBytes(long byteCount, Runnable checkpoint) {
      if (byteCount <= capacityBytes / MAX_WAITING_SHARE_DIVISOR) {
        reserveBytes(byteCount, checkpoint);
      } else if (!tryReserveBytes(byteCount)) {
        throw createLimitError(
            "a result of %d bytes does not fit into the %d free bytes of query memory of a process"
                .formatted(byteCount, getAvailableBytes()));
      }
    }

    public void releaseBytes(long byteCount) {
      synchronized (holders) {
        long releasedBytes = Math.min(byteCount, heldBytes);
        heldBytes -= releasedBytes;
        reservedBytes -= releasedBytes;
        if (heldBytes == 0) {
          holders.remove(this);
        }
      }
    }

    /** Fails with SQLSTATE 54000 if the pool has asked for these bytes back. */
    public void checkRevocation() {
      if (isRevoked) {
        throw createLimitError(
            "the %d bytes of query memory of a process are exhausted, and this query used the most"
                .formatted(capacityBytes));
      }
    }

    /** Declares that the owner is stopping, so that others wait for its bytes, and revoke none. */
    public void announceClose() {
      synchronized (holders) {
        isClosing = true;
      }
    }

    /** Releases all bytes. */
    @Override
    public void close() {
      synchronized (holders) {
        isClosed = true;
        releaseBytes(heldBytes);
      }
    }

    /** Counts {@code requestedBytes} as held by this one. Returns the listener to run. */
    private Runnable revokeLargest(long requestedBytes) {
      synchronized (holders) {
        long closingBytes =
            holders.stream()
                .filter(other -> other.isClosing)
                .mapToLong(Reservation::getReservedBytes)
                .sum();
        if (!isClosing && requestedBytes <= getAvailableBytes() + closingBytes) {
          return () -> {};
        }
        Reservation largest =
            holders.stream()
                .filter(other -> !other.isRevoked && other.heldBytes > heldBytes + requestedBytes)
                .max(Comparator.comparingLong(Reservation::getReservedBytes))
                .orElse(this);
        return largest.markRevoked();
      }
    }

    /** Fails the owner at its next check, whatever it holds. */
    void revokeMemory() {
      OutOfMemoryHandler.runSharedAction(markRevoked());
    }

    /** Returns the listener to run. */
    private Runnable markRevoked() {
      synchronized (holders) {
        boolean wasRevoked = isRevoked;
        isRevoked = true;
        return wasRevoked ? () -> {} : revocationListener;
      }
    }
  }

  /** Returns the error of a query that needs too much memory. */
  public static SqlException createLimitError(String message) {
    return new SqlException(SqlState.PROGRAM_LIMIT_EXCEEDED, message, LIMIT_HINT);
  }
}
