package dev.cohash.storage.bucket;

import dev.cohash.storage.file.IntArray;
import dev.cohash.storage.file.Scratch;

/** The new ordinals of the rewritten rows among old ordinals {@code [start, end)}. */
public final class OrdinalMap {
  public static final int UNMAPPED = -1;

  private final int start;

  /** Each new ordinal plus one, so that zeroed memory maps nothing. */
  private final IntArray targets;

  public OrdinalMap(int start, int end, Scratch scratch) {
    this.start = start;
    this.targets = scratch.allocateInts(end - start);
  }

  public int getStart() {
    return start;
  }

  public int getEnd() {
    return start + targets.getLength();
  }

  public int getTarget(int oldOrdinal) {
    return targets.getValue(oldOrdinal - start) - 1;
  }

  /** Maps the first {@code count} {@code oldOrdinals} to consecutive new ones. */
  public void setTargets(int[] oldOrdinals, int count, int firstNewOrdinal) {
    for (int index = 0; index < count; index++) {
      targets.setValue(oldOrdinals[index] - start, firstNewOrdinal + index + 1);
    }
  }
}
