package dev.cohash.storage;

/** One version of a partition as a byte sequence. Immutable; needs no closing. */
public final class PartitionExport {
  private PartitionExport() {}

  public ReplicaState getState() {
    throw new UnsupportedOperationException();
  }

  public long getByteCount() {
    throw new UnsupportedOperationException();
  }

  /** Returns up to {@code maxByteCount} bytes from {@code offset}. */
  public byte[] readBytes(long offset, int maxByteCount) {
    throw new UnsupportedOperationException();
  }
}
