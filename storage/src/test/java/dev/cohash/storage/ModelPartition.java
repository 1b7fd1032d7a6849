package dev.cohash.storage;

import static dev.cohash.storage.TestSchema.CUSTOMERS;
import static dev.cohash.storage.TestSchema.LINES;
import static dev.cohash.storage.TestSchema.ORDERS;
import static dev.cohash.storage.TestSchema.RETURNS;

import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.catalog.Distribution;
import dev.cohash.common.catalog.ForeignKey;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.type.DataType;
import dev.cohash.common.type.LongEncoding;
import dev.cohash.common.vector.Batch;
import dev.cohash.storage.delta.Delta;
import dev.cohash.storage.delta.DeltaEncoder;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Predicate;

/** The expected rows of one partition of {@link TestSchema}, which it changes at random. */
final class ModelPartition {
  private final Random random;
  private final Map<Integer, List<List<Object>>> rowsByTableId = new HashMap<>();

  /** The customers whose keys are split. */
  private final Set<Object> splitKeys = new HashSet<>();

  /** The split keys of which the partition has received a child. */
  private final Set<Object> spreadKeys = new HashSet<>();

  private Catalog catalog = TestSchema.CATALOG;
  private long lastKey;

  ModelPartition(long seed) {
    random = new Random(seed);
    catalog.tables().forEach(table -> rowsByTableId.put(table.id(), new ArrayList<>()));
  }

  Catalog getCatalog() {
    return catalog;
  }

  List<List<Object>> getRows(int tableId) {
    return rowsByTableId.get(tableId);
  }

  boolean hasSpreadChildren(Object customerKey) {
    return spreadKeys.contains(customerKey);
  }

  /** Makes exactly the customers that satisfy {@code isSplit} split, with their children spread. */
  void resetSplitKeys(Predicate<Object> isSplit) {
    splitKeys.clear();
    spreadKeys.clear();
    getRows(CUSTOMERS).stream().map(List::getFirst).filter(isSplit).forEach(splitKeys::add);
    spreadKeys.addAll(splitKeys);
  }

  ModelPartition copyModel() {
    ModelPartition copy = new ModelPartition(0);
    copy.catalog = catalog;
    copy.spreadKeys.addAll(spreadKeys);
    rowsByTableId.forEach(
        (tableId, rows) -> rows.forEach(row -> copy.getRows(tableId).add(new ArrayList<>(row))));
    return copy;
  }

  void addColumn(int tableId, DataType type) {
    catalog = TestSchema.addColumn(catalog, tableId, type);
    getRows(tableId).forEach(row -> row.add(null));
  }

  /** Adds up to {@code maxRowCount} rows to each table, in up to three deltas. */
  List<Delta> insertRows(int maxRowCount) {
    return encodeDeltas(createRows(maxRowCount, new HashMap<>()), Set.of(), Map.of());
  }

  /** Deletes, replaces and adds rows in one batch. */
  List<Delta> changeRows(int maxRowCount) {
    Map<Integer, Batch> deletedKeys = new HashMap<>();
    Map<Integer, List<List<Object>>> newRows = new HashMap<>();
    Set<Integer> upsertedTableIds = new HashSet<>();
    for (int tableId : List.of(CUSTOMERS, ORDERS, LINES, RETURNS)) {
      if (random.nextInt(3) == 0) {
        deletedKeys.put(tableId, deleteRows(catalog.getTable(tableId), maxRowCount));
      }
    }
    for (int tableId : List.of(CUSTOMERS, ORDERS, LINES, RETURNS)) {
      if (random.nextInt(3) == 0) {
        upsertedTableIds.add(tableId);
        newRows.put(tableId, replaceRows(catalog.getTable(tableId), maxRowCount));
      }
    }
    return encodeDeltas(
        createRows(random.nextBoolean() ? maxRowCount : 0, newRows), upsertedTableIds, deletedKeys);
  }

  /** Upserts rows in which only some columns change, or none, together with new rows. */
  List<Delta> updateColumns(int maxRowCount) {
    Map<Integer, List<List<Object>>> newRows = new HashMap<>();
    for (int tableId : List.of(CUSTOMERS, ORDERS, LINES, RETURNS)) {
      if (random.nextBoolean()) {
        continue;
      }
      Table table = catalog.getTable(tableId);
      ForeignKey parentKey = findParentKey(table);
      List<Integer> columnIndexes =
          table.listColumnIndexes().stream()
              .filter(
                  index ->
                      !table.primaryKey().contains(index)
                          && (parentKey == null || !parentKey.columnIndexes().contains(index))
                          && random.nextBoolean())
              .toList();
      newRows.put(tableId, new ArrayList<>(chooseRows(table, 8 * maxRowCount)));
      for (List<Object> row : newRows.get(tableId)) {
        List<Object> values = createValues(table);
        columnIndexes.stream()
            .filter(_ -> random.nextBoolean())
            .forEach(index -> row.set(index, values.get(index)));
      }
    }
    Set<Integer> upsertedTableIds = Set.copyOf(newRows.keySet());
    return encodeDeltas(createRows(random.nextInt(3) * 2, newRows), upsertedTableIds, Map.of());
  }

  static List<Object> selectValues(List<Object> row, List<Integer> columnIndexes) {
    return columnIndexes.stream().map(row::get).toList();
  }

  static ForeignKey findParentKey(Table table) {
    return table.distribution() instanceof Distribution.Colocated(ForeignKey key) ? key : null;
  }

  private Map<Integer, List<List<Object>>> createRows(
      int maxRowCount, Map<Integer, List<List<Object>>> newRows) {
    for (Table table : catalog.tables()) {
      ForeignKey parentKey = findParentKey(table);
      for (int count = random.nextInt(maxRowCount + 1); count > 0; count--) {
        List<Object> row = createValues(table);
        for (int columnIndex : table.primaryKey()) {
          row.set(
              columnIndex,
              table.id() == CUSTOMERS ? "customer " + ++lastKey : Long.valueOf(++lastKey));
        }
        if (parentKey == null || chooseParent(table, parentKey, row)) {
          getRows(table.id()).add(row);
          newRows.computeIfAbsent(table.id(), _ -> new ArrayList<>()).add(row);
        }
      }
    }
    return newRows;
  }

  private boolean chooseParent(Table table, ForeignKey parentKey, List<Object> row) {
    List<List<Object>> parents = getRows(parentKey.referencedTableId());
    boolean isNullable = table.columns().get(parentKey.columnIndexes().getFirst()).nullable();
    if (parents.isEmpty() || (isNullable && random.nextInt(10) == 0)) {
      row.set(parentKey.columnIndexes().getFirst(), null);
      return isNullable;
    }
    List<Integer> primaryKey = catalog.getTable(parentKey.referencedTableId()).primaryKey();
    List<Object> key = selectValues(parents.get(random.nextInt(parents.size())), primaryKey);
    for (int keyIndex = 0; keyIndex < key.size(); keyIndex++) {
      row.set(parentKey.columnIndexes().get(keyIndex), key.get(keyIndex));
    }
    return true;
  }

  private List<List<Object>> chooseRows(Table table, int maxRowCount) {
    List<List<Object>> rows = new ArrayList<>(getRows(table.id()));
    Collections.shuffle(rows, random);
    return rows.subList(0, Math.min(rows.size(), random.nextInt(maxRowCount / 4 + 2)));
  }

  private List<List<Object>> replaceRows(Table table, int maxRowCount) {
    List<List<Object>> rows = new ArrayList<>(chooseRows(table, maxRowCount));
    ForeignKey parentKey = findParentKey(table);
    for (List<Object> row : rows) {
      List<Object> values = createValues(table);
      for (int index = 0; index < row.size(); index++) {
        if (!table.primaryKey().contains(index)
            && (parentKey == null || !parentKey.columnIndexes().contains(index))) {
          row.set(index, values.get(index));
        }
      }
    }
    return rows;
  }

  private Batch deleteRows(Table table, int maxRowCount) {
    List<List<Object>> keys =
        chooseRows(table, maxRowCount).stream()
            .map(row -> selectValues(row, table.primaryKey()))
            .toList();
    removeRows(table, table.primaryKey(), Set.copyOf(keys));
    return Batch.fromRows(
        table.primaryKey().stream().map(table.getColumnTypes()::get).toList(), keys);
  }

  private void removeRows(Table table, List<Integer> columnIndexes, Set<List<Object>> keys) {
    Set<List<Object>> removedKeys = new HashSet<>();
    getRows(table.id()).stream()
        .filter(row -> keys.contains(selectValues(row, columnIndexes)))
        .forEach(row -> removedKeys.add(selectValues(row, table.primaryKey())));
    getRows(table.id()).removeIf(row -> keys.contains(selectValues(row, columnIndexes)));
    for (Table child : catalog.tables()) {
      ForeignKey parentKey = findParentKey(child);
      if (parentKey != null && parentKey.referencedTableId() == table.id()) {
        removeRows(child, parentKey.columnIndexes(), removedKeys);
      }
    }
  }

  private List<Delta> encodeDeltas(
      Map<Integer, List<List<Object>>> newRows,
      Set<Integer> upsertedTableIds,
      Map<Integer, Batch> deletedKeys) {
    newRows.values().forEach(rows -> Collections.shuffle(rows, random));
    DeltaEncoder encoder = new DeltaEncoder(catalog, Map.of(CUSTOMERS, splitCustomers(newRows)));
    List<Delta> deltas = new ArrayList<>();
    int deltaCount = 1 + random.nextInt(3);
    for (int deltaIndex = 0; deltaIndex < deltaCount; deltaIndex++) {
      Map<Integer, Batch> batches = new HashMap<>();
      for (Map.Entry<Integer, List<List<Object>>> entry : newRows.entrySet()) {
        int rowCount = entry.getValue().size();
        List<List<Object>> rows =
            entry
                .getValue()
                .subList(
                    rowCount * deltaIndex / deltaCount, rowCount * (deltaIndex + 1) / deltaCount);
        batches.put(
            entry.getKey(),
            Batch.fromRows(catalog.getTable(entry.getKey()).getColumnTypes(), rows));
      }
      deltas.add(
          encoder.encodeDelta(batches, upsertedTableIds, deltaIndex == 0 ? deletedKeys : Map.of()));
    }
    return deltas;
  }

  /** Splits a few more keys, and returns the rows of all split keys. */
  private Batch splitCustomers(Map<Integer, List<List<Object>>> newRows) {
    Table customers = catalog.getTable(CUSTOMERS);
    Set<Object> liveKeys = new HashSet<>();
    getRows(CUSTOMERS).forEach(row -> liveKeys.add(row.getFirst()));
    splitKeys.retainAll(liveKeys);
    spreadKeys.retainAll(liveKeys);
    // No random number is drawn, because the stored fixture depends on their sequence.
    liveKeys.stream().filter(key -> (key.hashCode() + lastKey) % 32 == 0).forEach(splitKeys::add);
    for (int tableId : List.of(ORDERS, TestSchema.NOTES)) {
      int keyColumn = findParentKey(catalog.getTable(tableId)).columnIndexes().getFirst();
      newRows.getOrDefault(tableId, List.of()).stream()
          .map(row -> row.get(keyColumn))
          .filter(splitKeys::contains)
          .forEach(spreadKeys::add);
    }
    return Batch.fromRows(
        customers.getColumnTypes(),
        getRows(CUSTOMERS).stream().filter(row -> splitKeys.contains(row.getFirst())).toList());
  }

  private List<Object> createValues(Table table) {
    List<Object> row = new ArrayList<>();
    table
        .columns()
        .forEach(
            column ->
                row.add(
                    column.nullable() && random.nextInt(8) == 0
                        ? null
                        : createValue(column.type())));
    return row;
  }

  private Object createValue(DataType type) {
    return switch (type.kind()) {
      case BOOLEAN -> random.nextBoolean();
      case BIGINT -> random.nextLong() >> (random.nextInt(200) == 0 ? 0 : 40);
      case DOUBLE ->
          random.nextInt(200) == 0 ? random.nextGaussian() : random.nextInt(10_000) / 100.0;
      case REAL -> (double) random.nextFloat();
      case TEXT ->
          random.nextInt(50) == 0 ? "é".repeat(random.nextInt(300)) : "value " + random.nextInt(20);
      case NUMERIC ->
          new BigDecimal(
              new BigInteger(type.precision() != 12 && random.nextInt(100) == 0 ? 90 : 20, random)
                  .subtract(BigInteger.TEN.pow(5)),
              type.hasLongEncoding() ? type.scale() : random.nextInt(5));
      case TIMESTAMP -> LongEncoding.decodeValue(type, random.nextLong(1L << 30));
      default -> LongEncoding.decodeValue(type, random.nextInt(1000) - 100);
    };
  }
}
