package dev.cohash.engine.column;

/** Receives a stream of rows. */
@FunctionalInterface
public interface ChunkConsumer {
  /** Receives 1 to {@link Chunks#CHUNK_SIZE} rows, whose columns are valid only during the call. */
  void consumeChunk(ColumnSource columns, int rowCount);
}
