package dev.cohash.storage.segment;

import dev.cohash.storage.file.ByteOutput;
import dev.cohash.storage.file.Bytes;
import dev.cohash.storage.file.CorruptDataException;
import dev.cohash.storage.file.FrameKind;
import dev.cohash.storage.file.PageChecksums;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.function.Consumer;

/**
 * The segments that {@link RunWriter} wrote together. The directory is verified on opening, and
 * each read verifies the pages that it uses. Thread-safe.
 */
public final class Run {
  private final MemorySegment memory;
  private final boolean loadsPages;
  private final Object source;
  private final long directoryOffset;
  private final SharedDictionaries dictionaries;
  private final Consumer<CorruptDataException> corruptionListener;
  private final List<Segment> segments;
  private final PageChecksums directoryPages;
  private final boolean isBucketed;

  /** The offset of the streams' CRC-32s, which end the directory. Older runs have none. */
  private final long highChecksumsOffset;

  /**
   * Error messages name {@code source}; {@code corruptionListener} learns of each corrupt stream.
   * For {@code loadsPages}, see {@link PageChecksums#computeChecksums}.
   */
  public Run(
      MemorySegment memory,
      boolean loadsPages,
      Object source,
      SharedDictionaries dictionaries,
      Consumer<CorruptDataException> corruptionListener) {
    this.memory = memory;
    this.loadsPages = loadsPages;
    this.source = source;
    this.dictionaries = dictionaries;
    this.corruptionListener = corruptionListener;
    this.directoryOffset =
        Bytes.readLastFrame(FrameKind.RUN_DIRECTORY, memory, source).address() - memory.address();
    this.directoryPages = computePageChecksums(memory.asSlice(directoryOffset));
    verifyDirectory();
    long offset = directoryOffset;
    int streamCount = 0;
    Segment[] parsed = new Segment[memory.get(Bytes.INT, offset)];
    offset += Integer.BYTES;
    for (int segmentIndex = 0; segmentIndex < parsed.length; segmentIndex++) {
      parsed[segmentIndex] = new Segment(this, offset, streamCount);
      streamCount += parsed[segmentIndex].getStreamCount();
      offset = parsed[segmentIndex].getDirectoryEnd();
    }
    this.segments = List.of(parsed);
    this.isBucketed = parsed.length > 0 && parsed[0].isBucketed();
    this.highChecksumsOffset = offset;
  }

  public List<Segment> getSegments() {
    return segments;
  }

  /** Returns whether the segments are in bucket order; either all are or none is. */
  public boolean isBucketed() {
    return isBucketed;
  }

  /** Computes every checksum again, whether or not it was verified before. */
  public void verifyChecksums() {
    verifyDirectory();
    segments.forEach(Segment::verifyStreams);
  }

  /** Verifies the directory, unless the current read already has. */
  public void verifyDirectoryPages() {
    directoryPages.verifyRange(directoryOffset, memory.byteSize());
  }

  MemorySegment getMemory() {
    return memory;
  }

  SharedDictionaries getDictionaries() {
    return dictionaries;
  }

  /** The result takes offsets in the run. */
  PageChecksums computePageChecksums(MemorySegment slice) {
    return PageChecksums.computeChecksums(
        loadsPages, slice, slice.address() - memory.address(), source, corruptionListener);
  }

  /** Likewise, for a stream that stores them. */
  PageChecksums readPageChecksums(MemorySegment stream) {
    return PageChecksums.readChecksums(
        loadsPages, stream, stream.address() - memory.address(), source, corruptionListener);
  }

  /** {@code streamNumber} counts through all segments. */
  void verifyStream(MemorySegment stream, int streamNumber, int lowChecksum) {
    if (highChecksumsOffset == memory.byteSize() - ByteOutput.FRAME_TRAILER_SIZE) {
      reportCorruption(() -> Bytes.verifyChecksum(stream, lowChecksum, source));
      return;
    }
    long highChecksum =
        memory.get(Bytes.INT, highChecksumsOffset + (long) streamNumber * Integer.BYTES);
    long checksum = highChecksum << Integer.SIZE | Integer.toUnsignedLong(lowChecksum);
    reportCorruption(() -> Bytes.verifyWideChecksum(stream, checksum, source));
  }

  private void verifyDirectory() {
    reportCorruption(() -> Bytes.readLastFrame(FrameKind.RUN_DIRECTORY, memory, source));
  }

  private void reportCorruption(Runnable verification) {
    try {
      verification.run();
    } catch (CorruptDataException exception) {
      corruptionListener.accept(exception);
      throw exception;
    }
  }
}
