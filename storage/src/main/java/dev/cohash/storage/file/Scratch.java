package dev.cohash.storage.file;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.UUID;
import java.util.function.Consumer;

/**
 * Off-heap working memory that is freed on close. Large allocations are mapped temporary files, so
 * that neither the heap nor anonymous memory grows with the data. Confined to one thread.
 */
public final class Scratch implements AutoCloseable {
  private static final long MAX_ANONYMOUS_SIZE = 8 << 20;
  private static final MemorySegment ZEROS = MemorySegment.ofArray(new byte[4096]);

  private final Disk disk;
  private final Path directory;
  private final Arena arena = Arena.ofConfined();

  public Scratch(Disk disk, Path directory) {
    this.disk = disk;
    this.directory = directory;
  }

  /** Returns scratch memory that can be freed before this one. */
  public Scratch openNested() {
    return new Scratch(disk, directory);
  }

  /** Returns the disk space that an allocation of {@code byteCount} bytes takes. */
  public static long estimateFileBytes(long byteCount) {
    return byteCount <= MAX_ANONYMOUS_SIZE ? 0 : byteCount;
  }

  /** Returns zeroed memory. */
  @SuppressWarnings("restricted") // The result has the bounds and the arena of the mapping.
  public MemorySegment allocateBytes(long byteCount) {
    if (byteCount <= MAX_ANONYMOUS_SIZE) {
      return arena.allocate(byteCount, Long.BYTES);
    }
    // A sparse file would report a full disk as a fault in the middle of a store instruction.
    MemorySegment memory =
        writeTemporaryFile(
            output -> {
              while (output.getPosition() < byteCount) {
                output.writeMemory(ZEROS);
              }
            });
    // Loops that see only one class of segment are compiled once, with their accesses inlined.
    return MemorySegment.ofAddress(memory.address()).reinterpret(byteCount, arena, null);
  }

  public IntArray allocateInts(int length) {
    return new IntArray(allocateBytes((long) length * Integer.BYTES));
  }

  /** Returns the bytes that {@code writer} writes. */
  public MemorySegment writeTemporaryFile(Consumer<ByteOutput> writer) {
    Path file = directory.resolve(UUID.randomUUID().toString());
    try (ByteOutput output = disk.createFile(file);
        FileChannel channel = FileChannel.open(file, READ, WRITE)) {
      writer.accept(output);
      output.flushBuffer();
      return channel.map(FileChannel.MapMode.READ_WRITE, 0, channel.size(), arena);
    } catch (IOException exception) {
      throw Disk.translateException(file, exception);
    } finally {
      disk.deleteGarbage(file);
    }
  }

  /** Returns the writer of a temporary data file, which stays readable while it is reachable. */
  public DataFileWriter createDataFile() {
    return new DataFileWriter(
        disk, new DataFile(0, directory.resolve(UUID.randomUUID().toString())));
  }

  @Override
  public void close() {
    arena.close();
  }
}
