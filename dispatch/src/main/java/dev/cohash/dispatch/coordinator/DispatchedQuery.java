package dev.cohash.dispatch.coordinator;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import dev.cohash.common.Checkpoints;
import dev.cohash.common.CoreThrottle;
import dev.cohash.common.analysis.PartitionPruner;
import dev.cohash.common.analysis.PropertyDeriver;
import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.manifest.Manifest;
import dev.cohash.common.memory.MemoryAccount;
import dev.cohash.common.memory.MemoryPool;
import dev.cohash.common.memory.QueryComputation;
import dev.cohash.common.plan.Fragment;
import dev.cohash.common.plan.FragmentSignature;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.query.FragmentResult;
import dev.cohash.common.query.FragmentRunner;
import dev.cohash.common.query.GroupSample;
import dev.cohash.common.query.HeldRows;
import dev.cohash.common.query.MissingReason;
import dev.cohash.common.query.QueryBudget;
import dev.cohash.common.query.ResultLostException;
import dev.cohash.common.query.ShuffleRunner;
import dev.cohash.common.vector.Batch;
import dev.cohash.common.vector.SplitBatches;
import dev.cohash.dispatch.coordinator.Dispatch.Outcome;
import dev.cohash.dispatch.protocol.PartialResult;
import dev.cohash.dispatch.protocol.RangeRequest;
import dev.cohash.dispatch.protocol.SchedulingPolicy;
import dev.cohash.dispatch.protocol.SchedulingPolicy.Goal;
import dev.cohash.dispatch.protocol.Task;
import dev.cohash.dispatch.protocol.Usage;
import dev.cohash.dispatch.wave.Demand;
import dev.cohash.engine.Engine;
import dev.cohash.engine.ExecutionContext;
import dev.cohash.engine.GroupSampler;
import dev.cohash.engine.RangePlan;
import dev.cohash.engine.column.ExecutionLimits;
import dev.cohash.rpc.Address;
import dev.cohash.rpc.EventLoop;
import dev.cohash.rpc.Futures;
import dev.cohash.rpc.cluster.ClusterState;
import dev.cohash.rpc.cluster.PartitionSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The {@link FragmentRunner} of one wave of a query. Thread-safe. */
public final class DispatchedQuery implements FragmentRunner, AutoCloseable {
  /** Not the common pool, which runs the TLS handshakes of Raft and loads. */
  private static final ForkJoinPool MERGE_THREADS =
      new ForkJoinPool(ForkJoinPool.getCommonPoolParallelism());

  /** A full pool must fail no light query. */
  private static final long UNCHARGED_FRAGMENT_BYTES = 256 << 10;

  private record Round(Fragment fragment, byte[] encodedFragment, long deadlineNanos) {}

  private final EventLoop eventLoop;
  private final Executor decoder;
  private final Catalog catalog;
  private final Manifest manifest;
  private final Demand demand;
  private final QueryRounds rounds;
  private volatile @Nullable QueryShuffles shuffles;
  private volatile boolean isCanceled;
  private volatile boolean hasGatheredPartitions;
  private final ExecutionContext context;

  /** The goal of every fragment; if null, it follows from the plan of each. */
  private final @Nullable Goal queryGoal;

  DispatchedQuery(
      ClusterState state,
      Demand demand,
      @Nullable Goal queryGoal,
      EventLoop eventLoop,
      Executor decoder,
      QueryRounds rounds) {
    catalog = state.catalog();
    manifest = state.manifest();
    this.demand = demand;
    this.queryGoal = queryGoal;
    this.eventLoop = eventLoop;
    this.decoder = decoder;
    this.rounds = rounds;
    context =
        new ExecutionContext(
            () -> isCanceled,
            MemoryPool.getProcessPool()
                .openAccount(demand.user(), () -> eventLoop.execute(this::handleRevocation)),
            MERGE_THREADS,
            MERGE_THREADS.getParallelism(),
            demand.profile().getCoordinatorProfiler());
  }

  /** A query that waits for the nodes passes no checkpoint, at which it would fail. */
  private void handleRevocation() {
    try {
      context.memory().checkRevocation();
    } catch (SqlException error) {
      failRounds(error);
    }
  }

  private void failRounds(SqlException error) {
    rounds.failQuery(error);
    Optional.ofNullable(shuffles).ifPresent(open -> open.failShuffles(error));
  }

  /** Returns the resources of this query's merges and final plan, which end with the query. */
  public ExecutionContext getExecutionContext() {
    return context;
  }

  /**
   * {@inheritDoc}
   *
   * <p>A fragment over only replicated tables includes every partition if a node answered, and none
   * otherwise. {@code missingPartitions} has no empty sets.
   */
  @Override
  public CompletableFuture<FragmentResult> runFragment(Fragment fragment, long deadlineNanos) {
    byte[] encoded = Engine.optimizeFragment(fragment).toBytes();
    if (encoded.length > Task.MAX_FRAGMENT_BYTES) {
      String message =
          "the plan and subquery results to broadcast have %d bytes; the limit is %d"
              .formatted(encoded.length, Task.MAX_FRAGMENT_BYTES);
      return CompletableFuture.failedFuture(
          new SqlException(
              SqlState.PROGRAM_LIMIT_EXCEEDED, message, Fragment.BROADCAST_LIMIT_HINT));
    }
    // Decoding it in vain would take the nodes' cores from the first wave and later queries.
    if (!demand.requiresExact()
        && Task.estimateDeliveryTime(encoded.length).toNanos() > getMaxDeliveryNanos()) {
      return CompletableFuture.failedFuture(
          new SqlException(
              SqlState.INSUFFICIENT_RESOURCES,
              "a broadcast of %d bytes cannot reach the nodes before the deadline"
                  .formatted(encoded.length),
              "Increase cohash.deadline."));
    }
    // The fragment, and its copy in the message that is being sent.
    long chargedBytes = Math.max(0, 2L * encoded.length - UNCHARGED_FRAGMENT_BYTES);
    context.memory().reserveAllocatedBytes(chargedBytes, this::checkCancellation);
    return runRound(new Round(fragment, encoded, deadlineNanos), List.of(), null)
        .whenComplete(
            (result, _) -> {
              // Held rows keep the fragment, to repeat the round.
              boolean keepsFragment = result != null && result.heldRows() != null;
              context.memory().releaseBytes(keepsFragment ? chargedBytes / 2 : chargedBytes);
            });
  }

  /**
   * A broadcast of partitioned rows has the first wave as its fallback, so it is of use only if it
   * arrives before the last round ends. Any other fragment may take until the deadline.
   */
  private long getMaxDeliveryNanos() {
    long nowNanos = eventLoop.getTimeNanos();
    boolean hasFallback = hasGatheredPartitions && (queryGoal == null || !queryGoal.isSmallest());
    QueryBudget budget = demand.budget();
    return Math.max(
        0,
        (hasFallback ? budget.getRoundEndNanos(nowNanos, 0) : budget.deadlineNanos()) - nowNanos);
  }

  private CompletableFuture<FragmentResult> runRound(
      Round round, List<PartialResult> earlierResults, @Nullable RoundRanges replaced) {
    boolean isReplicatedOnly = !readsPartitions(round.fragment().plan());
    PartitionSet prunable = findPrunable(round.fragment());
    QueryRounds.TaskFactory tasks =
        createTaskFactory(
            chooseGoal(round.fragment(), !isReplicatedOnly && !prunable.isEmpty()),
            round.fragment(),
            round.encodedFragment(),
            isReplicatedOnly);
    CompletableFuture<Outcome> outcome = new CompletableFuture<>();
    FragmentSignature signature = new FragmentSignature(round.fragment());
    boolean usesPrefix = !isReplicatedOnly && replaced == null && prunable.isEmpty();
    if (usesPrefix) {
      // The event loop completes the outcome.
      var _ =
          outcome.thenAccept(
              finished ->
                  rounds.shareResults(
                      signature, round.encodedFragment().length, finished.results()));
    }
    MemoryAccount encodedMemory = context.memory().openChild();
    CompletableFuture<Outcome> charged =
        outcome.thenApply(
            finished -> {
              claimRows(encodedMemory, Lists.transform(finished.results(), PartialResult::rows));
              return finished;
            });
    eventLoop.execute(
        () ->
            rounds.addRound(
                tasks,
                isReplicatedOnly,
                prunable,
                round.deadlineNanos(),
                usesPrefix ? rounds.findSharedResults(signature) : earlierResults,
                outcome));
    return charged
        .thenApplyAsync(
            finished ->
                decodeOutcome(
                    round,
                    replaced == null ? finished : finished.addEarlier(replaced.outcome),
                    isReplicatedOnly,
                    replaced),
            decoder)
        .whenComplete(
            (result, _) -> {
              // Held rows keep their outcome, to repeat the round.
              if (result == null || result.heldRows() == null) {
                encodedMemory.close();
              }
            });
  }

  /** Takes over the charge for {@code encodedRows} from their round, without blocking. */
  private static void claimRows(MemoryAccount memory, List<byte[]> encodedRows) {
    long byteCount = encodedRows.stream().mapToLong(rows -> rows.length).sum();
    if (!memory.tryClaimBytes(Math.max(0, byteCount - UNCHARGED_FRAGMENT_BYTES))) {
      throw memory.createExhaustionError(
          "partial results of %d bytes do not fit into the %d bytes of query memory of a process"
              .formatted(byteCount, memory.getPool().getCapacityBytes()));
    }
  }

  private PartitionSet findPrunable(Fragment fragment) {
    int partitionCount = manifest.partitions().size();
    BitSet relevant =
        new PartitionPruner(new PropertyDeriver(catalog, manifest), partitionCount)
            .findRelevantPartitions(fragment.plan());
    // One partition must run, since an aggregate without keys has a row for an empty input.
    return PartitionSet.createRange(partitionCount)
        .minus(relevant.isEmpty() ? PartitionSet.fromIndexes(0) : PartitionSet.fromBits(relevant));
  }

  private QueryRounds.TaskFactory createTaskFactory(
      Goal goal, Fragment fragment, byte[] encodedPlan, boolean isReplicatedOnly) {
    return (taskId, queryId, sampleShare) ->
        new Task(
            taskId,
            encodedPlan,
            manifest.loadVersion(),
            manifest.replicated().contentId(),
            isReplicatedOnly,
            new SchedulingPolicy(
                queryId, demand.user(), goal, sampleShare, fragment.minUnitsPerPartition()),
            demand.profile().profilesOperators(),
            null);
  }

  /**
   * Only the aggregates of a fragment can be extrapolated from a sample.
   *
   * @param isLookup whether it reads only named keys, of which a few buckets show nothing
   */
  private Goal chooseGoal(Fragment fragment, boolean isLookup) {
    if (fragment.isPilot()) {
      return Goal.PILOT;
    }
    if (queryGoal != null) {
      return isLookup && !demand.requiresExact() ? Goal.PREFER_EXACT : queryGoal;
    }
    if (demand.requiresExact()) {
      return Goal.REQUIRE_EXACT;
    }
    return fragment.mergePlan() != null
            && Plans.containsMatch(fragment.mergePlan(), PlanNode.Aggregate.class::isInstance)
        ? Goal.ESTIMATE
        : Goal.PREFER_EXACT;
  }

  private FragmentResult decodeOutcome(
      Round round, Outcome outcome, boolean isReplicatedOnly, @Nullable RoundRanges replaced) {
    List<Batch> rows =
        decodeRows(
            outcome.results().stream()
                .map(PartialResult::rows)
                .filter(bytes -> bytes.length > 0)
                .toList());
    Usage usage = outcome.usage();
    if (isReplicatedOnly) {
      return new FragmentResult(
          rows,
          outcome.included().toBits(),
          collectMissing(outcome),
          usage.executionCount(),
          usage.hedgeCount());
    }
    hasGatheredPartitions = true;
    MergeLayout layout = outcome.layout();
    return new FragmentResult(
        layout == null ? rows : List.of(),
        outcome.listUnits(),
        collectMissing(outcome),
        usage.executionCount(),
        usage.hedgeCount(),
        layout == null ? null : new RoundRanges(round, outcome, layout, rows, replaced));
  }

  /** The decoded rows stay charged until the query is closed. */
  private List<Batch> decodeRows(List<byte[]> encodedRows) {
    context
        .memory()
        .reserveBytes(
            encodedRows.stream().mapToLong(Batch::getDecodedByteCount).sum(),
            new ExecutionLimits(context.cancellation(), context.memory())::checkCancellation);
    return QueryComputation.runComputation(
        context.memory(), () -> encodedRows.stream().map(Batch::fromBytes).toList());
  }

  CompletableFuture<Batch> decodeResult(byte[] encodedRows) {
    return decodeLater(List.of(encodedRows), () -> decodeRows(List.of(encodedRows)).getFirst());
  }

  /** Runs {@code decoding}, which may wait for memory, with {@code encodedRows} charged. */
  private <T> CompletableFuture<T> decodeLater(List<byte[]> encodedRows, Supplier<T> decoding) {
    MemoryAccount encodedMemory = context.memory().openChild();
    try {
      claimRows(encodedMemory, encodedRows);
    } catch (SqlException error) {
      return CompletableFuture.failedFuture(error);
    }
    return CompletableFuture.supplyAsync(decoding, decoder)
        .whenComplete((_, _) -> encodedMemory.close());
  }

  /** See {@link QueryRounds#avoidNodes}. Call it on the event loop. */
  void avoidNodes(Collection<Address> addresses) {
    rounds.avoidNodes(addresses);
  }

  /** Call it before the first fragment, and only if the sample is all of the data. */
  void enableShuffles(QueryShuffles queryShuffles) {
    shuffles = queryShuffles;
  }

  @Override
  public Optional<ShuffleRunner> findShuffleRunner() {
    return Optional.ofNullable(shuffles);
  }

  @Override
  public long getTimeNanos() {
    return eventLoop.getTimeNanos();
  }

  @Override
  public void preferPartitions(BitSet partitions) {
    eventLoop.execute(() -> rounds.setPreferredPartitions(partitions));
  }

  @Override
  public OptionalInt findSampleSize() {
    return rounds.findSampleSize();
  }

  @Override
  public void requirePartitions(BitSet partitions) {
    eventLoop.execute(() -> rounds.setRequiredPartitions(partitions));
  }

  /** Lets the preferred partitions exceed the requested sample, which by default they do not. */
  public void allowExtraPartitions() {
    eventLoop.execute(rounds::allowExtraPartitions);
  }

  /**
   * Stops the work on the nodes; running and later fragments and plans fail with SQLSTATE 57014.
   */
  public void cancelQuery() {
    isCanceled = true;
    eventLoop.execute(() -> failRounds(createCancellation()));
  }

  /** Runs a part of this query, which fails once the query is canceled or needs too much memory. */
  public <T> T runComputation(CoreThrottle.Owner owner, Supplier<T> computation) {
    return QueryComputation.runComputation(
        context.memory(),
        () -> Checkpoints.runWithCheck(owner, this::checkCancellation, computation));
  }

  private void checkCancellation() {
    if (isCanceled) {
      throw createCancellation();
    }
  }

  @Override
  public void close() {
    cancelQuery();
    context.memory().close();
  }

  private static SqlException createCancellation() {
    return new SqlException(SqlState.QUERY_CANCELED, "canceling statement due to user request");
  }

  private static boolean readsPartitions(PlanNode node) {
    return node instanceof PlanNode.ForEachPartition
        || node.getInputs().stream().anyMatch(DispatchedQuery::readsPartitions);
  }

  /** What the results of {@code outcome} lack of their partitions is late. */
  private static Map<MissingReason, BitSet> collectMissing(Outcome outcome) {
    List<PartialResult> counted = outcome.results();
    PartitionSet cutOff = PartitionSet.collectUnion(counted, PartialResult::cutOff);
    PartitionSet late =
        PartitionSet.collectUnion(counted, PartialResult::partitions)
            .minus(PartitionSet.collectUnion(counted, PartialResult::findCompletePartitions))
            .minus(cutOff);
    Map<MissingReason, PartitionSet> missing = new HashMap<>(outcome.missing());
    missing.merge(MissingReason.LATE, late, PartitionSet::plus);
    missing.merge(MissingReason.CUT_OFF, cutOff, PartitionSet::plus);
    missing.replaceAll((_, partitions) -> partitions.minus(outcome.pruned()));
    missing.values().removeIf(PartitionSet::isEmpty);
    Map<MissingReason, BitSet> missingBits = new EnumMap<>(MissingReason.class);
    missing.forEach((reason, partitions) -> missingBits.put(reason, partitions.toBits()));
    return missingBits;
  }

  /** The rows of a round with held results. Those that were sent go back to the range owners. */
  private final class RoundRanges implements HeldRows {
    private final Round round;
    private final Outcome outcome;
    private final MergeLayout layout;

    /** One for each range, or none. */
    private final Supplier<List<byte[]>> sentPieces;

    private final Supplier<GroupSample> sample;

    private @Nullable CompletableFuture<FragmentResult> replacement;

    RoundRanges(
        Round round,
        Outcome outcome,
        MergeLayout layout,
        List<Batch> sentRows,
        @Nullable RoundRanges replaced) {
      this.round = round;
      this.outcome = outcome;
      this.layout = layout;
      sample = replaced != null ? replaced.sample : Suppliers.memoize(() -> mergeSamples(sentRows));
      sentPieces =
          Suppliers.memoize(
              () ->
                  sentRows.isEmpty()
                      ? List.of()
                      : SplitBatches.encodePieces(
                          Engine.mergeResults(round.fragment(), sentRows, context),
                          round.fragment().rangeKeyIndexes(),
                          layout.getRangeCount()));
    }

    @Override
    public GroupSample mergeSample() {
      return sample.get();
    }

    private GroupSample mergeSamples(List<Batch> sentRows) {
      GroupSampler sampler =
          new GroupSampler(round.fragment(), GroupSampler.DEFAULT_BYTE_COUNT, context);
      List<GroupSample> samples = new ArrayList<>(List.of(sampler.sampleResults(sentRows)));
      for (PartialResult result : outcome.results()) {
        if (!result.held().isEmpty()) {
          samples.add(requireNonNull(result.sample()));
        }
      }
      return sampler.mergeSamples(List.of(), samples);
    }

    @Override
    public int getRangeCount() {
      return layout.getRangeCount();
    }

    @Override
    public long getByteCount() {
      return layout.getByteCount();
    }

    @Override
    public CompletableFuture<List<Batch>> mergeRanges(Fragment ownerFragment, int sampleDivisor) {
      RangePlan plan = RangePlan.createPlan(round.fragment(), ownerFragment);
      byte[] ownerPlan = plan.toBytes();
      QueryRounds.TaskFactory tasks =
          createTaskFactory(
              chooseGoal(round.fragment(), false),
              round.fragment(),
              plan.removeOwnerFragment().toBytes(),
              false);
      List<byte[]> pieces = sentPieces.get();
      IntFunction<RangeRequest.Owner> owners =
          index ->
              new RangeRequest.Owner(
                  ownerPlan, pieces.isEmpty() ? List.of() : List.of(pieces.get(index)));
      return Futures.composeOn(
              eventLoop, () -> rounds.mergeRanges(tasks, layout, sampleDivisor, owners))
          .thenCompose(result -> decodeLater(result.rows(), () -> decodeRanges(result)));
    }

    private List<Batch> decodeRanges(RangeDispatch.Result result) {
      if (result.lostHolders().isEmpty()) {
        return decodeRows(result.rows());
      }
      repeatRound(result.lostHolders());
      throw new ResultLostException("the results on %s are lost".formatted(result.lostHolders()));
    }

    private synchronized void repeatRound(Set<Address> lostHolders) {
      if (replacement == null) {
        List<PartialResult> remaining =
            outcome.results().stream()
                .map(result -> result.removeHolders(lostHolders))
                .filter(result -> !result.partitions().isEmpty())
                .toList();
        replacement = runRound(round, remaining, this);
      }
    }

    @Override
    public synchronized Optional<CompletableFuture<FragmentResult>> findReplacement() {
      return Optional.ofNullable(replacement);
    }
  }
}
