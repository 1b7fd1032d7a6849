package dev.cohash.storage.file;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.util.Objects.requireNonNull;

import com.google.common.primitives.ImmutableLongArray;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** A buffered little-endian stream that tracks its position and a running checksum. */
public final class ByteOutput implements AutoCloseable {
  public static final int FRAME_TRAILER_SIZE = 2 * Integer.BYTES;

  private static final int BUFFER_SIZE = 32 * 1024;

  private final OutputStream stream;
  private final Object target;
  private final ByteBuffer buffer = ByteBuffer.allocate(BUFFER_SIZE).order(LITTLE_ENDIAN);
  private final WideChecksum checksum = new WideChecksum();
  private @Nullable PageChecksumBuilder pageChecksums;
  private long flushedByteCount;
  private long checksumStart;
  private int checksummedPosition;

  /** Takes ownership of {@code stream}. Error messages name {@code target}. */
  public ByteOutput(OutputStream stream, Object target) {
    this.stream = stream;
    this.target = target;
  }

  public long getPosition() {
    return flushedByteCount + buffer.position();
  }

  /** Returns the buffer, with room to put {@code byteCount} bytes, at most 32 KiB. */
  public ByteBuffer reserveBytes(int byteCount) {
    if (buffer.remaining() < byteCount) {
      flushBuffer();
    }
    return buffer;
  }

  @CanIgnoreReturnValue
  public ByteOutput writeByte(int value) {
    reserveBytes(Byte.BYTES).put((byte) value);
    return this;
  }

  @CanIgnoreReturnValue
  public ByteOutput writeShort(int value) {
    reserveBytes(Short.BYTES).putShort((short) value);
    return this;
  }

  @CanIgnoreReturnValue
  public ByteOutput writeInt(int value) {
    reserveBytes(Integer.BYTES).putInt(value);
    return this;
  }

  @CanIgnoreReturnValue
  public ByteOutput writeLong(long value) {
    reserveBytes(Long.BYTES).putLong(value);
    return this;
  }

  @CanIgnoreReturnValue
  public ByteOutput writeDouble(double value) {
    return writeLong(Double.doubleToRawLongBits(value));
  }

  public void writeBytes(byte[] bytes, int start, int end) {
    for (int offset = start; offset < end; offset += BUFFER_SIZE) {
      int length = Math.min(BUFFER_SIZE, end - offset);
      reserveBytes(length).put(bytes, offset, length);
    }
  }

  public void writeMemory(MemorySegment memory) {
    for (long offset = 0; offset < memory.byteSize(); offset += BUFFER_SIZE) {
      int length = (int) Math.min(BUFFER_SIZE, memory.byteSize() - offset);
      reserveBytes(length).put(memory.asSlice(offset, length).asByteBuffer());
    }
  }

  /** Starts the checksum of a frame or a column stream. Checksums do not nest. */
  public void beginChecksum() {
    checksum.reset();
    checksummedPosition = buffer.position();
    checksumStart = getPosition();
    pageChecksums = null;
  }

  /** Like {@link #beginChecksum}, for a stream that may end with {@link #writePageChecksums}. */
  public void beginPagedChecksum() {
    beginChecksum();
    pageChecksums = new PageChecksumBuilder();
  }

  /** Returns the number of bytes written since {@link #beginChecksum}. */
  public long getChecksummedByteCount() {
    return getPosition() - checksumStart;
  }

  /** Writes an i64 for each page since {@link #beginPagedChecksum}; see {@link PageChecksums}. */
  public void writePageChecksums() {
    updateChecksum();
    ImmutableLongArray checksums = requireNonNull(pageChecksums).build();
    pageChecksums = null;
    checksums.forEach(this::writeLong);
  }

  /** Returns the {@link WideChecksum} of the bytes written since {@link #beginChecksum}. */
  public long finishChecksum() {
    updateChecksum();
    return checksum.getValue();
  }

  /**
   * Makes a frame of the bytes written since {@link #beginChecksum}, which must not be empty.
   *
   * <pre>
   * frame = content length:i32 (crc32c XOR the tag of the kind):i32
   * </pre>
   */
  public void finishFrame(FrameKind kind) {
    int contentChecksum = (int) finishChecksum() ^ kind.getTag();
    writeInt(Math.toIntExact(getPosition() - checksumStart)).writeInt(contentChecksum);
  }

  public void flushBuffer() {
    updateChecksum();
    try {
      stream.write(buffer.array(), 0, buffer.position());
    } catch (IOException exception) {
      throw Disk.translateException(target, exception);
    }
    flushedByteCount += buffer.position();
    buffer.clear();
    checksummedPosition = 0;
  }

  /** Closes the stream without flushing. */
  @Override
  public void close() {
    try {
      stream.close();
    } catch (IOException exception) {
      throw Disk.translateException(target, exception);
    }
  }

  private void updateChecksum() {
    checksum.update(buffer.array(), checksummedPosition, buffer.position() - checksummedPosition);
    if (pageChecksums != null) {
      pageChecksums.addBytes(buffer.array(), checksummedPosition, buffer.position());
    }
    checksummedPosition = buffer.position();
  }
}
