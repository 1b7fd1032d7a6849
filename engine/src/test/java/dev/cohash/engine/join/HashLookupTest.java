package dev.cohash.engine.join;

import static dev.cohash.engine.column.Chunks.CHUNK_SIZE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.common.memory.MemoryPool;
import dev.cohash.common.plan.JoinKey;
import dev.cohash.common.plan.JoinType;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.common.vector.LongVector;
import dev.cohash.common.vector.Vector;
import dev.cohash.engine.column.ColumnSource;
import dev.cohash.engine.column.ExecutionLimits;
import dev.cohash.engine.column.LongValues;
import dev.cohash.engine.column.Offsets;
import dev.cohash.engine.column.RowSelection;
import dev.cohash.engine.operator.BatchOperator;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class HashLookupTest {
  private static final Variable LEFT_KEY = new Variable(0, "left_key", DataType.BIGINT);
  private static final Variable RIGHT_KEY = new Variable(1, "right_key", DataType.BIGINT);
  private static final long MIN_KEY = -3000;
  private static final int KEY_STEP = 3;
  private static final int KEY_COUNT = 5000;

  /** The later chunks use a {@link DenseKeyIndex}. Probes lie on both sides of its bounds. */
  @ParameterizedTest
  @EnumSource(names = {"INNER", "LEFT"})
  void findsSameMatchesBeforeAndAfterDenseIndexIsBuilt(JoinType type) {
    HashLookup lookup = createLookup(type);
    Random random = new Random(1);
    RowSelection leftRows = new RowSelection();
    int[] rightRows = new int[CHUNK_SIZE];
    for (int chunkIndex = 0;
        chunkIndex < 3 * DenseKeyIndex.MIN_PROBE_COUNT / CHUNK_SIZE;
        chunkIndex++) {
      long[] keys = random.longs(CHUNK_SIZE, -5000, 15_000).toArray();
      int[] expectedRows =
          IntStream.range(0, CHUNK_SIZE).filter(row -> findRightRow(keys[row]) >= 0).toArray();

      lookup.selectMatches(createChunk(keys, chunkIndex % 2 == 0), CHUNK_SIZE, leftRows, rightRows);

      assertThat(Arrays.copyOf(leftRows.getPositions(), leftRows.getRowCount()))
          .isEqualTo(expectedRows);
      // An INNER join reads its only right column from the left input, and so needs no right rows.
      if (type == JoinType.LEFT) {
        assertThat(rightRows)
            .startsWith(Arrays.stream(expectedRows).map(row -> findRightRow(keys[row])).toArray());
      }
    }
  }

  private static int findRightRow(long key) {
    long row = (key - MIN_KEY) / KEY_STEP;
    return row >= 0 && row < KEY_COUNT && key == MIN_KEY + row * KEY_STEP ? (int) row : -1;
  }

  private static HashLookup createLookup(JoinType type) {
    PlanNode.Join join =
        new PlanNode.Join(
            type,
            new PlanNode.Input(0, List.of(LEFT_KEY)),
            new PlanNode.Input(1, List.of(RIGHT_KEY)),
            List.of(new JoinKey(LEFT_KEY, RIGHT_KEY, false)),
            Literal.TRUE);
    List<DataType> types = List.of(DataType.BIGINT);
    Batch rows =
        Batch.fromRows(
            types,
            LongStream.range(0, KEY_COUNT)
                .mapToObj(row -> List.of(MIN_KEY + row * KEY_STEP))
                .toList());
    ExecutionLimits limits =
        new ExecutionLimits(() -> false, new MemoryPool(1L << 30).openAccount());
    JoinTable table = new JoinTable(join, limits);
    table.buildTable(new BatchOperator(types, () -> BatchOperator.Rows.wrapBatch(rows), limits));
    table.enableNarrowColumns();
    return new HashLookup(join, table);
  }

  private static ColumnSource createChunk(long[] keys, boolean hasOffsets) {
    LongVector column = LongValues.tightenBounds(new LongVector(keys, null), keys.length);
    return new ColumnSource() {
      @Override
      public Vector getColumn(int columnIndex) {
        return column;
      }

      @Override
      public @Nullable Offsets findOffsets(int columnIndex) {
        return hasOffsets ? Offsets.narrowValues(column, keys.length, new int[keys.length]) : null;
      }
    };
  }
}
