package dev.cohash.storage;

import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.vector.Batch;
import java.util.Map;

/**
 * Encodes one partition's share of a load batch. A large batch may give a partition any number of
 * deltas; they take effect together, so a child may be in an earlier delta than its parent. The
 * caller has checked the keys. Not thread-safe; reuse an instance for many partitions.
 */
public final class DeltaEncoder {
  public DeltaEncoder(Catalog catalog) {}

  /** Encodes new rows. {@code rowsByTableId} holds all columns of each table, in any row order. */
  public Delta encodeDelta(Map<Integer, Batch> rowsByTableId) {
    throw new UnsupportedOperationException();
  }
}
