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
import dev.cohash.estimation.round.SampledRows;
import dev.cohash.estimation.types.RelationType;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Estimated groups that may be too many to be bounded one by one. Their point estimates then select
 * those that are. See journal/range-merge.md.
 */
final class HeldGroupSource implements Source {
  /** This many groups are bounded one by one, however little time remains. */
  private static final long MIN_GATHERED_COUNT = 200_000;

  /** The time and memory in which a coordinator gathers and bounds a group, with a reserve. */
  private static final long NANOS_PER_GROUP = 8_000;

  private static final long BYTES_PER_VALUE = 16 * Long.BYTES;

  private static final int MIN_SAMPLED_COUNT = 20_000;
  private static final int MAX_SAMPLE_DIVISOR = 128;

  private final GroupGather gather;
  private final FragmentResult result;
  private final PlanNode rows;
  private final Source allGroups;
  private final Supplier<SampledRows> smallSample;
  private final Supplier<Optional<HeldGroups>> heldGroups;

  /**
   * @param boundedSample returns empty if all groups are bounded
   */
  private HeldGroupSource(
      GroupGather gather,
      FragmentResult result,
      PlanNode rows,
      Function<PlanNode, Optional<Batch>> replicatedQueries,
      VariableAllocator variables,
      Supplier<SampledRows> smallSample,
      Supplier<Optional<SampledRows>> boundedSample,
      boolean listsSortedPrefix) {
    this.gather = gather;
    this.result = result;
    this.rows = rows;
    this.smallSample = smallSample;
    allGroups = gather.interpretResult(result, rows, replicatedQueries);
    heldGroups =
        Suppliers.memoize(
            () ->
                gather
                    .findPointEstimates(result)
                    .flatMap(
                        estimates ->
                            boundedSample
                                .get()
                                .map(
                                    sample ->
                                        createGroups(
                                            estimates, sample, listsSortedPrefix, variables))));
  }

  /** Bounds as many of the groups that the nodes hold as the time and the memory allow. */
  static Source createForDeadline(
      GroupGather gather,
      FragmentResult result,
      PlanNode.Gather rows,
      Function<PlanNode, Optional<Batch>> replicatedQueries,
      StageExecutor executor,
      VariableAllocator variables,
      LongSupplier remainingNanos) {
    HeldRows heldRows = requireNonNull(result.heldRows());
    return new HeldGroupSource(
        gather,
        result,
        rows,
        replicatedQueries,
        variables,
        () -> SampledRows.fromSample(heldRows.mergeSample()),
        () -> mergeLargeSample(heldRows, rows, executor, remainingNanos.getAsLong()),
        false);
  }

  /** Bounds only {@code sample} and the first groups of the query's ranking. */
  static Source createForRanking(
      GroupGather gather,
      FragmentResult result,
      PlanNode rows,
      SampledRows sample,
      VariableAllocator variables) {
    return new HeldGroupSource(
        gather,
        result,
        rows,
        _ -> Optional.empty(),
        variables,
        () -> sample,
        () -> Optional.of(sample),
        true);
  }

  @Override
  public BoundedPlan boundRows(BoundingContext context) {
    return allGroups.boundRows(context);
  }

  /** The sample that the coordinator has stands for all groups. */
  @Override
  public RelationType deriveType(BoundingContext context) {
    return interpretSubset(smallSample.get().rows()).deriveType(context);
  }

  @Override
  public Optional<GroupErrors> describeErrors(BoundingContext context) {
    return heldGroups.get().isPresent() ? Optional.empty() : allGroups.describeErrors(context);
  }

  @Override
  public Optional<HeldGroups> findHeldGroups() {
    return heldGroups.get();
  }

  private Source interpretSubset(Batch subset) {
    return gather.interpretResult(
        result, new PlanNode.Values(rows.getOutputs(), subset), _ -> Optional.empty());
  }

  /** Returns empty if all groups can be bounded within {@code remainingNanos}. */
  private static Optional<SampledRows> mergeLargeSample(
      HeldRows heldRows, PlanNode.Gather rows, StageExecutor executor, long remainingNanos) {
    int columnCount = rows.getOutputs().size();
    long maxCount =
        Math.max(
            MIN_GATHERED_COUNT,
            Math.min(
                remainingNanos / NANOS_PER_GROUP,
                MemoryPool.getProcessPool().getAvailableBytes() / BYTES_PER_VALUE / columnCount));
    long groupCount = estimateGroupCount(heldRows, columnCount);
    if (groupCount <= maxCount) {
      return Optional.empty();
    }
    int divisor =
        (int) Math.min(MAX_SAMPLE_DIVISOR, Long.highestOneBit(groupCount / MIN_SAMPLED_COUNT));
    return Optional.of(new SampledRows(executor.mergeRanges(rows.input(), divisor), divisor, 1));
  }

  /** A sample is empty if the groups of a single range key exceed its size. */
  private static long estimateGroupCount(HeldRows heldRows, int columnCount) {
    GroupSample sample = heldRows.mergeSample();
    long sampledCount = Batch.fromBytes(sample.rows()).rowCount();
    return sampledCount > 0
        ? sampledCount * sample.divisor()
        : heldRows.getByteCount() / Long.BYTES / columnCount;
  }

  private HeldGroups createGroups(
      Map<Expression, Expression> estimates,
      SampledRows sample,
      boolean listsSortedPrefix,
      VariableAllocator variables) {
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
        ((PlanNode.Aggregate) requireNonNull(gather.getFragment().mergePlan())).keys().size(),
        sample.rows(),
        1.0 / sample.groupDivisor(),
        listsSortedPrefix,
        this::interpretSubset);
  }
}
