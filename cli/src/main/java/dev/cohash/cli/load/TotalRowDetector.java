package dev.cohash.cli.load;

import dev.cohash.common.catalog.Column;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Recognizes a spreadsheet's row of totals, which a table without a key would accept, and which
 * would double every sum. It has both a label and the sum of a column, since either alone is common
 * in data.
 */
final class TotalRowDetector {
  private static final Pattern LABEL =
      Pattern.compile("(?i)(tota+l[es]?|\\bsuma?|summe|somm[ae]|gesamt|ergebnis)\\b");

  /** Allows for the rounding of the displayed terms. */
  private static final double RELATIVE_TOLERANCE = 1e-4;

  private final int[] numberIndexes;
  private final double[] sums;

  TotalRowDetector(List<Column> columns) {
    numberIndexes =
        IntStream.range(0, columns.size())
            .filter(index -> columns.get(index).type().kind().isNumber())
            .toArray();
    sums = new double[columns.size()];
  }

  /**
   * Adds the valid {@code values} of a record with {@code fields}, and returns whether it is the
   * total of the earlier ones.
   */
  boolean addRow(@Nullable String[] fields, @Nullable String[] values) {
    boolean hasSum = false;
    for (int index : numberIndexes) {
      double number = parseNumber(values[index]);
      hasSum |= Math.abs(number - sums[index]) < RELATIVE_TOLERANCE * Math.abs(number);
      sums[index] += number;
    }
    return hasSum
        && Arrays.stream(fields).anyMatch(field -> field != null && LABEL.matcher(field).find());
  }

  private static double parseNumber(@Nullable String text) {
    try {
      return text == null ? 0 : Double.parseDouble(text);
    } catch (NumberFormatException _) {
      return Double.NaN; // PostgreSQL has further spellings of the infinities.
    }
  }
}
