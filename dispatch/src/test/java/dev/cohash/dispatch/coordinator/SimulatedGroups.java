package dev.cohash.dispatch.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.cohash.common.catalog.Buckets;
import dev.cohash.common.plan.AggregateCall;
import dev.cohash.common.plan.AggregateFunction;
import dev.cohash.common.plan.Fragment;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.query.FragmentResult;
import dev.cohash.common.query.HeldRows;
import dev.cohash.common.query.ResultLostException;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.common.vector.SplitBatches;
import dev.cohash.dispatch.scheduler.Step;
import dev.cohash.engine.ExecutionContext;
import dev.cohash.engine.GroupSampler;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The results of a large grouping. Every group has a row for each step, so a merged group shows
 * which steps it counts, and how often.
 *
 * @param heldByteCount the decoded size that a result claims; with 0 it is sent instead of held
 */
record SimulatedGroups(long heldByteCount) {
  static final int GROUP_COUNT = 12;

  /** The group, the content id and the bucket index, which are the keys, and then a count. */
  private static final List<Variable> COLUMNS =
      IntStream.range(0, 4).mapToObj(id -> new Variable(id, "column", DataType.BIGINT)).toList();

  private static final PlanNode ROWS = new PlanNode.Input(0, COLUMNS);

  static final Fragment FRAGMENT =
      new Fragment(
          new PlanNode.ForEachPartition(Plans.createValues(COLUMNS, List.of()), List.of()),
          new PlanNode.Aggregate(
              ROWS,
              COLUMNS.subList(0, 3),
              List.of(
                  AggregateCall.createCall(
                      new Variable(4, "count", DataType.BIGINT),
                      AggregateFunction.SUM,
                      COLUMNS.getLast()))),
          List.of(),
          List.of(),
          1,
          List.of(0));

  static final Fragment OWNER_FRAGMENT = new Fragment(ROWS, null, List.of(), List.of());

  /** The claimed sizes of the results give divisors from 1 to 8. */
  static final GroupSampler SAMPLER =
      new GroupSampler(
          FRAGMENT, 4 << 20, ExecutionContext.createSerial(() -> false, Long.MAX_VALUE));

  /** Each of {@code steps} is a content id and a bucket index. */
  static Batch createRows(List<List<Long>> steps) {
    List<List<Long>> rows = new ArrayList<>();
    for (long group = 0; group < GROUP_COUNT; group++) {
      for (List<Long> step : steps) {
        rows.add(List.of(group, step.getFirst(), step.getLast(), 1L));
      }
    }
    return Batch.fromRows(COLUMNS.stream().map(Variable::type).toList(), rows);
  }

  byte[] encodeRows(Batch rows) {
    if (heldByteCount == 0) {
      return rows.toBytes();
    }
    return ByteBuffer.wrap(SplitBatches.splitRows(rows, FRAGMENT.rangeKeyIndexes(), 4))
        .order(ByteOrder.LITTLE_ENDIAN)
        .putLong(Integer.BYTES, heldByteCount)
        .array();
  }

  /**
   * Runs the fragment and merges its ranges, as the estimator does. Checks that all groups count
   * the same steps, each once, and returns a result with the steps of one group as its rows.
   */
  static CompletableFuture<FragmentResult> runFragment(DispatchedQuery runner, long endNanos) {
    return runner
        .runFragment(FRAGMENT, endNanos)
        .thenApply(SimulatedGroups::checkSample)
        .thenCompose(SimulatedGroups::mergeGroups);
  }

  /** Checks that each sampled group counts the buckets of the result's units, each once. */
  private static FragmentResult checkSample(FragmentResult result) {
    if (result.heldRows() != null) {
      Multiset<Long> expected = HashMultiset.create();
      result
          .units()
          .forEach(
              unit ->
                  expected.add(
                      SimulatedCluster.FIRST_CONTENT_ID + (long) unit.partitionIndex(),
                      unit.bucketCount()));
      Map<Object, Multiset<Long>> bucketsByGroup = new HashMap<>();
      for (List<?> row : Batch.fromBytes(result.heldRows().mergeSample().rows()).toRows()) {
        assertThat(row.getLast()).as("the count of a sampled step").isEqualTo(1L);
        bucketsByGroup
            .computeIfAbsent(row.getFirst(), _ -> HashMultiset.create())
            .add((Long) row.get(1), (Long) row.get(2) == Step.WHOLE_PARTITION ? Buckets.COUNT : 1);
      }
      assertThat(bucketsByGroup.values()).allMatch(expected::equals);
    }
    return result;
  }

  private static CompletableFuture<FragmentResult> mergeGroups(FragmentResult result) {
    HeldRows held = result.heldRows();
    if (held == null) {
      return CompletableFuture.completedFuture(checkGroups(result, result.partialResults()));
    }
    return held.mergeRanges(OWNER_FRAGMENT, 1)
        .thenApply(
            ranges -> {
              assertThat(
                      ranges.stream()
                          .flatMap(rows -> rows.toRows().stream().map(List::getFirst).distinct()))
                  .as("the groups of each range")
                  .doesNotHaveDuplicates();
              return checkGroups(result, ranges);
            })
        .exceptionallyCompose(
            failure ->
                failure.getCause() instanceof ResultLostException
                    ? held.findReplacement().orElseThrow().thenCompose(SimulatedGroups::mergeGroups)
                    : CompletableFuture.failedFuture(failure));
  }

  private static FragmentResult checkGroups(FragmentResult result, List<Batch> batches) {
    List<Multiset<List<?>>> stepsByGroup =
        Stream.<Multiset<List<?>>>generate(HashMultiset::create).limit(GROUP_COUNT).toList();
    for (Batch batch : batches) {
      for (List<?> row : batch.toRows()) {
        stepsByGroup
            .get(((Long) row.getFirst()).intValue())
            .add(row.subList(1, 3), ((Long) row.getLast()).intValue());
      }
    }
    assertThat(Set.copyOf(stepsByGroup).size()).as("different sets of counted steps").isEqualTo(1);
    Batch steps =
        Batch.fromRows(
            List.of(DataType.BIGINT, DataType.BIGINT), List.copyOf(stepsByGroup.getFirst()));
    return new FragmentResult(
        List.of(steps),
        result.units(),
        result.missingPartitions(),
        result.executionCount(),
        result.hedgeCount(),
        result.heldRows());
  }
}
