package dev.cohash.engine.fused;

import com.google.common.base.Suppliers;
import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The code of one {@link LoopShape}, shared by all queries of the process. Until the JIT has
 * optimized it, a generated loop is much slower than the interpreter. So a background thread
 * generates it, calls it on zeros, and publishes it once it is fast. Thread-safe.
 */
final class LoopCompilation {
  /** A compiled loop takes about 10 KiB of metaspace and code cache. */
  private static final int MAX_CACHED_SHAPE_COUNT = 1024;

  /** The JIT compiles a method after 600 calls, and unrolls only a loop of many rows. */
  private static final int TRAINING_CALL_COUNT = 256;

  private static final int TRAINING_ROW_COUNT = 256;

  private static final int TIMED_CALL_COUNT = 4;
  private static final int TIMED_ROW_COUNT = 2048;

  /** A loop that takes at most this long per row is published, vectorized or not. */
  private static final double MAX_ROW_NANOS = 1.25;

  /**
   * The same per node of a large loop. Vectorized, a node takes 0.01 to 0.025 ns; otherwise over
   * 0.04.
   */
  private static final double MAX_NODE_NANOS = 0.033;

  /**
   * On a slow or saturated core, optimized code may miss those limits. Once the retry delay has
   * reached {@link #LATE_RETRY_DELAY}, the JIT has had time, and they grow by this factor.
   * Unoptimized code takes 3 to 15 times the limits.
   */
  private static final int LATE_LIMIT_FACTOR = 3;

  private static final Duration LATE_RETRY_DELAY = Duration.ofMillis(500);
  private static final Duration FIRST_RETRY_DELAY = Duration.ofMillis(5);
  private static final Duration MAX_RETRY_DELAY = Duration.ofSeconds(30);

  private static final LoadingCache<LoopShape, LoopCompilation> CACHE =
      CacheBuilder.newBuilder()
          .maximumSize(MAX_CACHED_SHAPE_COUNT)
          .build(CacheLoader.from(LoopCompilation::new));

  private static final ScheduledExecutorService COMPILER =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().daemon().name("loop-compiler").factory());

  private final LoopShape shape;
  private final Supplier<LoopCode> code;
  private final AtomicLong requestedRowCount = new AtomicLong();
  private final AtomicBoolean hasStarted = new AtomicBoolean();
  private volatile @Nullable LoopCode optimizedCode;

  private LoopCompilation(LoopShape shape) {
    this.shape = shape;
    code = Suppliers.memoize(() -> LoopGenerator.generateCode(shape));
  }

  static LoopCompilation getCompilation(LoopShape shape) {
    return CACHE.getUnchecked(shape);
  }

  /** Returns the code for {@code rowCount} rows, or null if they should be interpreted. */
  @Nullable LoopCode requestCode(int rowCount) {
    LoopCode optimized = optimizedCode;
    if (optimized != null) {
      return optimized;
    }
    if (LoopTiering.isEager()) {
      return code.get();
    }
    if (LoopTiering.justifiesCompilation(requestedRowCount.addAndGet(rowCount))
        && !hasStarted.getAndSet(true)) {
      COMPILER.execute(() -> trainCode(FIRST_RETRY_DELAY));
    }
    return null;
  }

  /** The JIT drops a queued method that is no longer called, so each attempt calls it again. */
  private void trainCode(Duration retryDelay) {
    int nodeCount =
        shape.instructions().stream().mapToInt(item -> item.operation().getNodeCount()).sum();
    double maxRowNanos =
        Math.max(MAX_ROW_NANOS, MAX_NODE_NANOS * nodeCount)
            * (retryDelay.compareTo(LATE_RETRY_DELAY) < 0 ? 1 : LATE_LIMIT_FACTOR);
    if (measureFastestCall(TIMED_CALL_COUNT, TIMED_ROW_COUNT) <= maxRowNanos * TIMED_ROW_COUNT) {
      optimizedCode = code.get();
    } else if (retryDelay.compareTo(MAX_RETRY_DELAY) <= 0) {
      var _ = measureFastestCall(TRAINING_CALL_COUNT, TRAINING_ROW_COUNT);
      var _ =
          COMPILER.schedule(
              () -> trainCode(retryDelay.multipliedBy(3).dividedBy(2)),
              retryDelay.toNanos(),
              TimeUnit.NANOSECONDS);
    }
  }

  /** Returns the least duration, in nanoseconds, of {@code callCount} calls. */
  private long measureFastestCall(int callCount, int rowCount) {
    Object[] arrays =
        shape.instructions().stream()
            .map(LoopShape.Instruction::operation)
            .filter(
                operation -> operation == Operation.LOAD_INT || operation == Operation.LOAD_LONG)
            .map(operation -> createArray(operation == Operation.LOAD_INT, rowCount))
            .toArray();
    long[] parameters = new long[shape.instructions().size()];
    Object output = createArray(shape.storesInts(), rowCount);
    LoopCode loop = code.get();
    long leastNanos = Long.MAX_VALUE;
    for (int callIndex = 0; callIndex < callCount; callIndex++) {
      long startNanos = System.nanoTime();
      loop.runLoop(arrays, parameters, rowCount, output);
      leastNanos = Math.min(leastNanos, System.nanoTime() - startNanos);
    }
    return leastNanos;
  }

  private static Object createArray(boolean hasInts, int length) {
    return hasInts ? new int[length] : new long[length];
  }
}
