package dev.cohash.engine.group;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.common.memory.MemoryPool;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.engine.column.Chunks;
import dev.cohash.engine.column.ExecutionLimits;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class GroupTableTest {
  private final ExecutionLimits limits =
      new ExecutionLimits(() -> false, new MemoryPool(1L << 40).openReservation());

  /** Key ranges widen from chunk to chunk, through every layout and both kinds of index. */
  @Test
  void matchesMapWhileRangesGrow() {
    for (int seed = 0; seed < 200; seed++) {
      Random random = new Random(seed);
      List<DataType> types = Collections.nCopies(1 + random.nextInt(3), DataType.BIGINT);
      long origin = new long[] {0, -5, Long.MIN_VALUE, Long.MAX_VALUE - 40, 1L << 40}[seed % 5];
      GroupTable table = GroupTable.createTable(types, limits);
      GroupTable.KeyFinder finder = table.createFinder();
      Map<List<@Nullable Object>, Integer> expected = new LinkedHashMap<>();
      for (int bitCount = 0; bitCount <= Long.SIZE; bitCount += random.nextInt(7)) {
        Batch chunk = createChunk(random, types, origin, bitCount);
        int[] rows = new int[Chunks.CHUNK_SIZE];
        int[] matches = new int[Chunks.CHUNK_SIZE];
        int matchCount = finder.selectKeys(chunk.columns()::get, chunk.rowCount(), rows, matches);
        int[] groups = new int[Chunks.CHUNK_SIZE];
        Chunks.scatterMatches(rows, matches, matchCount, chunk.rowCount(), groups);
        assertGroups(groups, seed, chunk, expected);
        groups = table.insertKeys(chunk.columns()::get, chunk.rowCount()).getRowGroups();
        chunk.toRows().forEach(key -> expected.putIfAbsent(key, expected.size()));
        assertGroups(groups, seed, chunk, expected);
        if (random.nextInt(8) == 0) {
          assertThat(table.getKeys().toRows()).isEqualTo(List.copyOf(expected.keySet()));
          table.clearGroups();
          expected.clear();
        }
      }
    }
  }

  @Test
  void groupsZerosAndNansAsPostgresDoes() {
    double otherNan = Double.longBitsToDouble(-1);
    Batch chunk =
        Batch.fromRows(
            List.of(DataType.DOUBLE),
            List.of(List.of(0.0), List.of(Double.NaN), List.of(-0.0), List.of(otherNan)));
    int[] groups =
        GroupTable.createTable(chunk.types(), limits)
            .insertKeys(chunk.columns()::get, 4)
            .getRowGroups();
    assertThat(groups).startsWith(0, 1, 0, 1);
  }

  private static void assertGroups(
      int[] groups, int seed, Batch chunk, Map<List<@Nullable Object>, Integer> expected) {
    assertThat(Arrays.copyOf(groups, chunk.rowCount()))
        .as("seed %d", seed)
        .isEqualTo(
            chunk.toRows().stream().mapToInt(key -> expected.getOrDefault(key, -1)).toArray());
  }

  private static Batch createChunk(Random random, List<DataType> types, long origin, int bitCount) {
    boolean hasNulls = random.nextInt(6) == 0;
    int runLength = random.nextBoolean() ? 1 : 4;
    List<List<@Nullable Object>> rows = new ArrayList<>();
    for (int rowCount = 1 + random.nextInt(1000 / runLength); rowCount > 0; rowCount--) {
      List<@Nullable Object> row = new ArrayList<>();
      while (row.size() < types.size()) {
        long offset = bitCount == 0 ? 0 : random.nextLong() >>> -(1 + random.nextInt(bitCount));
        row.add(hasNulls && random.nextInt(5) == 0 ? null : origin + offset);
      }
      rows.addAll(Collections.nCopies(runLength, row));
    }
    return Batch.fromRows(types, rows);
  }
}
