package dev.cohash.metadata.commit;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import com.google.common.hash.HashCode;
import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import com.google.common.primitives.ImmutableIntArray;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Files packed into one array, in the heap and on disk. Each takes at most 68 bytes and its name:
 *
 * <pre>
 * name (modified UTF-8, after a 2-byte length), byteCount (8), version (8), identity (8),
 * contentHash (12), flags (1: hasRows, 2: isStored), sample size (1), row hashes (4 each)
 * </pre>
 */
public final class FileList {
  private static final int HAS_ROWS_FLAG = 1;
  private static final int STORED_FLAG = 2;

  private final byte[] bytes;

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  FileList(byte[] bytes) {
    this.bytes = bytes;
  }

  public static FileList packFiles(List<LoadedFile> files) {
    ByteArrayDataOutput output = ByteStreams.newDataOutput();
    for (LoadedFile file : files) {
      output.writeUTF(file.name());
      output.writeLong(file.byteCount());
      output.writeLong(file.version());
      output.writeLong(file.identity());
      output.write(file.contentHash().asBytes());
      output.writeByte((file.hasRows() ? HAS_ROWS_FLAG : 0) | (file.isStored() ? STORED_FLAG : 0));
      output.writeByte(file.rowSample().length());
      file.rowSample().forEach(output::writeInt);
    }
    return new FileList(output.toByteArray());
  }

  /** Throws {@link IllegalArgumentException} if a client has sent a malformed list. */
  public List<LoadedFile> unpackFiles() {
    List<LoadedFile> files = new ArrayList<>();
    try (DataInputStream input = new DataInputStream(new ByteArrayInputStream(bytes))) {
      while (input.available() > 0) {
        files.add(readFile(input));
      }
    } catch (IOException e) {
      throw new IllegalArgumentException("file %d is malformed".formatted(files.size()), e);
    }
    return files;
  }

  private static LoadedFile readFile(DataInputStream input) throws IOException {
    String name = input.readUTF();
    long byteCount = input.readLong();
    long version = input.readLong();
    long identity = input.readLong();
    byte[] contentHash = new byte[LoadedFile.CONTENT_HASH_BYTES];
    input.readFully(contentHash);
    int flags = input.readUnsignedByte();
    int[] rowSample = new int[input.readUnsignedByte()];
    for (int index = 0; index < rowSample.length; index++) {
      rowSample[index] = input.readInt();
    }
    return new LoadedFile(
        name,
        byteCount,
        (flags & HAS_ROWS_FLAG) != 0,
        version,
        identity,
        HashCode.fromBytes(contentHash),
        ImmutableIntArray.copyOf(rowSample),
        (flags & STORED_FLAG) != 0);
  }

  public int getByteCount() {
    return bytes.length;
  }

  @JsonValue
  byte[] getBytes() {
    return bytes;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof FileList list && Arrays.equals(bytes, list.bytes);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(bytes);
  }
}
