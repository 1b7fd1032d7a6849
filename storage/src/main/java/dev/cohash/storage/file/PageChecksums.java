package dev.cohash.storage.file;

import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.zip.CRC32C;
import java.util.zip.Checksum;

/**
 * The checksums of the pages of a mapped range, with which a read loads and verifies only the pages
 * that it uses. A page is checked against all 64 bits when it comes from the device, and against
 * the CRC-32C while it stays in the page cache. Thread-safe: a race verifies a page twice.
 */
public final class PageChecksums {
  static final int PAGE_SHIFT = 13;
  public static final int PAGE_SIZE = 1 << PAGE_SHIFT;

  private static final int CACHE_LINE_SIZE = 64;

  /** A read trusts the pages that were verified since {@code startNanos}. */
  private record Read(long startNanos, byte[] buffer) {}

  private static final ScopedValue<Read> CURRENT_READ = ScopedValue.newInstance();
  private static final Read NO_READ = new Read(0, new byte[0]);

  private final MemorySegment memory;
  private final long startOffset;
  private final Object source;
  private final Consumer<CorruptDataException> corruptionListener;
  private final long[] checksums;
  private final long[] verificationNanos;
  private final PageResidency residency;

  private PageChecksums(
      boolean loadsPages,
      MemorySegment memory,
      long startOffset,
      Object source,
      Consumer<CorruptDataException> corruptionListener) {
    this.memory = memory;
    this.startOffset = startOffset;
    this.source = source;
    this.corruptionListener = corruptionListener;
    checksums = new long[Math.toIntExact(Math.ceilDiv(memory.byteSize(), PAGE_SIZE))];
    verificationNanos = new long[checksums.length];
    residency = new PageResidency(loadsPages, memory, checksums.length);
  }

  /**
   * Computes the checksums of {@code memory}. Call this before its stored checksum is verified,
   * which then vouches for them. Error messages name {@code source}.
   *
   * @param loadsPages whether to read pages explicitly, instead of by page faults
   * @param startOffset that of the first byte of {@code memory} in {@link #verifyRange}
   */
  public static PageChecksums computeChecksums(
      boolean loadsPages,
      MemorySegment memory,
      long startOffset,
      Object source,
      Consumer<CorruptDataException> corruptionListener) {
    PageChecksums pages =
        new PageChecksums(loadsPages, memory, startOffset, source, corruptionListener);
    byte[] buffer = new byte[(int) Math.min(PAGE_SIZE, memory.byteSize())];
    long nowNanos = System.nanoTime();
    try {
      for (int pageIndex = 0; pageIndex < pages.checksums.length; pageIndex++) {
        pages.residency.loadPages(pageIndex, pages.checksums.length - 1, false, nowNanos);
        pages.checksums[pageIndex] = pages.computeChecksum(new WideChecksum(), pageIndex, buffer);
        pages.verificationNanos[pageIndex] = nowNanos;
        pages.residency.markVerified(pageIndex);
      }
    } catch (InternalError error) {
      throw pages.reportCorruption(Bytes.translateReadFault(error, source));
    }
    return pages;
  }

  /**
   * Like {@link #computeChecksums}, for a {@code stream} that ends with the output of {@link
   * ByteOutput#writePageChecksums}. Reads only that table. Damage to it fails the check of a page.
   */
  public static PageChecksums readChecksums(
      boolean loadsPages,
      MemorySegment stream,
      long startOffset,
      Object source,
      Consumer<CorruptDataException> corruptionListener) {
    long contentSize =
        stream.byteSize() - Math.ceilDiv(stream.byteSize(), PAGE_SIZE + Long.BYTES) * Long.BYTES;
    PageChecksums pages =
        new PageChecksums(
            loadsPages, stream.asSlice(0, contentSize), startOffset, source, corruptionListener);
    try {
      pages.residency.loadMemory(stream.asSlice(contentSize));
      MemorySegment.copy(
          stream, Bytes.LONG, contentSize, pages.checksums, 0, pages.checksums.length);
    } catch (InternalError error) {
      throw pages.reportCorruption(Bytes.translateReadFault(error, source));
    }
    Arrays.fill(pages.verificationNanos, System.nanoTime() - Long.MAX_VALUE / 2);
    return pages;
  }

  /** Runs {@code reader}, which verifies each page before it first uses it on this thread. */
  public static <T> T runRead(Supplier<T> reader) {
    return ScopedValue.where(CURRENT_READ, new Read(System.nanoTime(), new byte[PAGE_SIZE]))
        .call(reader::get);
  }

  /** Returns the offset after the last byte that the checksums cover. */
  public long getEndOffset() {
    return startOffset + memory.byteSize();
  }

  /**
   * Throws {@link CorruptDataException} if a page of {@code [start, end)} is damaged. Outside
   * {@link #runRead}, it trusts the pages that were verified before.
   */
  public void verifyRange(long start, long end) {
    Read read = CURRENT_READ.orElse(NO_READ);
    int pageIndex = findUnverifiedPage(start, end, read);
    if (pageIndex >= 0) {
      verifyPages(pageIndex, getPageIndex(end - 1), read, System.nanoTime());
    }
  }

  /**
   * Like {@link #verifyRange}, for values that a scan is about to decode.
   *
   * @param prefetches whether to load their cache lines. Java has no prefetch instruction, but a
   *     loop that only loads overlaps several times as many cache misses as one that also computes.
   */
  public void verifyScannedRange(long start, long end, boolean prefetches) {
    Read read = CURRENT_READ.orElse(NO_READ);
    int pageIndex = findUnverifiedPage(start, end, read);
    long nowNanos = pageIndex < 0 ? 0 : System.nanoTime();
    for (int index = pageIndex; pageIndex >= 0 && index <= getPageIndex(end - 1); index++) {
      residency.loadPages(index, getPageIndex(end - 1), true, nowNanos);
    }
    long bits = 0;
    for (long offset = start; prefetches && offset < end; offset += CACHE_LINE_SIZE) {
      bits += memory.get(Bytes.BYTE, offset - startOffset);
    }
    if (bits == Long.MIN_VALUE) {
      // Unreachable, but the compiler cannot tell, and so keeps the loads.
      throw new AssertionError(bits);
    }
    if (pageIndex >= 0) {
      verifyPages(pageIndex, getPageIndex(end - 1), read, nowNanos);
    }
  }

  private int getPageIndex(long offset) {
    return (int) ((offset - startOffset) >>> PAGE_SHIFT);
  }

  /** Returns -1 if there is none. */
  private int findUnverifiedPage(long start, long end, Read read) {
    if (end > start) {
      for (int index = getPageIndex(start), last = getPageIndex(end - 1); index <= last; index++) {
        if (needsVerification(index, read)) {
          return index;
        }
      }
    }
    return -1;
  }

  @SuppressWarnings("ReferenceEquality") // NO_READ is a sentinel.
  private boolean needsVerification(int pageIndex, Read read) {
    return read == NO_READ
        ? !residency.isVerified(pageIndex)
        : verificationNanos[pageIndex] - read.startNanos < 0;
  }

  /** Records the current time, so that all reads that are running share the verification. */
  private void verifyPages(int firstPageIndex, int lastPageIndex, Read read, long nowNanos) {
    byte[] buffer = read.buffer.length == 0 ? new byte[PAGE_SIZE] : read.buffer;
    try {
      for (int pageIndex = firstPageIndex; pageIndex <= lastPageIndex; pageIndex++) {
        if (needsVerification(pageIndex, read)) {
          residency.loadPages(pageIndex, lastPageIndex, false, nowNanos);
          verifyPage(pageIndex, buffer);
          verificationNanos[pageIndex] = nowNanos;
        }
      }
    } catch (InternalError error) {
      throw reportCorruption(Bytes.translateReadFault(error, source));
    }
  }

  private void verifyPage(int pageIndex, byte[] buffer) {
    if (residency.isVerified(pageIndex)) {
      if ((int) computeChecksum(new CRC32C(), pageIndex, buffer) == (int) checksums[pageIndex]) {
        return;
      }
    } else if (computeChecksum(new WideChecksum(), pageIndex, buffer) == checksums[pageIndex]) {
      residency.markVerified(pageIndex);
      return;
    }
    throw reportCorruption(
        new CorruptDataException(
            source,
            "the page at offset %d does not match its checksum"
                .formatted(startOffset + ((long) pageIndex << PAGE_SHIFT))));
  }

  private long computeChecksum(Checksum checksum, int pageIndex, byte[] buffer) {
    long start = (long) pageIndex << PAGE_SHIFT;
    int length = (int) Math.min(PAGE_SIZE, memory.byteSize() - start);
    // A read fault inside the checksum's intrinsic would crash the JVM; inside a copy it throws.
    MemorySegment.copy(memory, Bytes.BYTE, start, buffer, 0, length);
    checksum.update(buffer, 0, length);
    return checksum.getValue();
  }

  private CorruptDataException reportCorruption(CorruptDataException exception) {
    corruptionListener.accept(exception);
    return exception;
  }
}
