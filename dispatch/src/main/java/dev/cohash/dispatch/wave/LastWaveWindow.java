package dev.cohash.dispatch.wave;

/**
 * How many times all data the optional last waves of one coordinator may read at a time. A cluster
 * of many nodes has several coordinators, whose full windows together exceed what the nodes finish
 * by a deadline. There the window starts small, and follows the latency of the nodes, which all
 * coordinators observe. Confined to the event loop.
 */
final class LastWaveWindow {
  static final int MAX_SIZE = 12;
  private static final int MIN_SIZE = 4;
  private static final double DECREASE_FACTOR = 0.8;

  private double size = MIN_SIZE;

  /** Long scans are ordered by the nodes, which therefore must see all of them. */
  double getSize(ScanSize scanSize) {
    return scanSize.hasManyNodes() && !scanSize.isScanBound() ? size : MAX_SIZE;
  }

  /**
   * Records the end of a last wave. The window grows only while it is used, so that a burst after a
   * light load finds it small.
   *
   * @param wasOverloaded whether much of its sample was still on the nodes after half of its time
   * @param openCount the open queries of the coordinator
   */
  void recordWave(boolean wasOverloaded, int openCount) {
    double targetSize = wasOverloaded ? DECREASE_FACTOR * size : size + 1;
    size = Math.clamp(Math.min(targetSize, 2.0 * openCount), MIN_SIZE, MAX_SIZE);
  }
}
