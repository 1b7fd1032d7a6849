package dev.cohash.common.manifest;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Describes one table in one partition. A <em>family</em> is the rows that one hash placed there:
 * those under a regular root key, those that a split key had before its split, or those of one
 * later child of a split key. Equal rows without a primary key have one hash, and so are one
 * family.
 *
 * @param maxFamilyRowCount an upper bound of the row count of one family
 * @param columns by column index; columns added later, which hold only NULL, may be absent
 * @param removedRowCount the rows that were added and removed again, whose rounding errors the sums
 *     keep
 * @param hasVerifiedSums whether {@code removedRowCount} accounts for the error of the sums; format
 *     versions 1 and 2 did not count removed rows
 * @param hasVerifiedFamilies false if the family bounds may count equal rows as separate families,
 *     as before format version 5; see {@link UnverifiedFamilies}
 */
public record TableStatistics(
    long rowCount,
    long maxFamilyRowCount,
    List<ColumnStatistics> columns,
    @JsonSetter(nulls = Nulls.AS_EMPTY) long removedRowCount,
    @JsonSetter(nulls = Nulls.AS_EMPTY) boolean hasVerifiedSums,
    @JsonSetter(nulls = Nulls.AS_EMPTY) boolean hasVerifiedFamilies) {
  public static final TableStatistics EMPTY = new TableStatistics(0, 0, List.of());

  /** Covers millions of additions of doubles, relative to the largest possible partial sum. */
  public static final double SUM_ROUNDING_ERROR = 1e-9;

  public TableStatistics(long rowCount, long maxFamilyRowCount, List<ColumnStatistics> columns) {
    this(rowCount, maxFamilyRowCount, columns, 0);
  }

  public TableStatistics(
      long rowCount, long maxFamilyRowCount, List<ColumnStatistics> columns, long removedRowCount) {
    this(rowCount, maxFamilyRowCount, columns, removedRowCount, true, true);
  }

  public ColumnStatistics getColumn(int columnIndex) {
    return columnIndex < columns.size()
        ? columns.get(columnIndex)
        : ColumnStatistics.describeNulls(rowCount);
  }

  /** Returns whether the bounds may be wider than the rows, because they cannot be subtracted. */
  public boolean mayContainRemovedValues() {
    return removedRowCount > 0 || !hasVerifiedSums;
  }

  /**
   * Returns an upper bound of the rounding error of a column's sum. A huge value absorbs the small
   * ones, and its removal does not restore them, so the error is not relative to the sum. It is
   * relative to the column's bounds, which still contain every removed value, and to the number of
   * rows that were ever added.
   */
  public double getSumError(int columnIndex) {
    ColumnStatistics column = getColumn(columnIndex);
    if (!hasVerifiedSums || !Double.isFinite(column.sum())) {
      return Double.POSITIVE_INFINITY;
    }
    double magnitude = Math.max(0, Math.max(-column.min(), column.max()));
    double addedCount = Math.max(1, (double) rowCount + (double) removedRowCount);
    return Math.max(SUM_ROUNDING_ERROR, addedCount * Math.ulp(1.0)) * addedCount * magnitude;
  }

  /**
   * Returns these statistics with as many removed rows as account for {@code sumErrors}, which are
   * the differences, by column index, between the sums and those of a scan. Rounding reaches at
   * most half of {@link #getSumError}, which leaves the other half to the differences.
   */
  public TableStatistics verifySums(double[] sumErrors) {
    TableStatistics verified = replaceRemovedRowCount(removedRowCount);
    for (int index = 0; index < sumErrors.length; index++) {
      while (Math.abs(sumErrors[index]) > verified.getSumError(index) / 2) {
        if (verified.removedRowCount > Long.MAX_VALUE / 4) {
          return this;
        }
        verified = replaceRemovedRowCount(2 * verified.removedRowCount + 1);
      }
    }
    return verified;
  }

  /** Returns these statistics with at least one removed row. */
  TableStatistics countRemoval() {
    return new TableStatistics(
        rowCount,
        maxFamilyRowCount,
        columns,
        Math.max(1, removedRowCount),
        hasVerifiedSums,
        hasVerifiedFamilies);
  }

  TableStatistics markSumsUnverified() {
    return new TableStatistics(
        rowCount, maxFamilyRowCount, columns, removedRowCount, false, hasVerifiedFamilies);
  }

  TableStatistics markFamiliesUnverified() {
    return new TableStatistics(
        rowCount, maxFamilyRowCount, columns, removedRowCount, hasVerifiedSums, false);
  }

  /**
   * Returns verified family bounds, which exceed these by the arguments. {@code addedSums} is by
   * column index.
   */
  public TableStatistics raiseFamilyBounds(long addedRowCount, double[] addedSums) {
    List<ColumnStatistics> raised = new ArrayList<>(columns);
    for (int index = 0; index < addedSums.length; index++) {
      ColumnStatistics column = columns.get(index);
      if (addedSums[index] > 0) {
        raised.set(
            index,
            new ColumnStatistics(
                column.nullCount(),
                column.min(),
                column.max(),
                column.sum(),
                Math.nextUp(column.maxFamilyAbsoluteSum() + addedSums[index])));
      }
    }
    return new TableStatistics(
        rowCount,
        maxFamilyRowCount + addedRowCount,
        List.copyOf(raised),
        removedRowCount,
        hasVerifiedSums,
        true);
  }

  private TableStatistics replaceRemovedRowCount(long count) {
    return new TableStatistics(
        rowCount, maxFamilyRowCount, columns, count, true, hasVerifiedFamilies);
  }

  /** See {@link PartitionStatistics#merge}. One family may be the largest on both sides. */
  public TableStatistics merge(TableStatistics change) {
    return new TableStatistics(
        rowCount + change.rowCount,
        maxFamilyRowCount + change.maxFamilyRowCount,
        IntStream.range(0, Math.max(columns.size(), change.columns.size()))
            .mapToObj(index -> getColumn(index).merge(change.getColumn(index)))
            .toList(),
        removedRowCount
            + change.removedRowCount
            + (Math.abs(rowCount)
                    + Math.abs(change.rowCount)
                    - Math.abs(rowCount + change.rowCount))
                / 2,
        hasVerifiedSums && change.hasVerifiedSums,
        hasVerifiedFamilies && change.hasVerifiedFamilies);
  }
}
