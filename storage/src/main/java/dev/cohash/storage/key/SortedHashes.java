package dev.cohash.storage.key;

import java.util.Arrays;

/** A set of uniformly distributed unsigned 32-bit values, searched in constant time. */
final class SortedHashes {
  /** Exceeds every hash. */
  static final long END = 1L << Integer.SIZE;

  private final long[] hashes;
  private final int shift;

  /** By the leading bits of a hash, the position of the first one that has these or greater. */
  private final int[] starts;

  SortedHashes(long[] values) {
    hashes = Arrays.copyOf(values, values.length + 1);
    hashes[values.length] = END;
    Arrays.sort(hashes);
    shift = Integer.numberOfLeadingZeros(values.length);
    starts = new int[(int) (END >>> shift)];
    for (int prefix = 0, position = 0; prefix < starts.length; prefix++) {
      while (hashes[position] >>> shift < prefix) {
        position++;
      }
      starts[prefix] = position;
    }
  }

  /** Returns the least element that is at least {@code hash}, or {@link #END}. */
  long findCeiling(long hash) {
    int position = starts[(int) (hash >>> shift)];
    while (hashes[position] < hash) {
      position++;
    }
    return hashes[position];
  }
}
