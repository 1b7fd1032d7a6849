package dev.cohash.metadata.cluster;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The record of an operator's decision to discard the rows of a partition that had no copy left.
 *
 * @param loadVersion the first version without the rows
 * @param rowCount the rows that were discarded, of all tables
 * @param accepted false until the operator declares the partition complete; until then no answer is
 *     exact
 * @param keysChecked whether the acceptance made the primary keys unique; null in formats 1 and 2,
 *     in which it did not; false if other partitions were lost, so that a later acceptance must
 * @param survivorVersion the load version of the content that the partition kept; null if it kept
 *     none, and in formats 1 and 2
 * @param pendingRepair null unless that content may repeat primary keys of other partitions
 */
public record PartitionLoss(
    long loadVersion,
    long rowCount,
    boolean accepted,
    @Nullable Boolean keysChecked,
    @Nullable Long survivorVersion,
    @Nullable PendingRepair pendingRepair) {
  /** The partitions with whose keys those of the surviving content have yet to be compared. */
  public enum PendingRepair {
    ALL_PARTITIONS,
    /** Those that were still lost during the last repair. */
    SKIPPED_PARTITIONS
  }

  public PartitionLoss withPendingRepair(@Nullable PendingRepair repair) {
    return new PartitionLoss(loadVersion, rowCount, accepted, keysChecked, survivorVersion, repair);
  }

  /** Returns whether this loss no longer prevents exact answers. */
  public boolean isComplete() {
    return accepted && Objects.equals(keysChecked, true);
  }
}
