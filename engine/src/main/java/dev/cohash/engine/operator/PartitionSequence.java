package dev.cohash.engine.operator;

import com.google.common.collect.AbstractIterator;
import dev.cohash.storage.PartitionSnapshot;
import java.util.Iterator;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The partitions that an execution starts before it is told to stop, and at least one. Every
 * iterator returns the same prefix. Whether a partition is in it does not depend on its own data.
 */
public final class PartitionSequence implements Iterable<PartitionSnapshot> {
  private final List<PartitionSnapshot> partitions;
  private final BooleanSupplier shouldStop;
  private int startedCount;
  private boolean hasStopped;

  public PartitionSequence(List<PartitionSnapshot> partitions, BooleanSupplier shouldStop) {
    this.partitions = partitions;
    this.shouldStop = shouldStop;
  }

  public List<PartitionSnapshot> getAllPartitions() {
    return partitions;
  }

  /** Returns the length of the prefix. A plan that stops early, as LIMIT does, covers them all. */
  public int getCoveredCount() {
    return hasStopped ? startedCount : partitions.size();
  }

  @Override
  public Iterator<PartitionSnapshot> iterator() {
    return new AbstractIterator<>() {
      private int index;

      @Override
      protected @Nullable PartitionSnapshot computeNext() {
        return includesIndex(index) ? partitions.get(index++) : endOfData();
      }
    };
  }

  private boolean includesIndex(int index) {
    if (index == startedCount && index < partitions.size()) {
      hasStopped = hasStopped || (index > 0 && shouldStop.getAsBoolean());
      startedCount += hasStopped ? 0 : 1;
    }
    return index < startedCount;
  }
}
