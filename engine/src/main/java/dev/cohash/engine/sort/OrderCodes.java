package dev.cohash.engine.sort;

import static java.util.Objects.requireNonNull;

import dev.cohash.common.vector.DoubleVector;
import dev.cohash.common.vector.LongVector;
import dev.cohash.common.vector.ObjectVector;
import dev.cohash.common.vector.TextDictionary;
import dev.cohash.common.vector.TextVector;
import dev.cohash.common.vector.Vector;
import dev.cohash.engine.column.LongValues;
import dev.cohash.engine.expression.scalar.ValueOrder;
import java.util.BitSet;
import java.util.Comparator;
import java.util.stream.IntStream;

/** Encodes the values of a vector as longs that compare as the values do. */
public final class OrderCodes {
  private OrderCodes() {}

  /** Returns the codes, with tight bounds. Codes of different vectors are not comparable. */
  public static LongVector encodeValues(Vector vector, int rowCount) {
    LongVector codes =
        switch (vector) {
          case LongVector longs -> longs;
          case DoubleVector doubles ->
              LongValues.encodeDoubles(doubles, rowCount, new long[rowCount]);
          case TextVector text -> rankText(text, rowCount);
          case ObjectVector objects -> rankObjects(objects, rowCount);
        };
    return LongValues.tightenBounds(codes, rowCount);
  }

  private static LongVector rankText(TextVector text, int rowCount) {
    TextDictionary dictionary = text.dictionary();
    BitSet usedCodes = new BitSet();
    for (int row = 0; row < rowCount; row++) {
      if (!text.isNull(row)) {
        usedCodes.set(text.codes()[row]);
      }
    }
    long[] ranksByCode = TextRanker.rankEntries(dictionary, usedCodes.stream().toArray());
    long[] ranks = new long[rowCount];
    for (int row = 0; row < rowCount; row++) {
      ranks[row] = text.isNull(row) ? 0 : ranksByCode[text.codes()[row]];
    }
    return new LongVector(ranks, text.nulls());
  }

  private static LongVector rankObjects(ObjectVector objects, int rowCount) {
    Comparator<Integer> order =
        Comparator.comparing(
            row -> requireNonNull(objects.values()[row]), ValueOrder::compareValues);
    return new LongVector(
        computeRanks(getNonNullRows(objects, rowCount), rowCount, order), objects.nulls());
  }

  private static IntStream getNonNullRows(Vector vector, int rowCount) {
    return IntStream.range(0, rowCount).filter(row -> !vector.isNull(row));
  }

  /** Returns the dense rank of each of {@code indexes}, at that index. */
  private static long[] computeRanks(IntStream indexes, int length, Comparator<Integer> order) {
    int[] sorted = indexes.boxed().sorted(order).mapToInt(Integer::intValue).toArray();
    long[] ranks = new long[length];
    for (int position = 1; position < sorted.length; position++) {
      boolean isTie = order.compare(sorted[position - 1], sorted[position]) == 0;
      ranks[sorted[position]] = ranks[sorted[position - 1]] + (isTie ? 0 : 1);
    }
    return ranks;
  }
}
