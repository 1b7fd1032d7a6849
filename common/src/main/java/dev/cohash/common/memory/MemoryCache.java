package dev.cohash.common.memory;

import com.google.common.base.Ticker;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Derived data that outlives a query, in the unreserved part of a {@link MemoryPool}, and in at
 * most half of it. A reservation of the pool evicts entries at once, so accounts never wait for the
 * cache. A user therefore holds the {@link Entry}, and its value only for one chunk of rows.
 * Thread-safe.
 */
public final class MemoryCache {
  /** Entries in use do not evict one another, so an oversized working set does not thrash. */
  public enum Priority {
    LOW(Duration.ofSeconds(60)),
    /** Also evicts every {@code LOW} entry. */
    HIGH(Duration.ofSeconds(2));

    /** An entry of this priority evicts those that have been unused for this long. */
    private final long minIdleNanos;

    Priority(Duration minIdleTime) {
      minIdleNanos = minIdleTime.toNanos();
    }
  }

  private final MemoryPool pool;
  private final Ticker ticker;
  private final Cache<Object, Map<Object, Entry<?>>> entriesByOwner =
      CacheBuilder.newBuilder()
          .weakKeys()
          .<Object, Map<Object, Entry<?>>>removalListener(
              removal -> removal.getValue().values().forEach(Entry::evictValue))
          .build();

  // Written under the pool's lock.
  private final Set<Entry<?>> chargedEntries = new LinkedHashSet<>();
  private volatile long cachedBytes;

  MemoryCache(MemoryPool pool, Ticker ticker) {
    this.pool = pool;
    this.ticker = ticker;
  }

  public long getCachedBytes() {
    return cachedBytes;
  }

  /**
   * Returns the entry of {@code key}. If there is none, {@code factory} creates its value, which is
   * small at first, and charges its growth to the entry.
   *
   * @param owner the immutable source of the value, compared by identity. Its entries are evicted
   *     after it has become unreachable, so neither {@code key} nor the value may reference it.
   */
  @SuppressWarnings("unchecked") // Equal keys have values of one class.
  public <T> Entry<T> getEntry(
      Object owner, Object key, Priority priority, Function<Entry<T>, T> factory) {
    entriesByOwner.cleanUp();
    Map<Object, Entry<?>> entries =
        entriesByOwner.asMap().computeIfAbsent(owner, _ -> new ConcurrentHashMap<>());
    entries.values().removeIf(entry -> entry.value == null);
    return (Entry<T>) entries.computeIfAbsent(key, _ -> new Entry<>(priority, factory));
  }

  /** Evicts entries until the rest fits. Requires the pool's lock. */
  void trimEntries() {
    while (cachedBytes > getMaxBytes()) {
      Entry<?> first = null;
      for (Entry<?> entry : chargedEntries) {
        first = first == null || entry.compareRetention(first) < 0 ? entry : first;
      }
      if (first != null) {
        first.evictValue();
      }
    }
  }

  private long getMaxBytes() {
    return Math.clamp(pool.getAvailableBytes(), 0, pool.getCapacityBytes() / 2);
  }

  /** Returns whether {@code byteCount} more bytes fit, and evicts entries only if they then do. */
  private boolean freeBytes(Entry<?> requester, long byteCount) {
    long maxOtherBytes = getMaxBytes() - byteCount;
    if (cachedBytes <= maxOtherBytes) {
      return true;
    }
    long idleNanos = ticker.read() - requester.priority.minIdleNanos;
    List<Entry<?>> candidates =
        chargedEntries.stream()
            .filter(entry -> !entry.equals(requester))
            .filter(
                entry ->
                    entry.priority.compareTo(requester.priority) < 0
                        || entry.lastUseNanos - idleNanos <= 0)
            .map(Candidate::new)
            .sorted(Comparator.comparingLong(candidate -> candidate.lastUseNanos - idleNanos))
            .<Entry<?>>map(Candidate::entry)
            .toList();
    if (cachedBytes - candidates.stream().mapToLong(entry -> entry.heldBytes).sum()
        > maxOtherBytes) {
      return false;
    }
    for (int index = 0; cachedBytes > maxOtherBytes; index++) {
      candidates.get(index).evictValue();
    }
    return true;
  }

  /** A sort key that readers do not change during the sort. */
  private record Candidate(Entry<?> entry, long lastUseNanos) {
    Candidate(Entry<?> entry) {
      this(entry, entry.lastUseNanos);
    }
  }

  /** One value and its charge. Eviction is final; {@link #getEntry} then returns a new entry. */
  public final class Entry<T> {
    private final Priority priority;
    private volatile @Nullable T value;
    private volatile long lastUseNanos = ticker.read();
    private long heldBytes;

    private Entry(Priority priority, Function<Entry<T>, T> factory) {
      this.priority = priority;
      value = factory.apply(this);
    }

    /** Returns the value, or null if it was evicted. */
    public @Nullable T findValue() {
      lastUseNanos = ticker.read();
      return value;
    }

    /** Charges {@code byteCount} bytes before they are allocated, if they fit. Never blocks. */
    public boolean tryReserveBytes(long byteCount) {
      synchronized (pool.lock) {
        if (value == null || !freeBytes(this, byteCount)) {
          return false;
        }
        chargedEntries.add(this);
        heldBytes += byteCount;
        cachedBytes += byteCount;
        return true;
      }
    }

    /** Refunds all but {@code byteCount} bytes. */
    public void limitBytes(long byteCount) {
      synchronized (pool.lock) {
        cachedBytes -= Math.max(0, heldBytes - byteCount);
        heldBytes = Math.min(heldBytes, byteCount);
        if (heldBytes == 0) {
          chargedEntries.remove(this);
        }
      }
    }

    public void evictValue() {
      synchronized (pool.lock) {
        value = null;
        limitBytes(0);
      }
    }

    private int compareRetention(Entry<?> other) {
      return priority == other.priority
          ? Long.signum(lastUseNanos - other.lastUseNanos)
          : priority.compareTo(other.priority);
    }
  }
}
