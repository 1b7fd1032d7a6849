package dev.cohash.storage.file;

import static java.nio.file.StandardOpenOption.READ;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;

/** The file operations of a store, with I/O failures translated to SQLSTATEs. Tests override it. */
public class Disk {
  private static final int DIRECT_READ_SIZE = 1 << 20;

  private final Set<Path> undeletedFiles = ConcurrentHashMap.newKeySet();

  protected OutputStream openStream(Path file) throws IOException {
    return Files.newOutputStream(file);
  }

  /** Creates or truncates {@code file}, and creates its directory if another program deleted it. */
  public final ByteOutput createFile(Path file) {
    restoreDirectory(file.resolveSibling(""));
    try {
      return new ByteOutput(openStream(file), file);
    } catch (IOException exception) {
      throw translateException(file, exception);
    }
  }

  /** Creates a subdirectory of a process's directory if another program deleted it. */
  public final void restoreDirectory(Path directory) {
    // Without its own directory a process has no lock, and its disk may have been unmounted.
    if (Files.notExists(directory) && Files.isDirectory(directory.resolveSibling(""))) {
      List<Path> _ = openDirectory(directory);
    }
  }

  /** Makes the content of a file, or the entries of a directory, durable. */
  public void syncPath(Path path) {
    try (FileChannel channel = FileChannel.open(path, READ)) {
      channel.force(true);
    } catch (IOException exception) {
      throw translateException(path, exception);
    }
  }

  /** Durably and atomically gives {@code source} the name {@code target}, in one directory. */
  public final void publishFile(Path source, Path target) {
    syncPath(source);
    movePath(source, target);
    syncPath(target.resolveSibling("."));
  }

  public void movePath(Path source, Path target) {
    try {
      Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException exception) {
      throw translateException(source, exception);
    }
  }

  public void deleteFile(Path file) {
    try {
      Files.deleteIfExists(file);
    } catch (IOException exception) {
      throw translateException(file, exception);
    }
  }

  /**
   * Deletes a file whose name is never used again. After a failure, which it only logs, the file is
   * left to {@link #deleteRemainingGarbage}.
   */
  public final void deleteGarbage(Path file) {
    try {
      deleteFile(file);
    } catch (SqlException exception) {
      LoggerFactory.getLogger(Disk.class).warn("Cannot delete {}", file, exception);
      undeletedFiles.add(file);
    }
  }

  /** Durably deletes the files that {@link #deleteGarbage} could not, or fails. */
  public final void deleteRemainingGarbage() {
    for (Path file : List.copyOf(undeletedFiles)) {
      deleteFile(file);
      syncPath(file.resolveSibling("."));
      undeletedFiles.remove(file);
    }
  }

  /** Durably creates {@code directory} if it is absent, and returns its entries in name order. */
  public final List<Path> openDirectory(Path directory) {
    try {
      if (!Files.isDirectory(directory)) {
        Files.createDirectories(directory);
        syncPath(directory.resolve(".."));
      }
      try (Stream<Path> entries = Files.list(directory)) {
        return entries.sorted().toList();
      }
    } catch (IOException exception) {
      throw translateException(directory, exception);
    }
  }

  /** Returns the usable space of the file system that has the existing {@code file}. */
  public long measureFreeBytes(Path file) {
    return file.toFile().getUsableSpace();
  }

  /**
   * Returns the time of the last write to a file or change of its attributes, which unlike the
   * modification time cannot be set. A file that cannot be examined has the time 0.
   */
  public FileTime readChangeTime(Path file) {
    try {
      return (FileTime) Files.getAttribute(file, "unix:ctime");
    } catch (IOException exception) {
      return FileTime.fromMillis(0);
    }
  }

  /** Opens a file for reads that bypass the page cache. */
  protected FileChannel openDirectChannel(Path file) throws IOException {
    try {
      // The module jdk.unsupported exports the option, but javac warns about naming it.
      Class<?> options = Class.forName("com.sun.nio.file.ExtendedOpenOption");
      return FileChannel.open(file, READ, (OpenOption) options.getField("DIRECT").get(null));
    } catch (ReflectiveOperationException exception) {
      throw new UnsupportedOperationException(exception);
    }
  }

  /**
   * Throws {@link CorruptDataException} if the device has other bytes for {@code extent} than the
   * page cache. Does nothing if the file was deleted, or its file system has no direct reads.
   */
  public final void compareWithDevice(Extent extent) {
    Path path = extent.file().getPath();
    try (FileChannel channel = openDirectChannel(path);
        Arena arena = Arena.ofConfined()) {
      long blockSize = Files.getFileStore(path).getBlockSize();
      long bufferSize =
          Math.ceilDiv(Math.min(DIRECT_READ_SIZE, extent.length()), blockSize) * blockSize;
      MemorySegment buffer = arena.allocate(bufferSize, blockSize);
      long end = extent.offset() + extent.length();
      for (long start = extent.offset(); start < end; ) {
        long skippedCount = start % blockSize;
        int readCount = channel.read(buffer.asByteBuffer(), start - skippedCount);
        long length = Math.min(readCount - skippedCount, end - start);
        if (length <= 0) {
          throw new CorruptDataException(extent, "the device has no byte at offset " + start);
        }
        Bytes.verifyChecksum(
            extent.file().getMemory().asSlice(start, length),
            Bytes.computeChecksum(buffer.asSlice(skippedCount, length)),
            extent);
        start += length;
      }
    } catch (IOException | UnsupportedOperationException exception) {
      if (String.valueOf(exception.getMessage()).contains("Input/output error")) {
        throw new CorruptDataException(extent, "the device cannot read it");
      }
    }
  }

  /** Maps all of {@code file} read-only for the lifetime of {@code arena}. */
  public static MemorySegment mapFile(Path file, Arena arena) {
    try (FileChannel channel = FileChannel.open(file, READ)) {
      return channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena);
    } catch (IOException exception) {
      throw translateException(file, exception);
    }
  }

  /** The JDK reports ENOSPC only through the message of an exception. */
  public static SqlException translateException(Object target, IOException exception) {
    boolean isDiskFull = String.valueOf(exception.getMessage()).contains("No space left on device");
    return new SqlException(
        isDiskFull ? SqlState.DISK_FULL : SqlState.IO_ERROR,
        "could not access %s: %s".formatted(target, exception),
        isDiskFull ? "Free disk space on the node, then retry." : null,
        exception);
  }
}
