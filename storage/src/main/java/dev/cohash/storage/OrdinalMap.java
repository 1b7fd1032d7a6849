package dev.cohash.storage;

import dev.cohash.storage.file.IntArray;
import dev.cohash.storage.file.Scratch;

/** The new ordinals of the rewritten rows among old ordinals {@code [start, end)}. */
final class OrdinalMap {
  static final int UNMAPPED = -1;

  private final int start;

  /** Each new ordinal plus one, so that zeroed memory maps nothing. */
  private final IntArray targets;

  OrdinalMap(int start, int end, Scratch scratch) {
    this.start = start;
    this.targets = scratch.allocateInts(end - start);
  }

  int getStart() {
    return start;
  }

  int getEnd() {
    return start + targets.getLength();
  }

  int getTarget(int oldOrdinal) {
    return targets.getValue(oldOrdinal - start) - 1;
  }

  void setTarget(int oldOrdinal, int newOrdinal) {
    targets.setValue(oldOrdinal - start, newOrdinal + 1);
  }
}
