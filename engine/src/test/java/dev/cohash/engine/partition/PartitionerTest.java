package dev.cohash.engine.partition;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.common.memory.MemoryPool;
import dev.cohash.common.plan.SortKey;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.type.DataType;
import dev.cohash.common.type.Interval;
import dev.cohash.common.type.LongEncoding;
import dev.cohash.common.type.TypeKind;
import dev.cohash.common.vector.Batch;
import dev.cohash.common.vector.LongVector;
import dev.cohash.common.vector.TextVector;
import dev.cohash.engine.column.ExecutionLimits;
import dev.cohash.engine.expression.scalar.ValueOrder;
import dev.cohash.engine.group.GroupTable;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class PartitionerTest {
  private static final int ROW_COUNT = 300;

  private final Random random = new Random(1);

  static Stream<DataType> listTypes() {
    return Stream.of(
            DataType.BOOLEAN,
            DataType.SMALLINT,
            DataType.INTEGER,
            DataType.BIGINT,
            DataType.NUMERIC,
            DataType.createNumeric(30, 2),
            DataType.REAL,
            DataType.DOUBLE,
            DataType.TEXT,
            DataType.createVarchar(20),
            DataType.createChar(20),
            DataType.DATE,
            DataType.TIMESTAMP,
            DataType.TIMESTAMPTZ,
            DataType.INTERVAL,
            DataType.UUID,
            DataType.TIME)
        .flatMap(type -> Stream.of(type, DataType.createArray(type)));
  }

  /** With correlated hashes, the keys would occupy 1/64 of the buckets, and take minutes. */
  @Test
  @Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void keysOfOneRangeDoNotCollideInAHashTable() {
    List<DataType> types = List.of(DataType.BIGINT);
    GroupTable table =
        GroupTable.createLookupTable(
            types, true, new ExecutionLimits(() -> false, new MemoryPool(1L << 30).openAccount()));
    for (long first = 0; first < 64_000_000; first += 65_536) {
      long[] keys = LongStream.range(first, first + 65_536).map(index -> index * 1001).toArray();
      int[] ranges =
          new HashPartitioner(64, 0)
              .findRanges(new Batch(types, List.of(new LongVector(keys, null)), keys.length));
      long[] rangeKeys =
          IntStream.range(0, keys.length)
              .filter(row -> ranges[row] == 0)
              .mapToLong(row -> keys[row])
              .toArray();
      int groupCount = table.getGroupCount();
      table.insertKeys(_ -> new LongVector(rangeKeys, null), rangeKeys.length);
      assertThat(table.getGroupCount()).isEqualTo(groupCount + rangeKeys.length);
    }
  }

  @Test
  void testedTypesCoverAllKinds() {
    assertThat(listTypes().map(DataType::kind)).contains(TypeKind.values());
  }

  @ParameterizedTest
  @MethodSource("listTypes")
  void onlyEqualKeysShareAHashRange(DataType type) {
    Batch keys = createKeys(type);
    List<SortKey> sortKeys = createSortKeys(keys, false, false);
    List<List<Object>> rows = keys.toRows();
    int[] ranges = findRangesInAllEncodings(new HashPartitioner(Integer.MAX_VALUE, 7), keys);
    for (int left = 0; left < ROW_COUNT; left++) {
      for (int right = 0; right < left; right++) {
        assertThat(ranges[left] == ranges[right])
            .as("%s and %s", rows.get(left), rows.get(right))
            .isEqualTo(compareRows(sortKeys, rows.get(left), rows.get(right)) == 0);
      }
    }
  }

  @ParameterizedTest
  @MethodSource("listTypes")
  void rangeIndexCountsPrecedingBoundaries(DataType type) {
    Batch keys = createKeys(type);
    for (int flags = 0; flags < 4; flags++) {
      List<SortKey> sortKeys = createSortKeys(keys, flags / 2 == 1, flags % 2 == 1);
      for (int rangeCount : new int[] {1, 2, 8, 9, 50}) {
        Batch boundaries =
            RangePartitioner.selectBoundaries(sortKeys, createKeys(type), rangeCount);
        Partitioner partitioner = new RangePartitioner(sortKeys, boundaries);
        assertThat(partitioner.getRangeCount()).isEqualTo(rangeCount);
        int[] expected = new int[ROW_COUNT];
        for (List<Object> boundary : boundaries.toRows()) {
          for (int row = 0; row < ROW_COUNT; row++) {
            expected[row] += compareRows(sortKeys, boundary, keys.getRow(row)) < 0 ? 1 : 0;
          }
        }
        assertThat(findRangesInAllEncodings(partitioner, keys)).isEqualTo(expected);
      }
    }
  }

  @Test
  void emptySampleGivesOneRange() {
    Batch keys = createKeys(DataType.TEXT);
    List<SortKey> sortKeys = createSortKeys(keys, false, false);
    Batch boundaries = RangePartitioner.selectBoundaries(sortKeys, keys.selectRows(new int[0]), 9);
    assertThat(new RangePartitioner(sortKeys, boundaries).findRanges(keys)).containsOnly(0);
  }

  @Test
  void sharedDictionaryEntriesHashLikeCopies() {
    Batch entries = createKeys(DataType.UUID).selectColumns(List.of(0));
    int[] codes = random.ints(1000, 0, ROW_COUNT).toArray();
    TextVector text =
        new TextVector(codes, null, ((TextVector) entries.columns().getFirst()).dictionary());
    Batch keys = new Batch(entries.types(), List.of(text), codes.length);
    assertThat(findRangesInAllEncodings(new HashPartitioner(2, 0), keys)).containsOnly(0, 1);
  }

  @Test
  void regularKeysSpreadEvenlyAndAnotherSeedSubdividesARange() {
    for (Batch keys :
        List.of(
            createColumn(DataType.BIGINT, index -> (long) index),
            createColumn(DataType.BIGINT, index -> (long) index << 47),
            createColumn(DataType.BIGINT, index -> index * Interval.MICROS_PER_DAY),
            createColumn(DataType.DOUBLE, index -> (double) index),
            createColumn(DataType.TEXT, index -> "product-" + index))) {
      int[] ranges = new HashPartitioner(10, 0).findRanges(keys);
      assertBalanced(ranges, 10);
      Batch firstRange =
          keys.selectRows(
              IntStream.range(0, ranges.length).filter(row -> ranges[row] == 0).toArray());
      assertBalanced(new HashPartitioner(10, 1).findRanges(firstRange), 10);
      List<SortKey> sortKeys = createSortKeys(keys, false, false);
      Batch boundaries = RangePartitioner.selectBoundaries(sortKeys, firstRange, 10);
      assertBalanced(new RangePartitioner(sortKeys, boundaries).findRanges(keys), 10);
    }
  }

  private static void assertBalanced(int[] ranges, int rangeCount) {
    int[] rowCounts = new int[rangeCount];
    Arrays.stream(ranges).forEach(range -> rowCounts[range]++);
    for (int rowCount : rowCounts) {
      assertThat((double) rowCount * rangeCount / ranges.length).isBetween(0.85, 1.15);
    }
  }

  /** A batch of one row has its own dictionary, and a long encoding if its value fits. */
  private static int[] findRangesInAllEncodings(Partitioner partitioner, Batch keys) {
    int[] ranges = partitioner.findRanges(keys);
    for (int row = 0; row < ranges.length; row++) {
      assertThat(partitioner.findRanges(Batch.fromRows(keys.types(), List.of(keys.getRow(row)))))
          .containsExactly(ranges[row]);
    }
    return ranges;
  }

  private static int compareRows(List<SortKey> sortKeys, List<Object> left, List<Object> right) {
    for (int index = 0; index < sortKeys.size(); index++) {
      int order = ValueOrder.compareValues(left.get(index), right.get(index));
      if (order != 0) {
        boolean hasNull = left.get(index) == null || right.get(index) == null;
        SortKey key = sortKeys.get(index);
        return (hasNull ? key.nullsFirst() : key.descending()) ? -order : order;
      }
    }
    return 0;
  }

  private static List<SortKey> createSortKeys(Batch keys, boolean descending, boolean nullsFirst) {
    return keys.types().stream()
        .map(type -> new SortKey(new Variable(0, "key", type), descending, nullsFirst))
        .toList();
  }

  private static Batch createColumn(DataType type, IntFunction<Object> values) {
    return Batch.fromRows(
        List.of(type), IntStream.range(0, 100_000).mapToObj(values).map(List::of).toList());
  }

  private Batch createKeys(DataType type) {
    return Batch.fromRows(
        List.of(type, DataType.BOOLEAN),
        Stream.generate(() -> Arrays.asList(createValue(type), createValue(DataType.BOOLEAN)))
            .limit(ROW_COUNT)
            .toList());
  }

  /** Draws from few values, among them equal ones with different representations. */
  private Object createValue(DataType type) {
    if (random.nextInt(8) == 0) {
      return null;
    }
    return switch (type.kind()) {
      case BOOLEAN -> random.nextBoolean();
      case BIGINT -> selectValue(Long.MIN_VALUE, -1L, 0L, 1L, Long.MAX_VALUE);
      case SMALLINT, INTEGER, DATE, TIMESTAMP, TIMESTAMPTZ ->
          LongEncoding.decodeValue(type, random.nextInt(-20, 20));
      case NUMERIC ->
          BigDecimal.valueOf(random.nextInt(-3, 4), random.nextInt(4) == 0 ? -20 : 1)
              .setScale(type.hasLongEncoding() ? type.scale() : random.nextInt(1, 25));
      case REAL, DOUBLE ->
          selectValue(
              Double.NEGATIVE_INFINITY,
              -1.5,
              -0.0,
              0.0,
              2.0,
              Double.POSITIVE_INFINITY,
              Double.NaN,
              Double.longBitsToDouble(-1));
      case TEXT, VARCHAR, CHAR ->
          selectValue("", "a", "ab", "product-", "product-1", "product-2", "é", "～", "😀");
      case UUID -> new UUID(0, random.nextInt(30)).toString();
      case TIME -> selectValue("00:00:00", "09:30:00", "09:30:00.5", "09:30:00.51", "24:00:00");
      case INTERVAL ->
          new Interval(
              random.nextInt(-1, 2),
              30 * random.nextInt(2),
              30 * Interval.MICROS_PER_DAY * random.nextInt(2));
      case ARRAY ->
          Stream.generate(() -> createValue(type.elementType())).limit(random.nextInt(3)).toList();
    };
  }

  private Object selectValue(Object... values) {
    return values[random.nextInt(values.length)];
  }
}
