package dev.cohash.execution.stage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.catalog.Column;
import dev.cohash.common.catalog.Distribution;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.manifest.Manifest;
import dev.cohash.common.manifest.PartitionEntry;
import dev.cohash.common.plan.Fragment;
import dev.cohash.common.plan.JoinType;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.plan.VariableAllocator;
import dev.cohash.common.query.FragmentResult;
import dev.cohash.common.query.FragmentRunner;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.engine.ExecutionContext;
import dev.cohash.estimation.round.QueryScope;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

final class StageSchedulerTest {
  private static final Table TABLE =
      new Table(
          0,
          "sales",
          List.of(new Column("amount", DataType.BIGINT, false)),
          List.of(),
          List.of(),
          new Distribution.Hashed(List.of(0)));
  private static final long BUDGET_NANOS = TimeUnit.SECONDS.toNanos(1000);

  private final VariableAllocator variables = new VariableAllocator();

  @Test
  void sharesTheTimeAmongRoundsAndKeepsAReserve() {
    PlanNode earlier = new PlanNode.Broadcast(new PlanNode.Gather(createScan()));
    PlanNode plan =
        new PlanNode.Gather(
            new PlanNode.Join(JoinType.INNER, createScan(), earlier, List.of(), Literal.TRUE));
    List<Double> shares = new ArrayList<>();
    long startNanos = System.nanoTime();
    StageScheduler scheduler =
        createScheduler(
            plan,
            (fragment, deadlineNanos) -> {
              shares.add((double) (deadlineNanos - startNanos) / BUDGET_NANOS);
              return CompletableFuture.completedFuture(createEmptyResult(fragment));
            },
            startNanos);
    scheduler.runRounds();
    assertThat(shares.getFirst()).isBetween(0.45, 0.55);
    assertThat(shares.getLast()).isCloseTo(0.99, within(0.001));
    assertThat(scheduler.getRounds()).extracting(RoundResult::roundNumber).containsExactly(1, 2);
  }

  @Test
  void roundWithoutPartitionsMayUseTheTimeOfLaterRounds() {
    PlanNode constants =
        new PlanNode.Values(
            List.of(variables.createVariable("constant", DataType.BIGINT)),
            Batch.fromRows(List.of(DataType.BIGINT), List.of(List.of(1L))));
    PlanNode earlier = new PlanNode.Broadcast(new PlanNode.Gather(constants));
    PlanNode plan =
        new PlanNode.Gather(
            new PlanNode.Join(JoinType.INNER, createScan(), earlier, List.of(), Literal.TRUE));
    List<Double> shares = new ArrayList<>();
    long startNanos = System.nanoTime();
    createScheduler(
            plan,
            (fragment, deadlineNanos) -> {
              shares.add((double) (deadlineNanos - startNanos) / BUDGET_NANOS);
              return CompletableFuture.completedFuture(createEmptyResult(fragment));
            },
            startNanos)
        .runRounds();
    assertThat(shares).hasSize(2).allMatch(share -> share > 0.98);
  }

  @Test
  void firstFailureEndsTheWaitForAnIndependentFragment() {
    PlanNode plan =
        new PlanNode.Join(
            JoinType.INNER,
            new PlanNode.Gather(createScan()),
            // A different plan, since equal fragments share one request.
            new PlanNode.Gather(new PlanNode.Limit(createScan(), 0, 1L)),
            List.of(),
            Literal.TRUE);
    SqlException failure = new SqlException(SqlState.DIVISION_BY_ZERO, "division by zero");
    CompletableFuture<FragmentResult> pending = new CompletableFuture<>();
    AtomicInteger requestCount = new AtomicInteger();
    // The second fragment is requested only if it does not wait for the first.
    FragmentRunner runner =
        (_, _) ->
            requestCount.incrementAndGet() == 1 ? pending : CompletableFuture.failedFuture(failure);
    assertThatThrownBy(createScheduler(plan, runner, System.nanoTime())::runRounds)
        .isSameAs(failure);
    pending.completeExceptionally(failure);
  }

  private StageScheduler createScheduler(PlanNode plan, FragmentRunner runner, long startNanos) {
    Manifest manifest = new Manifest(0, List.of(PartitionEntry.EMPTY), PartitionEntry.EMPTY);
    QueryScope scope =
        new QueryScope(plan, variables, new Catalog(1, List.of(TABLE), List.of()), manifest, true);
    return new StageScheduler(
        scope,
        runner,
        ExecutionContext.createSerial(() -> false, 1 << 24),
        startNanos + BUDGET_NANOS);
  }

  private PlanNode createScan() {
    return new PlanNode.Scan(
        TABLE.id(), List.of(0), List.of(variables.createVariable("amount", DataType.BIGINT)));
  }

  private static FragmentResult createEmptyResult(Fragment fragment) {
    Batch rows =
        Batch.fromRows(
            fragment.plan().getOutputs().stream().map(Variable::type).toList(), List.of());
    return new FragmentResult(List.of(rows), BitSet.valueOf(new long[] {1}), Map.of(), 1, 0);
  }
}
