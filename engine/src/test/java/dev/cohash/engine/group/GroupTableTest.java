package dev.cohash.engine.group;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.common.memory.ArrayAllocator;
import dev.cohash.common.memory.MemoryPool;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.common.vector.LongVector;
import dev.cohash.common.vector.TextDictionary;
import dev.cohash.common.vector.TextInterner;
import dev.cohash.common.vector.TextVector;
import dev.cohash.common.vector.Vector;
import dev.cohash.engine.column.Chunks;
import dev.cohash.engine.column.Codes;
import dev.cohash.engine.column.ColumnAppender;
import dev.cohash.engine.column.ColumnSource;
import dev.cohash.engine.column.ExecutionLimits;
import dev.cohash.engine.column.LongValues;
import dev.cohash.engine.column.Offsets;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class GroupTableTest {
  private final ExecutionLimits limits =
      new ExecutionLimits(() -> false, new MemoryPool(1L << 40).openAccount());

  /** Key ranges widen from chunk to chunk, through every layout and both kinds of index. */
  @Test
  void matchesMapWhileRangesGrow() {
    for (int seed = 0; seed < 200; seed++) {
      Random random = new Random(seed);
      List<DataType> types = Collections.nCopies(1 + random.nextInt(3), DataType.BIGINT);
      long origin = new long[] {0, -5, Long.MIN_VALUE, Long.MAX_VALUE - 40, 1L << 40}[seed % 5];
      GroupTable table = GroupTable.createLookupTable(types, true, limits);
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

  /** Columns start as a few clusters, which multiply and widen until paging no longer pays. */
  @Test
  void matchesMapWhileSparseColumnsFill() {
    for (int seed = 0; seed < 200; seed++) {
      Random random = new Random(seed);
      List<DataType> types = Collections.nCopies(2 + random.nextInt(2), DataType.BIGINT);
      int shift = List.of(0, 20, 35, 45).get(seed % 4);
      long[] origins = random.longs(2000).map(origin -> origin >> shift).toArray();
      origins[1] = Long.MIN_VALUE >> shift;
      origins[2] = Long.MAX_VALUE >> shift;
      GroupTable table = GroupTable.createTable(types, limits);
      GroupTable set = GroupTable.createSet(types, limits);
      Map<List<@Nullable Object>, Integer> expected = new LinkedHashMap<>();
      for (int clusterCount = 1; clusterCount <= origins.length; clusterCount *= 2) {
        Batch chunk = createClusters(random, types, Arrays.copyOf(origins, clusterCount));
        set.insertKeys(offerOffsets(chunk), chunk.rowCount());
        int[] groups = table.insertKeys(offerOffsets(chunk), chunk.rowCount()).getRowGroups();
        chunk.toRows().forEach(key -> expected.putIfAbsent(key, expected.size()));
        assertGroups(groups, seed, chunk, expected);
        assertThat(table.getKeys().toRows()).isEqualTo(List.copyOf(expected.keySet()));
        assertThat(set.getKeys().toRows()).isEqualTo(List.copyOf(expected.keySet()));
        if (random.nextInt(5) == 0) {
          table.clearGroups();
          set.clearGroups();
          expected.clear();
        }
      }
    }
  }

  /** A hash index is sized for the previous input, which may be much larger or smaller. */
  @Test
  void matchesMapOverInputsOfDifferentSizes() {
    Random random = new Random(1);
    List<DataType> types = List.of(DataType.BIGINT);
    for (long stride : new long[] {1, 1_000_003}) {
      GroupTable table = GroupTable.createTable(types, limits);
      GroupTable set = GroupTable.createSet(types, limits);
      for (int keyCount : new int[] {5000, 10, 5000, 20_000, 300, 1, 5000}) {
        Map<List<@Nullable Object>, Integer> expected = new LinkedHashMap<>();
        for (int chunkIndex = 0; chunkIndex < 30; chunkIndex++) {
          long[] values = random.longs(1000, 0, keyCount).map(key -> key * stride).toArray();
          Batch chunk = new Batch(types, List.of(new LongVector(values, null)), values.length);
          set.insertKeys(chunk.columns()::get, values.length);
          int[] groups = table.insertKeys(chunk.columns()::get, values.length).getRowGroups();
          chunk.toRows().forEach(key -> expected.putIfAbsent(key, expected.size()));
          assertGroups(groups, 1, chunk, expected);
        }
        assertThat(set.getKeys().toRows()).isEqualTo(List.copyOf(expected.keySet()));
        table.clearGroups();
        set.clearGroups();
      }
    }
  }

  /**
   * Chunks come with either of two dictionaries, or with none, so stored codes must be replaced.
   */
  @Test
  void matchesMapWhileDictionariesChange() {
    List<DataType> types = List.of(DataType.TEXT, DataType.BIGINT);
    Random random = new Random(1);
    long[] numbers = random.longs(5000).toArray();
    List<long[]> numberDictionaries = List.of(numbers, LongStream.of(numbers).sorted().toArray());
    List<TextDictionary> textDictionaries =
        numberDictionaries.stream().map(GroupTableTest::createCanonicalDictionary).toList();
    GroupTable table = GroupTable.createTable(types, limits);
    ColumnAppender appender = new ColumnAppender(DataType.TEXT, true, limits);
    Map<List<@Nullable Object>, Integer> expected = new LinkedHashMap<>();
    List<List<@Nullable Object>> expectedTexts = new ArrayList<>();
    for (int chunkIndex = 0; chunkIndex < 600; chunkIndex++) {
      int rowCount = 1 + random.nextInt(300);
      int stride = chunkIndex % 100 < 50 ? 1 : 4999 / 3;
      int[] codes =
          random.ints(rowCount, 0, stride == 1 ? 5000 : 4).map(code -> code * stride).toArray();
      boolean[] nulls = new boolean[rowCount];
      nulls[0] = true;
      TextVector text =
          new TextVector(
              codes,
              random.nextBoolean() ? nulls : null,
              textDictionaries.get(random.nextInt(8) / 7));
      long[] dictionary = numberDictionaries.get(random.nextInt(8) / 7);
      boolean hasCodes = random.nextInt(8) > 0;
      LongVector values =
          new LongVector(Arrays.stream(codes).mapToLong(code -> dictionary[code]).toArray(), null);
      Batch chunk = new Batch(types, List.of(text, values), rowCount);
      ColumnSource keys =
          new ColumnSource() {
            @Override
            public Vector getColumn(int index) {
              return chunk.columns().get(index);
            }

            @Override
            public @Nullable Codes findCodes(int index) {
              return hasCodes ? new Codes(codes, dictionary) : null;
            }
          };
      int[] groups = table.insertKeys(keys, rowCount).getRowGroups();
      appender.appendRows(text, rowCount);
      chunk.toRows().forEach(key -> expected.putIfAbsent(key, expected.size()));
      expectedTexts.addAll(chunk.selectColumns(List.of(0)).toRows());
      assertGroups(groups, chunkIndex, chunk, expected);
      if (random.nextInt(5) == 0) {
        assertThat(table.getKeys().toRows()).isEqualTo(List.copyOf(expected.keySet()));
        assertThat(
                new Batch(
                        types.subList(0, 1), List.of(appender.getVector()), appender.getRowCount())
                    .toRows())
            .isEqualTo(expectedTexts);
        table.clearGroups();
        appender.clearRows();
        expected.clear();
        expectedTexts.clear();
      }
    }
  }

  @Test
  void packsMonthTimestampsIntoFewBits() {
    long[] months = LongStream.range(0, 1200).map(row -> row % 12 * 2_592_000_000_000L).toArray();
    long[] products = LongStream.range(0, 1200).toArray();
    GroupTable table = GroupTable.createTable(List.of(DataType.BIGINT, DataType.BIGINT), limits);

    table.insertKeys(index -> new LongVector(index == 0 ? months : products, null), 1200);

    assertThat(List.of(table.getKeyBitCount(0), table.getKeyBitCount(1))).containsExactly(4, 11);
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

  private static TextDictionary createCanonicalDictionary(long[] numbers) {
    TextInterner interner = new TextInterner(ArrayAllocator.UNACCOUNTED);
    for (long number : numbers) {
      byte[] bytes = Long.toString(number).getBytes(StandardCharsets.UTF_8);
      var _ = interner.resolveId(bytes, 0, bytes.length, true);
    }
    return interner.copyDictionary();
  }

  private static void assertGroups(
      int[] groups, int seed, Batch chunk, Map<List<@Nullable Object>, Integer> expected) {
    assertThat(Arrays.copyOf(groups, chunk.rowCount()))
        .as("seed %d", seed)
        .isEqualTo(
            chunk.toRows().stream().mapToInt(key -> expected.getOrDefault(key, -1)).toArray());
  }

  /** The first column has one value per cluster, and the others a range. */
  private static Batch createClusters(Random random, List<DataType> types, long[] origins) {
    boolean hasNulls = random.nextInt(4) == 0;
    List<List<@Nullable Object>> rows = new ArrayList<>();
    for (int rowCount = 1 + random.nextInt(1500); rowCount > 0; rowCount--) {
      List<@Nullable Object> row = new ArrayList<>();
      while (row.size() < types.size()) {
        long value = origins[random.nextInt(origins.length)] + random.nextInt(1 + 700 * row.size());
        row.add(hasNulls && random.nextInt(5) == 0 ? null : value);
      }
      rows.add(row);
    }
    return Batch.fromRows(types, rows);
  }

  /** Returns the columns, also in 32 bits where they fit, as a scan does. */
  private static ColumnSource offerOffsets(Batch chunk) {
    return new ColumnSource() {
      @Override
      public LongVector getColumn(int index) {
        return LongValues.tightenBounds((LongVector) chunk.columns().get(index), chunk.rowCount());
      }

      @Override
      public @Nullable Offsets findOffsets(int index) {
        LongVector column = getColumn(index);
        int[] offsets =
            Arrays.stream(column.values())
                .mapToInt(value -> (int) (value - column.min()))
                .toArray();
        return column.nulls() == null && (column.max() - column.min()) >>> 31 == 0
            ? new Offsets(offsets, column.min(), column.max())
            : null;
      }
    };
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
