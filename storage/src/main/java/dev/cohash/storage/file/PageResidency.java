package dev.cohash.storage.file;

import static dev.cohash.storage.file.PageChecksums.PAGE_SHIFT;

import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.Arrays;

/**
 * Which pages of a mapped range are in the page cache, and explicit reads of the others. A page
 * fault would read megabytes around a page, however little of them a query needs. See
 * journal/cold-reads.md. Thread-safe: a race repeats a system call.
 */
final class PageResidency {

  /** The kernel is asked about this many pages at once. */
  private static final int CHUNK_PAGE_COUNT = 32;

  private static final long MAX_ANSWER_AGE_NANOS = Duration.ofSeconds(2).toNanos();

  /** A miss after this many resident pages counts as sequential. */
  private static final int MIN_SEQUENTIAL_PAGE_COUNT = 4;

  private static final int MAX_READAHEAD_PAGE_COUNT = 256;

  /** Kernels load whole vectors, which may end this far past the values that they need. */
  private static final int OVERSHOOT_BYTE_COUNT = 128;

  private static final byte UNKNOWN = 0;
  private static final byte RESIDENT = 1;

  /** Resident, and verified since it was read from the device. */
  private static final byte VERIFIED = 2;

  private final MemorySegment memory;
  private final boolean isTracked;
  private final byte[] states;

  /** By chunk, when its states were last confirmed. */
  private final long[] confirmationNanos;

  /** A scan reads one range in each bucket, so the length of one predicts that of the next. */
  private int scanReadaheadPageCount;

  private long scanMissNanos;

  /** Unless {@code loadsPages}, it makes no system call, and assumes that pages get evicted. */
  PageResidency(boolean loadsPages, MemorySegment memory, int pageCount) {
    this.memory = memory;
    isTracked = loadsPages && memory.isMapped();
    states = new byte[pageCount];
    confirmationNanos = new long[Math.ceilDiv(pageCount, CHUNK_PAGE_COUNT)];
    scanMissNanos = System.nanoTime() - Long.MAX_VALUE / 2;
    Arrays.fill(confirmationNanos, scanMissNanos);
  }

  boolean isVerified(int pageIndex) {
    return states[pageIndex] == VERIFIED;
  }

  void markVerified(int pageIndex) {
    states[pageIndex] = VERIFIED;
  }

  /**
   * Reads a page from the device if it may have left the page cache, together with the further ones
   * up to {@code lastPageIndex}, and more if the access is sequential.
   */
  void loadPages(int pageIndex, int lastPageIndex, boolean isScan, long nowNanos) {
    confirmChunk(pageIndex / CHUNK_PAGE_COUNT, nowNanos);
    if (isTracked && states[pageIndex] == UNKNOWN) {
      int end = Math.min(lastPageIndex, pageIndex + MAX_READAHEAD_PAGE_COUNT) + 1;
      readPages(
          pageIndex,
          Math.min(states.length, end + chooseReadahead(pageIndex, isScan, nowNanos)),
          nowNanos);
    }
  }

  /** Reads another part of the same mapping. */
  void loadMemory(MemorySegment slice) {
    if (isTracked) {
      slice.load();
    }
  }

  private int chooseReadahead(int pageIndex, boolean isScan, long nowNanos) {
    int precedingCount = 0;
    while (precedingCount < Math.min(pageIndex, MAX_READAHEAD_PAGE_COUNT)
        && states[pageIndex - precedingCount - 1] != UNKNOWN) {
      precedingCount++;
    }
    int pageCount = precedingCount < MIN_SEQUENTIAL_PAGE_COUNT ? 0 : precedingCount;
    if (isScan) {
      boolean isSameScan = nowNanos - scanMissNanos < MAX_ANSWER_AGE_NANOS;
      pageCount = Math.max(pageCount, isSameScan ? scanReadaheadPageCount : 0);
      scanReadaheadPageCount = pageCount;
      // Only a sequential miss prolongs the readahead, so that selective reads end it.
      scanMissNanos = precedingCount < MIN_SEQUENTIAL_PAGE_COUNT ? scanMissNanos : nowNanos;
    }
    return pageCount;
  }

  private void readPages(int start, int end, long nowNanos) {
    for (int chunk = start / CHUNK_PAGE_COUNT; chunk <= (end - 1) / CHUNK_PAGE_COUNT; chunk++) {
      confirmChunk(chunk, nowNanos);
    }
    slicePages(start, end, OVERSHOOT_BYTE_COUNT).load();
    markResident(start, end);
  }

  private void confirmChunk(int chunkIndex, long nowNanos) {
    if (nowNanos - confirmationNanos[chunkIndex] < MAX_ANSWER_AGE_NANOS) {
      return;
    }
    int start = chunkIndex * CHUNK_PAGE_COUNT;
    int end = Math.min(states.length, start + CHUNK_PAGE_COUNT);
    if (isTracked && slicePages(start, end, 0).isLoaded()) {
      markResident(start, end);
    } else {
      Arrays.fill(states, start, end, UNKNOWN);
    }
    confirmationNanos[chunkIndex] = nowNanos;
  }

  private void markResident(int start, int end) {
    for (int index = start; index < end; index++) {
      if (states[index] == UNKNOWN) {
        states[index] = RESIDENT;
      }
    }
  }

  private MemorySegment slicePages(int start, int end, int extraByteCount) {
    long offset = (long) start << PAGE_SHIFT;
    return memory.asSlice(
        offset, Math.min(memory.byteSize(), ((long) end << PAGE_SHIFT) + extraByteCount) - offset);
  }
}
