package dev.cohash.pgwire;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.memory.MemoryAccount;
import dev.cohash.common.memory.MemoryPool;
import dev.cohash.common.memory.SessionMemory;
import dev.cohash.common.query.ResultRows;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Accounts for the memory that a client can hold for as long as it likes: unsent results, messages,
 * COPY data, prepared statements and temporary tables. It comes from a pool, of which one role can
 * hold only a share, since many small reservations would never be revoked as the largest.
 * Thread-safe.
 */
public final class ClientMemory {
  /** An account's first bytes cost no more than its socket's buffers, and bypass the pool. */
  private static final int UNPOOLED_BYTES = 64 << 10;

  private static final int ROLE_SHARE_DIVISOR = 3;

  /** All the sessions of a role, each with this share of the pool, hold a quarter of it. */
  private static final int SMALL_ACCOUNT_DIVISOR = 4000;

  /** Tokens and trees take this much for each byte of text, up to the limit on tokens. */
  private static final int MAX_TOKEN_BYTES = 64;

  private static final int MAX_TOKENIZED_BYTES = 1 << 20;
  private static final int TEXT_COPY_COUNT = 6;

  private final MemoryPool pool;
  private final LargeResultQueue largeResults;
  private final Map<String, Long> bytesByUser = new HashMap<>();

  public ClientMemory(MemoryPool pool) {
    this.pool = pool;
    largeResults = new LargeResultQueue(getRoleLimitBytes());
  }

  /**
   * Returns about the heap that decoding, parsing and binding SQL of {@code length} bytes takes.
   */
  public static long estimateStatementBytes(int length) {
    return (long) TEXT_COPY_COUNT * length
        + (long) MAX_TOKEN_BYTES * Math.min(length, MAX_TOKENIZED_BYTES);
  }

  /** If the pool revokes the account, {@code disconnector} gets the reason, on another thread. */
  public Account openAccount(String user, Consumer<SqlException> disconnector) {
    return new Account(user, disconnector);
  }

  private long getRoleLimitBytes() {
    return pool.getCapacityBytes() / ROLE_SHARE_DIVISOR;
  }

  /** The memory of one connection or HTTP request. Used by one thread at a time. */
  public final class Account implements SessionMemory, AutoCloseable {
    private final String user;
    private final MemoryAccount pooledMemory;
    private long heldBytes;

    private Account(String user, Consumer<SqlException> disconnector) {
      this.user = user;
      pooledMemory =
          pool.openAccount(
              user,
              () ->
                  disconnector.accept(
                      new SqlException(
                          SqlState.INSUFFICIENT_RESOURCES,
                          "terminating connection: the coordinator's memory is exhausted, and this connection held the most",
                          "Read results promptly, or select fewer rows.")));
    }

    /**
     * Fails with 53000 if the role's other connections hold its share, and with 54000 if the pool
     * is full.
     */
    @Override
    public void reserveBytes(long byteCount) {
      long addedBytes = getPooledBytes(heldBytes + byteCount) - getPooledBytes(heldBytes);
      if (addedBytes > 0) {
        changeRoleBytes(addedBytes);
        try {
          pooledMemory.reserveAllocatedBytes(addedBytes, () -> {});
        } catch (SqlException e) {
          changeRoleBytes(-addedBytes);
          throw e;
        }
      }
      heldBytes += byteCount;
    }

    /** Reserves the memory of {@code rows}, and returns its size. */
    public long reserveRows(ResultRows rows) {
      long byteCount = rows.estimateSendBytes();
      reserveBytes(byteCount);
      return byteCount;
    }

    /**
     * Runs {@code query}, whose result takes about the bytes that {@code sizeEstimator} returns. If
     * that is much, it first waits for the role's other large results, until shortly before {@code
     * deadlineNanos}.
     *
     * @param cancellationCheck runs repeatedly while waiting, and throws to stop
     */
    public <T> T runQuery(
        LongSupplier sizeEstimator,
        long deadlineNanos,
        Runnable cancellationCheck,
        Supplier<T> query) {
      return largeResults.runQuery(
          user, sizeEstimator, deadlineNanos, this::hasFreeShare, cancellationCheck, query);
    }

    private boolean hasFreeShare() {
      synchronized (bytesByUser) {
        return bytesByUser.getOrDefault(user, 0L) - getPooledBytes(heldBytes)
            <= getRoleLimitBytes();
      }
    }

    @Override
    public void releaseBytes(long byteCount) {
      long removedBytes = getPooledBytes(heldBytes) - getPooledBytes(heldBytes - byteCount);
      heldBytes -= byteCount;
      if (removedBytes > 0) {
        pooledMemory.releaseBytes(removedBytes);
        changeRoleBytes(-removedBytes);
      }
    }

    @Override
    public void close() {
      releaseBytes(heldBytes);
      pooledMemory.close();
    }

    private void changeRoleBytes(long addedBytes) {
      synchronized (bytesByUser) {
        long roleBytes = bytesByUser.getOrDefault(user, 0L);
        long ownBytes = getPooledBytes(heldBytes);
        long limitBytes = getRoleLimitBytes();
        if (addedBytes > 0
            && roleBytes - ownBytes > limitBytes
            && ownBytes + addedBytes > pool.getCapacityBytes() / SMALL_ACCOUNT_DIVISOR) {
          throw new SqlException(
              SqlState.INSUFFICIENT_RESOURCES,
              "other connections of role \"%s\" hold %d bytes of this coordinator's memory; the limit is %d bytes"
                  .formatted(user, roleBytes - ownBytes, limitBytes),
              "Read or close their results and drop their temporary tables, or retry when they have finished.");
        }
        bytesByUser.compute(
            user, (_, _) -> roleBytes + addedBytes == 0 ? null : roleBytes + addedBytes);
      }
    }

    private static long getPooledBytes(long byteCount) {
      return Math.max(0, byteCount - UNPOOLED_BYTES);
    }
  }
}
