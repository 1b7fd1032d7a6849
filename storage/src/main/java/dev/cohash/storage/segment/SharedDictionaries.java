package dev.cohash.storage.segment;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** The {@link SharedDictionary} of each text column of a store, within one heap budget. */
public final class SharedDictionaries {
  private record ColumnId(int tableId, int columnIndex) {}

  private final Map<ColumnId, SharedDictionary> dictionaries = new ConcurrentHashMap<>();
  private final AtomicLong remainingBudget;

  public SharedDictionaries(long budgetByteCount) {
    this.remainingBudget = new AtomicLong(budgetByteCount);
  }

  SharedDictionary getDictionary(int tableId, int columnIndex) {
    return dictionaries.computeIfAbsent(
        new ColumnId(tableId, columnIndex), _ -> new SharedDictionary(remainingBudget));
  }
}
