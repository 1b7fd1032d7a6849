package dev.cohash.estimation.round;

import com.google.common.base.Suppliers;
import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import dev.cohash.common.analysis.Locality;
import dev.cohash.common.analysis.PlanProperties;
import dev.cohash.common.plan.AggregateCall;
import dev.cohash.common.plan.AggregateFunction;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.Fragment;
import dev.cohash.common.plan.JoinKey;
import dev.cohash.common.plan.JoinType;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.query.FragmentResult;
import dev.cohash.common.stage.GatherExchange;
import dev.cohash.common.vector.Batch;
import dev.cohash.engine.GroupSampler;
import dev.cohash.estimation.bounds.aggregate.AggregateBounder;
import dev.cohash.estimation.bounds.relation.BoundedPlan;
import dev.cohash.estimation.bounds.relation.BoundingContext;
import dev.cohash.estimation.bounds.relation.PlanFacts;
import dev.cohash.estimation.bounds.relation.UnseenRows;
import dev.cohash.estimation.bounds.relation.UnsharedUnits;
import dev.cohash.estimation.bounds.source.GroupErrors;
import dev.cohash.estimation.bounds.source.Source;
import dev.cohash.estimation.bounds.value.BoundedValue;
import dev.cohash.estimation.bounds.value.DoubleExpressions;
import dev.cohash.estimation.bounds.value.Range;
import dev.cohash.estimation.manifest.CertaintyStratum;
import dev.cohash.estimation.manifest.Extent;
import dev.cohash.estimation.manifest.PartitionSummary;
import dev.cohash.estimation.manifest.RowSource;
import dev.cohash.estimation.round.BroadcastGroups.Usage;
import dev.cohash.estimation.statistics.AggregateDecomposition;
import dev.cohash.estimation.statistics.GroupErrorEstimator;
import dev.cohash.estimation.statistics.GroupEstimator;
import dev.cohash.estimation.statistics.GroupSupportEstimator;
import dev.cohash.estimation.statistics.MomentDesign;
import dev.cohash.estimation.statistics.PartitionSample;
import dev.cohash.estimation.statistics.PercentileSelector;
import dev.cohash.estimation.statistics.PointEstimates;
import dev.cohash.estimation.statistics.SampledValueSets;
import dev.cohash.estimation.statistics.UnseenRowEstimator;
import dev.cohash.estimation.statistics.WeightedFormulas;
import dev.cohash.estimation.types.AggregateTypes;
import dev.cohash.estimation.types.GroupSupport;
import dev.cohash.estimation.types.RelationType;
import dev.cohash.estimation.types.RowType;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Runs an Aggregate on the nodes, and estimates its result if partitions are missing. */
public final class GroupGather implements GatherTask {
  /** A distinct count of at least this share of the partitions needs no extrapolation. */
  private static final double MIN_UNSCALED_SHARE = 0.95;

  private final PlanNode.Aggregate aggregate;
  private final QueryScope scope;
  private final NodePlan plan;
  private final GroupFilter filter;
  private final RowSource source;

  /** Null unless an earlier round made the input rows uncertain. */
  private final @Nullable AggregateBounder bounder;

  private final @Nullable MomentDesign design;
  private final AggregateDecomposition decomposition;
  private final Fragment fragment;
  private final double maxGroupCount;
  private final BitSet stratum;
  private final Usage usage;

  /**
   * @param filter is {@link GroupFilter#NONE} unless the input rows are certain
   * @param hasCoarseBins whether percentiles get fewer bins, for a smallest sample
   * @param sampleSize see {@link GatherTask#createTask}
   */
  public GroupGather(
      GatherExchange site,
      PlanNode.Aggregate aggregate,
      NodePlan plan,
      QueryScope scope,
      GroupFilter filter,
      boolean hasCoarseBins,
      OptionalInt sampleSize) {
    this.plan = plan;
    this.filter = filter;
    this.aggregate = aggregate;
    this.scope = scope;
    source = plan.createSource(site, scope);
    bounder =
        plan.rows().isCertain()
            ? null
            : new AggregateBounder(
                aggregate, plan.rows(), scope.createContext(null, BoundingContext.ERROR_RATE));
    usage = new BroadcastGroups(scope.query(), aggregate, plan).classifyUsage();
    if (bounder != null && usage == Usage.SAMPLE) {
      bounder.weighGroups();
    }
    if (bounder != null && plan.rows().state().isWeighted()) {
      WeightedFormulas.findFormulas(aggregate, source, scope.query()).forEach(bounder::addFormula);
    }
    PlanNode.Aggregate plain =
        bounder == null
            ? filter.filterAggregate(aggregate, plan.rows().node())
            : bounder.getPlainAggregate();
    List<AggregateCall> totals =
        plain.calls().stream()
            .filter(
                call ->
                    call.function() == AggregateFunction.SUM
                        || call.function() == AggregateFunction.COUNT)
            .filter(call -> !call.distinct() || isLocal(call))
            .map(call -> getOrigin(call).replaceOutput(call.output()))
            .toList();
    maxGroupCount = scope.getMaxGroupCount(aggregate.input(), aggregate.keys());
    stratum =
        sampleSize.isPresent() && supportsStratum()
            ? new CertaintyStratum(source, sampleSize.getAsInt())
                .selectPartitions(aggregate.calls())
            : new BitSet();
    design = scope.needsEstimates() ? designMoments(totals) : null;
    decomposition =
        new AggregateDecomposition(
            plain, this::isLocal, this::findBinnedRange, hasCoarseBins, design, scope.variables());
    Fragment undivided =
        scope.createFragment(
            decomposition.getFragmentPlan(), decomposition.createMergePlan(), plan.inputs());
    fragment =
        new Fragment(
            undivided.plan(),
            undivided.mergePlan(),
            undivided.tables(),
            undivided.inputs(),
            design == null
                ? 1
                : MomentDesign.getMinUnitsPerPartition(scope.catalog().partitionCount()),
            RangeKeys.chooseIndexes(
                aggregate,
                (PlanNode.Aggregate) decomposition.getFragmentPlan(),
                source,
                scope.query()));
  }

  private MomentDesign designMoments(List<AggregateCall> totals) {
    MomentDesign moments =
        MomentDesign.designMoments(source, aggregate, totals, scope.query()).addStratum(stratum);
    if (bounder != null) {
      moments = moments.replaceUnlimitedTotals(bounder.getUnlimitedOutputs());
    }
    return supportsVariants() ? moments : moments.removeBlocks();
  }

  /**
   * Totals are scaled by stratum, and extremes not at all. Any other estimator needs equal weights.
   */
  private boolean supportsStratum() {
    return scope.needsEstimates()
        && aggregate.calls().stream()
            .allMatch(
                call ->
                    switch (call.function()) {
                      case SUM, COUNT -> !call.distinct() || isLocal(call);
                      case MIN, MAX, ANY_VALUE -> true;
                      default -> false;
                    })
        && source.getProperties().getLocality(aggregate.keys()) instanceof Locality.Spanning
        && !isOnlyCounted();
  }

  /** Returns the partitions that the sample must include in place of random ones. */
  public BitSet getStratum() {
    return stratum;
  }

  /** A few listed groups, such as those of the split keys, are bounded one by one. */
  private boolean supportsVariants() {
    return bounder == null && !Double.isFinite(maxGroupCount);
  }

  @Override
  public Fragment getFragment() {
    return fragment;
  }

  @Override
  public Source interpretResult(
      FragmentResult result,
      PlanNode mergedRows,
      Function<PlanNode, Optional<Batch>> replicatedQueries) {

    boolean isMissingPartitions =
        result.getCompletePartitions().cardinality() < scope.catalog().partitionCount();
    PartitionSample sample =
        design != null && isMissingPartitions
            ? new PartitionSample(
                plan.measureMatches(source, scope, replicatedQueries),
                result,
                design.outliers(),
                design.stratum())
            : null;
    UnsharedUnits unsharedUnits =
        plan.measureUnsharedUnits((PlanNode.Gather) aggregate.input(), result);
    if (design == null || sample == null || sample.isComplete()) {
      return interpretSelection(new PercentileSelector.Selection(mergedRows, false), unsharedUnits);
    }
    Set<Expression> smoothExpressions = design.smoothExpressions();
    GroupCandidates domains = new GroupCandidates(aggregate, source, scope, replicatedQueries);
    Supplier<Optional<PlanNode>> candidates = Suppliers.memoize(domains::findCandidates);
    return new Source() {
      @Override
      public BoundedPlan boundRows(BoundingContext context) {
        boolean isSummedAgain =
            Plans.containsMatch(scope.query(), GroupGather.this::summarizesGroups);
        GroupEstimator estimator =
            new GroupEstimator(
                decomposition,
                mergedRows,
                sample,
                GroupGather.this::getOrigin,
                isSummedAgain,
                adjustContext(mergedRows, context));
        BoundedPlan seen = estimator.estimateGroups(smoothExpressions);
        BoundedPlan groups = finishGroups(seen, unsharedUnits);
        if (aggregate.keys().isEmpty()) {
          return groups;
        }
        Batch seenRows = context.executePlan(seen.node());
        PlanNode.Values names =
            candidates.get().map(all -> findUnseenNames(all, seenRows, context)).orElse(null);
        double maxCount =
            Math.min(
                maxGroupCount - seenRows.rowCount(),
                names == null ? Double.POSITIVE_INFINITY : names.rows().rowCount());
        if (maxCount <= 0) {
          return groups;
        }
        UnseenRows unseen =
            new UnseenRowEstimator(sample, context)
                .describeGroups(aggregate, smoothExpressions, estimator);
        UnseenRows.Frequency frequency = unseen.frequency().limitCount(maxCount);
        if (names == null && !context.requiresHardBounds()) {
          frequency = frequency.limitCount(countRelevantGroups(seenRows, context));
        }
        double weight =
            isOnlyCounted() ? measureSupport(context).estimateGroupWeight().orElse(1) : 1;
        return groups
            .multiplyWeight(weight)
            .addUnseenRows(
                new UnseenRows(
                    unseen.ranges(),
                    sumsOtherThanTotals(smoothExpressions) ? frequency.expectMaxCount() : frequency,
                    names));
      }

      @Override
      public RelationType deriveType(BoundingContext context) {
        GroupSupportEstimator support = measureSupport(context);
        RowType rows = support.classifyRows();
        if (rows != RowType.COMPLETE && hasEveryGroup(support.getGroups(), context)) {
          rows = RowType.COMPLETE;
        } else if (isOnlyCounted() && support.estimateGroupWeight().isPresent()) {
          rows = RowType.COUNTED_GROUPS;
        }
        return allowForUnmatchedGroups(
            deriveGroupType(
                sample.getRowType(),
                support.describeSupport(rows, GroupGather.this::getOrigin),
                context),
            this,
            unsharedUnits,
            context);
      }

      private GroupSupportEstimator measureSupport(BoundingContext context) {
        return new GroupSupportEstimator(decomposition, mergedRows, sample, context);
      }

      // Listing the candidates takes a round, which only a later Aggregate or Window is worth.
      private boolean hasEveryGroup(Batch seen, BoundingContext context) {
        return seen.rowCount() >= maxGroupCount
            || (Plans.containsMatch(scope.query(), GroupGather.this::summarizesGroups)
                && candidates
                    .get()
                    .filter(all -> findUnseenNames(all, seen, context).rows().rowCount() == 0)
                    .isPresent());
      }

      @Override
      public Optional<GroupErrors> describeErrors(BoundingContext context) {
        return !supportsVariants()
                || (isOnlyCounted() && measureSupport(context).estimateGroupWeight().isPresent())
            ? Optional.empty()
            : GroupErrorEstimator.describeErrors(
                    decomposition,
                    context.executePlan(mergedRows),
                    sample,
                    smoothExpressions,
                    GroupComparisons.areCompared(scope.query(), aggregate),
                    context)
                .map(errors -> limitUnseenGroups(errors, context));
      }

      private GroupErrors limitUnseenGroups(GroupErrors errors, BoundingContext context) {
        return errors.unseenGroupCount() == 0
            ? errors
            : errors.limitUnseenGroups(
                countRelevantGroups(errors.certainColumns().rows(), context));
      }

      // The most unseen groups that can change a seen row of the result.
      private double countRelevantGroups(Batch seen, BoundingContext context) {
        return candidates
            .get()
            .or(() -> domains.findCandidatesOfSeenRows(seen, context))
            .map(all -> (double) findUnseenNames(all, seen, context).rows().rowCount())
            .orElse(Double.POSITIVE_INFINITY);
      }
    };
  }

  /** Returns the context for the way in which the query selects or compares the groups. */
  private BoundingContext adjustContext(PlanNode mergedRows, BoundingContext context) {
    BoundingContext adjusted =
        GroupComparisons.adjustContext(
            scope.query(),
            aggregate,
            source.getProperties()::isNullable,
            () -> decomposition.countGroups(mergedRows, context),
            context);
    return bounder == null
            && !context.requiresHardBounds()
            && context.getErrorRate() < BoundingContext.ERROR_RATE
            && new LargeTotalSelection(aggregate, source, new PlanFacts(scope.query()))
                .prefersLargeTotals(scope.query())
        ? adjusted.preferLargeTotals()
        : adjusted;
  }

  /** Returns a sample of {@code results}, which were sent to the coordinator. */
  public SampledRows sampleResults(GroupSampler sampler, List<Batch> results) {
    return decomposition.hasValueSets()
        ? SampledRows.sampleValueSets(
            sampler,
            results,
            aggregate.keys().size(),
            bounder == null && SampledValueSets.hasOnlyDistinctCounts(decomposition))
        : SampledRows.fromSample(sampler.sampleResults(results));
  }

  /**
   * As {@link #interpretResult}, given the result of {@link #sampleResults}, or the sample of held
   * rows.
   */
  public Source interpretSample(FragmentResult result, SampledRows sample) {
    Source filtered =
        interpretGroups(result, sample)
            .addUnsampledRows(GroupFilter.listHashedKeys(aggregate), filter.groupDivisor());
    long valueDivisor = (long) filter.valueDivisor() * sample.valueDivisor();
    return valueDivisor == 1
        ? filtered
        : filtered.mapRows(
            (rows, context) ->
                SampledValueSets.requireSampledRows(
                    SampledValueSets.scaleDistinctCounts(rows, decomposition, valueDivisor, source),
                    decomposition,
                    new PlanNode.Values(fragment.plan().getOutputs(), sample.rows()),
                    sample.valueDivisor(),
                    context),
            type -> SampledValueSets.deriveType(type, decomposition));
  }

  private Source interpretGroups(FragmentResult result, SampledRows sample) {
    PlanNode rows = new PlanNode.Values(fragment.plan().getOutputs(), sample.rows());
    if (result.heldRows() == null
        || !decomposition.hasValueSets()
        || Collections.max(fragment.rangeKeyIndexes()) < aggregate.keys().size()) {
      return interpretResult(result, rows, _ -> Optional.empty())
          .addUnsampledRows(listRangeKeys(), sample.groupDivisor());
    }
    // These distinct counts are not extrapolated to the missing partitions.
    RowType scannedRows =
        result.getCompletePartitions().cardinality()
                >= MIN_UNSCALED_SHARE * scope.catalog().partitionCount()
            ? RowType.COMPLETE
            : RowType.BOUNDED;
    return Source.createTyped(
        context -> {
          BoundedPlan groups =
              finishGroups(
                  SampledValueSets.estimateGroups(
                      decomposition, rows, sample.groupDivisor(), context),
                  plan.measureUnsharedUnits((PlanNode.Gather) aggregate.input(), result));
          return aggregate.keys().isEmpty() ? groups : groups.addUnseenRows(UnseenRows.UNKNOWN);
        },
        context ->
            SampledValueSets.deriveType(
                    deriveGroupType(scannedRows, GroupSupport.UNKNOWN, context), decomposition)
                .replaceRows(RowType.BOUNDED));
  }

  private List<Variable> listRangeKeys() {
    return fragment.rangeKeyIndexes().stream()
        .filter(index -> index < aggregate.keys().size())
        .map(aggregate.keys()::get)
        .toList();
  }

  /** Returns how the query ranks the groups that {@link #sampleResults} would sample. */
  public GroupRanking classifyRanking() {
    return aggregate.keys().isEmpty()
        ? GroupRanking.NONE
        : GroupRanking.classifyRanking(scope.query(), aggregate, listRangeKeys());
  }

  private RelationType deriveGroupType(
      RowType scannedRows, GroupSupport support, BoundingContext context) {
    return new AggregateTypes(
            aggregate,
            plan.deriveType((PlanNode.Gather) aggregate.input(), scannedRows, scope, context),
            support)
        .deriveType();
  }

  /** Returns whether the query reads only the number of the groups, which is a distinct count. */
  private boolean isOnlyCounted() {
    List<PlanNode> readers =
        Streams.stream(Traverser.forTree(PlanNode::getInputs).breadthFirst(scope.query()))
            .filter(
                node ->
                    !(node instanceof PlanNode.Project)
                        && node.getInputs().stream().anyMatch(this::projectsGroups))
            .toList();
    return bounder == null
        && !aggregate.keys().isEmpty()
        && readers.size() == 1
        && readers.getFirst() instanceof PlanNode.Aggregate outer
        && outer.keys().isEmpty()
        && outer.calls().stream()
            .allMatch(call -> call.arguments().isEmpty() && call.filter() == null);
  }

  private boolean projectsGroups(PlanNode node) {
    return node instanceof PlanNode.Project project
        ? projectsGroups(project.input())
        : node.equals(aggregate);
  }

  public static boolean hasPercentile(PlanNode.Aggregate aggregate) {
    return aggregate.calls().stream()
        .map(AggregateCall::function)
        .anyMatch(
            function ->
                function == AggregateFunction.PERCENTILE_CONT
                    || function == AggregateFunction.PERCENTILE_DISC);
  }

  /** Refines the histograms of {@code mergedRows}, which must count every bucket. */
  public Source selectPercentiles(
      PlanNode mergedRows, BoundingContext context, PercentileSelector.RoundRunner runner) {
    return interpretSelection(
        new PercentileSelector(decomposition, mergedRows, fragment.inputs(), context, runner)
            .selectPercentiles(),
        UnsharedUnits.NONE);
  }

  private Source interpretSelection(
      PercentileSelector.Selection selection, UnsharedUnits unsharedUnits) {
    Source groups =
        context ->
            finishGroups(
                selection.isExact()
                    ? BoundedPlan.createCertain(
                        decomposition.createFinalPlan(selection.mergedRows()))
                    : PercentileSelector.boundByBins(
                        decomposition, selection.mergedRows(), context),
                unsharedUnits);
    return Source.createTyped(
        groups,
        context ->
            allowForUnmatchedGroups(
                deriveGroupType(
                    RowType.COMPLETE,
                    usage == Usage.SAMPLE ? GroupSupport.ALL_SEEN : GroupSupport.UNKNOWN,
                    context),
                groups,
                unsharedUnits,
                context));
  }

  /**
   * Unless the groups have weights, none stands for one whose matches are missing. An aggregate of
   * them is then sound only if hardly any are.
   */
  private RelationType allowForUnmatchedGroups(
      RelationType type, Source source, UnsharedUnits unsharedUnits, BoundingContext context) {
    if (usage == Usage.SEPARATE) {
      return type;
    }
    if (usage == Usage.SAMPLE && !unsharedUnits.hasUncorrectedBias()) {
      return type.sampleRows();
    }
    BoundedPlan groups = context.materializePlan(source.boundRows(context));
    List<Expression> conditions =
        new ArrayList<>(List.of(Expressions.createNot(groups.state().certain())));
    for (BoundedValue value : groups.values().values()) {
      conditions.add(value.unseen());
      conditions.add(DoubleExpressions.isLess(value.support(), DoubleExpressions.ONE));
    }
    return context.countRows(groups.node(), Expressions.createOr(conditions))
            > GroupSupportEstimator.MAX_UNSEEN_SHARE
                * context.countRows(groups.node(), Literal.TRUE)
        ? type.replaceRows(RowType.BOUNDED)
        : type;
  }

  /**
   * Returns the partitions with outlying values. Their totals are never scaled, so including them
   * on purpose biases nothing and removes their allowance (journal/outlier-rows.md).
   */
  public BitSet getPreferredPartitions() {
    if (design == null || decomposition.hasValueSets()) {
      return new BitSet();
    }
    // A partition with a heavy key would be the one that an overloaded query waits for.
    BitSet partitions = (BitSet) design.outliers().clone();
    partitions.andNot(source.getProfile().getDistribution(design.rowCovariate()).outliers());
    return partitions;
  }

  /**
   * Returns each output as an expression over the merged rows, if it is an estimate of that form.
   */
  public Optional<Map<Expression, Expression>> findPointEstimates(FragmentResult result) {
    if (design == null
        || bounder != null
        || decomposition.hasValueSets()
        || result.getCompletePartitions().cardinality() == scope.catalog().partitionCount()) {
      return Optional.empty();
    }
    return PointEstimates.createEstimates(
        decomposition,
        design,
        new PartitionSample(source, result, design.outliers(), design.stratum()));
  }

  Set<Expression> getSmoothExpressions() {
    return design == null ? Set.of() : design.smoothExpressions();
  }

  /** Returns how the result of {@code call} is bounded when partitions are missing. */
  String describeTreatment(AggregateCall call) {
    if (source.getProperties().getLocality(aggregate.keys()) instanceof Locality.Confined) {
      return "complete in one partition";
    }
    if (source.countNamedKeys().isPresent()) {
      return "not scaled, since the filter names root keys; hard bounds from the manifest";
    }
    return switch (call.function()) {
      case SUM, COUNT -> {
        if (!call.distinct() || isLocal(call)) {
          yield "scaled by the manifest; score interval";
        }
        yield call.function() == AggregateFunction.COUNT
            ? "seen values, plus a bound on the unseen ones"
            : "hard bounds from the manifest";
      }
      case MIN, MAX -> "seen extreme on one side, manifest on the other";
      case PERCENTILE_CONT, PERCENTILE_DISC -> "seen values at a lower and a higher rank";
      default -> "determined by the group keys";
    };
  }

  private boolean summarizesGroups(PlanNode node) {
    return (node instanceof PlanNode.Aggregate || node instanceof PlanNode.Window)
        && Plans.containsMatch(node.getInputs().getFirst(), aggregate::equals);
  }

  /** Returns whether a later Aggregate adds up extremes, percentiles or formulas of the groups. */
  private boolean sumsOtherThanTotals(Set<Expression> smoothExpressions) {
    Set<Expression> values = new HashSet<>(smoothExpressions);
    aggregate.calls().stream()
        .filter(
            call ->
                call.function() != AggregateFunction.SUM
                    && call.function() != AggregateFunction.COUNT)
        .forEach(call -> values.add(call.output()));
    PlanFacts facts = new PlanFacts(scope.query());
    return Plans.containsMatch(
        scope.query(),
        node ->
            node instanceof PlanNode.Aggregate outer
                && outer.calls().stream()
                    .filter(
                        call ->
                            call.function() == AggregateFunction.SUM
                                || call.function() == AggregateFunction.REPRODUCIBLE_SUM)
                    .map(call -> facts.inlineProjections(call.arguments().getFirst()))
                    .anyMatch(term -> Expressions.containsMatch(term, values::contains)));
  }

  private BoundedPlan finishGroups(BoundedPlan plain, UnsharedUnits unsharedUnits) {
    return (bounder == null ? plain : bounder.boundGroups(plain, unsharedUnits))
        .retainVariables(aggregate.getOutputs());
  }

  /** {@code seen} starts with the keys of the seen groups. */
  private PlanNode.Values findUnseenNames(
      PlanNode candidates, Batch seen, BoundingContext context) {
    List<JoinKey> keys =
        aggregate.keys().stream()
            .map(key -> new JoinKey(key, context.createVariable(key.name(), key.type()), true))
            .toList();
    PlanNode seenKeys =
        new PlanNode.Values(
            keys.stream().map(JoinKey::right).toList(),
            seen.selectColumns(IntStream.range(0, keys.size()).boxed().toList()));
    PlanNode unseen = new PlanNode.Join(JoinType.ANTI, candidates, seenKeys, keys, Literal.TRUE);
    return new PlanNode.Values(unseen.getOutputs(), context.executePlan(unseen));
  }

  private AggregateCall getOrigin(AggregateCall call) {
    return bounder == null ? call : bounder.findOrigin(call).orElse(call);
  }

  /**
   * Groups of a few root keys keep their values, so that they are proven in any answer. So does
   * text with few values, whose estimate from a prefix would be coarse.
   */
  private Optional<Range> findBinnedRange(AggregateCall call) {
    Expression argument = getOrigin(call).arguments().getFirst();
    PartitionSummary summary = source.getProfile().getOverallSummary();
    if (argument.type().kind().isText()
        && Math.min(
                source.getDomainSize(argument),
                source.getMaxDistinctCount(argument, summary, Extent.TOTAL))
            <= PercentileSelector.MAX_BIN_COUNT) {
      return Optional.empty();
    }
    return source.getProperties().getLocality(aggregate.keys()) instanceof Locality.Spanning
            && source.countNamedKeys().isEmpty()
        ? Optional.of(source.getRange(argument, summary))
        : Optional.empty();
  }

  private boolean isLocal(AggregateCall call) {
    return isLocal(getOrigin(call), aggregate.keys(), source);
  }

  /** Returns whether each value that a DISTINCT call sees in a group is in one partition. */
  static boolean isLocal(AggregateCall call, List<Variable> keys, RowSource source) {
    Expression filter = call.filter();
    PlanProperties rows =
        filter == null || source.getManifest().splitRows().isEmpty()
            ? source.getProperties()
            : source.getProperties(filter);
    return rows.confinesValues(call.arguments().getFirst(), keys);
  }
}
