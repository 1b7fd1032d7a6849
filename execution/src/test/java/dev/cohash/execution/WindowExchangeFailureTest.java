package dev.cohash.execution;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import dev.cohash.common.catalog.Buckets;
import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.catalog.Column;
import dev.cohash.common.catalog.Distribution;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.manifest.ColumnStatistics;
import dev.cohash.common.manifest.Manifest;
import dev.cohash.common.manifest.PartitionEntry;
import dev.cohash.common.manifest.PartitionStatistics;
import dev.cohash.common.manifest.TableStatistics;
import dev.cohash.common.memory.MemoryPool;
import dev.cohash.common.plan.AggregateCall;
import dev.cohash.common.plan.AggregateFunction;
import dev.cohash.common.plan.Fragment;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.QueryPlan;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.plan.VariableAllocator;
import dev.cohash.common.plan.WindowCall;
import dev.cohash.common.query.FragmentResult;
import dev.cohash.common.query.FragmentRunner;
import dev.cohash.common.query.MissingReason;
import dev.cohash.common.query.SamplingUnit;
import dev.cohash.common.query.Shuffle;
import dev.cohash.common.query.ShuffleCosts;
import dev.cohash.common.query.ShuffleRunner;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.engine.ExecutionContext;
import dev.cohash.estimation.Answer;
import dev.cohash.estimation.AnswerMode;
import dev.cohash.estimation.VersionStatus;
import dev.cohash.execution.stage.SizeErrors;
import java.time.Duration;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A best-effort count over a window of 1,000 rows in two partitions, whose exchange fails. */
final class WindowExchangeFailureTest {
  private static final int PARTITION_ROW_COUNT = 500;
  private static final Duration DEADLINE = Duration.ofMinutes(10);
  private static final Table TABLE =
      new Table(
          0,
          "sales",
          List.of(
              new Column("sale_id", DataType.BIGINT, false),
              new Column("amount", DataType.BIGINT, false)),
          List.of(),
          List.of(),
          new Distribution.Hashed(List.of(0)));

  @Test
  @Timeout(value = 5, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void estimatesTheWindowIfTheNodesNeverRespond() {
    FailingRunner runner = new FailingRunner(null);

    checkEstimate(createExecutor(runner).computeAnswer());
    assertThat(runner.closedShuffleCount).hasValue(1);
  }

  @Test
  void estimatesTheWindowIfTheNodesCannotSpill() {
    SqlException error = new SqlException(SqlState.DISK_FULL, "could not spill");

    checkEstimate(createExecutor(new FailingRunner(error)).computeAnswer());
  }

  @Test
  void allowsTheFirstWaveToReplaceAMemoryLimitError() {
    SqlException error =
        new SqlException(
            SqlState.PROGRAM_LIMIT_EXCEEDED, "the range is too large", MemoryPool.LIMIT_HINT);
    FailingRunner runner = new FailingRunner(error);

    assertThatThrownBy(createExecutor(runner)::computeAnswer).isSameAs(error);
    assertThatThrownBy(() -> createExecutor(runner).retryWithExchanges(error)).isSameAs(error);
    assertThat(SizeErrors.isSizeError(error)).isTrue();
    checkEstimate(createExecutor(runner).computeSmallestAnswer(1 << 20, false));
  }

  @Test
  void propagatesTheLimitErrorOfOneValue() {
    SqlException error = new SqlException(SqlState.PROGRAM_LIMIT_EXCEEDED, "the text is too long");

    assertThatThrownBy(createExecutor(new FailingRunner(error))::computeAnswer).isSameAs(error);
    assertThat(SizeErrors.isSizeError(error)).isFalse();
  }

  private static void checkEstimate(Answer answer) {
    assertThat(requireNonNull(answer.label()).isExact()).isFalse();
    assertThat(answer.rows().rowCount()).isOne();
    // Rows that pass a window over a sample have bounds, but no estimate.
    assertThat(answer.rows().getRow(0).getFirst()).isNull();
    assertThat(getValue(answer, "total_low")).isBetween(500L, 1000L);
    assertThat(getValue(answer, "total_high")).isGreaterThanOrEqualTo(1000);
  }

  private static long getValue(Answer answer, String columnName) {
    int index = answer.columns().stream().map(column -> column.name()).toList().indexOf(columnName);
    return (Long) requireNonNull(answer.rows().getRow(0).get(index));
  }

  private static QueryExecutor createExecutor(FragmentRunner runner) {
    VariableAllocator variables = new VariableAllocator();
    Variable amount = variables.createVariable("amount", DataType.BIGINT);
    Variable rowNumber = variables.createVariable("row_number", DataType.BIGINT);
    Variable total = variables.createVariable("total", DataType.BIGINT);
    PlanNode root =
        new PlanNode.Aggregate(
            new PlanNode.Window(
                new PlanNode.Gather(new PlanNode.Scan(TABLE.id(), List.of(1), List.of(amount))),
                List.of(amount),
                List.of(),
                List.of(WindowCall.createRankingCall(rowNumber, WindowCall.Function.ROW_NUMBER))),
            List.of(),
            List.of(AggregateCall.createCall(total, AggregateFunction.COUNT, rowNumber)));
    QueryPlan query =
        new QueryPlan(root, List.of(new QueryPlan.OutputColumn("total", true)), true, variables);
    ColumnStatistics column = new ColumnStatistics(0, 1, 500, 125_250, 500);
    TableStatistics statistics =
        new TableStatistics(PARTITION_ROW_COUNT, 1, List.of(column, column));
    PartitionEntry entry =
        new PartitionEntry(1, new PartitionStatistics(Map.of(TABLE.id(), statistics)));
    Catalog catalog = new Catalog(2, List.of(TABLE), List.of());
    Manifest manifest = new Manifest(1, List.of(entry, entry), PartitionEntry.EMPTY);
    return new QueryExecutor(
        query,
        new QueryEnvironment(
            catalog,
            manifest,
            runner,
            System.nanoTime() + DEADLINE.toNanos(),
            AnswerMode.BEST_EFFORT,
            20,
            VersionStatus.COMPLETE,
            ExecutionContext.createSerial(() -> false, 1 << 24),
            null));
  }

  /**
   * Fails every exchange with {@code error}, or never responds if that is null. A pilot counts both
   * partitions, and any other fragment returns the rows of partition 0.
   */
  private static final class FailingRunner implements FragmentRunner, ShuffleRunner {
    private final @Nullable SqlException error;
    private final AtomicInteger closedShuffleCount = new AtomicInteger();

    FailingRunner(@Nullable SqlException error) {
      this.error = error;
    }

    @Override
    public CompletableFuture<FragmentResult> runFragment(Fragment fragment, long deadlineNanos) {
      boolean isPilot = fragment.isPilot();
      Batch batch =
          Batch.fromRows(
              List.of(DataType.BIGINT), List.of(List.of(isPilot ? 2L * PARTITION_ROW_COUNT : 7L)));
      SamplingUnit firstUnit = new SamplingUnit(0, Buckets.COUNT);
      return CompletableFuture.completedFuture(
          new FragmentResult(
              Collections.nCopies(isPilot ? 1 : PARTITION_ROW_COUNT, batch),
              isPilot ? List.of(firstUnit, new SamplingUnit(1, Buckets.COUNT)) : List.of(firstUnit),
              isPilot ? Map.of() : Map.of(MissingReason.LATE, BitSet.valueOf(new long[] {0b10})),
              2,
              0));
    }

    @Override
    public Optional<ShuffleRunner> findShuffleRunner() {
      return Optional.of(this);
    }

    @Override
    public ShuffleCosts getCosts() {
      return new ShuffleCosts(2, 0, false);
    }

    @Override
    public Shuffle openShuffle() {
      return Reflection.newProxy(
          Shuffle.class,
          (_, method, _) -> {
            if (method.getName().equals("close")) {
              return closedShuffleCount.incrementAndGet();
            }
            return error == null ? new UnansweredStep() : CompletableFuture.failedFuture(error);
          });
    }
  }

  /** Never completes unless it gets a timeout within the deadline, which then expires at once. */
  private static final class UnansweredStep extends CompletableFuture<Object> {
    @Override
    public CompletableFuture<Object> orTimeout(long timeout, TimeUnit unit) {
      assertThat(unit.toNanos(timeout)).isLessThan(DEADLINE.toNanos());
      return super.orTimeout(0, unit);
    }
  }
}
