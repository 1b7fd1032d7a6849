package dev.cohash.execution.stage;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import com.google.common.collect.Maps;
import dev.cohash.common.memory.MemoryPool;
import dev.cohash.common.plan.Assignment;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.plan.VariableAllocator;
import dev.cohash.common.query.FragmentResult;
import dev.cohash.common.query.GroupSample;
import dev.cohash.common.query.HeldRows;
import dev.cohash.common.vector.Batch;
import dev.cohash.estimation.bounds.relation.BoundedPlan;
import dev.cohash.estimation.bounds.relation.BoundingContext;
import dev.cohash.estimation.bounds.source.GroupErrors;
import dev.cohash.estimation.bounds.source.HeldGroups;
import dev.cohash.estimation.bounds.source.Source;
import dev.cohash.estimation.round.GroupGather;
import dev.cohash.estimation.types.RelationType;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;

/** Estimated groups whose merged rows are held by the nodes. See journal/range-merge.md. */
final class HeldGroupSource implements Source {
  /** This many groups are bounded one by one, however little time remains. */
  private static final long MIN_GATHERED_COUNT = 200_000;

  /** The time and memory in which a coordinator gathers and bounds a group, with a reserve. */
  private static final long NANOS_PER_GROUP = 8_000;

  private static final long BYTES_PER_VALUE = 16 * Long.BYTES;

  private static final int MIN_SAMPLED_COUNT = 20_000;
  private static final int MAX_SAMPLE_DIVISOR = 128;

  private final Function<PlanNode, Source> interpreter;
  private final Source allGroups;
  private final HeldRows heldRows;
  private final PlanNode.Gather rows;
  private final StageExecutor executor;
  private final Supplier<Optional<HeldGroups>> heldGroups;

  HeldGroupSource(
      GroupGather gather,
      FragmentResult result,
      PlanNode.Gather rows,
      Function<PlanNode, Optional<Batch>> replicatedQueries,
      StageExecutor executor,
      VariableAllocator variables,
      long deadlineNanos) {
    allGroups = gather.interpretResult(result, rows, replicatedQueries);
    heldRows = requireNonNull(result.heldRows());
    this.rows = rows;
    this.executor = executor;
    interpreter = subset -> gather.interpretResult(result, subset, _ -> Optional.empty());
    int keyCount =
        ((PlanNode.Aggregate) requireNonNull(gather.getFragment().mergePlan())).keys().size();
    heldGroups =
        Suppliers.memoize(
            () -> {
              long maxCount =
                  Math.max(
                      MIN_GATHERED_COUNT,
                      Math.min(
                          (deadlineNanos - System.nanoTime()) / NANOS_PER_GROUP,
                          MemoryPool.getProcessPool().getAvailableBytes()
                              / BYTES_PER_VALUE
                              / rows.getOutputs().size()));
              long groupCount = estimateGroupCount();
              return groupCount <= maxCount
                  ? Optional.empty()
                  : gather
                      .findPointEstimates(result)
                      .map(estimates -> sampleGroups(groupCount, estimates, keyCount, variables));
            });
  }

  @Override
  public BoundedPlan boundRows(BoundingContext context) {
    return allGroups.boundRows(context);
  }

  /** The sample that the coordinator has stands for all groups. */
  @Override
  public RelationType deriveType(BoundingContext context) {
    Batch sample = Batch.fromBytes(heldRows.mergeSample().rows());
    return interpreter.apply(new PlanNode.Values(rows.getOutputs(), sample)).deriveType(context);
  }

  @Override
  public Optional<GroupErrors> describeErrors(BoundingContext context) {
    return heldGroups.get().isPresent() ? Optional.empty() : allGroups.describeErrors(context);
  }

  @Override
  public Optional<HeldGroups> findHeldGroups() {
    return heldGroups.get();
  }

  /** A sample is empty if the groups of a single range key exceed its size. */
  private long estimateGroupCount() {
    GroupSample sample = heldRows.mergeSample();
    long sampledCount = Batch.fromBytes(sample.rows()).rowCount();
    return sampledCount > 0
        ? sampledCount * sample.divisor()
        : heldRows.getByteCount() / Long.BYTES / rows.getOutputs().size();
  }

  private HeldGroups sampleGroups(
      long groupCount,
      Map<Expression, Expression> estimates,
      int keyCount,
      VariableAllocator variables) {
    int divisor =
        (int) Math.min(MAX_SAMPLE_DIVISOR, Long.highestOneBit(groupCount / MIN_SAMPLED_COUNT));
    Map<Variable, Variable> copies =
        Maps.toMap(
            rows.getOutputs(), output -> variables.createVariable(output.name(), output.type()));
    PlanNode merged =
        Plans.transformBottomUp(
            rows, node -> Plans.mapVariables(node, output -> requireNonNull(copies.get(output))));
    Map<Expression, Variable> columns =
        Maps.toMap(
            estimates.keySet(),
            value ->
                value instanceof Variable output
                    ? output
                    : variables.createVariable("smooth", value.type()));
    List<Assignment> assignments =
        estimates.entrySet().stream()
            .map(
                entry ->
                    new Assignment(
                        requireNonNull(columns.get(entry.getKey())),
                        Expressions.substituteVariables(entry.getValue(), copies)))
            .toList();
    return new HeldGroups(
        Plans.appendAssignments(merged, assignments),
        Maps.filterKeys(columns, value -> !(value instanceof Variable)),
        merged.getOutputs(),
        keyCount,
        executor.mergeRanges(rows.input(), divisor),
        1.0 / divisor,
        subset -> interpreter.apply(new PlanNode.Values(rows.getOutputs(), subset)));
  }
}
