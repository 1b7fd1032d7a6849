package dev.cohash.common.vector;

import java.nio.ByteBuffer;

/** The little-endian output of an encoder, which wraps a whole array and grows on demand. */
@FunctionalInterface
interface GrowingBuffer {
  /** Returns the buffer, with at least {@code byteCount} bytes left. Valid until the next call. */
  ByteBuffer reserveBytes(long byteCount);
}
