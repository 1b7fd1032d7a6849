package dev.cohash.storage.segment;

import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** The {@link SharedDictionary} of each text column of a store, within one heap budget. */
public final class SharedDictionaries {
  private record ColumnId(int tableId, int columnIndex) {}

  private final Map<ColumnId, SharedDictionary> dictionaries = new ConcurrentHashMap<>();
  private final long budgetByteCount;
  private final AtomicLong remainingBudget;
  private final Set<Integer> droppedTableIds;

  public SharedDictionaries(long budgetByteCount) {
    this(budgetByteCount, Set.of());
  }

  /** {@code droppedTableIds} is a thread-safe set that only grows. */
  public SharedDictionaries(long budgetByteCount, Set<Integer> droppedTableIds) {
    this.budgetByteCount = budgetByteCount;
    this.remainingBudget = new AtomicLong(budgetByteCount);
    this.droppedTableIds = droppedTableIds;
  }

  /** Forgets the dictionaries of dropped tables, and returns their share of the budget. */
  public void removeDroppedTables() {
    dictionaries.forEach(
        (columnId, dictionary) -> {
          if (droppedTableIds.contains(columnId.tableId())
              && dictionaries.remove(columnId, dictionary)) {
            dictionary.releaseBudget();
          }
        });
  }

  /**
   * Returns null once a dropped table's dictionary is removed: a running query must not mix its
   * codes with those of a second one. For the same reason, there is none without a budget.
   */
  @Nullable SharedDictionary findDictionary(int tableId, int columnIndex) {
    return dictionaries.computeIfAbsent(
        new ColumnId(tableId, columnIndex),
        _ ->
            budgetByteCount == 0 || droppedTableIds.contains(tableId)
                ? null
                : new SharedDictionary(remainingBudget, budgetByteCount));
  }
}
