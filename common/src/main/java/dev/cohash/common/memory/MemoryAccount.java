package dev.cohash.common.memory;

import static dev.cohash.common.memory.MemoryPool.createLimitError;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The bytes that one owner holds in a {@link MemoryPool}. Accounts form trees. A root belongs to a
 * query, a connection or a load, and is revoked as a whole. Its descendants belong to executions
 * and operators. A charge counts in every ancestor, and closing an account releases its subtree.
 *
 * <p>An owner that has an alternative, such as withholding credit from a sender, calls {@link
 * #tryReserveBytes}, which never blocks. Any other calls {@link #reserveBytes}, or {@link
 * #tryClaimBytes} if it must not block. Thread-safe.
 */
public final class MemoryAccount implements AutoCloseable {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(2);

  /** A request revokes an account after this many polls, about a quarter second. */
  private static final int MAX_POLL_COUNT = 125;

  /** A request waits this many polls, about 2 s, for the bytes of accounts that are revoked. */
  private static final int MAX_STOP_POLL_COUNT = 8 * MAX_POLL_COUNT;

  private static final int MAX_WAITING_SHARE_DIVISOR = 64;

  /** A query is light while it holds at most the capacity divided by this. */
  private static final int LIGHT_QUERY_DIVISOR = 128;

  /** Light queries exceed the capacity by at most the capacity divided by this. */
  private static final int LIGHT_EXCESS_DIVISOR = 16;

  /** Claims may exceed it further, since the accounts that they revoke soon close. */
  private static final int CLAIM_EXCESS_DIVISOR = 4;

  /** The pool is contended if the other roots hold at least the capacity divided by this. */
  private static final int CONTENTION_DIVISOR = 4;

  private final MemoryPool pool;
  private final @Nullable MemoryAccount parent;
  private final MemoryAccount root;
  private final @Nullable String roleName;
  private final Runnable revocationListener;

  // Written under the pool's lock. The first three are used only in a root.
  private volatile boolean isRevoked;
  private boolean wasContendedAtRevocation;
  private boolean isClosing;
  private volatile boolean isClosed;
  private volatile long heldBytes;

  private volatile boolean isSpillable;

  MemoryAccount(
      MemoryPool pool,
      @Nullable MemoryAccount parent,
      @Nullable String roleName,
      Runnable revocationListener) {
    this.pool = pool;
    this.parent = parent;
    this.roleName = roleName;
    this.revocationListener = revocationListener;
    root = parent == null ? this : parent.root;
  }

  /** Returns an empty account for a part of this one's work. It need not be closed by itself. */
  public MemoryAccount openChild() {
    return new MemoryAccount(pool, this, roleName, revocationListener);
  }

  /**
   * Returns a child whose owner can spill. In it and its descendants, {@link #reserveBytes} throws
   * {@link SpillRequiredException} long before the pool is full, so it causes no revocation.
   */
  public MemoryAccount openSpillableChild() {
    MemoryAccount child = openChild();
    child.isSpillable = true;
    return child;
  }

  /** Makes a spillable account an ordinary one. */
  public void disableSpilling() {
    isSpillable = false;
  }

  public MemoryPool getPool() {
    return pool;
  }

  /** Returns the bytes of this account and its descendants. */
  public long getReservedBytes() {
    return isOpen() ? heldBytes : 0;
  }

  /**
   * Reserves {@code byteCount} bytes if they are available now. A closed account records none, so a
   * worker that outlives its query leaks nothing.
   */
  public boolean tryReserveBytes(long byteCount) {
    synchronized (pool.lock) {
      if (byteCount > Math.max(0, pool.getAvailableBytes())) {
        return false;
      }
      chargeBytes(byteCount);
      return true;
    }
  }

  /**
   * Reserves {@code byteCount} bytes without blocking. If they are not available, it revokes the
   * largest accounts, and exceeds the capacity of the pool until those have closed. Returns false
   * if this account's root is the one to revoke, or if the pool permits no further excess.
   */
  public boolean tryClaimBytes(long byteCount) {
    List<Runnable> listeners = new ArrayList<>();
    try {
      synchronized (pool.lock) {
        if (tryReserveBytes(byteCount)) {
          return true;
        }
        if (root.isRevoked
            || root.isClosing
            || !pool.permitsExcess(root, byteCount, CLAIM_EXCESS_DIVISOR)) {
          return false;
        }
        for (MemoryAccount largest = pool.selectAccountToRevoke(root, byteCount, true);
            largest != null;
            largest = pool.selectAccountToRevoke(root, byteCount, true)) {
          if (largest.equals(root)) {
            return false;
          }
          listeners.add(largest.markRevoked());
        }
        chargeBytes(byteCount);
        return true;
      }
    } finally {
      listeners.forEach(OutOfMemoryHandler::runSharedAction);
    }
  }

  /**
   * Reserves {@code byteCount} bytes, waiting for them if need be. Fails with SQLSTATE 54000 if
   * they can never fit, or if the root is revoked.
   *
   * @param checkpoint runs repeatedly while waiting, and throws to stop
   */
  public void reserveBytes(long byteCount, Runnable checkpoint) {
    checkSpillableShare(byteCount);
    for (int pollCount = 1; !tryReserveBytes(byteCount); pollCount++) {
      if (byteCount > pool.getCapacityBytes() - root.heldBytes) {
        throw createLimitError(
            "query needs at least %d bytes of memory in one process; the limit is %d bytes"
                .formatted(root.heldBytes + byteCount, pool.getCapacityBytes()));
      }
      if (pollCount % MAX_POLL_COUNT == 1 && tryReserveLightBytes(byteCount)) {
        return;
      }
      if (pollCount % MAX_POLL_COUNT == 0) {
        OutOfMemoryHandler.runSharedAction(
            revokeLargest(byteCount, pollCount % MAX_STOP_POLL_COUNT != 0));
      }
      checkRevocation();
      checkpoint.run();
      Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
    }
  }

  /**
   * As {@link #reserveBytes}, for data that is already on the heap. A large request does not wait,
   * because the data of many waiting requests would exhaust the heap.
   */
  public void reserveAllocatedBytes(long byteCount, Runnable checkpoint) {
    if (byteCount <= pool.getCapacityBytes() / MAX_WAITING_SHARE_DIVISOR) {
      reserveBytes(byteCount, checkpoint);
    } else if (!tryClaimBytes(byteCount)) {
      throw createExhaustionError(
          "a result of %d bytes does not fit into the %d free bytes of query memory of a process"
              .formatted(byteCount, Math.max(0, pool.getAvailableBytes())));
    }
  }

  /** Releases {@code byteCount} bytes that were reserved from this account. */
  public void releaseBytes(long byteCount) {
    synchronized (pool.lock) {
      long releasedBytes = byteCount;
      // A closed ancestor holds nothing, and has already released these bytes.
      for (MemoryAccount account = this; account != null; account = account.parent) {
        releasedBytes = Math.min(releasedBytes, account.heldBytes);
      }
      addBytes(-releasedBytes);
    }
  }

  /** Fails with SQLSTATE 54000 if the pool has revoked the root. */
  public void checkRevocation() {
    if (root.isRevoked) {
      throw createExhaustionError(
          "the %d bytes of query memory of a process are exhausted, and this query used the most%s"
              .formatted(
                  pool.getCapacityBytes(),
                  roleName == null ? "" : " among those of role \"%s\"".formatted(roleName)));
    }
  }

  /**
   * Returns the error, with SQLSTATE 54000, for a revocation or a refused claim. Its hint is {@link
   * MemoryPool#CONTENTION_HINT} if other roots held a large part of the pool at that time.
   */
  public SqlException createExhaustionError(String message) {
    synchronized (pool.lock) {
      return (root.isRevoked ? root.wasContendedAtRevocation : isContended())
          ? new SqlException(SqlState.PROGRAM_LIMIT_EXCEEDED, message, MemoryPool.CONTENTION_HINT)
          : createLimitError(message);
    }
  }

  /** Declares that the root's owner is stopping, so others wait for its bytes and revoke none. */
  public void announceClose() {
    synchronized (pool.lock) {
      root.isClosing = true;
    }
  }

  /** Releases all bytes of this account and its descendants. */
  @Override
  public void close() {
    synchronized (pool.lock) {
      isClosed = true;
      releaseBytes(heldBytes);
    }
  }

  MemoryAccount getRoot() {
    return root;
  }

  /** Returns a key that is equal for the accounts of one role. */
  Object getRoleKey() {
    return roleName == null ? root : roleName;
  }

  public boolean isRevoked() {
    return root.isRevoked;
  }

  boolean isClosing() {
    return root.isClosing;
  }

  /** Fails the owner at its next check, whatever it holds. */
  void revokeMemory() {
    OutOfMemoryHandler.runSharedAction(markRevoked());
  }

  private void checkSpillableShare(long addedBytes) {
    for (MemoryAccount account = this; account != null; account = account.parent) {
      long byteCount = account.isSpillable ? account.heldBytes + addedBytes : 0;
      if (byteCount > pool.getMinSpillableBytes()
          && (byteCount > pool.getMaxSpillableBytes()
              || pool.getAvailableBytes() - addedBytes < pool.getMaxSpillableBytes())) {
        throw new SpillRequiredException();
      }
    }
  }

  /** Requires the pool's lock. */
  private boolean isContended() {
    long otherBytes = pool.getCapacityBytes() - pool.getAvailableBytes() - root.heldBytes;
    return otherBytes >= pool.getCapacityBytes() / CONTENTION_DIVISOR;
  }

  private boolean isOpen() {
    return !isClosed && (parent == null || parent.isOpen());
  }

  /** A light query exceeds the capacity, since it would lose each race against many waiters. */
  private boolean tryReserveLightBytes(long byteCount) {
    synchronized (pool.lock) {
      boolean isPermitted =
          root.heldBytes + byteCount <= pool.getCapacityBytes() / LIGHT_QUERY_DIVISOR
              && !root.isRevoked
              && pool.permitsExcess(root, byteCount, LIGHT_EXCESS_DIVISOR);
      if (isPermitted) {
        chargeBytes(byteCount);
      }
      return isPermitted;
    }
  }

  /** Requires the pool's lock. */
  private void chargeBytes(long byteCount) {
    if (isOpen()) {
      // First, since it allocates and so may fail.
      pool.chargedAccounts.add(root);
      addBytes(byteCount);
    }
  }

  private void addBytes(long byteCount) {
    synchronized (pool.lock) {
      for (MemoryAccount account = this; account != null; account = account.parent) {
        account.heldBytes += byteCount;
      }
      pool.addBytes(byteCount);
      if (root.heldBytes == 0) {
        pool.chargedAccounts.remove(root);
      }
    }
  }

  /** Returns the listener to run. */
  private Runnable revokeLargest(long requestedBytes, boolean awaitsRevoked) {
    synchronized (pool.lock) {
      MemoryAccount largest = pool.selectAccountToRevoke(root, requestedBytes, awaitsRevoked);
      return largest == null ? () -> {} : largest.markRevoked();
    }
  }

  /** Returns the listener to run. */
  private Runnable markRevoked() {
    synchronized (pool.lock) {
      if (root.isRevoked) {
        return () -> {};
      }
      root.wasContendedAtRevocation = isContended();
      root.isRevoked = true;
      return revocationListener;
    }
  }
}
