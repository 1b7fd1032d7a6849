package dev.cohash.load.key;

import static dev.cohash.load.key.KeyIndex.ABSENT;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.cohash.common.vector.Batch;
import dev.cohash.load.spool.ScratchMemory;
import java.util.stream.IntStream;

/** A growing set of keys outside the heap. Reads may be concurrent while nothing writes. */
public final class KeyFingerprintSet {
  private final ScratchMemory memory;
  private KeyIndex index;
  private long capacity;
  private long keyCount;

  public KeyFingerprintSet(ScratchMemory memory) {
    this.memory = memory;
    index = new KeyIndex(capacity, memory::allocateZeroes);
  }

  /** Returns the indexes of the rows of {@code keys} that added a key. */
  @CanIgnoreReturnValue
  public int[] addKeys(Batch keys) {
    if (keyCount + keys.rowCount() > capacity) {
      capacity = 2 * (keyCount + keys.rowCount());
      KeyIndex larger = new KeyIndex(capacity, memory::allocateZeroes);
      larger.putAll(index);
      index = larger;
    }
    KeyFingerprints fingerprints = KeyFingerprints.hashKeys(keys);
    int[] rowIndexes =
        IntStream.range(0, keys.rowCount())
            .filter(rowIndex -> index.putIfAbsent(fingerprints, rowIndex, 0) == ABSENT)
            .toArray();
    keyCount += rowIndexes.length;
    return rowIndexes;
  }

  /** Returns whether the set contains each of {@code keys}. */
  public boolean[] markKeys(Batch keys) {
    int[] values = index.getValues(KeyFingerprints.hashKeys(keys));
    boolean[] isPresent = new boolean[values.length];
    for (int rowIndex = 0; rowIndex < values.length; rowIndex++) {
      isPresent[rowIndex] = values[rowIndex] != ABSENT;
    }
    return isPresent;
  }
}
