package dev.cohash.execution.stage;

import dev.cohash.common.plan.Fragment;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.query.FragmentResult;
import dev.cohash.common.query.HeldRows;
import dev.cohash.common.query.QueryFutures;
import dev.cohash.common.vector.Batch;
import dev.cohash.engine.Engine;
import dev.cohash.engine.ExecutionContext;
import dev.cohash.engine.column.ExecutionLimits;
import dev.cohash.engine.rewrite.ColumnPruner;
import dev.cohash.estimation.round.QueryScope;
import dev.cohash.planner.stage.RangePushdown;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;

/**
 * Executes the plans that read the results of a query's rounds. Where the nodes hold the rows, it
 * runs as much of a plan there as it can. Thread-safe. See journal/range-merge.md.
 */
final class StageExecutor {
  /** Leaves permits for other plans while abandoned ones are still running. */
  private static final int MIN_CONCURRENT_PLAN_COUNT = 4;

  /** A full pool must fail no light query. */
  private static final long UNCHARGED_BYTES = 256 << 10;

  private record HeldInput(HeldRows rows, List<Integer> rangeKeyIndexes) {}

  private final QueryScope scope;
  private final ExecutionContext execution;
  private final List<HeldInput> heldInputs = new CopyOnWriteArrayList<>();

  /** For the rows of a round over replicated tables, the plan with which an owner reads them. */
  private final Map<PlanNode, PlanNode> replicatedPlans = new ConcurrentHashMap<>();

  /** The intervals of an answer take several passes, which share the results of the owners. */
  private final Map<PlanNode, Batch> gatheredRows = new ConcurrentHashMap<>();

  /** Keeps a query of many subqueries from running more threads than the process has cores. */
  private final Semaphore corePermits =
      new Semaphore(
          Math.max(MIN_CONCURRENT_PLAN_COUNT, Runtime.getRuntime().availableProcessors()));

  StageExecutor(QueryScope scope, ExecutionContext execution) {
    this.scope = scope;
    this.execution = execution;
  }

  /** Returns the merged rows of {@code result}: Values, or if they are held, a Gather. */
  PlanNode readResult(Fragment fragment, FragmentResult result) {
    List<Variable> outputs = fragment.plan().getOutputs();
    if (result.heldRows() != null) {
      HeldInput input = new HeldInput(result.heldRows(), fragment.rangeKeyIndexes());
      heldInputs.add(input);
      return new PlanNode.Gather(new PlanNode.Input(heldInputs.indexOf(input), outputs));
    }
    Batch merged = Engine.mergeResults(fragment, result.partialResults(), execution);
    // A single result is returned as it is, and has been charged.
    if (result.partialResults().size() > 1) {
      chargeRows(merged);
    }
    PlanNode rows = new PlanNode.Values(outputs, merged);
    if (isReplicatedPipeline(fragment.plan())) {
      replicatedPlans.put(rows, fragment.plan());
    }
    return rows;
  }

  /** Charges {@code rows}, which stay reachable until the query ends. */
  private void chargeRows(Batch rows) {
    ExecutionLimits limits = new ExecutionLimits(execution.cancellation(), execution.memory());
    execution
        .memory()
        .reserveAllocatedBytes(
            Math.max(0, rows.estimateHeapBytes() - UNCHARGED_BYTES), limits::checkCancellation);
  }

  Batch executePlan(PlanNode plan) {
    if (heldInputs.isEmpty()) {
      return executeLocally(plan);
    }
    PlanNode pushed =
        new RangePushdown(this::getRangeKeys, this::prepareJoinSide, scope.variables())
            .rewritePlan(plan);
    return executeGathers(pushed);
  }

  private Batch executeGathers(PlanNode plan) {
    PlanNode local =
        Plans.transformBottomUp(
            ColumnPruner.prunePlan(plan),
            node ->
                node instanceof PlanNode.Gather gather
                    ? new PlanNode.Values(node.getOutputs(), gatherRows(gather.input()))
                    : node);
    return local instanceof PlanNode.Values values ? values.rows() : executeLocally(local);
  }

  private Batch executeLocally(PlanNode plan) {
    corePermits.acquireUninterruptibly();
    try {
      return Engine.executePlan(plan, List.of(), execution);
    } finally {
      corePermits.release();
    }
  }

  private Batch gatherRows(PlanNode ranged) {
    PlanNode key = Plans.renumberVariables(ranged);
    Batch rows = gatheredRows.get(key);
    if (rows == null) {
      rows = mergeRanges(ranged, 1);
      gatheredRows.put(key, rows);
    }
    return rows;
  }

  /** Runs the input of a Gather on one in {@code sampleDivisor} groups. */
  Batch mergeRanges(PlanNode ranged, int sampleDivisor) {
    List<Batch> parts =
        QueryFutures.awaitResult(
            findHeldRows(ranged)
                .mergeRanges(scope.createFragment(ranged, null, List.of()), sampleDivisor));
    return Batch.concatenateBatches(
        ranged.getOutputs().stream().map(Variable::type).toList(), parts);
  }

  private HeldRows findHeldRows(PlanNode ranged) {
    return ranged instanceof PlanNode.Input input
        ? heldInputs.get(input.inputIndex()).rows()
        : findHeldRows(ranged.getInputs().getFirst());
  }

  private List<Variable> getRangeKeys(PlanNode.Input input) {
    return heldInputs.get(input.inputIndex()).rangeKeyIndexes().stream()
        .map(input.outputs()::get)
        .toList();
  }

  private PlanNode prepareJoinSide(PlanNode side) {
    PlanNode replicated =
        Plans.transformBottomUp(
            side,
            node ->
                node instanceof PlanNode.Values ? replicatedPlans.getOrDefault(node, node) : node);
    return isReplicatedPipeline(replicated)
        ? replicated
        : new PlanNode.Values(side.getOutputs(), executeGathers(side));
  }

  /** Returns whether {@code plan} has the same rows on every node, whatever their order there. */
  private static boolean isReplicatedPipeline(PlanNode plan) {
    return !Plans.containsMatch(
        plan,
        node ->
            !(node instanceof PlanNode.Scan
                || node instanceof PlanNode.Filter
                || node instanceof PlanNode.Project
                || node instanceof PlanNode.Join));
  }
}
