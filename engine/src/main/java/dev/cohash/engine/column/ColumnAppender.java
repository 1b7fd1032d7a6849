package dev.cohash.engine.column;

import dev.cohash.common.type.DataType;
import dev.cohash.common.type.LongEncoding;
import dev.cohash.common.vector.DoubleVector;
import dev.cohash.common.vector.LongVector;
import dev.cohash.common.vector.ObjectVector;
import dev.cohash.common.vector.TextDictionary;
import dev.cohash.common.vector.TextInterner;
import dev.cohash.common.vector.TextVector;
import dev.cohash.common.vector.Vector;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Concatenates vectors of one type. Unlike a {@code VectorBuilder} it copies in bulk, stores
 * frequent strings once, is charged to the memory limit, and keeps its arrays when it is cleared.
 */
public final class ColumnAppender {
  private static final int UNIQUENESS_SAMPLE_SIZE = 64;

  private final DataType type;
  private final ExecutionLimits limits;
  private final TextInterner interner;
  private final TextTranslator translator;
  private final ArraySizes arrays;
  private final boolean adoptsDictionaries;
  private int rowCount;
  private boolean hasNulls;
  private boolean isBoxed;
  private boolean[] nulls = {};
  private long[] longs = {};
  private long min;
  private long max;
  private double[] doubles = {};
  private int[] codes = {};
  private int[] translatedCodes = {};
  private @Nullable Object[] objects = {};

  /** The dictionary of all {@link #codes}, if it is not the interner's. */
  private @Nullable TextDictionary adopted;

  public ColumnAppender(DataType type, ExecutionLimits limits) {
    this(type, false, limits);
  }

  /** If it {@code adoptsDictionaries}, the result's dictionary may be far larger than its rows. */
  public ColumnAppender(DataType type, boolean adoptsDictionaries, ExecutionLimits limits) {
    this.adoptsDictionaries = adoptsDictionaries;
    this.type = type;
    this.limits = limits;
    arrays = new ArraySizes(limits);
    interner = new TextInterner(limits);
    translator = new TextTranslator(interner, true);
    clearRows();
  }

  public int getRowCount() {
    return rowCount;
  }

  /** Removes all rows, and invalidates the results of {@link #getVector}. */
  public void clearRows() {
    rowCount = 0;
    hasNulls = false;
    isBoxed = !type.hasLongEncoding() && !type.kind().isFloatingPoint() && !type.kind().isText();
    min = Long.MAX_VALUE;
    max = Long.MIN_VALUE;
    interner.trimEntries();
    arrays.clearArrays();
  }

  /** Appends the first {@code addedCount} rows of {@code source}. */
  public void appendRows(Vector source, int addedCount) {
    long totalCount = (long) rowCount + addedCount;
    if (source instanceof ObjectVector && !isBoxed) {
      boxRows(getVector(), 0, rowCount);
      isBoxed = true;
    }
    appendNulls(source.nulls(), addedCount);
    switch (source) {
      case LongVector vector when !isBoxed -> {
        longs = limits.growArray(longs, totalCount);
        System.arraycopy(vector.values(), 0, longs, rowCount, addedCount);
        min = Math.min(min, vector.min());
        max = Math.max(max, vector.max());
      }
      case DoubleVector vector -> {
        doubles = limits.growArray(doubles, totalCount);
        System.arraycopy(vector.values(), 0, doubles, rowCount, addedCount);
      }
      case TextVector vector -> {
        codes = limits.growArray(codes, totalCount);
        translatedCodes = limits.growArray(translatedCodes, addedCount);
        System.arraycopy(
            adoptDictionary(vector.dictionary()) ? vector.codes() : storeTexts(vector, addedCount),
            0,
            codes,
            rowCount,
            addedCount);
      }
      case LongVector _, ObjectVector _ -> boxRows(source, rowCount, addedCount);
    }
    rowCount += addedCount;
  }

  /** Appends one boxed value of a type that is not text. Not for inner loops. */
  public void appendValue(@Nullable Object value) {
    boolean[] valueNulls = value == null ? new boolean[] {true} : null;
    if (type.kind().isFloatingPoint()) {
      appendRows(
          new DoubleVector(new double[] {value == null ? 0 : (Double) value}, valueNulls), 1);
    } else if (!isBoxed && (value == null || LongEncoding.canEncode(type, value))) {
      long encoded = value == null ? 0 : LongEncoding.encodeValue(type, value);
      appendRows(new LongVector(new long[] {encoded}, valueNulls, encoded, encoded), 1);
    } else {
      appendRows(new ObjectVector(new @Nullable Object[] {value}, valueNulls), 1);
    }
  }

  /** Returns the rows appended so far. */
  public Vector getVector() {
    boolean[] outputNulls = hasNulls ? nulls : null;
    if (isBoxed) {
      return new ObjectVector(objects, outputNulls);
    }
    if (type.kind().isText()) {
      return new TextVector(
          codes, outputNulls, adopted != null ? adopted : interner.getDictionary());
    }
    if (type.kind().isFloatingPoint()) {
      return new DoubleVector(doubles, outputNulls);
    }
    return min <= max
        ? new LongVector(longs, outputNulls, min, max)
        : new LongVector(longs, outputNulls, 0, 0);
  }

  /** Returns whether codes of {@code dictionary} can be stored. If not, all stored ones are ids. */
  @SuppressWarnings("ReferenceEquality") // Codes are comparable only within one instance.
  private boolean adoptDictionary(TextDictionary dictionary) {
    if (rowCount == 0) {
      adopted =
          adoptsDictionaries && TextTranslator.isWorthAdopting(dictionary) ? dictionary : null;
    } else if (adopted != null && adopted != dictionary) {
      for (int row = 0; row < rowCount; row++) {
        codes[row] = hasNulls && nulls[row] ? 0 : interner.resolveId(adopted, codes[row], true);
      }
      adopted = null;
    }
    return adopted != null;
  }

  /** Returns the id of each row. If the first rows are all new, the others are not hashed. */
  private int[] storeTexts(TextVector vector, int count) {
    TextDictionary source = vector.dictionary();
    boolean areUnique = count > UNIQUENESS_SAMPLE_SIZE && source.getEntryCount() >= count;
    for (int row = 0, previousCode = -1; areUnique && row < count; row++) {
      int code = vector.codes()[row];
      areUnique = code > previousCode;
      previousCode = code;
    }
    for (int row = 0, sampledCount = 0; areUnique && row < count; row++) {
      int newId = interner.getEntryCount();
      if (vector.isNull(row)) {
        translatedCodes[row] = 0;
      } else if (sampledCount++ < UNIQUENESS_SAMPLE_SIZE) {
        translatedCodes[row] = interner.resolveId(source, vector.codes()[row], true);
        areUnique = translatedCodes[row] == newId;
      } else {
        translatedCodes[row] = interner.appendUnindexed(source, vector.codes()[row]);
      }
    }
    return areUnique ? translatedCodes : translator.translateCodes(vector, count, translatedCodes);
  }

  private void boxRows(Vector source, int offset, int boxedCount) {
    objects = limits.growArray(objects, (long) offset + boxedCount);
    for (int row = 0; row < boxedCount; row++) {
      objects[offset + row] = source.getValue(type, row);
      if (objects[offset + row] instanceof List<?> elements) {
        arrays.chargeArray(elements);
      }
    }
  }

  private void appendNulls(boolean @Nullable [] sourceNulls, int addedCount) {
    if (sourceNulls == null && !hasNulls) {
      return;
    }
    nulls = limits.growArray(nulls, (long) rowCount + addedCount);
    if (!hasNulls) {
      Arrays.fill(nulls, 0, rowCount, false);
      hasNulls = true;
    }
    if (sourceNulls == null) {
      Arrays.fill(nulls, rowCount, rowCount + addedCount, false);
    } else {
      System.arraycopy(sourceNulls, 0, nulls, rowCount, addedCount);
    }
  }
}
