package dev.cohash.metadata.raft;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.zip.CRC32C;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedInputStream;
import org.slf4j.LoggerFactory;

/**
 * Removes the entries that a power loss left half written at the end of the log. Ratis forgives
 * such an entry only at the end of a file, but it preallocates its files with zeros. See
 * journal/raft-power-loss.md.
 *
 * <pre>
 * segment = header:8 bytes entry* zero*
 * entry   = length:varint LogEntryProto crc32c:i32
 * </pre>
 */
final class TornTailRepair {
  private static final String OPEN_SEGMENT_PREFIX = "log_inprogress_";
  private static final int HEADER_SIZE = 8;
  private static final int SECTOR_SIZE = 512;

  private final byte[] bytes;

  private TornTailRepair(byte[] bytes) {
    this.bytes = bytes;
  }

  /** Repairs the open segment in {@code directory}. Fails if it has any other kind of damage. */
  static void repairLog(Path directory) throws IOException {
    if (Files.isDirectory(directory)) {
      try (DirectoryStream<Path> segments =
          Files.newDirectoryStream(directory, OPEN_SEGMENT_PREFIX + "[0-9]*")) {
        for (Path segment : segments) {
          new TornTailRepair(Files.readAllBytes(segment)).repairSegment(segment);
        }
      }
    }
  }

  /** Returns the term of the last entry of {@code segment}, or 0 if it has none. */
  static long readLastTerm(Path segment) throws IOException {
    TornTailRepair reader = new TornTailRepair(Files.readAllBytes(segment));
    long term = 0;
    for (int offset = HEADER_SIZE; ; offset = (int) reader.findEntryEnd(offset)) {
      Optional<LogEntryProto> entry = reader.parseEntry(offset);
      if (entry.isEmpty()) {
        return term;
      }
      term = entry.get().getTerm();
    }
  }

  private void repairSegment(Path segment) throws IOException {
    long logIndex =
        Long.parseLong(segment.getFileName().toString().substring(OPEN_SEGMENT_PREFIX.length()));
    int offset = HEADER_SIZE;
    for (; parseEntry(offset).isPresent(); logIndex++) {
      offset = (int) findEntryEnd(offset);
    }
    if (isZero(offset, bytes.length)) {
      return;
    }
    if (!hasUnwrittenPart(offset) || hasLaterCommitRecord(offset, logIndex)) {
      throw new IOException(
          "log entry %d at offset %d of %s is corrupt, and may have been acknowledged"
              .formatted(logIndex, offset, segment));
    }
    LoggerFactory.getLogger(TornTailRepair.class)
        .warn(
            "Removing the partly written log entry {} at offset {} of {}",
            logIndex,
            offset,
            segment);
    try (FileChannel channel = FileChannel.open(segment, StandardOpenOption.WRITE)) {
      channel.truncate(offset).force(true);
    }
  }

  /** An unwritten part reads as zeros: the end of the entry, or its share of some sector. */
  private boolean hasUnwrittenPart(int offset) {
    long end = findEntryEnd(offset);
    if (isZero(end - Integer.BYTES, end)) {
      return true;
    }
    for (long start = offset; start < end; start += SECTOR_SIZE - start % SECTOR_SIZE) {
      if (isZero(start, start + SECTOR_SIZE - start % SECTOR_SIZE)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Ratis follows each commit with an entry that records it, which proves that an entry was whole.
   */
  private boolean hasLaterCommitRecord(int offset, long logIndex) {
    return IntStream.range(offset + 1, bytes.length)
        .filter(start -> bytes[start] > 0) // The length of such an entry fits in one byte.
        .mapToObj(this::parseEntry)
        .flatMap(Optional::stream)
        .anyMatch(
            entry ->
                entry.hasMetadataEntry() && entry.getMetadataEntry().getCommitIndex() >= logIndex);
  }

  private Optional<LogEntryProto> parseEntry(int offset) {
    long end = findEntryEnd(offset);
    if (end > bytes.length || bytes[offset] == 0) {
      return Optional.empty();
    }
    int checksumOffset = (int) end - Integer.BYTES;
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, offset, checksumOffset - offset);
    if ((int) checksum.getValue() != ByteBuffer.wrap(bytes).getInt(checksumOffset)) {
      return Optional.empty();
    }
    try {
      return Optional.of(
          LogEntryProto.parseFrom(
              CodedInputStream.newInstance(bytes, offset, checksumOffset - offset).readBytes()));
    } catch (IOException exception) {
      return Optional.empty();
    }
  }

  /** Returns the end that an entry's length implies, which may be past the end of the file. */
  private long findEntryEnd(int offset) {
    if (offset < bytes.length) {
      try {
        CodedInputStream input = CodedInputStream.newInstance(bytes, offset, bytes.length - offset);
        return offset
            + Integer.toUnsignedLong(input.readRawVarint32())
            + input.getTotalBytesRead()
            + Integer.BYTES;
      } catch (IOException exception) {
        // The length itself is incomplete.
      }
    }
    return Math.max(offset, bytes.length) + 1L + Integer.BYTES;
  }

  /** Bytes past the end of the file count as zeros. */
  private boolean isZero(long start, long end) {
    return LongStream.range(start, Math.min(end, bytes.length))
        .allMatch(offset -> bytes[(int) offset] == 0);
  }
}
