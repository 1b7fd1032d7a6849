package dev.cohash.engine.expression.predicate;

import dev.cohash.common.memory.ArrayAllocator;
import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.LongVector;
import dev.cohash.common.vector.TextInterner;
import dev.cohash.common.vector.TextVector;
import dev.cohash.common.vector.Vector;
import dev.cohash.engine.column.Offsets;
import dev.cohash.engine.expression.graph.Buffers;
import dev.cohash.engine.expression.graph.CallNode;
import dev.cohash.engine.expression.graph.FormulaGraph;
import dev.cohash.engine.expression.graph.NodeFactory;
import dev.cohash.engine.expression.rewrite.LongRange;
import dev.cohash.engine.expression.scalar.ValueOrder;
import dev.cohash.engine.fused.Formula;
import dev.cohash.engine.fused.Operation;
import dev.cohash.engine.fused.RowOperations;
import dev.cohash.engine.fused.Term;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** IN with a list of literals. */
public final class InListNode extends CallNode {
  /** Up to this count, one vectorized pass per candidate is faster than a table. */
  private static final int MAX_PASS_COUNT = 4;

  private static final int MIN_FILTER_SIZE = 1 << 12;
  private static final int MAX_FILTER_SIZE = 1 << 20;
  private static final int FILTER_SLOTS_PER_CANDIDATE = 64;

  private final DataType operandType;
  private final Object[] sortedValues;
  private final TextInterner texts = new TextInterner(ArrayAllocator.UNACCOUNTED);
  private final long[] sortedLongs;
  private final boolean hasNullCandidate;

  /** Is 1 at the low bits of each candidate. */
  private final byte[] filter;

  public InListNode(NodeFactory factory, Call call) {
    super(factory, call);
    operandType = call.arguments().getFirst().type();
    Object[] values = new Object[call.arguments().size() - 1];
    int valueCount = 0;
    LongStream.Builder longs = LongStream.builder();
    for (Expression candidate : call.arguments().subList(1, call.arguments().size())) {
      Object value = ((Literal) candidate).value();
      if (value != null) {
        values[valueCount++] = value;
        addEncoding(value, longs);
      }
    }
    hasNullCandidate = valueCount < values.length;
    sortedValues = Arrays.copyOf(values, valueCount);
    Arrays.sort(sortedValues, ValueOrder::compareValues);

    sortedLongs = longs.build().sorted().toArray();
    int filterSize =
        Math.clamp(
            (long) sortedLongs.length * FILTER_SLOTS_PER_CANDIDATE,
            MIN_FILTER_SIZE,
            MAX_FILTER_SIZE);
    filter = new byte[sortedLongs.length > MAX_PASS_COUNT ? Buffers.getCapacity(filterSize) : 1];
    for (long candidate : sortedLongs) {
      filter[(int) candidate & (filter.length - 1)] = 1;
    }
  }

  @Override
  protected Vector runKernel(int rowCount) {
    Vector input = evaluateArgument(0);
    long[] result = buffers.getLongs(rowCount);
    if (input instanceof TextVector text) {
      for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
        result[rowIndex] =
            !text.isNull(rowIndex)
                    && texts.resolveId(text.dictionary(), text.codes()[rowIndex], false) >= 0
                ? 1
                : 0;
      }
    } else if (!(input instanceof LongVector longs)) {
      for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
        Object value = input.getValue(operandType, rowIndex);
        result[rowIndex] =
            Arrays.binarySearch(sortedValues, value, ValueOrder::compareValues) >= 0 ? 1 : 0;
      }
    } else if (sortedLongs.length <= MAX_PASS_COUNT) {
      Arrays.fill(result, 0, rowCount, 0);
      for (long candidate : sortedLongs) {
        markMatches(longs.values(), candidate, result, rowCount);
      }
    } else {
      probeFilter(longs, result, rowCount);
    }
    return new LongVector(result, getNulls(input, result, rowCount), 0, 1);
  }

  @Override
  protected @Nullable Offsets computeOffsets(int rowCount) {
    Offsets input =
        hasNullCandidate || sortedLongs.length <= MAX_PASS_COUNT ? null : findArgumentOffsets(0);
    if (input == null || !isFilterExact(input.min(), input.max())) {
      return null;
    }
    int[] values = input.values();
    int[] result = buffers.getInts(rowCount);
    byte[] slots = filter;
    int mask = slots.length - 1;
    int base = (int) input.min();
    for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
      result[rowIndex] = slots[(values[rowIndex] + base) & mask];
    }
    return new Offsets(result, 0, 1);
  }

  @Override
  public @Nullable Formula deriveFormula(FormulaGraph graph) {
    Formula input =
        hasNullCandidate || sortedLongs.length > MAX_PASS_COUNT
            ? null
            : findArgumentFormula(graph, 0);
    if (input == null) {
      return null;
    }
    Term isAbsent = Term.ONE;
    for (long candidate : sortedLongs) {
      Term differs =
          Term.applyOperation(Operation.IS_DIFFERENT, input.value(), Term.loadParameter(candidate));
      isAbsent = Term.applyOperation(Operation.AND, isAbsent, differs);
    }
    return Formula.createBoolean(isAbsent, true, input.nullFlag());
  }

  private void addEncoding(Object value, LongStream.Builder longs) {
    if (value instanceof String text) {
      byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
      var _ = texts.resolveId(bytes, 0, bytes.length, true);
    } else if (operandType.hasLongEncoding()) {
      BigDecimal units = LongRange.toEncodedUnits(operandType, value);
      long encoded = units.setScale(0, RoundingMode.DOWN).longValue();
      if (units.compareTo(BigDecimal.valueOf(encoded)) == 0) {
        longs.add(encoded);
      }
    }
  }

  private static void markMatches(long[] values, long candidate, long[] result, int rowCount) {
    for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
      result[rowIndex] |= RowOperations.isDifferent(values[rowIndex], candidate) ^ 1;
    }
  }

  /**
   * Returns whether {@code [min, max]} and all candidates lie in one range of the filter's size.
   */
  private boolean isFilterExact(long min, long max) {
    long span = Math.max(max, sortedLongs[sortedLongs.length - 1]) - Math.min(min, sortedLongs[0]);
    return Long.compareUnsigned(span, filter.length) < 0;
  }

  private void probeFilter(LongVector input, long[] result, int rowCount) {
    long[] values = input.values();
    byte[] slots = filter;
    int mask = slots.length - 1;
    if (isFilterExact(input.min(), input.max())) {
      for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
        result[rowIndex] = slots[(int) values[rowIndex] & mask];
      }
      return;
    }
    for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
      long value = values[rowIndex];
      result[rowIndex] =
          slots[(int) value & mask] != 0 && Arrays.binarySearch(sortedLongs, value) >= 0 ? 1 : 0;
    }
  }

  private boolean @Nullable [] getNulls(Vector input, long[] result, int rowCount) {
    if (!hasNullCandidate) {
      return input.nulls();
    }
    boolean[] nulls = buffers.getFlags(rowCount);
    for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
      nulls[rowIndex] = result[rowIndex] == 0 || input.isNull(rowIndex);
    }
    return nulls;
  }
}
