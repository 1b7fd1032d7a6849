package dev.cohash.storage.spill;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.AbstractIterator;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.storage.file.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * An append-only sequence of blocks. It has no version and is never synced, since only the process
 * that wrote it reads it. A failed write deletes the file, and each later access repeats that
 * failure, so no reader sees a subset of the blocks. Thread-safe; methods block on the disk.
 *
 * <pre>
 * block = length:i32 ~length:i32 checksum:i32 payload
 * </pre>
 *
 * The checksum is the CRC-32C of the block's offset (i64) and payload. Integers are big-endian.
 */
public final class SpillFile implements AutoCloseable {
  static final int HEADER_BYTES = 3 * Integer.BYTES;

  /** The JDK copies each transfer through a direct buffer of its size, cached per thread. */
  private static final int MAX_TRANSFER_BYTES = 256 << 10;

  private final SpillStore store;
  private final SpillSpace space;
  private final Path path;
  private @Nullable FileChannel channel;
  private @Nullable SqlException failure;
  private long byteCount;

  SpillFile(SpillStore store, SpillSpace space) {
    this.store = store;
    this.space = space;
    path = store.allocatePath();
  }

  /**
   * Returns the offset of the new block. Fails with SQLSTATE 53100 if the disk or the role's quota
   * has no room for {@code payload}.
   */
  public synchronized long appendBlock(byte[] payload) {
    checkOpen();
    long offset = byteCount;
    long blockBytes = (long) HEADER_BYTES + payload.length;
    ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
    header.putInt(payload.length).putInt(~payload.length).putInt(computeChecksum(offset, payload));
    try {
      store.checkFreeSpace(blockBytes);
      space.reserveBytes(blockBytes);
      byteCount += blockBytes;
      if (channel == null) {
        channel = store.createFile(path);
      }
      writeBytes(channel, offset, header.array());
      writeBytes(channel, offset + HEADER_BYTES, payload);
      return offset;
    } catch (IOException exception) {
      throw deleteFile(Disk.translateException(path, exception));
    } catch (SqlException exception) {
      throw deleteFile(exception);
    }
  }

  /** Returns the payloads in order. The iterator fails with SQLSTATE XX001 at a corrupt block. */
  public Iterator<byte[]> readBlocks() {
    return new AbstractIterator<>() {
      private long offset;

      @Override
      protected byte @Nullable [] computeNext() {
        byte[] payload = readBlock(offset);
        if (payload == null) {
          return endOfData();
        }
        offset += (long) HEADER_BYTES + payload.length;
        return payload;
      }
    };
  }

  /** Deletes the file, and returns its bytes to the role's quota. */
  @Override
  public synchronized void close() {
    if (failure == null) {
      var _ =
          deleteFile(
              new SqlException(SqlState.QUERY_CANCELED, "spill file %s is closed".formatted(path)));
    }
  }

  /** Returns null if {@code offset} is the end of the file. */
  public synchronized byte @Nullable [] readBlock(long offset) {
    checkOpen();
    if (offset == byteCount) {
      return null;
    }
    ByteBuffer header = ByteBuffer.wrap(readBytes(offset, HEADER_BYTES));
    int length = header.getInt();
    checkField("length", offset, ~header.getInt(), length);
    byte[] payload = readBytes(offset + HEADER_BYTES, length);
    checkField("checksum", offset, header.getInt(), computeChecksum(offset, payload));
    return payload;
  }

  private byte[] readBytes(long offset, int length) {
    byte[] bytes = new byte[length];
    try {
      for (int start = 0; start < length; ) {
        int readCount = requireNonNull(channel).read(wrapTransfer(bytes, start), offset + start);
        if (readCount < 0) {
          checkField("readable byte count", offset, length, start);
        }
        start += readCount;
      }
    } catch (IOException exception) {
      throw Disk.translateException(path, exception);
    }
    return bytes;
  }

  private static void writeBytes(FileChannel channel, long offset, byte[] bytes)
      throws IOException {
    for (int start = 0; start < bytes.length; ) {
      start += channel.write(wrapTransfer(bytes, start), offset + start);
    }
  }

  private static ByteBuffer wrapTransfer(byte[] bytes, int start) {
    return ByteBuffer.wrap(bytes, start, Math.min(MAX_TRANSFER_BYTES, bytes.length - start));
  }

  private static int computeChecksum(long offset, byte[] payload) {
    CRC32C checksum = new CRC32C();
    checksum.update(ByteBuffer.allocate(Long.BYTES).putLong(offset).array());
    checksum.update(payload);
    return (int) checksum.getValue();
  }

  private void checkField(String fieldName, long offset, int expected, int actual) {
    if (actual != expected) {
      throw new SqlException(
          SqlState.DATA_CORRUPTED,
          "spill file %s is corrupt at offset %d: the %s is %d, expected %d"
              .formatted(path, offset, fieldName, actual, expected));
    }
  }

  private void checkOpen() {
    if (failure != null) {
      throw new SqlException(failure.getSqlState(), failure.getMessage(), null, failure);
    }
  }

  /** Returns {@code cause}, which later accesses repeat. */
  private SqlException deleteFile(SqlException cause) {
    failure = cause;
    try {
      if (channel != null) {
        channel.close();
      }
    } catch (IOException exception) {
      LoggerFactory.getLogger(SpillFile.class).warn("Could not close {}", path, exception);
    }
    space.removeFile(this, byteCount);
    return cause;
  }
}
