package dev.cohash.load.spool;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Off-heap memory for one routing of a batch. It is allocated by one thread and used by any. */
public final class ScratchMemory implements AutoCloseable {
  /** Beyond this total, memory is a mapped file, whose page faults and write-back cost more. */
  private static final long MAX_ANONYMOUS_BYTES =
      Math.min(512 << 20, Runtime.getRuntime().maxMemory() / 8);

  private final Arena arena = Arena.ofShared();
  private final Path spoolDirectory;
  private @Nullable SpoolFile spool;
  private long anonymousByteCount;

  /** Creates no file yet, and so cannot fail. */
  public ScratchMemory(Path spoolDirectory) {
    this.spoolDirectory = spoolDirectory;
  }

  /** Returns memory that is aligned for longs. */
  public MemorySegment allocateZeroes(long byteCount) {
    if (anonymousByteCount + byteCount > MAX_ANONYMOUS_BYTES) {
      if (spool == null) {
        spool = new SpoolFile(spoolDirectory);
      }
      return spool
          .mapZeroes(Math.ceilDiv(byteCount, Long.BYTES) * Long.BYTES, arena)
          .asSlice(0, byteCount);
    }
    anonymousByteCount += byteCount;
    return arena.allocate(byteCount, Long.BYTES);
  }

  @Override
  public void close() {
    arena.close();
    if (spool != null) {
      spool.close();
    }
  }
}
