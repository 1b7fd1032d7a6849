package dev.cohash.engine.aggregate;

import static dev.cohash.engine.column.Chunks.CHUNK_SIZE;
import static java.util.Objects.requireNonNull;

import dev.cohash.common.format.TypeLimits;
import dev.cohash.common.plan.AggregateCall;
import dev.cohash.common.type.DataType;
import dev.cohash.common.type.LongEncoding;
import dev.cohash.common.type.TypeKind;
import dev.cohash.common.vector.DoubleVector;
import dev.cohash.common.vector.LongVector;
import dev.cohash.common.vector.Vector;
import dev.cohash.common.vector.VectorBuilder;
import dev.cohash.engine.column.ColumnSource;
import dev.cohash.engine.column.ExecutionLimits;
import dev.cohash.engine.column.LongValues;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An unweighted percentile of values that are longs or doubles. It keeps 12 bytes a row, in blocks
 * that are never copied, and distributes the values by group with one counting sort.
 */
final class PercentileAccumulator implements Accumulator {
  /** A larger group is first narrowed to the values near a rank, which can be canceled. */
  private static final int MAX_SORTED_COUNT = CHUNK_SIZE;

  private static final int DIGIT_BIT_COUNT = 11;

  private final AggregateCall call;
  private final DataType valueType;
  private final ExecutionLimits limits;
  private final List<int[]> groupBlocks = new ArrayList<>();
  private final List<long[]> codeBlocks = new ArrayList<>();
  private long[] chunkCodes = {};
  private long[] codesByGroup = {};
  private long[] candidates = {};
  private int[] starts = {};
  private int rowCount;
  private @Nullable Object fraction;

  PercentileAccumulator(AggregateCall call, DataType valueType, ExecutionLimits limits) {
    this.call = call;
    this.valueType = valueType;
    this.limits = limits;
  }

  /** Returns whether every value of {@code type} has a long with the same order. */
  static boolean supportsType(DataType type) {
    return type.kind() == TypeKind.NUMERIC
        ? type.hasLongEncoding()
            && type.precision() > 0
            && type.precision() <= TypeLimits.MAX_LONG_DIGITS
        : type.hasLongEncoding() || type.kind().isFloatingPoint();
  }

  @Override
  public void addRows(GroupedRows rows, ColumnSource arguments) {
    if (rowCount == 0) {
      fraction = arguments.getColumn(1).getValue(call.arguments().get(1).type(), 0);
      GroupReducer.checkFraction(fraction);
    }
    Vector values = arguments.getColumn(0);
    long[] codes = encodeValues(values, rows.rowCount());
    int[] groups = rows.getGroups();
    for (int start = 0, end; start < rows.rowCount(); start = end + 1) {
      end = values.nulls() == null ? rows.rowCount() : start;
      while (end < rows.rowCount() && !values.isNull(end)) {
        end++;
      }
      appendRows(groups, codes, start, end);
    }
  }

  @Override
  public Vector computeResults(int groupCount) {
    distributeCodes(groupCount);
    VectorBuilder results = new VectorBuilder(call.output().type());
    for (int group = 0; group < groupCount; group++) {
      int start = starts[group];
      int count = starts[group + 1] - start;
      if (start / CHUNK_SIZE != (start + count) / CHUNK_SIZE) {
        limits.checkCancellation();
      }
      if (count <= MAX_SORTED_COUNT) {
        Arrays.sort(codesByGroup, start, start + count);
      }
      results.appendValue(
          GroupReducer.computePercentile(
              call,
              fraction,
              count,
              rank ->
                  decodeValue(
                      count <= MAX_SORTED_COUNT
                          ? codesByGroup[start + (int) rank]
                          : selectCode(start, count, (int) rank))));
    }
    return results.build();
  }

  @Override
  public void clearGroups(int groupCount) {
    rowCount = 0;
  }

  private long[] encodeValues(Vector values, int count) {
    if (values instanceof LongVector longs) {
      return longs.values();
    }
    chunkCodes = limits.growArray(chunkCodes, count);
    if (values instanceof DoubleVector doubles) {
      return LongValues.encodeSignedDoubles(doubles, count, chunkCodes).values();
    }
    for (int row = 0; row < count; row++) {
      Object value = values.getValue(valueType, row);
      chunkCodes[row] = value == null ? 0 : LongEncoding.encodeValue(valueType, value);
    }
    return chunkCodes;
  }

  private Object decodeValue(long code) {
    LongVector codes = new LongVector(new long[] {code}, null);
    Vector values =
        valueType.hasLongEncoding() ? codes : LongValues.decodeDoubles(codes, 1, new double[1]);
    return requireNonNull(values.getValue(valueType, 0));
  }

  private void appendRows(int[] groups, long[] codes, int start, int end) {
    for (int row = start, count; row < end; row += count) {
      int block = rowCount / CHUNK_SIZE;
      int offset = rowCount % CHUNK_SIZE;
      count = Math.min(end - row, CHUNK_SIZE - offset);
      if (block == groupBlocks.size()) {
        groupBlocks.add(new int[0]);
        codeBlocks.add(new long[0]);
      }
      int length = block == 0 ? offset + count : CHUNK_SIZE;
      groupBlocks.set(block, limits.growArray(groupBlocks.get(block), length));
      codeBlocks.set(block, limits.growArray(codeBlocks.get(block), length));
      System.arraycopy(groups, row, groupBlocks.get(block), offset, count);
      System.arraycopy(codes, row, codeBlocks.get(block), offset, count);
      rowCount = ExecutionLimits.checkLength((long) rowCount + count);
    }
  }

  /** Fills {@link #codesByGroup}, in which each group begins at its element of {@link #starts}. */
  private void distributeCodes(int groupCount) {
    int[] positions = limits.growArray(starts, groupCount + 1L);
    starts = positions;
    Arrays.fill(positions, 0, groupCount + 1, 0);
    int blockCount = Math.ceilDiv(rowCount, CHUNK_SIZE);
    for (int block = 0; block < blockCount; block++) {
      int[] groups = groupBlocks.get(block);
      for (int row = getBlockLength(block) - 1; row >= 0; row--) {
        positions[groups[row]]++;
      }
    }
    for (int group = 1; group <= groupCount; group++) {
      positions[group] += positions[group - 1];
    }
    long[] output = limits.growArray(codesByGroup, rowCount);
    codesByGroup = output;
    for (int block = 0; block < blockCount; block++) {
      limits.checkCancellation();
      int[] groups = groupBlocks.get(block);
      long[] codes = codeBlocks.get(block);
      for (int row = getBlockLength(block) - 1; row >= 0; row--) {
        output[--positions[groups[row]]] = codes[row];
      }
    }
  }

  private int getBlockLength(int block) {
    return Math.min(CHUNK_SIZE, rowCount - block * CHUNK_SIZE);
  }

  /** A radix selection: each pass keeps the codes that share their next digit with the result. */
  private long selectCode(int groupStart, int groupSize, int groupRank) {
    long[] codes = codesByGroup;
    int start = groupStart;
    int end = groupStart + groupSize;
    for (int rank = groupRank; ; ) {
      limits.checkCancellation();
      long min = Long.MAX_VALUE;
      long max = Long.MIN_VALUE;
      for (int index = start; index < end; index++) {
        min = Math.min(min, codes[index]);
        max = Math.max(max, codes[index]);
      }
      int shift = Math.max(0, Long.SIZE - Long.numberOfLeadingZeros(max - min) - DIGIT_BIT_COUNT);
      int[] counts = new int[1 << DIGIT_BIT_COUNT];
      for (int index = start; index < end; index++) {
        counts[(int) ((codes[index] - min) >>> shift)]++;
      }
      int digit = 0;
      while (rank >= counts[digit]) {
        rank -= counts[digit++];
      }
      if (shift == 0) {
        return min + digit;
      }
      candidates = limits.growArray(candidates, counts[digit]);
      int count = 0;
      for (int index = start; index < end; index++) {
        if ((codes[index] - min) >>> shift == digit) {
          candidates[count++] = codes[index];
        }
      }
      codes = candidates;
      start = 0;
      end = count;
    }
  }
}
