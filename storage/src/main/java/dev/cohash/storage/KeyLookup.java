package dev.cohash.storage;

import dev.cohash.common.vector.Batch;
import java.util.BitSet;

/** Finds rows by primary key. */
public final class KeyLookup {
  private KeyLookup() {}

  /**
   * Returns the row indexes of {@code keys} that a live row of {@code table} has as its primary
   * key. The columns of {@code keys} follow the primary key; a key with a NULL matches nothing.
   */
  public static BitSet findKeys(TableSnapshot table, Batch keys) {
    throw new UnsupportedOperationException();
  }
}
