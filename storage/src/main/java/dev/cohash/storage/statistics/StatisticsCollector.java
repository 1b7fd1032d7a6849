package dev.cohash.storage.statistics;

import static dev.cohash.storage.table.TableSnapshot.BLOCK_ROW_COUNT;
import static java.util.Objects.requireNonNull;

import dev.cohash.common.manifest.ColumnStatistics;
import dev.cohash.common.manifest.TableStatistics;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.DoubleVector;
import dev.cohash.common.vector.LongVector;
import dev.cohash.common.vector.ObjectVector;
import dev.cohash.common.vector.TextVector;
import dev.cohash.common.vector.Vector;
import dev.cohash.storage.file.IntArray;
import dev.cohash.storage.segment.RunWriter.ColumnSource;
import dev.cohash.storage.segment.RunWriter.SegmentSource;
import java.lang.foreign.MemorySegment;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Computes the statistics of rows whose families, the rows under one root key, are known in part.
 */
public final class StatisticsCollector {
  /** The family of rows that may belong to any family; their total is added to the largest. */
  static final int UNKNOWN_FAMILY = 0;

  /** Doubles represent every integer below this magnitude. */
  private static final double MAX_EXACT_MAGNITUDE = 0x1p53;

  private final IntArray families;
  private final FamilySums familySums;
  private final double[] numbers;

  /**
   * @param families the family of each row
   * @param familySums zeroed memory for one double per family
   */
  public StatisticsCollector(IntArray families, MemorySegment familySums) {
    this.families = families;
    this.familySums = new FamilySums(families, familySums);
    this.numbers = new double[Math.min(families.getLength(), BLOCK_ROW_COUNT)];
  }

  public TableStatistics collectStatistics(List<DataType> types, SegmentSource source) {
    Arrays.fill(numbers, 1);
    for (int start = 0; start < families.getLength(); start += numbers.length) {
      familySums.addMagnitudes(
          start, Math.min(numbers.length, families.getLength() - start), numbers);
    }
    long maxFamilyRowCount = (long) familySums.takeMaxSum();
    List<ColumnStatistics> columns = new ArrayList<>();
    for (int columnIndex = 0; columnIndex < types.size(); columnIndex++) {
      columns.add(collectColumn(types.get(columnIndex), source.openColumn(columnIndex)));
    }
    return new TableStatistics(families.getLength(), maxFamilyRowCount, List.copyOf(columns));
  }

  private ColumnStatistics collectColumn(DataType type, ColumnSource source) {
    long nullCount = 0;
    double min = Double.POSITIVE_INFINITY;
    double max = Double.NEGATIVE_INFINITY;
    double sum = 0;
    for (int start = 0, count; start < families.getLength(); start += count) {
      count =
          source.getChunkRowCount(start, Math.min(BLOCK_ROW_COUNT, families.getLength() - start));
      Vector vector = source.readRows(start, count);
      int offset = source.getOffset(start);
      boolean isNumber = convertNumbers(type, vector, offset, count);
      boolean[] nulls = vector.nulls();
      for (int index = 0; index < count; index++) {
        if (nulls != null && nulls[offset + index]) {
          nullCount++;
          numbers[index] = 0;
        } else if (isNumber) {
          // SQL orders NaN above every number.
          double number = Double.isNaN(numbers[index]) ? Double.POSITIVE_INFINITY : numbers[index];
          min = number < min ? number : min;
          max = number > max ? number : max;
          sum += numbers[index];
          numbers[index] = number;
        }
      }
      if (isNumber) {
        familySums.addMagnitudes(start, count, numbers);
      }
    }
    if (type.kind().isText()) {
      return new ColumnStatistics(
          nullCount, Double.NEGATIVE_INFINITY, Double.POSITIVE_INFINITY, 0, 0);
    }
    if (min <= max && !type.kind().isFloatingPoint()) {
      double exactLimit = MAX_EXACT_MAGNITUDE / Math.pow(10, Math.max(0, type.scale()));
      boolean isRounded = !type.hasLongEncoding() || Math.max(-min, max) >= exactLimit;
      min = isRounded ? Math.nextDown(Math.nextDown(min)) : min;
      max = isRounded ? Math.nextUp(Math.nextUp(max)) : max;
    }
    return new ColumnStatistics(nullCount, min, max, sum, familySums.takeMaxSum());
  }

  /** Stores some rows in {@code numbers}, in SQL units; returns false for text. */
  private boolean convertNumbers(DataType type, Vector vector, int offset, int count) {
    switch (vector) {
      case LongVector longs -> {
        double unitsPerOne = Math.pow(10, type.scale());
        for (int index = 0; index < count; index++) {
          numbers[index] = longs.values()[offset + index] / unitsPerOne;
        }
      }
      case DoubleVector doubles -> System.arraycopy(doubles.values(), offset, numbers, 0, count);
      case ObjectVector objects -> {
        for (int index = 0; index < count; index++) {
          if (!objects.isNull(offset + index)) {
            numbers[index] =
                ((BigDecimal) requireNonNull(objects.values()[offset + index])).doubleValue();
          }
        }
      }
      case TextVector _ -> {
        return false;
      }
    }
    return true;
  }
}
