package dev.cohash.load.spool;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import java.io.EOFException;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;

/** An unlinked temporary file, by which disk instead of heap bounds a batch. Thread-safe. */
public final class SpoolFile implements AutoCloseable {
  public record Extent(long offset, int length) {
    public Extent selectRange(int start, int end) {
      return new Extent(offset + start, end - start);
    }
  }

  private final FileChannel channel;
  private final AtomicLong size = new AtomicLong();

  public SpoolFile(Path directory) {
    try {
      restoreDirectory(directory);
      channel =
          FileChannel.open(
              Files.createTempFile(directory, "batch", ".spool"), READ, WRITE, DELETE_ON_CLOSE);
    } catch (IOException e) {
      throw createIoException(e);
    }
  }

  /** The directory always looks empty, so a cleanup may have deleted it. */
  private static void restoreDirectory(Path directory) throws IOException {
    if (Files.notExists(directory)) {
      try {
        Files.createDirectory(directory);
      } catch (FileAlreadyExistsException _) {
        // A concurrent batch has created it.
      }
    }
  }

  public long getSize() {
    return size.get();
  }

  /** Appends {@code buffer} from index 0 to its limit. */
  public Extent appendBytes(ByteBuffer buffer) {
    long offset = size.getAndAdd(buffer.limit());
    try {
      while (buffer.hasRemaining()) {
        channel.write(buffer, offset + buffer.position());
      }
    } catch (IOException e) {
      throw createIoException(e);
    }
    return new Extent(offset, buffer.limit());
  }

  public byte[] readBytes(Extent extent) {
    ByteBuffer buffer = ByteBuffer.allocate(extent.length());
    try {
      while (buffer.hasRemaining()) {
        if (channel.read(buffer, extent.offset() + buffer.position()) < 0) {
          throw new EOFException("no data at " + extent);
        }
      }
    } catch (IOException e) {
      throw createIoException(e);
    }
    return buffer.array();
  }

  /** Appends {@code byteCount} zero bytes and maps them until {@code arena} closes. */
  MemorySegment mapZeroes(long byteCount, Arena arena) {
    // Written, not sparse, so that a full disk fails here and not in a page fault.
    byte[] zeroes = new byte[(int) Math.min(byteCount, 1 << 20)];
    long offset = size.getAndAdd(byteCount);
    try {
      for (long written = 0; written < byteCount; ) {
        written +=
            channel.write(
                ByteBuffer.wrap(zeroes, 0, (int) Math.min(zeroes.length, byteCount - written)),
                offset + written);
      }
      return channel.map(FileChannel.MapMode.READ_WRITE, offset, byteCount, arena);
    } catch (IOException e) {
      throw createIoException(e);
    }
  }

  @Override
  public void close() {
    try {
      channel.close();
    } catch (IOException e) {
      throw createIoException(e);
    }
  }

  private static SqlException createIoException(IOException cause) {
    return new SqlException(
        SqlState.IO_ERROR,
        "the coordinator could not spool the batch: " + cause.getMessage(),
        "Free space in the coordinator's data directory, or load smaller batches.",
        cause);
  }
}
