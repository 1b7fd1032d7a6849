package dev.cohash.storage;

import static dev.cohash.storage.ModelPartition.findParentKey;
import static dev.cohash.storage.ModelPartition.selectValues;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multisets;
import dev.cohash.common.catalog.ForeignKey;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.manifest.ColumnStatistics;
import dev.cohash.common.manifest.PartitionStatistics;
import dev.cohash.common.manifest.TableStatistics;
import dev.cohash.common.type.DataType;
import dev.cohash.common.type.LongEncoding;
import dev.cohash.common.vector.LongVector;
import dev.cohash.common.vector.Vector;
import dev.cohash.storage.partition.PartitionSnapshot;
import dev.cohash.storage.table.ColumnReader;
import dev.cohash.storage.table.ParentReader;
import dev.cohash.storage.table.TableSnapshot;
import dev.cohash.storage.table.ValueBounds;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.stream.IntStream;
import org.assertj.core.data.Offset;

/** Compares a snapshot with its model through every read path. */
final class SnapshotAssertions {
  private SnapshotAssertions() {}

  static void assertMatchesModel(PartitionSnapshot snapshot, ModelPartition model) {
    Map<Integer, List<List<Object>>> storedRows = new HashMap<>();
    for (Table table : model.getCatalog().tables()) {
      TableSnapshot stored = snapshot.getTable(table.id());
      List<List<Object>> rows = readRows(stored, table.getColumnTypes());
      storedRows.put(table.id(), rows);
      int[] live = new int[rows.size()];
      int liveCount = stored.selectLiveRows(0, live.length, live);
      List<List<Object>> liveRows =
          IntStream.of(live).limit(liveCount).mapToObj(rows::get).toList();
      assertThat(
              Multisets.difference(
                  HashMultiset.create(model.getRows(table.id())), HashMultiset.create(liveRows)))
          .as("rows missing from table %d", table.id())
          .isEmpty();
      assertThat(liveCount)
          .as("live rows of table %d", table.id())
          .isEqualTo(model.getRows(table.id()).size());
      ForeignKey parentKey = findParentKey(table);
      if (parentKey != null) {
        Table parent = model.getCatalog().getTable(parentKey.referencedTableId());
        List<List<Object>> keys =
            rows.stream().map(row -> selectValues(row, parentKey.columnIndexes())).toList();
        List<List<Object>> parentKeys =
            storedRows.get(parent.id()).stream()
                .map(row -> selectValues(row, parent.primaryKey()))
                .toList();
        assertJoinIndex(stored, keys, snapshot.getTable(parent.id()), parentKeys);
      }
    }
    if (snapshot.isBucketed()) {
      BucketAssertions.assertBuckets(snapshot, model, storedRows);
    }
    assertStatistics(snapshot.getStatistics(), model, false);
  }

  /** Returns all rows by ordinal, after checking that ranges, gathers and bounds agree on them. */
  static List<List<Object>> readRows(TableSnapshot table, List<DataType> types) {
    Random random = new Random(table.getOrdinalCount());
    List<List<Object>> rows = new ArrayList<>();
    IntStream.range(0, table.getOrdinalCount()).forEach(_ -> rows.add(new ArrayList<>()));
    for (int columnIndex = 0; columnIndex < types.size() && !rows.isEmpty(); columnIndex++) {
      DataType type = types.get(columnIndex);
      ColumnReader reader = new ColumnReader(columnIndex, type);
      for (int start = 0; start < rows.size(); ) {
        int count = Math.min(rows.size() - start, 1 + random.nextInt(1500));
        ValueBounds bounds = reader.readBounds(table, start, count);
        Vector vector = reader.readRange(table, start, count);
        assertWithinBounds(vector, count, bounds);
        for (int index = 0; index < count; index++) {
          rows.get(start++).add(vector.getValue(type, index));
        }
      }
      for (int count : new int[] {1, 5, 100, 100, 1024, 3}) {
        int[] ordinals = random.ints(count, random.nextInt(-1, 1), rows.size()).toArray();
        if (random.nextBoolean()) {
          Arrays.sort(ordinals);
        }
        Vector vector = reader.gatherRows(table, ordinals, count);
        assertWithinBounds(vector, count, new ValueBounds(Long.MIN_VALUE, Long.MAX_VALUE, true));
        int column = columnIndex;
        assertThat(
                IntStream.range(0, count).mapToObj(index -> vector.getValue(type, index)).toList())
            .isEqualTo(
                IntStream.of(ordinals)
                    .mapToObj(ordinal -> ordinal < 0 ? null : rows.get(ordinal).get(column))
                    .toList());
      }
    }
    return rows;
  }

  /** Checks that counts and sums are exact, and that the bounds hold or, if required, are tight. */
  static void assertStatistics(
      PartitionStatistics statistics, ModelPartition model, boolean isTight) {
    Map<Integer, Map<List<Object>, Object>> familiesByKey = new HashMap<>();
    for (Table table : model.getCatalog().tables()) {
      ForeignKey parentKey = findParentKey(table);
      Map<Object, List<List<Object>>> families = new HashMap<>();
      familiesByKey.put(table.id(), new HashMap<>());
      for (List<Object> row : model.getRows(table.id())) {
        Object family =
            parentKey == null
                ? null
                : familiesByKey
                    .get(parentKey.referencedTableId())
                    .get(selectValues(row, parentKey.columnIndexes()));
        // A store without distribution keys measures a split key as one family.
        boolean isSpread =
            !isTight
                && parentKey != null
                && parentKey.referencedTableId() == TestSchema.CUSTOMERS
                && model.hasSpreadChildren(row.get(parentKey.columnIndexes().getFirst()));
        if (family == null || isSpread) {
          // Equal rows without a primary key have one hash.
          family = parentKey != null && table.primaryKey().isEmpty() ? row : new Object();
        }
        familiesByKey.get(table.id()).put(selectValues(row, table.primaryKey()), family);
        families.computeIfAbsent(family, _ -> new ArrayList<>()).add(row);
      }
      TableStatistics actual = statistics.getTable(table.id());
      assertThat(actual.rowCount()).isEqualTo(model.getRows(table.id()).size());
      long maxFamilyRowCount = families.values().stream().mapToLong(List::size).max().orElse(0);
      assertThat(actual.maxFamilyRowCount())
          .isBetween(maxFamilyRowCount, isTight ? maxFamilyRowCount : Long.MAX_VALUE);
      for (int columnIndex = 0; columnIndex < table.columns().size(); columnIndex++) {
        assertColumn(actual.getColumn(columnIndex), table, columnIndex, families.values(), isTight);
      }
    }
  }

  private static void assertColumn(
      ColumnStatistics actual,
      Table table,
      int columnIndex,
      Collection<List<List<Object>>> families,
      boolean isTight) {
    DataType type = table.columns().get(columnIndex).type();
    List<List<Object>> rows = families.stream().flatMap(List::stream).toList();
    assertThat(actual.nullCount())
        .isEqualTo(rows.stream().filter(row -> row.get(columnIndex) == null).count());
    double[] numbers =
        type.kind().isText() ? new double[0] : convertNumbers(rows, columnIndex, type);
    if (numbers.length == 0) {
      return;
    }
    DoubleSummaryStatistics expected = Arrays.stream(numbers).summaryStatistics();
    double tolerance = 1e-9 * Math.max(-actual.min(), actual.max()) * rows.size();
    double maxFamilySum =
        families.stream()
            .mapToDouble(
                family ->
                    Arrays.stream(convertNumbers(family, columnIndex, type)).map(Math::abs).sum())
            .max()
            .orElseThrow();
    double slack = isTight ? tolerance : Double.POSITIVE_INFINITY;
    assertThat(actual.min()).isBetween(expected.getMin() - slack, expected.getMin());
    assertThat(actual.max()).isBetween(expected.getMax(), expected.getMax() + slack);
    assertThat(actual.sum()).isCloseTo(expected.getSum(), Offset.offset(tolerance));
    assertThat(actual.maxFamilyAbsoluteSum())
        .isBetween(maxFamilySum - tolerance, maxFamilySum + slack);
  }

  private static double[] convertNumbers(List<List<Object>> rows, int columnIndex, DataType type) {
    return rows.stream()
        .map(row -> row.get(columnIndex))
        .filter(Objects::nonNull)
        .mapToDouble(
            value ->
                value instanceof Number number
                    ? number.doubleValue()
                    : (double) LongEncoding.encodeValue(type, value))
        .toArray();
  }

  private static void assertWithinBounds(Vector vector, int count, ValueBounds bounds) {
    assertThat(
            IntStream.range(0, count)
                .filter(index -> !isWithinBounds(vector, index, bounds))
                .count())
        .isZero();
  }

  private static boolean isWithinBounds(Vector vector, int index, ValueBounds bounds) {
    if (vector.isNull(index)) {
      return bounds.mayHaveNulls();
    }
    return vector instanceof LongVector longs
        ? longs.values()[index] >= Math.max(longs.min(), bounds.min())
            && longs.values()[index] <= Math.min(longs.max(), bounds.max())
        : bounds.min() == Long.MIN_VALUE && bounds.max() == Long.MAX_VALUE;
  }

  private static void assertJoinIndex(
      TableSnapshot table,
      List<List<Object>> keys,
      TableSnapshot parent,
      List<List<Object>> parentKeys) {
    int[] parents = new ParentReader().readRange(table, 0, keys.size());
    for (int ordinal = 0; ordinal < keys.size(); ordinal++) {
      if (keys.get(ordinal).stream().anyMatch(Objects::isNull)) {
        assertThat(parents[ordinal]).isEqualTo(-1);
      } else {
        assertThat(parentKeys.get(parents[ordinal])).isEqualTo(keys.get(ordinal));
        assertThat(table.isDeleted(ordinal) || !parent.isDeleted(parents[ordinal])).isTrue();
      }
    }

    int[] ordinals = new Random(keys.size()).ints(7, -1, keys.size()).toArray();
    assertThat(new ParentReader().gatherRows(table, ordinals, ordinals.length))
        .startsWith(
            IntStream.of(ordinals).map(ordinal -> ordinal < 0 ? -1 : parents[ordinal]).toArray());
    for (int index = 0; table.isSortedByParent() && index < table.getSegmentCount(); index++) {
      assertThat(
              Arrays.copyOfRange(
                  parents, table.getSegmentStart(index), table.getSegmentStart(index + 1)))
          .isSorted();
    }
  }
}
