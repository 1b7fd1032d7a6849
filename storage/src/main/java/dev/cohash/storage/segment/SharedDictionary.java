package dev.cohash.storage.segment;

import dev.cohash.common.memory.ArrayAllocator;
import dev.cohash.common.vector.TextDictionary;
import dev.cohash.common.vector.TextInterner;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The distinct values of one text column over all segments of a store, so that a query evaluates a
 * predicate once per value and node, and groups by code. It only grows, up to a bound; segments
 * with further values are read without it. Thread-safe.
 */
public final class SharedDictionary {
  private static final int MAX_ENTRY_COUNT = 1 << 15;
  private static final int MAX_BYTE_COUNT = 1 << 20;

  /** Heap bytes that a column may take from the reserve when others have spent the budget. */
  private static final int EXEMPT_BYTE_COUNT = 8 << 10;

  private static final int ENTRY_OVERHEAD = 16;

  private final AtomicLong remainingBudget;
  private final long reserveByteCount;
  private final TextInterner interner = new TextInterner(ArrayAllocator.UNACCOUNTED);
  private volatile TextDictionary dictionary = interner.getDictionary();

  private boolean isReleased;

  /** {@code remainingBudget} may fall to minus {@code reserveByteCount}. */
  SharedDictionary(AtomicLong remainingBudget, long reserveByteCount) {
    this.remainingBudget = remainingBudget;
    this.reserveByteCount = reserveByteCount;
  }

  /** Returns a dictionary that includes every code handed out so far. */
  public TextDictionary getDictionary() {
    return dictionary;
  }

  /** Returns the shared code of each of {@code entries}, or null if they do not all fit. */
  synchronized int @Nullable [] internEntries(TextEntries entries) {
    if (entries.entryCount() > MAX_ENTRY_COUNT) {
      return null;
    }
    // The rows of a block of NULLs decode as entry 0, even if there is none.
    int[] codes = new int[Math.max(1, entries.entryCount())];
    TextEntries.EntryBuffer buffer = new TextEntries.EntryBuffer();
    for (int entryIndex = 0; entryIndex < entries.entryCount(); entryIndex++) {
      if (entries.readEntryLength(entryIndex) > MAX_BYTE_COUNT) {
        return null;
      }
      entries.readEntry(entryIndex, buffer);
      int code = interner.resolveId(buffer.getBytes(), 0, buffer.getLength(), false);
      if (code < 0) {
        if (!reserveEntry(buffer.getLength())) {
          return null;
        }
        code = interner.resolveId(buffer.getBytes(), 0, buffer.getLength(), true);
      }
      codes[entryIndex] = code;
    }
    if (dictionary.getEntryCount() != interner.getEntryCount()) {
      dictionary = interner.getDictionary();
    }
    return codes;
  }

  /** Returns the budget of the entries. Readers may still use them, but no more are added. */
  synchronized void releaseBudget() {
    isReleased = true;
    remainingBudget.addAndGet(
        interner.getByteCount() + (long) interner.getEntryCount() * ENTRY_OVERHEAD);
  }

  private boolean reserveEntry(int length) {
    long byteCount = (long) interner.getByteCount() + length;
    if (isReleased || interner.getEntryCount() == MAX_ENTRY_COUNT || byteCount > MAX_BYTE_COUNT) {
      return false;
    }
    boolean isExempt =
        byteCount + (long) interner.getEntryCount() * ENTRY_OVERHEAD <= EXEMPT_BYTE_COUNT;
    if (remainingBudget.get() <= (isExempt ? -reserveByteCount : 0)) {
      return false;
    }
    remainingBudget.addAndGet(-(length + (long) ENTRY_OVERHEAD));
    return true;
  }
}
