package dev.cohash.engine.group;

import static java.util.Objects.requireNonNull;

import dev.cohash.common.type.DataType;
import dev.cohash.common.type.TypeKind;
import dev.cohash.common.vector.LongVector;
import dev.cohash.common.vector.TextDictionary;
import dev.cohash.common.vector.TextVector;
import dev.cohash.common.vector.Vector;
import dev.cohash.engine.column.Codes;
import dev.cohash.engine.column.ColumnSource;
import dev.cohash.engine.column.ExecutionLimits;
import dev.cohash.engine.column.LongValues;
import dev.cohash.engine.column.Offsets;
import dev.cohash.engine.column.TextTranslator;
import dev.cohash.engine.kernel.Kernels;
import org.jspecify.annotations.Nullable;

/**
 * Lets a key column be grouped by the codes with which it arrives, for as long as all chunks have
 * one dictionary of distinct values: a dimension's text, or {@link Codes}. Its values are then
 * neither read nor hashed.
 */
final class AdoptedCodes {
  private final DataType type;
  private final ExecutionLimits limits;

  /** A {@link TextDictionary} or a {@code long[]}; null unless the stored keys are its codes. */
  private @Nullable Object dictionary;

  private @Nullable Offsets chunkCodes;
  private boolean @Nullable [] chunkNulls;
  private int[] decodedCodes = {};
  private long[] decodedValues = {};

  AdoptedCodes(DataType type, ExecutionLimits limits) {
    this.type = type;
    this.limits = limits;
  }

  boolean isActive() {
    return dictionary != null;
  }

  /**
   * Reads the codes of a chunk. Returns false if they cannot be compared with the stored keys,
   * which the caller must then decode before it calls {@link #releaseDictionary}.
   */
  @SuppressWarnings("ReferenceEquality") // Codes are comparable only within one instance.
  boolean bindChunk(ColumnSource keys, int keyIndex, boolean hasStoredKeys) {
    if (hasStoredKeys && !isActive()) {
      return true;
    }
    Object chunkDictionary = readCodes(keys, keyIndex);
    dictionary = hasStoredKeys ? dictionary : chunkDictionary;
    return dictionary == chunkDictionary;
  }

  void releaseDictionary() {
    dictionary = null;
  }

  /** Returns the codes of the chunk, or null if it has NULLs. */
  @Nullable Offsets findOffsets() {
    return chunkNulls == null ? chunkCodes : null;
  }

  LongVector widenCodes(int rowCount, long[] output) {
    Offsets codes = requireNonNull(chunkCodes);
    Kernels.getCurrent().widenInts(codes.values(), 0, rowCount, output);
    return new LongVector(output, chunkNulls, 0, codes.max());
  }

  /** Returns the values of {@code codes}, valid until the next call. */
  Vector decodeKeys(LongVector codes, int rowCount) {
    decodedCodes = limits.growArray(decodedCodes, rowCount);
    for (int row = 0; row < rowCount; row++) {
      decodedCodes[row] = codes.isNull(row) ? 0 : (int) codes.values()[row];
    }
    if (dictionary instanceof TextDictionary texts) {
      return new TextVector(decodedCodes, codes.nulls(), texts);
    }
    decodedValues = limits.growArray(decodedValues, rowCount);
    Kernels.getCurrent()
        .gatherLongs((long[]) requireNonNull(dictionary), decodedCodes, rowCount, decodedValues);
    LongVector values = new LongVector(decodedValues, null);
    return rowCount == 0 ? values : LongValues.tightenBounds(values, rowCount);
  }

  /** Returns the dictionary of the chunk, if it can be adopted. */
  private @Nullable Object readCodes(ColumnSource keys, int keyIndex) {
    if (type.kind().isText()) {
      TextVector text = (TextVector) keys.getColumn(keyIndex);
      chunkCodes = new Offsets(text.codes(), 0, text.dictionary().getEntryCount() - 1L);
      chunkNulls = text.nulls();
      return TextTranslator.isWorthAdopting(text.dictionary()) ? text.dictionary() : null;
    }
    Codes codes =
        type.hasLongEncoding() && type.kind() != TypeKind.NUMERIC ? keys.findCodes(keyIndex) : null;
    if (codes == null) {
      return null;
    }
    chunkCodes = new Offsets(codes.values(), 0, codes.dictionary().length - 1L);
    return codes.dictionary();
  }
}
