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
 *     in which it did not
 */
public record PartitionLoss(
    long loadVersion, long rowCount, boolean accepted, @Nullable Boolean keysChecked) {
  /** Returns whether this loss no longer prevents exact answers. */
  public boolean isComplete() {
    return accepted && Objects.equals(keysChecked, true);
  }
}
