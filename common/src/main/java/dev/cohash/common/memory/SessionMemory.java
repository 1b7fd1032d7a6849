package dev.cohash.common.memory;

/** Is charged for the memory that one thread allocates on behalf of a client. */
public interface SessionMemory {
  /** For memory that is small, or charged in another way. */
  SessionMemory UNLIMITED =
      new SessionMemory() {
        @Override
        public void reserveBytes(long byteCount) {}

        @Override
        public void releaseBytes(long byteCount) {}
      };

  /** Throws a {@code SqlException} if the bytes are not available. */
  void reserveBytes(long byteCount);

  void releaseBytes(long byteCount);
}
