package dev.cohash.dispatch.wave;

/**
 * How many times all data the optional last waves of one coordinator may read at a time. The full
 * windows of several coordinators exceed what the nodes finish by a deadline, so the size follows
 * the latency of the nodes, which all coordinators observe. Confined to the event loop.
 */
final class LastWaveWindow {
  static final int MAX_SIZE = 12;
  private static final int MIN_SIZE_ON_MANY_NODES = 4;
  private static final double GROWTH_PER_NANO = 1e-9;

  /** The size at which first waves still finish in time. */
  private double safeSize = MAX_SIZE;

  /** The size that last waves on many nodes have recently needed, and finished in time. */
  private double provenSize = MIN_SIZE_ON_MANY_NODES;

  private long updateNanos;

  LastWaveWindow(long nowNanos) {
    updateNanos = nowNanos;
  }

  /** Long scans are ordered by the nodes, which therefore must see all of them. */
  double getSize(ScanSize scanSize) {
    if (scanSize.isScanBound()) {
      return MAX_SIZE;
    }
    return scanSize.hasManyNodes() ? Math.min(safeSize, provenSize) : safeSize;
  }

  /** Scales {@code maxCount} with the window, down to a quarter. */
  double scaleCount(int maxCount) {
    return maxCount * Math.max(0.25, safeSize / MAX_SIZE);
  }

  /** Grows the window by 1 a second, so that it recovers without any last wave. */
  void advanceTime(long nowNanos) {
    safeSize = Math.min(MAX_SIZE, safeSize + GROWTH_PER_NANO * (nowNanos - updateNanos));
    updateNanos = nowNanos;
  }

  /**
   * Responds to first waves that are slow although the nodes give them precedence. Last waves then
   * starve the processes that share the cores, or the nodes are still compiling.
   */
  void halveSize() {
    safeSize = Math.max(1, safeSize / 2);
  }

  /**
   * Records the end of a last wave. On many nodes the window grows only while it is used, so that a
   * burst after a light load finds it small.
   *
   * @param wasOverloaded whether much of its sample was still on the nodes after half of its time
   * @param openCount the open queries of the coordinator
   */
  void recordLastWave(boolean wasOverloaded, int openCount) {
    safeSize = Math.min(MAX_SIZE, safeSize + (wasOverloaded ? 0 : 1 / safeSize));
    double targetSize = wasOverloaded ? 0.8 * provenSize : provenSize + 1;
    provenSize =
        Math.clamp(Math.min(targetSize, 2.0 * openCount), MIN_SIZE_ON_MANY_NODES, MAX_SIZE);
  }
}
