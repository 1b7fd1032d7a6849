package dev.cohash.storage.staging;

import dev.cohash.storage.delta.ApplySpace;
import dev.cohash.storage.delta.DeltaSet;
import dev.cohash.storage.segment.TableLayout;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.LongToIntFunction;

/** Estimates the disk space that applying the deltas of one staged file needs. Not thread-safe. */
public final class SpaceEstimator {
  /** Measures a step against the current version of a partition. */
  public interface DisplacementEstimator {
    ApplySpace estimateDisplacedRows(int partitionIndex, DeltaSet step);
  }

  /**
   * @param retainedBytes what the batch adds to the data files, besides a copy of its deltas
   * @param scratchBytes the peak of its temporary files. Batches are applied one at a time.
   */
  record Estimate(long retainedBytes, long scratchBytes) {
    static final Estimate NONE = new Estimate(0, 0);

    Estimate mergeEstimate(Estimate other) {
      return new Estimate(
          retainedBytes + other.retainedBytes, Math.max(scratchBytes, other.scratchBytes));
    }
  }

  private static final class PartitionDeltas {
    ApplySpace space = ApplySpace.NONE;
    long byteCount;
    boolean mayDisplaceRows;
  }

  private final DisplacementEstimator displacementEstimator;
  private final LongToIntFunction threadCounter;
  private final Map<Integer, PartitionDeltas> partitions = new HashMap<>();

  /** {@code threadCounter} returns how many threads apply a batch of so many bytes. */
  public SpaceEstimator(
      DisplacementEstimator displacementEstimator, LongToIntFunction threadCounter) {
    this.displacementEstimator = displacementEstimator;
    this.threadCounter = threadCounter;
  }

  void addDelta(int partitionIndex, DeltaSet delta, long byteCount) {
    PartitionDeltas partition =
        partitions.computeIfAbsent(partitionIndex, _ -> new PartitionDeltas());
    partition.space = partition.space.addSpace(ApplySpace.estimateNewRows(delta));
    partition.byteCount += byteCount;
    partition.mayDisplaceRows |= delta.mayDisplaceRows();
    if (delta.hasBoundary()) {
      // Every step but the last is written to a temporary run first.
      partition.space =
          new ApplySpace(
              partition.space.retainedBytes(),
              partition.byteCount + partition.space.retainedBytes(),
              partition.space.sortedRowCount());
    }
  }

  /** {@code stepReader} returns the steps of a partition. */
  Estimate computeEstimate(IntFunction<List<DeltaSet>> stepReader) {
    List<ApplySpace> spaces =
        partitions.entrySet().stream()
            .map(
                entry ->
                    entry.getValue().mayDisplaceRows
                        ? addDisplacedRows(
                            entry.getKey(), entry.getValue(), stepReader.apply(entry.getKey()))
                        : entry.getValue().space)
            .toList();
    long byteCount = partitions.values().stream().mapToLong(partition -> partition.byteCount).sum();
    return new Estimate(
        spaces.stream().mapToLong(ApplySpace::retainedBytes).sum(),
        spaces.stream()
            .map(ApplySpace::estimateScratchBytes)
            .sorted(Comparator.reverseOrder())
            .limit(threadCounter.applyAsInt(byteCount))
            .reduce(0L, Long::sum));
  }

  private ApplySpace addDisplacedRows(
      int partitionIndex, PartitionDeltas partition, List<DeltaSet> steps) {
    ApplySpace space = partition.space;
    List<TableLayout> earlierLayouts = new ArrayList<>();
    for (DeltaSet step : steps) {
      space = space.addSpace(displacementEstimator.estimateDisplacedRows(partitionIndex, step));
      if (step.replacesParentOf(earlierLayouts)) {
        // No snapshot has the rows of earlier steps yet, so all count as displaced.
        space =
            space.addSpace(
                new ApplySpace(
                    partition.byteCount + partition.space.retainedBytes(), partition.byteCount, 0));
      }
      earlierLayouts.addAll(step.readLayouts());
    }
    return space;
  }
}
