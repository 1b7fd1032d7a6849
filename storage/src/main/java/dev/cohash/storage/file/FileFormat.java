package dev.cohash.storage.file;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.cohash.common.codec.StorageFormat;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import java.lang.foreign.MemorySegment;

/**
 * The kinds of stored or transferred byte sequences. Each starts with a frame that identifies it,
 * so that damage is told apart from a later format version.
 *
 * <pre>
 * header = frame(magic:4 ASCII bytes, version:i32)
 * </pre>
 */
public enum FileFormat {
  DATA("CHDA"),
  DELTA("CHDE"),
  STAGED_DELTAS("CHST"),
  MANIFEST("CHMA");

  public static final int HEADER_SIZE = 2 * Integer.BYTES + ByteOutput.FRAME_TRAILER_SIZE;

  private final int magic;

  FileFormat(String magic) {
    this.magic = MemorySegment.ofArray(magic.getBytes(US_ASCII)).get(Bytes.INT, 0);
  }

  public void writeHeader(ByteOutput output) {
    output.beginChecksum();
    output.writeInt(magic).writeInt(StorageFormat.VERSION).finishFrame(FrameKind.HEADER);
  }

  /**
   * Checks the header at the start of {@code memory}, and returns its version. Error messages name
   * {@code source}.
   */
  @CanIgnoreReturnValue
  public int checkHeader(MemorySegment memory, Object source) {
    MemorySegment header =
        Bytes.readLastFrame(
            FrameKind.HEADER, memory.asSlice(0, Math.min(HEADER_SIZE, memory.byteSize())), source);
    if (header.byteSize() != 2 * Integer.BYTES || header.get(Bytes.INT, 0) != magic) {
      throw new CorruptDataException(source, "it does not start with the magic number of " + this);
    }
    int version = header.get(Bytes.INT, Integer.BYTES);
    if (version < 1 || version > StorageFormat.VERSION) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "%s has format version %d; this release reads versions 1 to %d"
              .formatted(source, version, StorageFormat.VERSION),
          "Run the release that wrote it.");
    }
    return version;
  }
}
