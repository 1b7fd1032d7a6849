package dev.cohash.load.routing;

import dev.cohash.common.catalog.KeyPadding;
import dev.cohash.common.load.KeyRanges;
import dev.cohash.common.vector.Batch;
import java.util.IdentityHashMap;
import java.util.stream.LongStream;

/** Collects the parent keys that a {@link KeyLocator.RowInspector} receives. Not thread-safe. */
final class ParentKeyCollector {
  private final IdentityHashMap<Batch, long[]> rangeValuesByBatch = new IdentityHashMap<>();
  private final LongStream.Builder rangeValues = LongStream.builder();
  private final KeyPadding padding;

  ParentKeyCollector(KeyPadding padding) {
    this.padding = padding;
  }

  /** Ignores the row if {@code parentKeys} has no columns. */
  void addKey(Batch parentKeys, int rowIndex) {
    if (!parentKeys.columns().isEmpty()) {
      rangeValues.add(
          rangeValuesByBatch
              .computeIfAbsent(
                  parentKeys, keys -> KeyRanges.getRangeValues(padding.trimKeys(keys)))[rowIndex]);
    }
  }

  /** Ends the collection. */
  KeyRanges coverKeys() {
    return KeyRanges.coverValues(rangeValues.build().toArray());
  }
}
