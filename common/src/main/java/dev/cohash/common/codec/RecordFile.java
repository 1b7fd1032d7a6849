package dev.cohash.common.codec;

import com.google.common.io.ByteStreams;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import java.util.zip.CheckedOutputStream;

/**
 * A file format that holds one record and is replaced atomically.
 *
 * <pre>
 * int32 magic, int32 format version, the record in CBOR, int32 CRC-32C of all preceding bytes
 * </pre>
 */
public record RecordFile<T>(int magic, int formatVersion, Class<T> type) {
  private static final int HEADER_BYTES = 2 * Integer.BYTES;
  private static final int BUFFER_BYTES = 1 << 16;

  /** Replaces {@code file}, and returns once the change is on stable storage. */
  public void writeRecord(Path file, T value) throws IOException {
    writeRecord(file, file.resolveSibling(type.getSimpleName() + ".tmp"), value);
  }

  /** Lets concurrent writers in one directory each have a temporary file of their own. */
  public void writeRecord(Path file, Path temporaryFile, T value) throws IOException {
    try (FileOutputStream fileOutput = new FileOutputStream(temporaryFile.toFile())) {
      CRC32C checksum = new CRC32C();
      DataOutputStream output =
          new DataOutputStream(
              new CheckedOutputStream(
                  new BufferedOutputStream(fileOutput, BUFFER_BYTES), checksum));
      output.writeInt(magic);
      output.writeInt(formatVersion);
      Cbor.writeValue(output, value);
      output.writeInt((int) checksum.getValue());
      output.flush();
      fileOutput.getFD().sync();
    }
    Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    try (FileChannel directory = FileChannel.open(file.toAbsolutePath().resolveSibling(""))) {
      directory.force(true);
    }
  }

  /** Fails with XX001 if {@code file} is corrupt, and with 55000 if it has a later version. */
  public T readRecord(Path file) throws IOException {
    try (FileChannel channel = FileChannel.open(file)) {
      long payloadByteCount = channel.size() - HEADER_BYTES - Integer.BYTES;
      checkFile(file, Channels.newInputStream(channel), payloadByteCount);
      return Cbor.readValue(
          ByteStreams.limit(
              Channels.newInputStream(channel.position(HEADER_BYTES)), payloadByteCount),
          type);
    }
  }

  private void checkFile(Path file, InputStream fileInput, long payloadByteCount)
      throws IOException {
    CRC32C checksum = new CRC32C();
    DataInputStream input = new DataInputStream(new CheckedInputStream(fileInput, checksum));
    if (payloadByteCount < 0 || input.readInt() != magic) {
      throw new SqlException(
          SqlState.DATA_CORRUPTED,
          "%s (%d bytes) does not start with magic number %08x"
              .formatted(file, Files.size(file), magic));
    }
    int version = input.readInt();
    ByteStreams.exhaust(ByteStreams.limit(input, payloadByteCount));
    int actualChecksum = (int) checksum.getValue();
    int expectedChecksum = input.readInt();
    if (actualChecksum != expectedChecksum) {
      throw new SqlException(
          SqlState.DATA_CORRUPTED,
          "%s has checksum %08x, expected %08x".formatted(file, actualChecksum, expectedChecksum));
    }
    if (version > formatVersion) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "%s has format version %d; this release reads versions up to %d"
              .formatted(file, version, formatVersion));
    }
  }
}
