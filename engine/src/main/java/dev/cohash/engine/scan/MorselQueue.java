package dev.cohash.engine.scan;

import dev.cohash.engine.column.Chunks;
import dev.cohash.storage.TableSnapshot;
import java.util.function.Supplier;

/** Hands out the rows of a table in morsels: ranges that one worker scans. Thread-safe. */
public final class MorselQueue {
  private static final int MORSEL_ROW_COUNT = 32 * Chunks.CHUNK_SIZE;

  /** A further worker costs about as much as scanning this many rows. */
  private static final int MIN_ROWS_PER_WORKER = 2 * MORSEL_ROW_COUNT;

  /** The rows {@code [start, end)}, which are empty once the queue is exhausted. */
  record Morsel(int start, int end) {}

  private final Supplier<TableSnapshot> tables;
  private int nextOrdinal;
  private int ordinalCount;
  private int segmentIndex;

  /** {@code tables} returns the table in the current partition. */
  public MorselQueue(Supplier<TableSnapshot> tables) {
    this.tables = tables;
  }

  /** Refills the queue with all rows of the current partition. */
  public synchronized void resetQueue() {
    ordinalCount = tables.get().getOrdinalCount();
    nextOrdinal = 0;
    segmentIndex = 0;
  }

  public synchronized void discardMorsels() {
    nextOrdinal = ordinalCount;
  }

  public synchronized int getUsefulWorkerCount() {
    return Math.max(1, ordinalCount / MIN_ROWS_PER_WORKER);
  }

  /**
   * A morsel ends with its segment, so that chunks coincide with blocks, but takes in the following
   * segments for as long as all of them together fit in one chunk.
   */
  synchronized Morsel takeMorsel() {
    int start = nextOrdinal;
    if (start < ordinalCount) {
      TableSnapshot table = tables.get();
      while (table.getSegmentStart(segmentIndex + 1) <= start) {
        segmentIndex++;
      }
      while (segmentIndex + 1 < table.getSegmentCount()
          && table.getSegmentStart(segmentIndex + 2) - start <= Chunks.CHUNK_SIZE) {
        segmentIndex++;
      }
      nextOrdinal += Math.min(table.getSegmentStart(segmentIndex + 1) - start, MORSEL_ROW_COUNT);
    }
    return new Morsel(start, nextOrdinal);
  }
}
