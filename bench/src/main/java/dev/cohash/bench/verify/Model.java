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
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The tables as they would be if the batches ran one at a time. It shares no code with Cohash. */
final class Model {
  static final String UNIQUE_VIOLATION = "23505";
  static final String FOREIGN_KEY_VIOLATION = "23503";
  static final String SERIALIZATION_FAILURE = "40001";

  private final Map<ModelTable, Map<Row, Row>> rowsByKey = new EnumMap<>(ModelTable.class);
  private final Deque<Runnable> undoLog = new ArrayDeque<>();
  private final Set<String> errorStates = new HashSet<>();
  private long keylessRowCount;

  /** Applies a batch unless it violates a constraint. Returns the SQLSTATEs of its violations. */
  Set<String> applyBatch(List<Consumer<Model>> effects) {
    return runBatch(effects, true);
  }

  /** Returns what {@link #applyBatch} would, and changes nothing. */
  Set<String> checkBatch(List<Consumer<Model>> effects) {
    return runBatch(effects, false);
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

  /** Deletes {@code rows} and their descendants, which is a violation if one has been replaced. */
  void deleteRows(ModelTable table, List<Row> rows) {
    Set<Row> keys = new HashSet<>();
    for (Row row : rows) {
      Row key = table.getKey(row);
      Row stored = findRow(table, key);
      if (stored != null && !stored.equals(row)) {
        errorStates.add(SERIALIZATION_FAILURE);
      }
      keys.add(key);
      setRow(table, key, null);
    }
    for (ModelTable child : ModelTable.values()) {
      if (child.getParent() == table && !keys.isEmpty()) {
        deleteRows(
            child,
            getRows(child).stream().filter(row -> keys.contains(child.getParentKey(row))).toList());
      }
    }
  }

  private Set<String> runBatch(List<Consumer<Model>> effects, boolean keepsChanges) {
    errorStates.clear();
    undoLog.clear();
    effects.forEach(effect -> effect.accept(this));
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
