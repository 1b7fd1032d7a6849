package dev.cohash.storage;

/** Writes deltas of one batch to one file. Not thread-safe. */
public final class StagingWriter implements AutoCloseable {
  private StagingWriter() {}

  /** Verifies and appends a delta. One writer must receive all deltas of a partition. */
  public void appendDelta(int partitionIndex, byte[] delta) {
    throw new UnsupportedOperationException();
  }

  /** Makes the deltas durable and available to {@link ReplicaStore#applyBatch}. */
  public void finishStaging() {
    throw new UnsupportedOperationException();
  }

  /** Discards the deltas unless they were finished. */
  @Override
  public void close() {}
}
