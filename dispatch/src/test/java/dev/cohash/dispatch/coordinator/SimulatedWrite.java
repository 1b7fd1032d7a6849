package dev.cohash.dispatch.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.query.QueryBudget;
import dev.cohash.common.vector.Batch;
import dev.cohash.dispatch.scheduler.Step;
import dev.cohash.rpc.Futures;
import dev.cohash.rpc.cluster.ClusterState;
import dev.cohash.rpc.cluster.PartitionSet;
import dev.cohash.rpc.load.WriteJob;
import dev.cohash.rpc.load.WriteTask;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** A write whose receipts are the rows of {@link SimulatedBackend}. It counts each accepted one. */
final class SimulatedWrite implements WriteSink {
  static final Duration AVAILABILITY_TIMEOUT = Duration.ofSeconds(60);

  final CompletableFuture<?> result;

  /** The index of each partition, as often as it was accepted. */
  final Multiset<Integer> acceptedIndexes = HashMultiset.create();

  /** Whether the next receipt is rejected, as if its deltas could not be copied. */
  BooleanSupplier rejectsReceipt = () -> false;

  ClusterState state;
  int roundCount;

  private final SimulatedCluster cluster;

  SimulatedWrite(
      SimulatedCluster cluster,
      String roleName,
      PartitionSet partitions,
      boolean runsOnAllReplicas,
      Duration timeout) {
    this.cluster = cluster;
    state = cluster.state;
    long nowNanos = cluster.simulation.getTimeNanos();
    WriteJob job =
        new WriteJob(
            1, cluster.coordinator.getLocalAddress(), new WriteTask.ApplyPrivately(List.of()));
    result =
        cluster.dispatcher.submitWrite(
            new WriteRequest(
                job,
                new byte[0],
                partitions,
                true,
                runsOnAllReplicas,
                1_000,
                roleName,
                new QueryBudget(nowNanos, nowNanos + timeout.toNanos())),
            this);
  }

  /** Starts a write of all partitions, with a timeout of an hour. */
  static SimulatedWrite startWrite(SimulatedCluster cluster, String roleName) {
    return new SimulatedWrite(
        cluster,
        roleName,
        PartitionSet.createRange(cluster.partitionCount),
        false,
        Duration.ofHours(1));
  }

  /** Returns whether the write has succeeded within {@code timeout}. */
  boolean awaitSuccess(Duration timeout) {
    return cluster.simulation.runUntil(result::isDone, timeout)
        && !result.isCompletedExceptionally();
  }

  @Override
  public ClusterState getState() {
    return state;
  }

  @Override
  public boolean isAvoided(int nodeId) {
    return false;
  }

  @Override
  public CompletableFuture<PartitionSet> acceptResults(List<byte[]> results) {
    roundCount++;
    BitSet accepted = new BitSet();
    for (byte[] receipt : results) {
      if (!rejectsReceipt.getAsBoolean()) {
        for (List<Object> row : Batch.fromBytes(receipt).toRows()) {
          assertThat(row.getLast()).isEqualTo((long) Step.WHOLE_PARTITION);
          int index = (int) ((Long) row.getFirst() - SimulatedCluster.FIRST_CONTENT_ID);
          acceptedIndexes.add(index);
          accepted.set(index);
        }
      }
    }
    return Futures.createDelay(cluster.coordinator, Duration.ofMillis(1))
        .thenApply(_ -> PartitionSet.fromBits(accepted));
  }

  @Override
  public void checkMissing(PartitionSet missing, Duration timeWithoutProgress) {
    if (timeWithoutProgress.compareTo(AVAILABILITY_TIMEOUT) > 0) {
      throw new SqlException(SqlState.SERIALIZATION_FAILURE, "missing " + missing);
    }
  }
}
