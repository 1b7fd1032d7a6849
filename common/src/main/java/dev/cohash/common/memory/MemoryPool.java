package dev.cohash.common.memory;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Ticker;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The top of the memory hierarchy: process, role, query and operator. Every large allocation is
 * reserved beforehand from a {@link MemoryAccount} of this pool. If the pool stays full, the
 * largest query is revoked: of the role that holds over half of the pool, if one does. So an
 * oversized query fails instead of its neighbors, and many queries of one role fail instead of
 * another role's. Thread-safe.
 */
public final class MemoryPool {
  /** The hint of every error from {@link #createLimitError}. */
  public static final String LIMIT_HINT =
      "Add a filter or a LIMIT, or group by fewer distinct values.";

  /** The hint of an error that would probably not occur without the pool's other accounts. */
  public static final String CONTENTION_HINT =
      "Run fewer large statements at once, add a filter or a LIMIT, or group by fewer distinct values.";

  /** The other half holds garbage, the copy of a growing array, and small unaccounted objects. */
  private static final MemoryPool PROCESS_POOL =
      new MemoryPool(Runtime.getRuntime().maxMemory() / 2);

  /** Guards all changes to this pool and its accounts. */
  final Object lock = new Object();

  /** The root accounts that hold any bytes. */
  final Set<MemoryAccount> chargedAccounts = new LinkedHashSet<>();

  private final long capacityBytes;
  private final MemoryCache cache;
  private volatile long reservedBytes;

  public MemoryPool(long capacityBytes) {
    this(capacityBytes, Ticker.systemTicker());
  }

  MemoryPool(long capacityBytes, Ticker ticker) {
    checkArgument(capacityBytes > 0, "capacityBytes is %s", capacityBytes);
    this.capacityBytes = capacityBytes;
    cache = new MemoryCache(this, ticker);
  }

  /** Returns the pool that all queries, results and loads of this process share. */
  public static MemoryPool getProcessPool() {
    return PROCESS_POOL;
  }

  /** Returns the error of a query that needs too much memory. */
  public static SqlException createLimitError(String message) {
    return new SqlException(SqlState.PROGRAM_LIMIT_EXCEEDED, message, LIMIT_HINT);
  }

  public long getCapacityBytes() {
    return capacityBytes;
  }

  /** Returns the cache in this pool, whose bytes count as available. */
  public MemoryCache getCache() {
    return cache;
  }

  /** Returns the bytes that a spillable account may hold even if the pool is short of memory. */
  public long getMinSpillableBytes() {
    return capacityBytes / 64;
  }

  /** Returns the most that one spillable account holds, which it also leaves free for others. */
  public long getMaxSpillableBytes() {
    return capacityBytes / 4;
  }

  /** Is negative while claims or light queries exceed the capacity. */
  public long getAvailableBytes() {
    return capacityBytes - reservedBytes;
  }

  /** Returns a root account of no role, whose owner polls {@link MemoryAccount#checkRevocation}. */
  public MemoryAccount openAccount() {
    return openAccount(null, () -> {});
  }

  /**
   * Returns the empty root account of a query, a connection or a load.
   *
   * @param roleName null if no role owns the work; the account then competes like a role by itself
   * @param revocationListener runs once, on any thread, if the account is revoked. It must not
   *     block, and must cause the account to be closed soon.
   */
  public MemoryAccount openAccount(@Nullable String roleName, Runnable revocationListener) {
    return new MemoryAccount(this, null, roleName, revocationListener);
  }

  void addBytes(long byteCount) {
    synchronized (lock) {
      reservedBytes += byteCount;
      cache.trimEntries();
    }
  }

  /**
   * Returns whether {@code requester} may reserve {@code requestedBytes}, if the excess is limited
   * to the capacity divided by {@code excessDivisor}. A role that holds over half of the pool
   * leaves half of the excess to others. Requires the lock.
   */
  boolean permitsExcess(MemoryAccount requester, long requestedBytes, int excessDivisor) {
    long roleBytes =
        chargedAccounts.stream()
            .filter(account -> account.getRoleKey().equals(requester.getRoleKey()))
            .mapToLong(MemoryAccount::getReservedBytes)
            .sum();
    long maxExcessBytes = capacityBytes / excessDivisor / (roleBytes > capacityBytes / 2 ? 2 : 1);
    return requestedBytes - getAvailableBytes() <= maxExcessBytes;
  }

  /**
   * Returns the root account to revoke for a request that does not fit, or null if closing accounts
   * will free enough. The request counts as held by {@code requester}, which loses a tie. Requires
   * the lock.
   *
   * @param awaitsRevoked whether revoked accounts count as closing
   */
  @Nullable MemoryAccount selectAccountToRevoke(
      MemoryAccount requester, long requestedBytes, boolean awaitsRevoked) {
    long closingBytes = 0;
    Set<MemoryAccount> candidates = new LinkedHashSet<>(Set.of(requester));
    for (MemoryAccount account : chargedAccounts) {
      if (account.isClosing() || (awaitsRevoked && account.isRevoked())) {
        closingBytes += account.getReservedBytes();
      }
      if (!account.isRevoked()) {
        candidates.add(account);
      }
    }
    if (!requester.isClosing() && requestedBytes <= getAvailableBytes() + closingBytes) {
      return null;
    }
    ToLongFunction<MemoryAccount> ownBytes =
        account -> account.getReservedBytes() + (account.equals(requester) ? requestedBytes : 0);
    Map<Object, Long> bytesByRole = new HashMap<>();
    for (MemoryAccount account : candidates) {
      bytesByRole.merge(account.getRoleKey(), ownBytes.applyAsLong(account), Long::sum);
    }
    bytesByRole.values().removeIf(roleBytes -> roleBytes <= capacityBytes / 2);
    Comparator<MemoryAccount> sizeOrder =
        Comparator.<MemoryAccount>comparingLong(
                account -> bytesByRole.getOrDefault(account.getRoleKey(), 0L))
            .thenComparingLong(ownBytes)
            .thenComparing(requester::equals);
    return candidates.stream().max(sizeOrder).orElseThrow();
  }
}
