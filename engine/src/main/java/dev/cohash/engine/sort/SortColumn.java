package dev.cohash.engine.sort;

import dev.cohash.common.plan.SortKey;
import dev.cohash.common.vector.Vector;

/** The values of one sort key, and its direction. */
public record SortColumn(Vector values, boolean descending, boolean nullsFirst) {
  public static SortColumn createAscending(Vector values) {
    return new SortColumn(values, false, false);
  }

  public static SortColumn createForKey(Vector values, SortKey key) {
    return new SortColumn(values, key.descending(), key.nullsFirst());
  }
}
