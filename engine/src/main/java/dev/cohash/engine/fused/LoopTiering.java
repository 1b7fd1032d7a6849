package dev.cohash.engine.fused;

import com.google.common.annotations.VisibleForTesting;
import dev.cohash.common.Simd;

/**
 * Decides when generated loops pay. An operator derives them after a few chunks, and the process
 * compiles a shape once all its queries together have interpreted it for many rows.
 */
public final class LoopTiering {
  /** Deriving the loops of an operator takes as long as interpreting a tenth of these rows. */
  private static final long MIN_OPERATOR_ROW_COUNT = 1 << 16;

  /** Compiling a loop takes about 40 ms. It would have saved a third of that on these rows. */
  private static final long MIN_SHAPE_ROW_COUNT = 1 << 25;

  private static volatile boolean isEager = Boolean.getBoolean("cohash.generatesLoopsEagerly");

  private LoopTiering() {}

  /**
   * Makes every operator run generated loops from its first row, compiled by the JIT or not. That
   * is much slower on small inputs, and serves tests only.
   */
  @VisibleForTesting
  public static void setEager(boolean newValue) {
    isEager = newValue;
  }

  public static boolean isEager() {
    return isEager;
  }

  /** Returns whether an operator that has processed {@code rowCount} rows should derive loops. */
  public static boolean justifiesLoops(long rowCount) {
    // A JVM without the Vector API shares its cores, and hardly runs the optimizing compiler.
    return (rowCount >= MIN_OPERATOR_ROW_COUNT && Simd.IS_AVAILABLE) || isEager;
  }

  static boolean justifiesCompilation(long rowCount) {
    return rowCount >= MIN_SHAPE_ROW_COUNT;
  }
}
