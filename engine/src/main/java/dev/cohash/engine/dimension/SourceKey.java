package dev.cohash.engine.dimension;

import dev.cohash.storage.segment.Segment;
import dev.cohash.storage.table.TableSnapshot;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * Identifies the immutable objects from which a structure derives, without keeping them reachable.
 * Versions of a table have equal keys if they differ only elsewhere, as after a change of prices.
 * Uncommitted rows are in objects of their own, so only their transaction has their keys.
 *
 * @param sources the streams of {@code columns}, and the sets of deleted rows if the structure
 *     depends on them
 */
record SourceKey(List<TableColumn> columns, boolean isIndex, List<Identity> sources) {
  /** Once its referent has been collected, it equals only itself. */
  static final class Identity extends WeakReference<Object> {
    private final int hashCode;

    Identity(Object referent) {
      super(referent);
      hashCode = System.identityHashCode(referent);
    }

    @Override
    public boolean equals(Object other) {
      Object referent = get();
      return this == other
          || (referent != null
              && other instanceof Identity identity
              && identity.refersTo(referent));
    }

    @Override
    public int hashCode() {
      return hashCode;
    }
  }

  static SourceKey createKey(TableSnapshot table, List<TableColumn> columns, boolean isIndex) {
    List<Identity> sources = new ArrayList<>();
    for (TableColumn column : columns) {
      for (int segmentIndex = 0; segmentIndex < table.getSegmentCount(); segmentIndex++) {
        sources.add(new Identity(getSource(table, segmentIndex, column)));
      }
    }
    if (isIndex) {
      table.getDeletedRows().storedSets().forEach(set -> sources.add(new Identity(set)));
    }
    return new SourceKey(columns, isIndex, sources);
  }

  /** Returns the source that compaction is likely to replace first. */
  Object findOwner(TableSnapshot table) {
    return getSource(table, table.getSegmentCount() - 1, columns.getFirst());
  }

  /** A segment that was written before the column was added stands for its NULLs. */
  private static Object getSource(TableSnapshot table, int segmentIndex, TableColumn column) {
    Segment segment = table.getSegment(segmentIndex);
    return Objects.<Object>requireNonNullElse(segment.findColumn(column.columnIndex()), segment);
  }
}
