package dev.cohash.storage.file;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;

/**
 * An immutable file of {@link Extent}s, which may belong to many partitions. It is mapped once, and
 * stays readable while any part of its memory is reachable, even after it is deleted.
 */
public final class DataFile {
  private final long id;
  private final Path path;
  private volatile MemorySegment memory = MemorySegment.NULL;

  /** Names a file that may not be written yet. It reads as empty until {@link #mapFile}. */
  public DataFile(long id, Path path) {
    this.id = id;
    this.path = path;
  }

  public void mapFile() {
    MemorySegment mapped = Disk.mapFile(path, Arena.ofAuto());
    FileFormat.DATA.checkHeader(mapped, path);
    memory = mapped;
  }

  public long getId() {
    return id;
  }

  public Path getPath() {
    return path;
  }

  public MemorySegment getMemory() {
    return memory;
  }

  public long getByteCount() {
    return memory.byteSize();
  }

  @Override
  public String toString() {
    return path.toString();
  }
}
