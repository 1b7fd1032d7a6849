package dev.cohash.metadata.state;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import dev.cohash.metadata.commit.StatementRecord;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/**
 * The records of the statements of committed batches. A record applies from its load version until
 * the next one of its statement, so a feed that repeats its statements adds none.
 */
final class StatementHistory {
  /** Counts each record and each parameter type once. That is at most about 15 MB of heap. */
  static final int MAX_ITEM_COUNT = 100_000;

  record Entry(long loadVersion, StatementRecord statement) {}

  private final Deque<Entry> entries = new ArrayDeque<>();
  private final ListMultimap<Long, Entry> entriesByHash = ArrayListMultimap.create(0, 1);
  private int itemCount;

  StatementHistory(List<Entry> entries) {
    entries.forEach(this::addEntry);
  }

  /** Returns the entries, oldest first. */
  List<Entry> listEntries() {
    return List.copyOf(entries);
  }

  void addEntry(Entry entry) {
    entries.add(entry);
    entriesByHash.put(entry.statement().statementHash(), entry);
    itemCount += countItems(entry);
    while (itemCount > MAX_ITEM_COUNT) {
      Entry oldest = entries.removeFirst();
      entriesByHash.get(oldest.statement().statementHash()).removeFirst();
      itemCount -= countItems(oldest);
    }
  }

  StatementRecord getStatement(long statementHash, long loadVersion) {
    return entriesByHash.get(statementHash).reversed().stream()
        .filter(entry -> entry.loadVersion() <= loadVersion)
        .map(Entry::statement)
        .findFirst()
        .orElseGet(() -> StatementRecord.createEmpty(statementHash));
  }

  private static int countItems(Entry entry) {
    return 1 + entry.statement().parameterTypes().size();
  }
}
