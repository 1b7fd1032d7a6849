package dev.cohash.engine.aggregate;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.common.memory.MemoryPool;
import dev.cohash.common.plan.AggregateCall;
import dev.cohash.common.plan.AggregateFunction;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.engine.RandomChunks;
import dev.cohash.engine.column.ExecutionLimits;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Compares {@link PercentileAccumulator} with {@link CollectingAccumulator}. */
class PercentileAccumulatorTest {
  private static final List<DataType> TYPES =
      List.of(DataType.BIGINT, DataType.DOUBLE, DataType.createNumeric(18, 2));
  private static final double[] FRACTIONS = {0, -0.0, 1, -1, 0.5, 0.37, -0.999};

  @Test
  void matchesASortOfAllRows() {
    for (int seed = 0; seed < 60; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      DataType type = TYPES.get(seed % TYPES.size());
      double fraction = FRACTIONS[random.nextInt(FRACTIONS.length)];
      boolean interpolates = random.nextBoolean();
      Variable output = new Variable(1, "percentile", interpolates ? DataType.DOUBLE : type);
      AggregateCall call =
          AggregateCall.createCall(
              output,
              interpolates ? AggregateFunction.PERCENTILE_CONT : AggregateFunction.PERCENTILE_DISC,
              new Variable(0, "value", type),
              Expressions.createDouble(fraction));
      List<DataType> types = List.of(type, DataType.DOUBLE);
      ExecutionLimits limits =
          new ExecutionLimits(() -> false, new MemoryPool(1 << 30).openAccount());
      List<Accumulator> accumulators =
          List.of(
              new PercentileAccumulator(call, type, limits),
              new CollectingAccumulator(call, types, limits));
      RandomChunks input = new RandomChunks(types, random);
      for (int round = 0; round < 2; round++) {
        int groupCount = 1 << random.nextInt(random.nextBoolean() ? 2 : 12);
        input.setRows(createRows(type, fraction, random));
        var _ =
            input.streamChunks(
                (chunk, count) -> {
                  int[] groups = random.ints(count, 0, groupCount).toArray();
                  accumulators.forEach(
                      state ->
                          state.addRows(new GroupedRows(groups, count, groupCount, false), chunk));
                });
        List<List<List<@Nullable Object>>> results = new ArrayList<>();
        for (Accumulator state : accumulators) {
          results.add(
              new Batch(
                      List.of(output.type()), List.of(state.computeResults(groupCount)), groupCount)
                  .toRows());
          state.clearGroups(groupCount);
        }
        assertThat(results.getFirst()).as("seed %d", seed).isEqualTo(results.getLast());
      }
    }
  }

  private static List<List<@Nullable Object>> createRows(
      DataType type, double fraction, SplittableRandom random) {
    int shift = random.nextBoolean() ? 0 : random.nextInt(Long.SIZE);
    boolean hasHeavyTail = random.nextBoolean();
    int nullPercent = List.of(0, 0, 20, 99).get(random.nextInt(4));
    List<List<@Nullable Object>> rows = new ArrayList<>();
    for (int count = random.nextInt(random.nextBoolean() ? 100 : 30_000); count > 0; count--) {
      long bits = random.nextLong() >> (hasHeavyTail ? random.nextInt(shift, Long.SIZE) : shift);
      Object value =
          switch (type.kind()) {
            case DOUBLE -> bits % 97 == 1 ? Double.NaN : bits / 8.0;
            case NUMERIC -> BigDecimal.valueOf(bits / 10, 2);
            default -> bits;
          };
      rows.add(Arrays.asList(random.nextInt(100) < nullPercent ? null : value, fraction));
    }
    return rows;
  }
}
