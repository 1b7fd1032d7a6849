package dev.cohash.engine.operator;

import dev.cohash.common.vector.Batch;
import org.jspecify.annotations.Nullable;

/** A stream of rows that is read once. */
@FunctionalInterface
public interface ChunkReader {
  /**
   * Returns 1 to {@code CHUNK_SIZE} rows that are valid until the next call, or null at the end.
   */
  @Nullable Batch readChunk();
}
