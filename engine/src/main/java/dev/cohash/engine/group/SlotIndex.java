package dev.cohash.engine.group;

/**
 * Indexes {@link PackedKeys} of one word by using each key as a slot number. The slot after the
 * last key is always empty.
 */
sealed interface SlotIndex permits DirectIndex, BitmapIndex {
  /** Returns the memory that {@link #buildIndex} would allocate. */
  long getMissingBytes(int slotCount);

  /** Returns whether {@code slotCount} slots are better than a hash table after so many rows. */
  boolean isWorthwhile(int slotCount, long insertedRowCount);

  /** Indexes the stored keys. The index must be empty. */
  void buildIndex(int slotCount);

  /** Frees the memory of the index, which is empty and has given way to a hash table. */
  void releaseIndex();

  /** Removes the stored keys from the index, in time proportional to their count. */
  void clearIndex();

  /**
   * Stores the absent keys in row order, for which there must be room, and writes each row's id.
   */
  void insertSlots(int[] slots, int rowCount, int[] ids);

  /** Writes each row's id, or -1 if its key is absent. {@code ids} may be {@code slots}. */
  void findSlots(int[] slots, int rowCount, int[] ids);
}
