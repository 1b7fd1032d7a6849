package dev.cohash.engine.dimension;

import static dev.cohash.engine.column.Chunks.CHUNK_SIZE;

import dev.cohash.common.memory.ArrayAllocator;
import dev.cohash.common.memory.MemoryCache;
import dev.cohash.engine.column.ExecutionLimits;
import dev.cohash.storage.table.TableSnapshot;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One query's handle of a structure that all queries with one {@link SourceKey} share. Any query
 * runs the next step of the build: a canceled one loses no work, and one that waits for a core
 * holds no lock. Thread-safe.
 */
public final class CachedStructure<T> {
  private static final class Build<T> {
    final ReentrantLock lock = new ReentrantLock();
    final AtomicLong creditRowCount = new AtomicLong();

    /** Null after the last step. */
    volatile @Nullable StepwiseBuilder<T> builder;

    volatile @Nullable T result;

    Build(StepwiseBuilder<T> builder) {
      this.builder = builder;
    }
  }

  private static final class CacheFullException extends RuntimeException {
    private static final long serialVersionUID = 1;

    CacheFullException() {
      super(null, null, false, false);
    }
  }

  private final TableSnapshot table;
  private final SourceKey key;
  private final MemoryCache.Entry<Build<T>> entry;

  CachedStructure(
      MemoryCache cache,
      TableSnapshot table,
      SourceKey key,
      Function<ArrayAllocator, StepwiseBuilder<T>> builderFactory) {
    this.table = table;
    this.key = key;
    entry =
        cache.getEntry(
            key.findOwner(table),
            key,
            MemoryCache.Priority.HIGH,
            newEntry -> new Build<>(builderFactory.apply(createAllocator(newEntry))));
  }

  SourceKey getKey() {
    return key;
  }

  /** Returns the structure if it is complete and not evicted. Keep it for one chunk at most. */
  public @Nullable T findResult() {
    Build<T> build = entry.findValue();
    return build == null ? null : build.result;
  }

  /** Builds the structure; returns null if the table has none, or if the cache has no room. */
  public @Nullable T completeBuild(ExecutionLimits limits) {
    while (runStep()) {
      limits.checkCancellation();
    }
    return findResult();
  }

  /**
   * Records that a query, for lack of the structure, has spent the time that its build needs for
   * {@code rowCount} rows. Returns whether the credit of all queries now amounts to {@code
   * minRowCount}.
   */
  public boolean addCredit(long rowCount, long minRowCount) {
    Build<T> build = entry.findValue();
    return build != null && build.creditRowCount.addAndGet(rowCount) >= minRowCount;
  }

  /** Runs the steps that {@code rowCount} more rows of credit pay for, so no query pays for all. */
  public void advanceBuild(long rowCount) {
    boolean hasCredit = addCredit(rowCount, CHUNK_SIZE);
    while (hasCredit && runStep()) {
      hasCredit = addCredit(-CHUNK_SIZE, CHUNK_SIZE);
    }
  }

  /** Returns whether there was a step to run. */
  private boolean runStep() {
    Build<T> build = entry.findValue();
    if (build == null || build.builder == null) {
      return false;
    }
    boolean isConsistent = false;
    build.lock.lock();
    try {
      StepwiseBuilder<T> builder = build.builder;
      StepwiseBuilder.Result<T> result = builder == null ? null : builder.runStep(table);
      if (result != null) {
        build.result = result.value();
        build.builder = null;
        entry.limitBytes(result.byteCount());
      }
      isConsistent = true;
      return true;
    } catch (CacheFullException _) {
      return false;
    } finally {
      if (!isConsistent) {
        build.builder = null;
        entry.evictValue();
      }
      build.lock.unlock();
    }
  }

  private static ArrayAllocator createAllocator(MemoryCache.Entry<?> entry) {
    return new ArrayAllocator() {
      @Override
      public void reserveBytes(long byteCount) {
        if (!entry.tryReserveBytes(byteCount)) {
          throw new CacheFullException();
        }
      }
    };
  }
}
