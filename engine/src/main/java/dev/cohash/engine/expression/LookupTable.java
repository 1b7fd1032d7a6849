package dev.cohash.engine.expression;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.vector.LongVector;
import dev.cohash.common.vector.Vector;
import dev.cohash.engine.column.Codes;
import dev.cohash.engine.column.Offsets;
import java.util.Arrays;
import java.util.function.LongToIntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The results of a function for a domain of keys, followed by its result for NULL. */
final class LookupTable {
  /** Lets the gather kernel load a small table into registers. */
  private static final int MIN_ARRAY_LENGTH = 32;

  final Vector results;
  final int keyCount;
  final boolean hasNullResults;
  final @Nullable SqlException @Nullable [] errors;
  private @Nullable Offsets offsets;
  private @Nullable Codes codes;

  LookupTable(Vector results, int keyCount, @Nullable SqlException @Nullable [] errors) {
    this.results = results;
    this.keyCount = keyCount;
    this.errors = errors;
    hasNullResults = IntStream.range(0, keyCount).anyMatch(results::isNull);
  }

  /** Returns the results as offsets, if they fit. NULL has offset 0, which is never true. */
  @Nullable Offsets findOffsets() {
    if (offsets == null && results instanceof LongVector longs) {
      long min = longs.min() == 1 ? 0 : longs.min();
      if (Offsets.canSpan(min, longs.max())) {
        offsets = new Offsets(mapResults(longs, value -> (int) (value - min)), min, longs.max());
      }
    }
    return offsets;
  }

  /** Returns the results as codes, if they are long-encoded. */
  @Nullable Codes findCodes() {
    if (codes == null && results instanceof LongVector longs) {
      long[] dictionary =
          IntStream.rangeClosed(0, keyCount)
              .filter(index -> !longs.isNull(index))
              .mapToLong(index -> longs.values()[index])
              .sorted()
              .distinct()
              .toArray();
      codes =
          new Codes(mapResults(longs, value -> Arrays.binarySearch(dictionary, value)), dictionary);
    }
    return codes;
  }

  private int[] mapResults(LongVector longs, LongToIntFunction function) {
    int[] output = new int[Math.max(keyCount + 1, MIN_ARRAY_LENGTH)];
    for (int index = 0; index <= keyCount; index++) {
      output[index] = longs.isNull(index) ? 0 : function.applyAsInt(longs.values()[index]);
    }
    return output;
  }
}
