package dev.cohash.coordinator.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.common.query.FragmentResult;
import dev.cohash.common.query.MissingReason;
import dev.cohash.common.vector.Batch;
import java.time.Duration;
import java.util.BitSet;
import java.util.concurrent.CompletableFuture;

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

  /** P1: the rows count exactly the included partitions, and all others have one reason. */
  void checkExactlyOnce(int partitionCount) {
    BitSet seen = new BitSet();
    int seenCount = 0;
    for (Batch batch : getResult().partialResults()) {
      for (int rowIndex = 0; rowIndex < batch.rowCount(); rowIndex++) {
        long contentId = (Long) batch.getValue(rowIndex, 0);
        seen.set((int) (contentId - SimulatedCluster.FIRST_CONTENT_ID));
        seenCount++;
      }
    }
    assertThat(seen).as("partitions in the rows").isEqualTo(getResult().includedPartitions());
    assertThat(seenCount).as("row count").isEqualTo(seen.cardinality());
    for (BitSet missing : getResult().missingPartitions().values()) {
      seen.or(missing);
      seenCount += missing.cardinality();
    }
    assertThat(seen.cardinality()).as("classified partitions").isEqualTo(partitionCount);
    assertThat(seenCount).as("classifications").isEqualTo(partitionCount);
  }
}
