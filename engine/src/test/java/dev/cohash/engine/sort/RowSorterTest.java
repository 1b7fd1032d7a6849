package dev.cohash.engine.sort;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.common.memory.MemoryPool;
import dev.cohash.common.vector.LongVector;
import dev.cohash.engine.column.ExecutionLimits;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RowSorterTest {
  private final RowSorter sorter =
      new RowSorter(new ExecutionLimits(() -> false, new MemoryPool(1 << 30).openAccount()));

  @Test
  void matchesAStableComparisonSort() {
    SplittableRandom random = new SplittableRandom(1);
    for (int trial = 0; trial < 400; trial++) {
      int rowCount = random.nextInt(1 << random.nextInt(15));
      List<SortColumn> columns = new ArrayList<>();
      Comparator<Integer> expectedOrder = (_, _) -> 0;
      for (int keyCount = random.nextInt(5); keyCount > 0; keyCount--) {
        LongVector keys = createKeys(rowCount, random);
        SortColumn column = new SortColumn(keys, random.nextBoolean(), random.nextBoolean());
        Comparator<Long> values =
            column.descending() ? Comparator.reverseOrder() : Comparator.naturalOrder();
        columns.add(column);
        expectedOrder =
            expectedOrder.thenComparing(
                row -> keys.isNull(row) ? null : keys.values()[row],
                column.nullsFirst() ? Comparator.nullsFirst(values) : Comparator.nullsLast(values));
      }
      assertThat(Arrays.copyOf(sorter.sortRows(columns, rowCount), rowCount))
          .as("trial %d", trial)
          .isEqualTo(
              IntStream.range(0, rowCount)
                  .boxed()
                  .sorted(expectedOrder)
                  .mapToInt(Integer::intValue)
                  .toArray());
      int groupCount = 1 + random.nextInt(1 + rowCount);
      int[] groups = random.ints(rowCount, 0, groupCount).toArray();
      assertThat(
              Arrays.copyOf(
                  sorter.sortGroups(groups, new int[groupCount + 1], columns, rowCount), rowCount))
          .as("groups of trial %d", trial)
          .isEqualTo(
              IntStream.range(0, rowCount)
                  .boxed()
                  .sorted(
                      Comparator.<Integer>comparingInt(row -> groups[row])
                          .thenComparing(expectedOrder))
                  .mapToInt(Integer::intValue)
                  .toArray());
    }
  }

  /** Few distinct values over a range of any width, so that ties outlast one packed long. */
  private static LongVector createKeys(int rowCount, SplittableRandom random) {
    int shift = random.nextBoolean() ? 0 : random.nextInt(Long.SIZE);
    long[] domain =
        random.longs(1 + random.nextInt(1 << random.nextInt(12))).map(v -> v >> shift).toArray();
    long[] values = new long[rowCount];
    boolean[] nulls = new boolean[rowCount];
    for (int row = 0; row < rowCount; row++) {
      values[row] = domain[random.nextInt(domain.length)] ^ random.nextInt(2);
      nulls[row] = random.nextInt(5) == 0;
    }
    return new LongVector(values, random.nextBoolean() ? nulls : null);
  }
}
