package dev.cohash.engine.scan;

/** The morsel that the scans of one worker read. */
public final class MorselCursor {
  /** The start of the first morsel, which therefore holds the children without a parent. */
  static final int UNBOUNDED_START = -1;

  static final int UNBOUNDED_END = Integer.MAX_VALUE;

  private final MorselQueue queue;
  private int start;
  private int end;
  private long sequenceNumber;
  private long scannedChunkCount;

  public MorselCursor(MorselQueue queue) {
    this.queue = queue;
  }

  /** Returns a number that changes with the morsel. */
  public long getSequenceNumber() {
    return sequenceNumber;
  }

  /** Returns how many chunks the scans have read so far; pruned ones do not count. */
  public long getScannedChunkCount() {
    return scannedChunkCount;
  }

  void countScannedChunk() {
    scannedChunkCount++;
  }

  MorselQueue getQueue() {
    return queue;
  }

  int getStart() {
    return start;
  }

  int getEnd() {
    return end;
  }

  void setRange(int start, int end) {
    this.start = start;
    this.end = end;
    sequenceNumber++;
  }
}
