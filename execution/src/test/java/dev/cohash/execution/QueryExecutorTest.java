package dev.cohash.execution;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.cohash.common.catalog.Buckets;
import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.catalog.Column;
import dev.cohash.common.catalog.Distribution;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.manifest.Manifest;
import dev.cohash.common.manifest.PartitionEntry;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.QueryPlan;
import dev.cohash.common.plan.VariableAllocator;
import dev.cohash.common.query.FragmentResult;
import dev.cohash.common.query.MissingReason;
import dev.cohash.common.query.SamplingUnit;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.engine.ExecutionContext;
import dev.cohash.estimation.Answer;
import dev.cohash.estimation.AnswerMode;
import dev.cohash.estimation.VersionStatus;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** The label of a listing of two partitions that were read in several units. */
final class QueryExecutorTest {
  private static final Table TABLE =
      new Table(
          0,
          "sales",
          List.of(new Column("amount", DataType.BIGINT, false)),
          List.of(),
          List.of(),
          new Distribution.Hashed(List.of(0)));

  @Test
  void answerIsExactIfItsUnitsHoldEveryBucket() {
    assertThat(executeQuery(AnswerMode.BEST_EFFORT, 28).label().formatNotice())
        .isEqualTo("exact answer: 2 of 2 partitions at load version 0");
  }

  @Test
  void oneUncountedBucketMakesTheAnswerApproximate() {
    Answer answer = executeQuery(AnswerMode.BEST_EFFORT, 27);

    assertThat(answer.label().formatNotice())
        .startsWith(
            "approximate answer: 2 of 2 partitions at load version 0 (1 late); 99% of the data is included");
    assertThat(answer.columns().getLast().name()).isEqualTo("_percent_included");
    assertThat(answer.rows().getRow(0)).endsWith(2L, 2L, 0L, 99L);
  }

  @Test
  void exactModeRefusesAPartlyReadPartition() {
    assertThatThrownBy(() -> executeQuery(AnswerMode.EXACT, 27))
        .hasMessage(
            "1 of 2 partitions responded before the deadline (1 late); an exact answer needs all of them");
  }

  @Test
  void bucketThatIsCountedTwiceFailsTheQuery() {
    assertThatThrownBy(() -> executeQuery(AnswerMode.BEST_EFFORT, 29))
        .hasMessageContaining("twice");
  }

  /** Partition 0 is complete, and partition 1 has a unit of 100 buckets and a last one. */
  private static Answer executeQuery(AnswerMode mode, int lastBucketCount) {
    VariableAllocator variables = new VariableAllocator();
    PlanNode root =
        new PlanNode.Gather(
            new PlanNode.Scan(
                TABLE.id(),
                List.of(0),
                List.of(variables.createVariable("amount", DataType.BIGINT))));
    FragmentResult result =
        new FragmentResult(
            List.of(Batch.fromRows(List.of(DataType.BIGINT), List.of(List.of(7L)))),
            List.of(
                new SamplingUnit(0, Buckets.COUNT),
                new SamplingUnit(1, 100),
                new SamplingUnit(1, lastBucketCount)),
            100 + lastBucketCount < Buckets.COUNT
                ? Map.of(MissingReason.LATE, BitSet.valueOf(new long[] {0b10}))
                : Map.of(),
            2,
            0);
    return new QueryExecutor(
            new QueryPlan(
                root, List.of(new QueryPlan.OutputColumn("amount", false)), true, variables),
            new QueryEnvironment(
                new Catalog(2, List.of(TABLE), List.of()),
                new Manifest(
                    0, List.of(PartitionEntry.EMPTY, PartitionEntry.EMPTY), PartitionEntry.EMPTY),
                (_, _) -> CompletableFuture.completedFuture(result),
                System.nanoTime() + TimeUnit.MINUTES.toNanos(10),
                mode,
                20,
                VersionStatus.COMPLETE,
                ExecutionContext.createSerial(() -> false, 1 << 24),
                null))
        .computeAnswer();
  }
}
