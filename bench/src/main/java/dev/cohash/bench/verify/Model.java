package dev.cohash.bench.verify;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The tables as they would be if the batches ran one at a time. It shares no code with Cohash. */
final class Model {
  static final String UNIQUE_VIOLATION = "23505";
  static final String FOREIGN_KEY_VIOLATION = "23503";

  private final Map<ModelTable, Map<Row, Row>> rowsByKey = new EnumMap<>(ModelTable.class);
  private final Deque<Runnable> undoLog = new ArrayDeque<>();
  private final Set<String> errorStates = new HashSet<>();
  private long keylessRowCount;

  /** Applies a batch unless it violates a constraint. Returns the SQLSTATEs of its violations. */
  Set<String> applyBatch(List<Mutation> mutations) {
    return runBatch(mutations, true);
  }

  /** Returns what {@link #applyBatch} would, and changes nothing. */
  Set<String> checkBatch(List<Mutation> mutations) {
    return runBatch(mutations, false);
  }

  Collection<Row> getRows(ModelTable table) {
    return getTable(table).values();
  }

  @Nullable Row findRow(ModelTable table, @Nullable Row key) {
    return getTable(table).get(key);
  }

  /** Inserts {@code row}, which is a violation if its key exists. */
  void insertRow(ModelTable table, Row row) {
    if (findRow(table, table.getKey(row)) != null) {
      errorStates.add(UNIQUE_VIOLATION);
    }
    putRow(table, row);
  }

  /** Inserts or replaces {@code row}, which is a violation if its parent does not exist. */
  void putRow(ModelTable table, Row row) {
    ModelTable parent = table.getParent();
    Row parentKey = table.getParentKey(row);
    if (parent != null && parentKey != null && findRow(parent, parentKey) == null) {
      errorStates.add(FOREIGN_KEY_VIOLATION);
    }
    Row key = table.getKeyColumnCount() == 0 ? Row.createRow(keylessRowCount++) : table.getKey(row);
    setRow(table, key, row);
  }

  /** Deletes the rows that match {@code predicate}, and their descendants. */
  void deleteRows(ModelTable table, Predicate<Row> predicate) {
    Set<Row> keys = new HashSet<>();
    getRows(table).stream().filter(predicate).map(table::getKey).forEach(keys::add);
    keys.forEach(key -> setRow(table, key, null));
    for (ModelTable child : ModelTable.values()) {
      if (child.getParent() == table && !keys.isEmpty()) {
        deleteRows(child, row -> keys.contains(child.getParentKey(row)));
      }
    }
  }

  private Set<String> runBatch(List<Mutation> mutations, boolean keepsChanges) {
    errorStates.clear();
    undoLog.clear();
    mutations.forEach(mutation -> mutation.applyTo(this));
    if (!keepsChanges || !errorStates.isEmpty()) {
      undoLog.forEach(Runnable::run);
    }
    return Set.copyOf(errorStates);
  }

  private void setRow(ModelTable table, Row key, @Nullable Row row) {
    Map<Row, Row> rows = getTable(table);
    Row previous = rows.get(key);
    rows.compute(key, (_, _) -> row);
    undoLog.push(() -> rows.compute(key, (_, _) -> previous));
  }

  private Map<Row, Row> getTable(ModelTable table) {
    return rowsByKey.computeIfAbsent(table, _ -> new HashMap<>());
  }
}
