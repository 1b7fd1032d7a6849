package dev.cohash.storage.file;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.MemorySegment;

/** An off-heap array of ints. */
public record IntArray(MemorySegment memory) {
  public int getLength() {
    return (int) (memory.byteSize() / Integer.BYTES);
  }

  public int getValue(int index) {
    return memory.getAtIndex(JAVA_INT, index);
  }

  public void setValue(int index, int value) {
    memory.setAtIndex(JAVA_INT, index, value);
  }

  /** Copies {@code [start, start + count)} to the beginning of {@code target}. */
  public void copyTo(int start, int count, int[] target) {
    MemorySegment.copy(memory, JAVA_INT, (long) start * Integer.BYTES, target, 0, count);
  }

  /** Replaces each of the first {@code count} {@code indexes} by the value at that index. */
  public void gatherValues(int[] indexes, int count) {
    for (int position = 0; position < count; position++) {
      indexes[position] = getValue(indexes[position]);
    }
  }

  public IntArray sliceRange(int start, int count) {
    return new IntArray(memory.asSlice((long) start * Integer.BYTES, (long) count * Integer.BYTES));
  }

  /** Sets each value to its index. */
  public void fillWithIndexes() {
    for (int index = 0, length = getLength(); index < length; index++) {
      setValue(index, index);
    }
  }

  /** Copies the first {@code count} values of {@code source} to index {@code start}. */
  public void copyFrom(int[] source, int start, int count) {
    MemorySegment.copy(source, 0, memory, JAVA_INT, (long) start * Integer.BYTES, count);
  }
}
