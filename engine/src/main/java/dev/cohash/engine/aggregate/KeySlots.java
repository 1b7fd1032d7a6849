package dev.cohash.engine.aggregate;

import static dev.cohash.engine.column.Chunks.CHUNK_SIZE;

import com.google.common.math.LongMath;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.LongVector;
import dev.cohash.common.vector.TextDictionary;
import dev.cohash.common.vector.TextVector;
import dev.cohash.common.vector.Vector;
import dev.cohash.engine.column.Codes;
import dev.cohash.engine.column.ColumnSource;
import dev.cohash.engine.column.LongValues;
import dev.cohash.engine.column.Offsets;
import dev.cohash.engine.kernel.Kernels;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Numbers all possible keys of a grouping, so that a row finds its sums without a lookup. A slot
 * has one digit per key column: its offset from a lower bound, or its dictionary code. If there are
 * few keys, each has several slots that rows use in turn, so that an addition does not wait for the
 * store of the previous one.
 */
final class KeySlots {
  static final long UNSUPPORTED = Long.MAX_VALUE;

  static final int STRIPE_COUNT = 4;

  /** The stripes of this many keys fill half of an L1 cache. */
  static final int MAX_STRIPED_KEY_COUNT = 1024;

  private static final int[] STRIPES =
      IntStream.range(0, CHUNK_SIZE).map(row -> row % STRIPE_COUNT).toArray();
  private static final int[] ZEROS = new int[CHUNK_SIZE];

  /**
   * The values of a digit: {@code [min, max]}, and then NULL if it {@code isNullable}. The
   * dictionary is that of a text, or that of {@link Codes}.
   */
  private record Domain(long min, long max, boolean isNullable, @Nullable Object dictionary) {
    long getSize() {
      return Offsets.canSpan(min, max) ? max - min + (isNullable ? 2 : 1) : UNSUPPORTED;
    }

    @SuppressWarnings("ReferenceEquality") // Codes are comparable only within one instance.
    boolean containsDomain(Domain other) {
      return other.min >= min
          && other.max <= max
          && (isNullable || !other.isNullable)
          && dictionary == other.dictionary;
    }

    /** Rounds the bounds of numbers to a quarter of their span, so that they grow geometrically. */
    Domain includeDomain(Domain other) {
      if (containsDomain(other)) {
        return this;
      }
      boolean hasNulls = isNullable || other.isNullable;
      if (dictionary != null || other.dictionary != null) {
        return new Domain(other.min, other.max, hasNulls, other.dictionary);
      }
      long newMin = Math.min(min, other.min);
      long newMax = Math.max(max, other.max);
      long lowBits = Long.highestOneBit((newMax - newMin) >>> 1 | 1) - 1;
      return new Domain(newMin & ~lowBits, newMax | lowBits, hasNulls, null);
    }
  }

  private final List<DataType> keyTypes;
  private final int[] slots = new int[CHUNK_SIZE];

  /** The digits of the slots in use, and those that would also hold all chunks seen since. */
  private Domain[] domains = {};

  private final Domain[] requiredDomains;
  private boolean hasRequiredDomains;
  private int slotCount;

  // By key column, for the current chunk.
  private final Offsets[] offsets;
  private final boolean[] @Nullable [] nulls;
  private final int[][] buffers;

  KeySlots(List<DataType> keyTypes) {
    this.keyTypes = keyTypes;
    requiredDomains = new Domain[keyTypes.size()];
    offsets = new Offsets[keyTypes.size()];
    nulls = new boolean[keyTypes.size()][];
    buffers = new int[keyTypes.size()][CHUNK_SIZE];
  }

  /** Reads the keys of a chunk, and returns the slot count that they and the earlier ones need. */
  long bindKeys(ColumnSource keys, int rowCount) {
    for (int keyIndex = 0; keyIndex < offsets.length; keyIndex++) {
      Domain domain = readKey(keys, keyIndex, rowCount);
      requiredDomains[keyIndex] =
          hasRequiredDomains ? requiredDomains[keyIndex].includeDomain(domain) : domain;
    }
    hasRequiredDomains = true;
    long keyCount = countKeys(requiredDomains);
    return keyCount > 1 && keyCount <= MAX_STRIPED_KEY_COUNT ? keyCount * STRIPE_COUNT : keyCount;
  }

  /** Returns whether the slots in use cannot hold the keys of the current chunk. */
  boolean needsRenumbering() {
    return slotCount == 0 || !Arrays.equals(domains, requiredDomains);
  }

  /** Changes the meaning of all slots. {@code newSlotCount} is the result of {@link #bindKeys}. */
  void renumberSlots(int newSlotCount) {
    domains = requiredDomains.clone();
    slotCount = newSlotCount;
  }

  /**
   * Returns the slot of each row of the current chunk; unless it {@code usesStripes}, in the first
   * stripe.
   */
  int[] computeSlots(int rowCount, boolean usesStripes) {
    int[] prefixes = usesStripes && slotCount > countKeys(domains) ? STRIPES : ZEROS;
    for (int keyIndex = 0; keyIndex < domains.length && slotCount > 1; keyIndex++) {
      int size = (int) domains[keyIndex].getSize();
      int base = (int) (offsets[keyIndex].min() - domains[keyIndex].min);
      int[] digits = offsets[keyIndex].values();
      boolean[] keyNulls = nulls[keyIndex];
      if (keyNulls != null) {
        Kernels.getCurrent()
            .replaceFlagged(digits, keyNulls, size - 1 - base, rowCount, buffers[keyIndex]);
        digits = buffers[keyIndex];
      }
      appendDigits(prefixes, size, digits, base, rowCount, slots);
      prefixes = slots;
    }
    return slots;
  }

  /** Returns the key columns of {@code count} slots. */
  ColumnSource decodeKeys(int[] encodedSlots, int count) {
    Vector[] columns = new Vector[domains.length];
    int[] prefixes = Arrays.copyOf(encodedSlots, count);
    for (int keyIndex = domains.length - 1; keyIndex >= 0; keyIndex--) {
      Domain domain = domains[keyIndex];
      int size = (int) domain.getSize();
      int[] digits = new int[count];
      for (int index = 0; index < count; index++) {
        digits[index] = prefixes[index] % size;
        prefixes[index] /= size;
      }
      boolean[] keyNulls = domain.isNullable ? new boolean[count] : null;
      for (int index = 0; keyNulls != null && index < count; index++) {
        keyNulls[index] = digits[index] == size - 1;
        digits[index] = keyNulls[index] ? 0 : digits[index];
      }
      columns[keyIndex] = createVector(domain, digits, keyNulls);
    }
    return keyIndex -> columns[keyIndex];
  }

  private static Vector createVector(Domain domain, int[] digits, boolean @Nullable [] nulls) {
    if (domain.dictionary instanceof TextDictionary texts) {
      return new TextVector(digits, nulls, texts);
    }
    long[] values = new long[digits.length];
    if (domain.dictionary instanceof long[] entries) {
      Arrays.setAll(values, index -> entries[digits[index]]);
      return LongValues.tightenBounds(new LongVector(values, nulls), values.length);
    }
    Kernels.getCurrent().widenInts(digits, domain.min, digits.length, values);
    return new LongVector(values, nulls, domain.min, domain.max);
  }

  private Domain readKey(ColumnSource keys, int keyIndex, int rowCount) {
    boolean isLong = keyTypes.get(keyIndex).hasLongEncoding();
    Codes codes = isLong ? keys.findCodes(keyIndex) : null;
    Offsets narrow =
        codes != null
            ? new Offsets(codes.values(), 0, codes.dictionary().length - 1)
            : isLong ? keys.findOffsets(keyIndex) : null;
    Vector vector = narrow == null ? keys.getColumn(keyIndex) : null;
    Object dictionary = codes == null ? null : codes.dictionary();
    if (vector instanceof TextVector text) {
      dictionary = text.dictionary();
      narrow = new Offsets(text.codes(), 0, Math.max(0, text.dictionary().getEntryCount() - 1));
    } else if (vector instanceof LongVector longs && Offsets.canSpan(longs.min(), longs.max())) {
      narrow = Offsets.narrowValues(longs, rowCount, buffers[keyIndex]);
    }
    if (narrow == null) {
      return new Domain(Long.MIN_VALUE, Long.MAX_VALUE, true, null);
    }
    offsets[keyIndex] = narrow;
    nulls[keyIndex] = vector == null ? null : vector.nulls();
    return new Domain(narrow.min(), narrow.max(), nulls[keyIndex] != null, dictionary);
  }

  private static long countKeys(Domain[] domains) {
    long keyCount = 1;
    for (Domain domain : domains) {
      keyCount = LongMath.saturatedMultiply(keyCount, domain.getSize());
    }
    return keyCount;
  }

  private static void appendDigits(
      int[] prefixes, int radix, int[] digits, int base, int rowCount, int[] output) {
    for (int row = 0; row < rowCount; row++) {
      output[row] = prefixes[row] * radix + digits[row] + base;
    }
  }
}
