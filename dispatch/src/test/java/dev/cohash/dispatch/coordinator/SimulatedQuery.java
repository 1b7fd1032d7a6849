package dev.cohash.dispatch.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import dev.cohash.common.catalog.Buckets;
import dev.cohash.common.query.FragmentResult;
import dev.cohash.common.query.MissingReason;
import dev.cohash.common.query.SamplingUnit;
import dev.cohash.common.vector.Batch;
import dev.cohash.dispatch.scheduler.Step;
import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/** One fragment that was submitted to a {@link SimulatedCluster}. */
final class SimulatedQuery {
  final CompletableFuture<FragmentResult> future;
  final long startNanos;
  final long deadlineNanos;
  long endNanos;

  SimulatedQuery(CompletableFuture<FragmentResult> future, long startNanos, long deadlineNanos) {
    this.future = future;
    this.startNanos = startNanos;
    this.deadlineNanos = deadlineNanos;
  }

  FragmentResult getResult() {
    return future.resultNow();
  }

  Duration getLatency() {
    return Duration.ofNanos(endNanos - startNanos);
  }

  int getIncludedCount() {
    return future.isCompletedExceptionally() ? 0 : getResult().includedPartitions().cardinality();
  }

  BitSet getMissing(MissingReason reason) {
    return getResult().missingPartitions().getOrDefault(reason, new BitSet());
  }

  /** Returns the share of all buckets that were counted. */
  double getIncludedShare(int partitionCount) {
    return future.isCompletedExceptionally()
        ? 0
        : getResult().units().stream().mapToInt(SamplingUnit::bucketCount).sum()
            / (double) (partitionCount * Buckets.COUNT);
  }

  /**
   * P1: the rows count no bucket twice, and as many of each partition as the units state. Every
   * incomplete partition has one reason.
   */
  void checkExactlyOnce(int partitionCount) {
    BitSet seen = new BitSet();
    int[] seenCounts = new int[partitionCount];
    for (Batch batch : getResult().partialResults()) {
      for (int rowIndex = 0; rowIndex < batch.rowCount(); rowIndex++) {
        long contentId = (Long) batch.getValue(rowIndex, 0);
        int partitionIndex = Math.toIntExact(contentId - SimulatedCluster.FIRST_CONTENT_ID);
        int bucketIndex = Math.toIntExact((Long) batch.getValue(rowIndex, 1));
        int start = partitionIndex * Buckets.COUNT + Math.max(0, bucketIndex);
        int bucketCount = bucketIndex == Step.WHOLE_PARTITION ? Buckets.COUNT : 1;
        seen.set(start, start + bucketCount);
        seenCounts[partitionIndex] += bucketCount;
      }
    }
    assertThat(Arrays.stream(seenCounts).sum()).as("counted buckets").isEqualTo(seen.cardinality());
    assertThat(getResult().getBucketCounts(partitionCount)).as("units").isEqualTo(seenCounts);
    BitSet classified = getResult().getCompletePartitions();
    int classificationCount = classified.cardinality();
    for (BitSet missing : getResult().missingPartitions().values()) {
      classified.or(missing);
      classificationCount += missing.cardinality();
    }
    assertThat(classified.cardinality()).as("classified partitions").isEqualTo(partitionCount);
    assertThat(classificationCount).as("classifications").isEqualTo(partitionCount);
  }

  @Override
  public String toString() {
    return "%d ms + %d ms: %s"
        .formatted(
            startNanos / 1_000_000,
            getLatency().toMillis(),
            future.state() == Future.State.SUCCESS
                ? getIncludedShare(1)
                    + " partitions, missing "
                    + Maps.transformValues(getResult().missingPartitions(), BitSet::cardinality)
                : future.state());
  }
}
