package dev.cohash.engine.operator;

import static com.google.common.base.Preconditions.checkState;

import dev.cohash.storage.partition.PartitionSnapshot;
import org.jspecify.annotations.Nullable;

/** The unit that the operators below one {@link PartitionLoopOperator} read. */
public final class PartitionCursor {
  private @Nullable Unit unit;
  private long sequenceNumber;

  public Unit getUnit() {
    checkState(unit != null, "a partitioned table is scanned outside ForEachPartition");
    return unit;
  }

  public PartitionSnapshot getPartition() {
    return getUnit().getPartition();
  }

  /** Returns a number that changes with the unit. */
  public long getSequenceNumber() {
    return sequenceNumber;
  }

  void setUnit(Unit unit) {
    this.unit = unit;
    sequenceNumber++;
  }
}
