package dev.cohash.engine.expression.temporal;

import dev.cohash.common.plan.Call;
import dev.cohash.common.vector.LongVector;
import dev.cohash.common.vector.Vector;
import dev.cohash.engine.expression.graph.NodeFactory;
import dev.cohash.engine.expression.graph.UnaryLongNode;
import dev.cohash.engine.expression.number.AffineNode;
import java.time.Instant;
import java.time.ZoneId;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import java.util.Arrays;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** A cast from timestamptz to timestamp, through a table of the zone's offsets. */
public final class LocalTimeNode extends UnaryLongNode {
  private static final long MICROS_PER_SECOND = 1_000_000;
  private static final long MAX_OFFSET_MICROS = 18 * 3600 * MICROS_PER_SECOND;
  private static final long TABLE_START = Instant.parse("0001-01-01T00:00:00Z").getEpochSecond();
  private static final long TABLE_END = Instant.parse("2100-01-01T00:00:00Z").getEpochSecond();

  /** Up to this count, one vectorized pass per transition is faster than a search per row. */
  private static final int MAX_TRANSITION_PASSES = 32;

  /** The offset {@code offsets[i]} applies from {@code starts[i]}; both are in microseconds. */
  private final long[] starts;

  private final long[] offsets;

  public LocalTimeNode(NodeFactory factory, Call call, ZoneId zone) {
    super(factory, call);
    ZoneRules rules = zone.getRules();
    LongStream.Builder startMicros = LongStream.builder().add(Long.MIN_VALUE);
    Instant first = Instant.ofEpochSecond(TABLE_START);
    LongStream.Builder offsetSeconds =
        LongStream.builder().add(rules.getOffset(first).getTotalSeconds());
    for (ZoneOffsetTransition transition = rules.nextTransition(first);
        transition != null && transition.toEpochSecond() <= TABLE_END;
        transition = rules.nextTransition(transition.getInstant())) {
      startMicros.add(transition.toEpochSecond() * MICROS_PER_SECOND);
      offsetSeconds.add(transition.getOffsetAfter().getTotalSeconds());
    }
    starts = startMicros.build().toArray();
    offsets = offsetSeconds.build().map(seconds -> seconds * MICROS_PER_SECOND).toArray();
  }

  @Override
  protected @Nullable Vector mapValues(LongVector input, int rowCount) {
    if (input.min() < TABLE_START * MICROS_PER_SECOND
        || input.max() > TABLE_END * MICROS_PER_SECOND) {
      return null;
    }
    int first = findPeriod(input.min());
    int last = findPeriod(input.max());
    if (first == last && offsets[first] == 0) {
      return input;
    }
    long[] values = input.values();
    long[] result = buffers.getLongs(rowCount);
    if (last - first <= MAX_TRANSITION_PASSES) {
      AffineNode.multiplyAndAdd(values, 1, offsets[first], result, rowCount);
      for (int period = first + 1; period <= last; period++) {
        addFrom(values, starts[period], offsets[period] - offsets[period - 1], result, rowCount);
      }
    } else {
      for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
        result[rowIndex] = values[rowIndex] + offsets[findPeriod(values[rowIndex])];
      }
    }
    long minOffset = first == last ? offsets[first] : -MAX_OFFSET_MICROS;
    long maxOffset = first == last ? offsets[first] : MAX_OFFSET_MICROS;
    return new LongVector(result, input.nulls(), input.min() + minOffset, input.max() + maxOffset);
  }

  private int findPeriod(long micros) {
    int index = Arrays.binarySearch(starts, micros);
    return index >= 0 ? index : -index - 2;
  }

  private static void addFrom(long[] values, long start, long change, long[] result, int rowCount) {
    for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
      result[rowIndex] += change & ~((values[rowIndex] - start) >> 63);
    }
  }
}
