package dev.cohash.common.codec;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import java.util.zip.CRC32C;

/**
 * A file format that holds one record and is replaced atomically.
 *
 * <pre>
 * int32 magic, int32 format version, the record in CBOR, int32 CRC-32C of all preceding bytes
 * </pre>
 */
public record RecordFile<T>(int magic, int formatVersion, Class<T> type) {
  private static final int HEADER_BYTES = 2 * Integer.BYTES;

  /** Replaces {@code file}, and returns once the change is on stable storage. */
  public void writeRecord(Path file, T value) throws IOException {
    writeRecord(file, file.resolveSibling(type.getSimpleName() + ".tmp"), value);
  }

  /** Lets concurrent writers in one directory each have a temporary file of their own. */
  public void writeRecord(Path file, Path temporaryFile, T value) throws IOException {
    byte[] payload = Cbor.encodeValue(value);
    ByteBuffer buffer = ByteBuffer.allocate(HEADER_BYTES + payload.length + Integer.BYTES);
    buffer.putInt(magic).putInt(formatVersion).put(payload);
    buffer.putInt(computeChecksum(buffer.array(), buffer.position()));

    try (FileOutputStream output = new FileOutputStream(temporaryFile.toFile())) {
      output.write(buffer.array());
      output.getFD().sync();
    }
    Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    try (FileChannel directory = FileChannel.open(file.toAbsolutePath().resolveSibling(""))) {
      directory.force(true);
    }
  }

  /** Fails with XX001 if {@code file} is corrupt, and with 55000 if it has a later version. */
  public T readRecord(Path file) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    int checksumOffset = bytes.length - Integer.BYTES;
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    if (checksumOffset < HEADER_BYTES || buffer.getInt(0) != magic) {
      throw new SqlException(
          SqlState.DATA_CORRUPTED,
          "%s (%d bytes) does not start with magic number %08x"
              .formatted(file, bytes.length, magic));
    }
    int checksum = computeChecksum(bytes, checksumOffset);
    if (checksum != buffer.getInt(checksumOffset)) {
      throw new SqlException(
          SqlState.DATA_CORRUPTED,
          "%s has checksum %08x, expected %08x"
              .formatted(file, checksum, buffer.getInt(checksumOffset)));
    }
    if (buffer.getInt(Integer.BYTES) > formatVersion) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "%s has format version %d; this release reads versions up to %d"
              .formatted(file, buffer.getInt(Integer.BYTES), formatVersion));
    }
    return Cbor.decodeValue(Arrays.copyOfRange(bytes, HEADER_BYTES, checksumOffset), type);
  }

  private static int computeChecksum(byte[] bytes, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, 0, length);
    return (int) checksum.getValue();
  }
}
