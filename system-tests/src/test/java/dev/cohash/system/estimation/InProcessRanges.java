package dev.cohash.system.estimation;

import dev.cohash.common.plan.Fragment;
import dev.cohash.common.query.FragmentResult;
import dev.cohash.common.query.GroupSample;
import dev.cohash.common.query.HeldRows;
import dev.cohash.common.vector.Batch;
import dev.cohash.common.vector.HashRange;
import dev.cohash.common.vector.SplitBatches;
import dev.cohash.engine.ExecutionContext;
import dev.cohash.engine.GroupSampler;
import dev.cohash.engine.RangePlan;
import dev.cohash.storage.partition.PartitionSnapshot;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;

/** Merges results by hash ranges, as the nodes do with large ones. */
record InProcessRanges(
    Fragment fragment,
    List<byte[]> results,
    PartitionSnapshot replicated,
    LongAdder gatheredRowCount,
    CompletableFuture<?> mergeStart)
    implements HeldRows {
  private static final int RANGE_COUNT = 4;
  private static final int PIECE_COUNT = 16;

  /** Returns {@code result} with held rows, however few they are, if its fragment allows that. */
  static FragmentResult holdResult(
      Fragment fragment,
      FragmentResult result,
      PartitionSnapshot replicated,
      LongAdder gatheredRowCount,
      CompletableFuture<?> mergeStart) {
    if (fragment.rangeKeyIndexes().isEmpty() || result.partialResults().isEmpty()) {
      return result;
    }
    List<byte[]> results =
        result.partialResults().stream()
            .map(rows -> SplitBatches.splitRows(rows, fragment.rangeKeyIndexes(), PIECE_COUNT))
            .toList();
    return new FragmentResult(
        List.of(),
        result.units(),
        result.missingPartitions(),
        result.executionCount(),
        result.hedgeCount(),
        new InProcessRanges(fragment, results, replicated, gatheredRowCount, mergeStart));
  }

  @Override
  public int getRangeCount() {
    return RANGE_COUNT;
  }

  @Override
  public long getByteCount() {
    return results.stream().mapToLong(Batch::getDecodedByteCount).sum();
  }

  @Override
  public CompletableFuture<List<Batch>> mergeRanges(Fragment ownerFragment, int sampleDivisor) {
    RangePlan plan = RangePlan.fromBytes(RangePlan.createPlan(fragment, ownerFragment).toBytes());
    ExecutionContext context = ExecutionContext.createSerial(() -> false, Long.MAX_VALUE);
    int rangeCount = Math.max(RANGE_COUNT, sampleDivisor);
    List<Batch> ranges = new ArrayList<>();
    for (int index = 0; index < rangeCount; index += sampleDivisor) {
      HashRange range = new HashRange(index, rangeCount);
      byte[] part = plan.mergePart(range, results.subList(0, 1), List.of(), context);
      Batch merged =
          plan.mergeRange(range, results.subList(1, results.size()), List.of(part), context);
      ranges.add(Batch.fromBytes(plan.finishRange(merged, replicated, context).toPackedBytes()));
      gatheredRowCount.add(ranges.getLast().rowCount());
    }
    return mergeStart.thenApply(_ -> ranges);
  }

  @Override
  public GroupSample mergeSample() {
    GroupSampler sampler =
        new GroupSampler(
            fragment,
            GroupSampler.DEFAULT_BYTE_COUNT,
            ExecutionContext.createSerial(() -> false, Long.MAX_VALUE));
    return sampler.mergeSamples(
        results.subList(1, results.size()),
        List.of(sampler.mergeSamples(results.subList(0, 1), List.of())));
  }

  @Override
  public Optional<CompletableFuture<FragmentResult>> findReplacement() {
    return Optional.empty();
  }
}
