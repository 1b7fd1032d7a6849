package dev.cohash.storage.file;

import java.lang.foreign.MemorySegment;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.zip.CRC32C;

/**
 * The checksums of the pages of a mapped range, in the heap. With them a read verifies only the
 * pages that it uses, whereas a stored checksum covers the whole range. Create this before the
 * stored checksum is verified, which then vouches for it. Thread-safe: a race verifies a page
 * twice.
 */
public final class PageChecksums {
  private static final int PAGE_SHIFT = 13;
  private static final int PAGE_SIZE = 1 << PAGE_SHIFT;

  /** A read trusts the pages that were verified since {@code startNanos}. */
  private record Read(long startNanos, byte[] buffer) {}

  private static final ScopedValue<Read> CURRENT_READ = ScopedValue.newInstance();
  private static final Read NO_READ = new Read(0, new byte[0]);

  private final MemorySegment memory;
  private final long startOffset;
  private final Object source;
  private final Consumer<CorruptDataException> corruptionListener;
  private final int[] checksums;
  private final long[] verificationNanos;

  /**
   * Reads {@code memory}, whose first byte has the offset {@code startOffset} in {@link
   * #verifyRange}. Error messages name {@code source}.
   */
  public PageChecksums(
      MemorySegment memory,
      long startOffset,
      Object source,
      Consumer<CorruptDataException> corruptionListener) {
    this.memory = memory;
    this.startOffset = startOffset;
    this.source = source;
    this.corruptionListener = corruptionListener;
    checksums = new int[Math.toIntExact(Math.ceilDiv(memory.byteSize(), PAGE_SIZE))];
    verificationNanos = new long[checksums.length];
    long nowNanos = System.nanoTime();
    byte[] buffer = new byte[(int) Math.min(PAGE_SIZE, memory.byteSize())];
    for (int pageIndex = 0; pageIndex < checksums.length; pageIndex++) {
      checksums[pageIndex] = computeChecksum(pageIndex, buffer);
      verificationNanos[pageIndex] = nowNanos;
    }
  }

  /** Runs {@code reader}, which verifies each page before it first uses it on this thread. */
  public static <T> T runRead(Supplier<T> reader) {
    return ScopedValue.where(CURRENT_READ, new Read(System.nanoTime(), new byte[PAGE_SIZE]))
        .call(reader::get);
  }

  /**
   * Throws {@link CorruptDataException} if a page of {@code [start, end)} has changed. Does nothing
   * outside {@link #runRead}: writers verify their whole input after they have read it.
   */
  @SuppressWarnings("ReferenceEquality") // NO_READ is a sentinel.
  public void verifyRange(long start, long end) {
    Read read = CURRENT_READ.orElse(NO_READ);
    if (read == NO_READ || end <= start) {
      return;
    }
    int lastPageIndex = (int) ((end - 1 - startOffset) >>> PAGE_SHIFT);
    for (int pageIndex = (int) ((start - startOffset) >>> PAGE_SHIFT);
        pageIndex <= lastPageIndex;
        pageIndex++) {
      if (verificationNanos[pageIndex] - read.startNanos < 0) {
        verifyPage(pageIndex, read);
      }
    }
  }

  /** Records the current time, so that all reads that are running share the verification. */
  private void verifyPage(int pageIndex, Read read) {
    long nowNanos = System.nanoTime();
    if (computeChecksum(pageIndex, read.buffer) != checksums[pageIndex]) {
      throw reportCorruption(
          new CorruptDataException(
              source,
              "the page at offset %d has changed since it was verified"
                  .formatted(startOffset + ((long) pageIndex << PAGE_SHIFT))));
    }
    verificationNanos[pageIndex] = nowNanos;
  }

  private int computeChecksum(int pageIndex, byte[] buffer) {
    long start = (long) pageIndex << PAGE_SHIFT;
    try {
      CRC32C checksum = new CRC32C();
      Bytes.updateChecksum(
          checksum, memory, start, Math.min(start + PAGE_SIZE, memory.byteSize()), buffer);
      return (int) checksum.getValue();
    } catch (InternalError error) {
      throw reportCorruption(Bytes.translateReadFault(error, source));
    }
  }

  private CorruptDataException reportCorruption(CorruptDataException exception) {
    corruptionListener.accept(exception);
    return exception;
  }
}
