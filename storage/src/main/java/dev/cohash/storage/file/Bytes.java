package dev.cohash.storage.file;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import java.util.zip.Checksum;

/** Little-endian access to stored bytes, and their checksums. */
public final class Bytes {
  public static final ValueLayout.OfByte BYTE = ValueLayout.JAVA_BYTE;
  public static final ValueLayout.OfShort SHORT =
      ValueLayout.JAVA_SHORT_UNALIGNED.withOrder(LITTLE_ENDIAN);
  public static final ValueLayout.OfInt INT =
      ValueLayout.JAVA_INT_UNALIGNED.withOrder(LITTLE_ENDIAN);
  public static final ValueLayout.OfLong LONG =
      ValueLayout.JAVA_LONG_UNALIGNED.withOrder(LITTLE_ENDIAN);

  private static final int COPY_BUFFER_SIZE = 16 << 10;

  private Bytes() {}

  public static ByteBuffer wrapMemory(MemorySegment memory) {
    return memory.asByteBuffer().order(LITTLE_ENDIAN);
  }

  public static int computeChecksum(MemorySegment memory) {
    return (int) computeChecksum(new CRC32C(), memory);
  }

  /** Throws {@link CorruptDataException}, naming {@code source}, unless the CRC-32C matches. */
  public static void verifyChecksum(MemorySegment memory, int expected, Object source) {
    verifyChecksum(new CRC32C(), memory, Integer.toUnsignedLong(expected), source);
  }

  /** As {@link #verifyChecksum}, for the 64 bits of {@link ByteOutput#finishChecksum}. */
  public static void verifyWideChecksum(MemorySegment memory, long expected, Object source) {
    verifyChecksum(new WideChecksum(), memory, expected, source);
  }

  private static void verifyChecksum(
      Checksum checksum, MemorySegment memory, long expected, Object source) {
    try {
      long actual = computeChecksum(checksum, memory);
      if (actual != expected) {
        throw new CorruptDataException(
            source, "expected checksum %08x, actual %08x".formatted(expected, actual));
      }
    } catch (InternalError error) {
      throw translateReadFault(error, source);
    }
  }

  private static long computeChecksum(Checksum checksum, MemorySegment memory) {
    byte[] buffer = new byte[(int) Math.min(COPY_BUFFER_SIZE, memory.byteSize())];
    updateChecksum(checksum, memory, 0, memory.byteSize(), buffer);
    return checksum.getValue();
  }

  /** A read fault inside the checksum's intrinsic would crash the JVM; inside a copy it throws. */
  private static void updateChecksum(
      Checksum checksum, MemorySegment memory, long start, long end, byte[] buffer) {
    for (long offset = start; offset < end; offset += buffer.length) {
      int length = (int) Math.min(buffer.length, end - offset);
      MemorySegment.copy(memory, BYTE, offset, buffer, 0, length);
      checksum.update(buffer, 0, length);
    }
  }

  /**
   * Verifies and returns the content of the frame that ends {@code memory}.
   *
   * @see ByteOutput#finishFrame
   */
  public static MemorySegment readLastFrame(FrameKind kind, MemorySegment memory, Object source) {
    try {
      long end = memory.byteSize() - ByteOutput.FRAME_TRAILER_SIZE;
      int length = end < 0 ? -1 : memory.get(INT, end);
      if (length <= 0 || length > end) {
        throw new CorruptDataException(
            source, "frame length %d is invalid in %d bytes".formatted(length, memory.byteSize()));
      }
      MemorySegment content = memory.asSlice(end - length, length);
      verifyChecksum(content, memory.get(INT, end + Integer.BYTES) ^ kind.getTag(), source);
      return content;
    } catch (InternalError error) {
      throw translateReadFault(error, source);
    }
  }

  /**
   * The JVM reports an I/O error or a truncated file under a mapping as an {@link InternalError}.
   */
  static CorruptDataException translateReadFault(InternalError error, Object source) {
    return new CorruptDataException(source, "it cannot be read (%s)".formatted(error.getMessage()));
  }
}
