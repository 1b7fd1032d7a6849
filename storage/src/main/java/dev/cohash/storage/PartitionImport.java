package dev.cohash.storage;

/** Receives the bytes of one {@link PartitionExport}, in order. Not thread-safe. */
public final class PartitionImport implements AutoCloseable {
  private PartitionImport() {}

  public void appendBytes(byte[] bytes) {
    throw new UnsupportedOperationException();
  }

  /** Verifies every checksum, then durably replaces the replica. */
  public ReplicaState finishImport() {
    throw new UnsupportedOperationException();
  }

  /** Discards the bytes unless the import was finished. */
  @Override
  public void close() {}
}
