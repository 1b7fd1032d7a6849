package dev.cohash.execution.shuffle;

import static dev.cohash.common.query.QueryFutures.awaitResult;

import com.google.common.base.Stopwatch;
import com.google.common.base.Suppliers;
import dev.cohash.common.plan.ExchangeSink;
import dev.cohash.common.plan.Fragment;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.SortKey;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.query.FragmentResult;
import dev.cohash.common.query.ResultLostException;
import dev.cohash.common.query.Shuffle;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.estimation.ResultSample;
import dev.cohash.estimation.round.StageEstimator;
import dev.cohash.execution.stage.RoundResult;
import dev.cohash.execution.stage.StageScheduler;
import dev.cohash.planner.shuffle.KeySample;
import dev.cohash.planner.shuffle.Part;
import dev.cohash.planner.shuffle.ShuffleBackend;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Runs the stages of one {@link Shuffle}. Each counts every bucket once, or fails with SQLSTATE
 * 53000. The scans that write to exchanges run concurrently, until a stage reads a range.
 */
final class ShuffleStages implements ShuffleBackend {
  private static final int MIN_SAMPLE_SIZE = 4;
  private static final int SAMPLE_DIVISOR = 32;

  /** Each of {@code receipts} blocks until one part has written all its rows. */
  private record OpenExchange(long exchangeId, List<Supplier<List<Batch>>> receipts) {}

  private final ShuffleContext context;
  private final Shuffle shuffle;
  private final List<Long> exchangeIds = new ArrayList<>();
  private final List<OpenExchange> uncommittedExchanges = new ArrayList<>();
  private final List<RoundResult> rounds = new ArrayList<>();
  private final StringJoiner stepTimes = new StringJoiner(", ");

  /** A part that runs several times must read the same broadcast rows each time. */
  private final Map<PlanNode, Batch> coordinatorResults = new HashMap<>();

  private @Nullable ResultStream resultStream;

  ShuffleStages(ShuffleContext context, Shuffle shuffle) {
    this.context = context;
    this.shuffle = shuffle;
  }

  List<RoundResult> getRounds() {
    return rounds;
  }

  /** Returns how long the coordinator has waited for each step so far. */
  String formatStepTimes() {
    return stepTimes.toString();
  }

  /** Runs the rounds of {@code plan}, a distributed one, and returns its final stage. */
  private StageEstimator runRounds(PlanNode plan) {
    StageScheduler scheduler =
        new StageScheduler(
            context.createScope(plan),
            context.runner(),
            context.execution(),
            context.deadlineNanos());
    StageEstimator stage = scheduler.runRounds();
    int earlierCount = rounds.size();
    scheduler.getRounds().forEach(round -> rounds.add(round.addEarlierRounds(earlierCount)));
    if (!stage.isExact()) {
      throw ShuffleContext.createTimeoutError("a round was incomplete");
    }
    return stage;
  }

  @Override
  public int exchangeRows(
      List<Part> parts, ExchangeSink.Partitioning partitioning, int rangeCount) {
    List<DataType> types =
        parts.getFirst().plan().getOutputs().stream().map(Variable::type).toList();
    long exchangeId = awaitStep("open", shuffle.openExchange(types, rangeCount));
    ExchangeSink sink = new ExchangeSink(exchangeId, partitioning);
    uncommittedExchanges.add(new OpenExchange(exchangeId, startParts(parts, sink)));
    exchangeIds.add(exchangeId);
    return exchangeIds.size() - 1;
  }

  /** Waits for all producers, and returns the ids of the exchanges that {@code fragment} reads. */
  private List<Long> commitInputs(PartFragment fragment) {
    List<CompletableFuture<?>> commits = new ArrayList<>();
    for (OpenExchange exchange : uncommittedExchanges) {
      commits.add(shuffle.commitExchange(exchange.exchangeId(), awaitParts(exchange.receipts())));
    }
    uncommittedExchanges.clear();
    commits.forEach(commit -> awaitStep("commit", commit));
    return fragment.getExchangeIndexes().stream().map(exchangeIds::get).toList();
  }

  @Override
  public PlanNode collectRows(List<Part> parts) {
    return concatenateResults(
        parts.getFirst().plan().getOutputs(), awaitParts(startParts(parts, null)));
  }

  @Override
  public PlanNode streamRows(List<Part> parts) {
    List<Supplier<CompletableFuture<byte[]>>> pages = new ArrayList<>();
    for (Part part : parts) {
      PartFragment fragment = createFragment(part, null);
      pages.addAll(
          awaitStep(
              "ranges",
              shuffle.holdRanges(
                  IntStream.range(0, ((Part.Ranges) part.site()).rangeCount()).boxed().toList(),
                  fragment::getFragment,
                  commitInputs(fragment))));
    }
    resultStream = new ResultStream(pages, context.execution());
    return new PlanNode.Input(0, parts.getFirst().plan().getOutputs());
  }

  /** Returns the rows of {@link #streamRows}, which are readable until the shuffle is closed. */
  @Nullable ResultStream findResultStream() {
    return resultStream;
  }

  static PlanNode concatenateResults(List<Variable> outputs, List<Batch> results) {
    return new PlanNode.Values(
        outputs, Batch.concatenateBatches(outputs.stream().map(Variable::type).toList(), results));
  }

  @Override
  public KeySample sampleKeys(List<Part> parts, List<SortKey> keys) {
    KeySampler sampler = new KeySampler(keys, context.plan().variables(), context.execution());
    return sampler.mergeSamples(parts.stream().map(part -> samplePart(part, sampler)).toList());
  }

  private PlanNode samplePart(Part part, KeySampler sampler) {
    IntFunction<Part> sampled =
        executionCount -> new Part(part.site(), sampler.createPlan(part.plan(), executionCount));
    return switch (part.site()) {
      case Part.Coordinator _ -> sampler.weightResults(startPart(sampled.apply(1), null).get(), 1);
      case Part.Partitions _ -> {
        int partitionCount = context.catalog().partitionCount();
        int sampleSize = getSampleSize(partitionCount);
        FragmentResult result =
            awaitStep(
                "sample",
                shuffle.runSample(
                    createFragment(sampled.apply(sampleSize), null).getFragment(),
                    (double) sampleSize / partitionCount,
                    context.getPilotEndNanos()));
        yield sampler.weightResults(result.partialResults(), context.getCountedShare(result));
      }
      case Part.Ranges(int rangeCount, _) -> {
        int step = rangeCount / getSampleSize(rangeCount);
        List<Integer> indexes =
            IntStream.iterate(0, index -> index < rangeCount, index -> index + step)
                .boxed()
                .toList();
        yield sampler.weightResults(
            consumeRanges(createFragment(sampled.apply(indexes.size()), null), indexes),
            (double) indexes.size() / rangeCount);
      }
    };
  }

  /** Returns how many of {@code count} partitions or ranges a sample of keys reads. */
  private static int getSampleSize(int count) {
    return Math.min(count, Math.max(MIN_SAMPLE_SIZE, count / SAMPLE_DIVISOR));
  }

  private List<Supplier<List<Batch>>> startParts(List<Part> parts, @Nullable ExchangeSink sink) {
    return parts.stream().map(part -> startPart(part, sink)).toList();
  }

  private static List<Batch> awaitParts(List<Supplier<List<Batch>>> results) {
    return results.stream().flatMap(result -> result.get().stream()).toList();
  }

  /**
   * The result, which is called once, waits for the rows of {@code part}, or for the receipts of
   * {@code sink} if that is not null.
   */
  private Supplier<List<Batch>> startPart(Part part, @Nullable ExchangeSink sink) {
    return switch (part.site()) {
      case Part.Coordinator _ when sink == null ->
          Suppliers.ofInstance(List.of(executeOnCoordinator(part.plan())));
      case Part.Coordinator site ->
          startProducer(new Part(site, new PlanNode.Broadcast(part.plan())), sink);
      case Part.Partitions _ -> startProducer(part, sink);
      case Part.Ranges(int rangeCount, _) ->
          Suppliers.ofInstance(
              consumeRanges(
                  createFragment(part, sink), IntStream.range(0, rangeCount).boxed().toList()));
    };
  }

  /** Starts {@code part} in all partitions, or if it reads none, on one node. */
  private Supplier<List<Batch>> startProducer(Part part, @Nullable ExchangeSink sink) {
    Fragment fragment = createFragment(part, sink).getFragment();
    long startNanos = context.getTimeNanos();
    CompletableFuture<FragmentResult> scan = shuffle.runProducer(fragment, context.deadlineNanos());
    CompletableFuture<Long> endNanos = scan.thenApply(_ -> context.getTimeNanos());
    return () -> {
      Duration elapsedTime = Duration.ofNanos(awaitStep("scan", endNanos) - startNanos);
      FragmentResult result = scan.join();
      int partitionCount = context.catalog().partitionCount();
      int completeCount = result.getCompletePartitions().cardinality();
      if (completeCount < partitionCount) {
        throw new ResultLostException(
            "only %d of %d partitions were read completely"
                .formatted(completeCount, partitionCount));
      }
      recordRound(
          part.site() instanceof Part.Partitions,
          result,
          elapsedTime,
          sink == null ? countRows(result.partialResults()) : 0);
      return result.partialResults();
    };
  }

  private List<Batch> consumeRanges(PartFragment fragment, List<Integer> rangeIndexes) {
    List<Long> inputIds = commitInputs(fragment);
    long startNanos = context.getTimeNanos();
    List<Batch> results =
        awaitStep("ranges", shuffle.consumeRanges(rangeIndexes, fragment::getFragment, inputIds));
    recordRound(
        false,
        new FragmentResult(List.of(), List.of(), Map.of(), rangeIndexes.size(), 0),
        Duration.ofNanos(context.getTimeNanos() - startNanos),
        fragment.getFragment().sink() == null ? countRows(results) : 0);
    return results;
  }

  private <T> T awaitStep(String name, CompletableFuture<T> step) {
    Stopwatch stopwatch = Stopwatch.createStarted();
    try {
      return awaitResult(
          step.orTimeout(context.deadlineNanos() - context.getTimeNanos(), TimeUnit.NANOSECONDS)
              .exceptionallyCompose(
                  error ->
                      CompletableFuture.failedFuture(
                          error instanceof TimeoutException
                              ? ShuffleContext.createTimeoutError("a stage was still running")
                              : error)));
    } finally {
      stepTimes.add("%s %d ms".formatted(name, stopwatch.elapsed().toMillis()));
    }
  }

  private PartFragment createFragment(Part part, @Nullable ExchangeSink sink) {
    return new PartFragment(
        part, sink, context.createScope(part.plan()), this::executeOnCoordinator);
  }

  private Batch executeOnCoordinator(PlanNode plan) {
    return coordinatorResults.computeIfAbsent(
        plan,
        _ -> {
          StageEstimator stage = runRounds(plan);
          return stage
              .createContext(0)
              .executePlan(Plans.selectOutputs(stage.computeEstimates().node(), plan.getOutputs()));
        });
  }

  private void recordRound(
      boolean isPartitioned, FragmentResult result, Duration elapsedTime, int rowCount) {
    rounds.add(
        new RoundResult(
            rounds.size() + 1,
            isPartitioned,
            result,
            elapsedTime,
            rowCount,
            ResultSample.COMPLETE,
            false));
  }

  private static int countRows(List<Batch> batches) {
    return batches.stream().mapToInt(Batch::rowCount).sum();
  }
}
