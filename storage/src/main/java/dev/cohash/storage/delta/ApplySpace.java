package dev.cohash.storage.delta;

import dev.cohash.storage.file.Scratch;
import dev.cohash.storage.partition.PartitionSnapshot;
import dev.cohash.storage.segment.SegmentKind;

/**
 * The disk space that {@link DeltaApplier} needs for one partition, besides a copy of the deltas.
 *
 * @param retainedBytes remain in the data file: indexes, patches and displaced rows
 * @param temporaryBytes in temporary runs, until the partition is written
 * @param sortedRowCount the rows that it sorts
 */
public record ApplySpace(long retainedBytes, long temporaryBytes, long sortedRowCount) {
  public static final ApplySpace NONE = new ApplySpace(0, 0, 0);

  /** The arrays that are live while a key index is sorted: ordinals, parents, hashes and orders. */
  private static final int SORT_INT_ARRAY_COUNT = 8;

  /** The sort keys, and their second buffer. */
  private static final int SORT_LONG_ARRAY_COUNT = 2;

  /** Returns the space for the rows of {@code delta} themselves. */
  public static ApplySpace estimateNewRows(DeltaSet delta) {
    return new ApplySpace(
        delta.estimateIndexBytes(),
        0,
        delta.getTableIds().stream()
            .mapToLong(
                id ->
                    delta
                        .selectRows(id, SegmentKind.INSERTED, SegmentKind.UPSERTED)
                        .getOrdinalCount())
            .sum());
  }

  /** Returns the space for the rows of {@code base} that {@code step} patches or displaces. */
  public static ApplySpace estimateDisplacedRows(
      PartitionSnapshot base, DeltaSet step, Scratch scratch) {
    if (!step.mayDisplaceRows()) {
      return NONE;
    }
    RootKeyUpdate keyUpdate = new RootKeyUpdate(base, step.findRootKeys(base));
    return UpdatePlan.createPlan(
            base, step, new RowRemoval(base, step, scratch), keyUpdate, scratch)
        .estimateSpace();
  }

  public ApplySpace addSpace(ApplySpace other) {
    return new ApplySpace(
        retainedBytes + other.retainedBytes,
        temporaryBytes + other.temporaryBytes,
        sortedRowCount + other.sortedRowCount);
  }

  /** Returns the bytes of all files that are deleted once the partition is written. */
  public long estimateScratchBytes() {
    return temporaryBytes
        + SORT_INT_ARRAY_COUNT * Scratch.estimateFileBytes(sortedRowCount * Integer.BYTES)
        + SORT_LONG_ARRAY_COUNT * Scratch.estimateFileBytes(sortedRowCount * Long.BYTES);
  }
}
