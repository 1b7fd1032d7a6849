package dev.cohash.engine.aggregate;

import static dev.cohash.engine.column.Chunks.CHUNK_SIZE;
import static java.util.Objects.requireNonNull;

import com.google.common.math.LongMath;
import dev.cohash.engine.group.GroupRuns;
import dev.cohash.engine.kernel.Kernels;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Computes the integer sums and counts of one chunk together. An addition to a group's sum cannot
 * be vectorized and costs as much as four SIMD passes, so this class makes few of them:
 *
 * <ul>
 *   <li>Sums whose bounds allow it become bit fields of one long, and are added as one.
 *   <li>A run of rows in one group is added once, as a difference of prefix sums.
 *   <li>With very few groups, each has several {@link Stripes}.
 * </ul>
 */
final class ChunkSums {
  /** Unpacking the fields of a group or run costs about as much as adding this many rows. */
  private static final int MIN_ROWS_PER_UNPACKED_SUM = 8;

  private static final int STRIPE_BIT_COUNT = 3;
  private static final int STRIPE_COUNT = 1 << STRIPE_BIT_COUNT;

  /** A deferred sum of {@code values}, or a count if that is null. */
  private record Sum(long @Nullable [] values, long maxMagnitude, long[] output) {}

  /** Widest first. Counts are last, since they need no pass of their own. */
  private static final Comparator<Sum> PACKING_ORDER =
      Comparator.comparingLong(sum -> sum.values == null ? 1 : -sum.maxMagnitude);

  private final List<Sum> sums = new ArrayList<>();
  private final List<Sum> fields = new ArrayList<>();
  private final int[] fieldWidths = new int[Long.SIZE];
  private long[] buffer = {};
  private long[] packedSums = {};
  private final Stripes stripes = new Stripes();
  private final GroupOrder groupOrder = new GroupOrder();

  /** Returns the sort that the calls of these sums share. */
  GroupOrder getGroupOrder() {
    return groupOrder;
  }

  void addSum(long @Nullable [] values, long maxMagnitude, long[] output) {
    sums.add(new Sum(values, maxMagnitude, output));
  }

  /** Adds {@code value + addend} to the group of each row; the value is 1 if there are none. */
  static void scatterValues(
      long @Nullable [] values, long addend, int[] groups, int rowCount, long[] output) {
    if (values == null) {
      for (int row = 0; row < rowCount; row++) {
        output[groups[row]]++;
      }
    } else {
      for (int row = 0; row < rowCount; row++) {
        output[groups[row]] += values[row] + addend;
      }
    }
  }

  /** Performs the deferred additions. {@code runs}, if not null, describes {@code rows}. */
  void completeSums(GroupedRows rows, @Nullable GroupRuns runs) {
    if (sums.isEmpty()) {
      return;
    }
    boolean hasRuns = runs != null && runs.getRunCount() > 0;
    int maxSlotCount = rows.rowCount() / MIN_ROWS_PER_UNPACKED_SUM;
    if (rows.groupCount() > maxSlotCount) {
      for (Sum sum : sums) {
        if (hasRuns) {
          scatterRuns(sum.values, 0, requireNonNull(runs), sum.output);
        } else {
          scatterValues(sum.values, 0, rows.getGroups(), rows.rowCount(), sum.output);
        }
      }
      sums.clear();
      return;
    }
    int stripeBitCount =
        !hasRuns && rows.groupCount() * STRIPE_COUNT <= maxSlotCount ? STRIPE_BIT_COUNT : 0;
    int[] slots =
        hasRuns || stripeBitCount == 0
            ? null
            : stripes.assignSlots(rows.getGroups(), STRIPE_COUNT, rows.rowCount());
    int slotCount = rows.groupCount() << stripeBitCount;
    packedSums = packedSums.length < slotCount ? new long[2 * slotCount] : packedSums;
    sums.sort(PACKING_ORDER);
    while (!sums.isEmpty()) {
      long addend = chooseFields(Math.ceilDiv(rows.rowCount(), 1 << stripeBitCount));
      long[] values = packFields(rows.rowCount());
      Arrays.fill(packedSums, 0, slotCount, 0);
      if (hasRuns) {
        scatterRuns(values, addend, requireNonNull(runs), packedSums);
      } else {
        scatterValues(
            values, addend, slots == null ? rows.getGroups() : slots, rows.rowCount(), packedSums);
      }
      unpackFields(slotCount, stripeBitCount);
    }
  }

  /**
   * Moves to {@link #fields} the widest sum and as many others as fit beside it, with at most one
   * count. Returns the value that adds 1 to the field of that count, or 0.
   */
  private long chooseFields(int maxRowsPerSlot) {
    fields.clear();
    int usedWidth = 0;
    long addend = 0;
    for (Iterator<Sum> candidates = sums.iterator(); candidates.hasNext(); ) {
      Sum sum = candidates.next();
      long bound = LongMath.saturatedMultiply(sum.maxMagnitude, maxRowsPerSlot);
      int width = Long.SIZE + 1 - Long.numberOfLeadingZeros(bound);

      if (usedWidth + width <= Long.SIZE && (sum.values != null || addend == 0)) {
        addend = sum.values == null ? 1L << usedWidth : addend;
        fieldWidths[fields.size()] = width;
        usedWidth += width;
        fields.add(sum);
        candidates.remove();
      }
    }
    return addend;
  }

  /** Returns the sum of the shifted values of the fields, or null if there is only a count. */
  private long @Nullable [] packFields(int rowCount) {
    long[] packed = fields.getFirst().values;
    int shift = fieldWidths[0];
    for (int index = 1; packed != null && index < fields.size(); index++) {
      long[] values = fields.get(index).values;
      if (values != null) {
        addShifted(packed, values, shift, rowCount, reserveBuffer());
        packed = buffer;
      }
      shift += fieldWidths[index];
    }
    return packed;
  }

  private static void addShifted(long[] low, long[] high, int shift, int rowCount, long[] output) {
    for (int row = 0; row < rowCount; row++) {
      output[row] = low[row] + (high[row] << shift);
    }
  }

  /** Each field is in two's complement, so a negative one has borrowed from the next. */
  private void unpackFields(int slotCount, int stripeBitCount) {
    for (int index = 0; index < fields.size(); index++) {
      long[] output = fields.get(index).output;
      int width = fieldWidths[index];
      for (int slot = 0; slot < slotCount; slot++) {
        long field = packedSums[slot] << -width >> -width;
        output[slot >> stripeBitCount] += field;
        packedSums[slot] = (packedSums[slot] - field) >> width;
      }
    }
  }

  /** Like {@link #scatterValues}, with one addition per run. {@code values} may be the buffer. */
  private void scatterRuns(long @Nullable [] values, long addend, GroupRuns runs, long[] output) {
    int[] starts = runs.getRunStarts();
    int[] groups = runs.getRunGroups();
    int runCount = runs.getRunCount();
    if (values == null && runs.hasConsecutiveGroups()) {
      for (int run = 0, firstGroup = groups[0]; run < runCount; run++) {
        output[firstGroup + run] += starts[run + 1] - starts[run];
      }
    } else if (values == null) {
      for (int run = 0; run < runCount; run++) {
        output[groups[run]] += starts[run + 1] - starts[run];
      }
    } else {
      Kernels.getCurrent().computePrefixSums(values, addend, starts[runCount], reserveBuffer());
      addDifferences(buffer, starts, groups, runCount, output);
    }
  }

  private static void addDifferences(
      long[] prefixSums, int[] starts, int[] groups, int runCount, long[] output) {
    long previous = 0;
    for (int run = 0; run < runCount; run++) {
      long current = prefixSums[starts[run + 1] - 1];
      output[groups[run]] += current - previous;
      previous = current;
    }
  }

  private long[] reserveBuffer() {
    buffer = buffer.length == 0 ? new long[CHUNK_SIZE] : buffer;
    return buffer;
  }
}
