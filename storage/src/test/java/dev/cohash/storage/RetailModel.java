package dev.cohash.storage;

import static dev.cohash.storage.RetailRows.CATALOG;
import static dev.cohash.storage.RetailRows.CUSTOMERS;
import static dev.cohash.storage.RetailRows.LINES;
import static dev.cohash.storage.RetailRows.ORDERS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.common.catalog.Table;
import dev.cohash.common.vector.Batch;
import dev.cohash.storage.delta.Delta;
import dev.cohash.storage.delta.DeltaEncoder;
import dev.cohash.storage.partition.PartitionSnapshot;
import dev.cohash.storage.table.RowChunks;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** The expected rows of a partition of {@link RetailRows}. Each change returns its delta. */
final class RetailModel {
  private final DeltaEncoder encoder = new DeltaEncoder(CATALOG);
  private final RetailRows generator;
  private final Map<Integer, List<List<Object>>> rowsByTableId = new HashMap<>();

  RetailModel(long seed, int totalOrderCount) {
    generator = new RetailRows(seed, totalOrderCount);
    CATALOG.tables().forEach(table -> rowsByTableId.put(table.id(), new ArrayList<>()));
  }

  Delta insertOrders(int orderCount) {
    Map<Integer, Batch> batches = generator.generateOrders(orderCount);
    batches.forEach((tableId, rows) -> rowsByTableId.get(tableId).addAll(listRows(rows)));
    return encoder.encodeDelta(batches);
  }

  /** Deletes rows of the orders or the lines. */
  Delta deleteRows(int tableId, Predicate<List<Object>> condition) {
    List<List<Object>> rows = new ArrayList<>();
    rowsByTableId.get(tableId).removeIf(row -> condition.test(row) && rows.add(row));
    if (tableId == ORDERS) {
      Set<Object> orderIds = new HashSet<>(rows.stream().map(List::getFirst).toList());
      rowsByTableId.get(LINES).removeIf(line -> orderIds.contains(line.getFirst()));
    }
    Table table = CATALOG.getTable(tableId);
    Batch keys = Batch.fromRows(table.getColumnTypes(), rows).selectColumns(table.primaryKey());
    return encoder.encodeDelta(Map.of(), Set.of(), Map.of(tableId, keys));
  }

  Delta updateRows(int tableId, Predicate<List<Object>> condition, Consumer<List<Object>> update) {
    List<List<Object>> rows = rowsByTableId.get(tableId).stream().filter(condition).toList();
    rows.forEach(update);
    Batch batch = Batch.fromRows(CATALOG.getTable(tableId).getColumnTypes(), rows);
    return encoder.encodeDelta(Map.of(tableId, batch), Set.of(tableId), Map.of());
  }

  /** Returns the row count and a hash of the rows of each table. */
  List<Long> computeDigest() {
    List<Long> digest = new ArrayList<>();
    for (int tableId : List.of(CUSTOMERS, ORDERS, LINES)) {
      List<List<Object>> rows = rowsByTableId.get(tableId);
      digest.addAll(List.of((long) rows.size(), hashRows(rows)));
    }
    return digest;
  }

  static void assertDigest(PartitionSnapshot snapshot, List<Long> expected) {
    List<Long> digest = new ArrayList<>();
    for (int tableId : List.of(CUSTOMERS, ORDERS, LINES)) {
      Table table = CATALOG.getTable(tableId);
      long[] totals = new long[2];
      RowChunks.scanLiveRows(
          snapshot.getTable(tableId),
          table.getColumnTypes(),
          table.listColumnIndexes(),
          (rows, _) -> {
            totals[0] += rows.rowCount();
            totals[1] += hashRows(listRows(rows));
          });
      digest.addAll(List.of(totals[0], totals[1]));
    }
    assertThat(digest).isEqualTo(expected);
  }

  private static long hashRows(List<List<Object>> rows) {
    return rows.stream().mapToLong(row -> (long) row.hashCode() * row.hashCode()).sum();
  }

  private static List<List<Object>> listRows(Batch rows) {
    return IntStream.range(0, rows.rowCount()).mapToObj(index -> getRow(rows, index)).toList();
  }

  private static List<Object> getRow(Batch rows, int rowIndex) {
    List<Object> row = new ArrayList<>();
    for (int index = 0; index < rows.columns().size(); index++) {
      row.add(rows.columns().get(index).getValue(rows.types().get(index), rowIndex));
    }
    return row;
  }
}
