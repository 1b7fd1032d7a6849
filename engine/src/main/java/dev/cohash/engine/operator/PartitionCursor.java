package dev.cohash.engine.operator;

import static com.google.common.base.Preconditions.checkState;

import dev.cohash.storage.PartitionSnapshot;
import org.jspecify.annotations.Nullable;

/** The partition that the operators below one {@link PartitionLoopOperator} read. */
public final class PartitionCursor {
  private @Nullable PartitionSnapshot partition;
  private long sequenceNumber;

  public PartitionSnapshot getPartition() {
    checkState(partition != null, "a partitioned table is scanned outside ForEachPartition");
    return partition;
  }

  /** Returns a number that changes with the partition. */
  public long getSequenceNumber() {
    return sequenceNumber;
  }

  void setPartition(PartitionSnapshot partition) {
    this.partition = partition;
    sequenceNumber++;
  }
}
