package dev.cohash.coordinator.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.rpc.query.PartialResult;
import dev.cohash.rpc.query.PartitionSet;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Merging concatenates, so a result that is counted twice or after its removal is visible. */
class EarlyMergerTest {
  private static final List<DataType> TYPES = List.of(DataType.BIGINT);

  private final List<Runnable> tasks = new ArrayList<>();
  private final List<PartialResult> results = new ArrayList<>();

  @Test
  void leavesOneBatchAfterAnIdleWait() {
    EarlyMerger merger = createMerger();
    for (int index = 0; index < 50; index++) {
      results.add(createResult(index));
      merger.observeResults(results);
    }
    while (!tasks.isEmpty()) {
      tasks.removeFirst().run();
      merger.observeResults(results);
    }
    assertThat(merger.collectRows(results)).singleElement().returns(50, Batch::rowCount);
  }

  @Test
  void offersTheLargestFinishedMergeUntilOneOfItsResultsIsDropped() {
    EarlyMerger merger = createMerger();
    for (int index = 0; index < 3; index++) {
      results.add(createResult(index));
    }
    merger.observeResults(results);
    assertThat(merger.findLargestFinished(results)).isEmpty();
    tasks.removeFirst().run();
    results.add(createResult(3));
    merger.observeResults(results);
    CompletableFuture<Batch> allRows = merger.startFinalMerge(results);
    EarlyMerger.Merge part = merger.findLargestFinished(results).orElseThrow();
    assertThat(part.results()).isEqualTo(results.subList(0, 3));
    assertThat(part.rows().join().rowCount()).isEqualTo(3);
    assertThat(merger.findLargestFinished(results.subList(1, 4))).isEmpty();
    tasks.forEach(Runnable::run);
    assertThat(allRows.join().rowCount()).isEqualTo(4);
  }

  @Test
  void countsExactlyTheFinalResults() {
    SplittableRandom random = new SplittableRandom(1);
    for (int trial = 0; trial < 500; trial++) {
      EarlyMerger merger = createMerger();
      results.clear();
      for (int index = 0; index < 60; index++) {
        int action = random.nextInt(20);
        if (action == 0 && !results.isEmpty()) {
          results.remove(random.nextInt(results.size()));
        } else if (action < 6 && !tasks.isEmpty()) {
          tasks.remove(random.nextInt(tasks.size())).run();
        } else {
          results.add(createResult(index));
        }
        if (random.nextBoolean()) {
          merger.observeResults(results);
        }
      }
      tasks.forEach(Runnable::run);
      tasks.clear();
      assertThat(Batch.concatenateBatches(TYPES, merger.collectRows(results)).toRows())
          .containsExactlyInAnyOrderElementsOf(
              results.stream().map(result -> Batch.fromBytes(result.rows()).getRow(0)).toList());
    }
  }

  private EarlyMerger createMerger() {
    return new EarlyMerger(rows -> Batch.concatenateBatches(TYPES, rows), tasks::add);
  }

  private static PartialResult createResult(int index) {
    return new PartialResult(
        PartitionSet.fromIndexes(index),
        Batch.fromRows(TYPES, List.of(List.of((long) index))).toBytes());
  }
}
