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
 * @param keysChecked whether an acceptance made the primary keys unique, which it cannot while
 *     other partitions are lost; null for a loss of format 1 or 2 until all partitions have been
 *     repaired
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

  public PartitionLoss {
    // Formats 1 and 2 repaired no keys.
    if (keysChecked == null && pendingRepair == null) {
      pendingRepair = PendingRepair.ALL_PARTITIONS;
    }
  }

  /** Returns this loss after a key repair, which {@code isComplete} if it skipped no partition. */
  public PartitionLoss recordRepair(boolean isComplete) {
    return new PartitionLoss(
        loadVersion,
        rowCount,
        accepted,
        (isComplete && keysChecked == null) ? Boolean.FALSE : keysChecked,
        survivorVersion,
        isComplete ? null : PendingRepair.SKIPPED_PARTITIONS);
  }

  /**
   * Returns whether any partition may have outdated rows: formats 1 and 2 ran batches on repeated
   * keys, which could move the outdated copy of a row.
   */
  public boolean affectsAllPartitions() {
    return keysChecked == null;
  }

  /** Returns whether this loss no longer prevents exact answers. */
  public boolean isComplete() {
    return accepted && Objects.equals(keysChecked, true);
  }
}
