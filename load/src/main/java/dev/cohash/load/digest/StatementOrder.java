package dev.cohash.load.digest;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;

/**
 * The position of a batch's current statement, as far as it can affect the outcome. The statements
 * of one segment commute, except with a truncation of their table, or if they write a key twice.
 * Thread-safe.
 */
public final class StatementOrder {
  private final Multiset<Integer> truncatedTableIds = HashMultiset.create();
  private long statementCount;
  private long segmentIndex;
  private long segmentStartCount;
  private boolean hasRepeatedKey;
  private boolean hasAlteration;

  public synchronized void endStatement() {
    statementCount++;
  }

  /** Orders all earlier statements before all later ones. */
  public synchronized void endSegment() {
    if (!isSegmentEmpty()) {
      segmentIndex++;
      segmentStartCount = statementCount;
    }
  }

  /** Ends the segment at a schema change that may affect later writes. */
  public synchronized void recordAlteration() {
    hasAlteration = true;
    endSegment();
  }

  synchronized boolean hasAlteration() {
    return hasAlteration;
  }

  public synchronized boolean isSegmentEmpty() {
    return statementCount == segmentStartCount;
  }

  public synchronized void recordTruncation(int tableId) {
    truncatedTableIds.add(tableId);
  }

  /** Records that the last statement has a key of an earlier row of its segment. */
  public synchronized void recordRepeatedKey() {
    hasRepeatedKey |= statementCount > segmentStartCount + 1;
  }

  public synchronized long getStatementCount() {
    return statementCount;
  }

  public synchronized long getSegmentIndex() {
    return segmentIndex;
  }

  /** Returns whether two statements of one segment may have had the same key. */
  synchronized boolean hasRepeatedKey() {
    return hasRepeatedKey;
  }

  synchronized String formatPosition(int tableId) {
    return segmentIndex + " " + truncatedTableIds.count(tableId);
  }
}
