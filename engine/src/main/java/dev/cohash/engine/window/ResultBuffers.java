package dev.cohash.engine.window;

/**
 * The arrays of one window call, which stay in the cache from bucket to bucket. {@link Window}
 * charges them.
 */
final class ResultBuffers {
  private long[] longs = {};
  private int[] ints = {};
  private boolean[] flags = {};

  long[] getLongs(int rowCount) {
    longs = longs.length < rowCount ? new long[rowCount] : longs;
    return longs;
  }

  int[] getInts(int rowCount) {
    ints = ints.length < rowCount ? new int[rowCount] : ints;
    return ints;
  }

  boolean[] getFlags(int rowCount) {
    flags = flags.length < rowCount ? new boolean[rowCount] : flags;
    return flags;
  }
}
