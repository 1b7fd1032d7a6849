package dev.cohash.dispatch.coordinator;

import dev.cohash.common.plan.FragmentSignature;
import dev.cohash.dispatch.protocol.PartialResult;
import dev.cohash.rpc.cluster.PartitionSet;
import java.util.ArrayList;
import java.util.List;

/**
 * The partitions that a query's first wave drew, and its results. The sample of the last wave
 * starts with those partitions, and does not execute them again. Confined to the event loop.
 */
public final class SamplePrefix {
  /** The retained fragments and results are not charged to the memory pool. */
  private static final long MAX_RETAINED_BYTES = 64 << 10;

  private record Round(FragmentSignature signature, List<PartialResult> results) {}

  private final List<Round> rounds = new ArrayList<>();
  private PartitionSet partitions = PartitionSet.EMPTY;
  private long retainedBytes;

  PartitionSet getPartitions() {
    return partitions;
  }

  /** {@code drawnPartitions} must not depend on the data, so it has no replacements. */
  void setPartitions(PartitionSet drawnPartitions) {
    partitions = drawnPartitions;
  }

  /** Retains those {@code results} that are on the coordinator and count whole partitions. */
  void addResults(FragmentSignature signature, int fragmentBytes, List<PartialResult> results) {
    List<PartialResult> reusable =
        results.stream()
            .filter(result -> result.held().isEmpty())
            .filter(result -> result.findCompletePartitions().equals(result.partitions()))
            .toList();
    long byteCount =
        fragmentBytes + reusable.stream().mapToLong(result -> result.rows().length).sum();
    if (!reusable.isEmpty() && retainedBytes + byteCount <= MAX_RETAINED_BYTES) {
      retainedBytes += byteCount;
      rounds.add(new Round(signature, reusable));
    }
  }

  /** Returns the results of an equivalent fragment that count only partitions of {@code sample}. */
  List<PartialResult> findResults(FragmentSignature signature, PartitionSet sample) {
    return rounds.stream()
        .filter(round -> round.signature().isEquivalentTo(signature))
        .limit(1)
        .flatMap(round -> round.results().stream())
        .filter(result -> sample.containsAll(result.partitions()))
        .toList();
  }
}
