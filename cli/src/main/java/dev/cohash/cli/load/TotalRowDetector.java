package dev.cohash.cli.load;

import dev.cohash.common.catalog.Column;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Recognizes a spreadsheet's row of totals, which a table without a key would accept, and which
 * would double every sum. A label alone or a sum alone is common in data, so a row needs a label
 * and a sum, or must be the first or last row and have stronger evidence in its numbers.
 */
final class TotalRowDetector {
  private static final Pattern LABEL =
      Pattern.compile("(?i)(tota+l[es]?|\\bsuma?|summe|somm[ae]|gesamt|ergebnis)\\b");

  /** Later rows are searched for a label only if they have the sum of the rows above. */
  private static final int MAX_SEARCHED_ROW_COUNT = 10_000;

  private static final double RELATIVE_TOLERANCE = 1e-4;
  private static final double MAX_RELATIVE_ROUNDING_ERROR = 0.02;

  /** Fewer terms, or a smaller whole number, are often a sum by chance: 1, 2, 3 or 1, 1, 1, 3. */
  private static final int MIN_UNLABELED_TERM_COUNT = 3;

  private static final int MIN_UNLABELED_INTEGER = 20;

  /**
   * @param numbers for each column; 0 for NULL and for other types
   * @param sumsAbove the sums of the earlier rows
   */
  private record Row(
      long lineNumber,
      long rowIndex,
      @Nullable String[] values,
      double[] numbers,
      double[] sumsAbove) {}

  private final int[] numberIndexes;

  /** The value of each column's last decimal place. */
  private final double[] units;

  private final double[] sums;
  private final long[] termCounts;
  private final long[] nullCounts;
  private final List<Row> labeledRows = new ArrayList<>();

  /** Whether a column has had more than one value. */
  private final boolean[] isVarying;

  private @Nullable Row firstRow;
  private @Nullable Row lastRow;
  private long rowCount;
  private boolean hasFoundTotal;

  TotalRowDetector(List<Column> columns) {
    numberIndexes =
        IntStream.range(0, columns.size())
            .filter(index -> columns.get(index).type().kind().isNumber())
            .toArray();
    units =
        columns.stream()
            .map(Column::type)
            .mapToDouble(type -> type.hasLongEncoding() ? Math.pow(10, -type.scale()) : 0.01)
            .toArray();
    sums = new double[columns.size()];
    termCounts = new long[columns.size()];
    nullCounts = new long[columns.size()];
    isVarying = new boolean[columns.size()];
  }

  /**
   * Adds the valid {@code values} of a record with {@code fields}, and returns whether it is a
   * labeled total of the earlier ones.
   */
  boolean addRow(long lineNumber, @Nullable String[] fields, @Nullable String[] values) {
    Row row = new Row(lineNumber, rowCount, values.clone(), new double[sums.length], sums.clone());
    firstRow = firstRow == null ? row : firstRow;
    lastRow = row;
    rowCount++;
    for (int index = 0; index < sums.length; index++) {
      nullCounts[index] += values[index] == null ? 1 : 0;
    }
    boolean hasSum = false;
    for (int index : numberIndexes) {
      double number = parseNumber(values[index]);
      row.numbers()[index] = number;
      hasSum |= isLabeledSum(row, index, sums[index]);
      sums[index] += number;
      termCounts[index] += number == 0 ? 0 : 1;
      isVarying[index] |= number != firstRow.numbers()[index];
    }
    boolean isLabeled =
        (hasSum || rowCount <= MAX_SEARCHED_ROW_COUNT)
            && Arrays.stream(fields)
                .anyMatch(field -> field != null && LABEL.matcher(field).find());
    if (isLabeled && !hasSum) {
      labeledRows.add(row);
    }
    hasFoundTotal |= isLabeled && hasSum;
    return isLabeled && hasSum;
  }

  /** After the last row, finds a total for which {@link #addRow} returned false. */
  OptionalLong findTotalLine() {
    if (hasFoundTotal || firstRow == null || lastRow == null) {
      return OptionalLong.empty();
    }
    for (Row row : labeledRows) {
      for (int index : numberIndexes) {
        double number = row.numbers()[index];
        // With one other row, the tolerance would accept consecutive ids.
        boolean isSum =
            rowCount > 2
                ? isLabeledSum(row, index, sums[index] - number)
                : number != 0 && sums[index] == 2 * number;
        if (isSum || (row.rowIndex() == 0 && hasLeadingSubtotals(index))) {
          return OptionalLong.of(row.lineNumber());
        }
      }
    }
    return Stream.of(lastRow, firstRow)
        .filter(this::isUnlabeledTotal)
        .mapToLong(Row::lineNumber)
        .findFirst();
  }

  /**
   * Returns whether the first labeled rows each have the sum of the rows up to the next label, in
   * column {@code index}. One term is often equal by chance, so the next subtotal must confirm it.
   */
  private boolean hasLeadingSubtotals(int index) {
    long summedRowCount = 0;
    for (int labelIndex = 0; labelIndex < labeledRows.size() && summedRowCount < 2; labelIndex++) {
      Row row = labeledRows.get(labelIndex);
      Row nextRow = labelIndex + 1 < labeledRows.size() ? labeledRows.get(labelIndex + 1) : null;
      long groupRowCount = (nextRow == null ? rowCount : nextRow.rowIndex()) - row.rowIndex() - 1;
      double number = row.numbers()[index];
      double sum =
          (nextRow == null ? sums : nextRow.sumsAbove())[index] - row.sumsAbove()[index] - number;
      if (!isLabeledSum(row, index, sum)
          || (groupRowCount < 2 && Math.abs(sum - number) >= units[index] / 2)) {
        return false;
      }
      summedRowCount += groupRowCount;
    }
    return summedRowCount >= 2;
  }

  /**
   * A row that alone leaves a column NULL needs one sum. Any other needs a sum in each number
   * column that is not constant.
   */
  private boolean isUnlabeledTotal(Row row) {
    boolean hasOnlyNull =
        IntStream.range(0, sums.length)
            .anyMatch(index -> row.values()[index] == null && nullCounts[index] == 1);
    boolean hasSum = false;
    boolean hasUnlikelySum = false;
    boolean hasOtherNumber = false;
    for (int index : numberIndexes) {
      double number = row.numbers()[index];
      double tolerance = Math.min(RELATIVE_TOLERANCE * Math.abs(number), getRoundingError(index));
      long termCount = termCounts[index] - 1;
      if (termCount > 1 && Math.abs(sums[index] - 2 * number) < tolerance) {
        boolean isLarge = Math.abs(number) >= MIN_UNLABELED_INTEGER || number != Math.rint(number);
        hasSum |= row.values()[0] == null || (isLarge && termCount >= MIN_UNLABELED_TERM_COUNT);
        hasUnlikelySum |= isLarge && termCount >= MIN_UNLABELED_TERM_COUNT;
      } else {
        hasOtherNumber |= row.values()[index] != null && isVarying[index];
      }
    }
    return hasOnlyNull ? hasSum : hasUnlikelySum && !hasOtherNumber;
  }

  private boolean isLabeledSum(Row row, int index, double sum) {
    double magnitude = Math.abs(row.numbers()[index]);
    return Math.abs(row.numbers()[index] - sum)
        < Math.max(
            RELATIVE_TOLERANCE * magnitude,
            Math.min(MAX_RELATIVE_ROUNDING_ERROR * magnitude, getRoundingError(index)));
  }

  /** The most by which the displayed terms of a column can differ from their displayed sum. */
  private double getRoundingError(int index) {
    return (termCounts[index] + 1) * units[index] / 2;
  }

  private static double parseNumber(@Nullable String text) {
    try {
      return text == null ? 0 : Double.parseDouble(text);
    } catch (NumberFormatException _) {
      return Double.NaN; // PostgreSQL has further spellings of the infinities.
    }
  }
}
