package dev.cohash.node.query;

import static java.util.Objects.requireNonNull;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.memory.MemoryAccount;
import dev.cohash.common.query.RoundBudget;
import dev.cohash.dispatch.exchange.ConsumeRange;
import dev.cohash.dispatch.exchange.ExchangeEndpoint;
import dev.cohash.dispatch.exchange.GenerationId;
import dev.cohash.dispatch.exchange.ReadPage;
import dev.cohash.dispatch.node.QueryBackend;
import dev.cohash.dispatch.node.QueryService;
import dev.cohash.dispatch.protocol.SchedulingPolicy;
import dev.cohash.dispatch.protocol.Task;
import dev.cohash.dispatch.protocol.Timings;
import dev.cohash.dispatch.scheduler.CoreScheduler;
import dev.cohash.dispatch.scheduler.Job;
import dev.cohash.dispatch.scheduler.StepQueue;
import dev.cohash.engine.profile.OperatorProfiler;
import dev.cohash.engine.slice.EncodedRows;
import dev.cohash.rpc.EventLoop;
import dev.cohash.rpc.Transport;
import dev.cohash.storage.spill.SpillFile;
import dev.cohash.storage.spill.SpillSpace;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Executes {@link ConsumeRange} requests on scheduled cores. Confined to the event loop. */
public final class RangeService {
  /** A query with an exchange has no answer without any range, so its job has no deadline. */
  private static final Duration JOB_DURATION = Duration.ofDays(1);

  /** The ranges of one task share a job, so that they count as one query on the node. */
  private static final class RangeJob {
    final Job job;
    final MemoryAccount memory;
    final List<Long> resultIds = new ArrayList<>();
    final Map<StepQueue, CompletableFuture<byte[]>> results = new HashMap<>();

    /** Retained, because a load may replace these tables between two ranges. */
    QueryBackend.@Nullable Replica replicated;

    RangeJob(Job job, MemoryAccount memory) {
      this.job = job;
      this.memory = memory;
    }
  }

  private record JobKey(GenerationId firstInputId, long taskId) {}

  private record RangeKey(long taskId, int rangeIndex) {}

  private final EventLoop eventLoop;
  private final ExchangeEndpoint exchanges;
  private final QueryService queries;
  private final CoreScheduler scheduler;
  private final EngineBackend backend;
  private final Map<RangeKey, CompletableFuture<ConsumeRange.Response>> runningRanges =
      new HashMap<>();
  private final Map<JobKey, RangeJob> jobs = new HashMap<>();
  private final Map<Long, SpillFile> resultFiles = new ConcurrentHashMap<>();
  private final RandomGenerator random;

  /** Registers the handler on {@code transport}. */
  public RangeService(
      Transport transport,
      ExchangeEndpoint exchanges,
      QueryService queries,
      EngineBackend backend,
      RandomGenerator random) {
    this.random = random;
    this.exchanges = exchanges;
    this.queries = queries;
    this.backend = backend;
    eventLoop = transport.getEventLoop();
    scheduler = queries.getScheduler();
    transport.registerRequestHandler(ConsumeRange.class, this::handleRequest);
    transport.registerBlockingHandler(ReadPage.class, this::readPage);
  }

  /** A request that is repeated while its range runs shares that execution. */
  private CompletableFuture<ConsumeRange.Response> handleRequest(ConsumeRange request) {
    RangeKey key = new RangeKey(request.task().id(), request.rangeIndex());
    long receiptNanos = eventLoop.getTimeNanos();
    return runningRanges
        .computeIfAbsent(
            key,
            _ ->
                backend
                    .awaitVersion(request.task().loadVersion())
                    .handleAsync((_, _) -> request, eventLoop)
                    .thenCompose(_ -> consumeRange(request, receiptNanos)))
        .whenCompleteAsync((_, _) -> runningRanges.keySet().remove(key), eventLoop);
  }

  /** Runs off the event loop. */
  private ReadPage.Response readPage(ReadPage request) {
    SpillFile file = resultFiles.get(request.resultId());
    if (file == null) {
      throw new SqlException(
          SqlState.CONNECTION_FAILURE, "the node has no result " + request.resultId());
    }
    return new ReadPage.Response(requireNonNull(file.readBlock(request.offset())));
  }

  private CompletableFuture<ConsumeRange.Response> consumeRange(
      ConsumeRange request, long receiptNanos) {
    List<CompletableFuture<EncodedRows>> ranges =
        request.inputIds().stream()
            .map(id -> exchanges.getGeneration(id).exchange().getRanges())
            .map(
                all ->
                    requireNonNull(
                        all.get(request.rangeIndex()),
                        "the node is not the consumer of rangeIndex"))
            .toList();
    return CompletableFuture.allOf(ranges.toArray(CompletableFuture<?>[]::new))
        .thenCompose(
            _ ->
                enqueueRange(
                    request, ranges.stream().map(CompletableFuture::join).toList(), receiptNanos));
  }

  private CompletableFuture<ConsumeRange.Response> enqueueRange(
      ConsumeRange request, List<EncodedRows> ranges, long receiptNanos) {
    Task task = request.task();
    long blockedNanos = eventLoop.getTimeNanos() - receiptNanos;
    OperatorProfiler profiler = OperatorProfiler.createProfiler(task.profilesOperators());
    RangeJob job =
        jobs.computeIfAbsent(
            new JobKey(request.inputIds().getFirst(), task.id()), key -> createJob(key, task));
    if (job.replicated == null) {
      job.replicated = queries.findReplicatedTables(task).orElse(null);
    }
    QueryBackend.Replica replicated = job.replicated;
    SpillSpace spillSpace = exchanges.getGeneration(request.inputIds().getFirst()).spillSpace();
    SpillFile file = spillSpace.createFile();
    long resultId = random.nextLong();
    List<ReadPage> pages = new ArrayList<>();
    Consumer<byte[]> pageConsumer =
        page -> pages.add(new ReadPage(resultId, file.appendBlock(page)));
    StepQueue queue =
        StepQueue.fromPartitions(
            new int[] {0},
            worker ->
                backend.consumeRange(
                    worker,
                    request,
                    ranges,
                    replicated,
                    job.memory,
                    spillSpace,
                    pageConsumer,
                    profiler));
    CompletableFuture<byte[]> result = new CompletableFuture<>();
    job.results.put(queue, result);
    var _ =
        queue
            .getCompletion()
            .whenCompleteAsync(
                (results, error) -> {
                  job.results.remove(queue);
                  if (error == null) {
                    result.complete(results.getFirst().rows());
                  } else {
                    result.completeExceptionally(error);
                  }
                },
                eventLoop);
    scheduler.addQueue(job.job, queue);
    scheduler.assignCores();
    resultFiles.put(resultId, file);
    job.resultIds.add(resultId);
    return result.thenApply(
        rows ->
            new ConsumeRange.Response(
                rows,
                pages,
                new Timings(
                    eventLoop.getTimeNanos() - receiptNanos,
                    blockedNanos,
                    scheduler.getUsage(job.job),
                    List.of(),
                    profiler.listProfiles())));
  }

  private RangeJob createJob(JobKey key, Task task) {
    exchanges.getGeneration(key.firstInputId()).exchange().addCloseListener(() -> cancelJob(key));
    long nowNanos = eventLoop.getTimeNanos();
    Job job =
        scheduler.createJob(
            new SchedulingPolicy(
                task.policy().queryId(),
                task.policy().user(),
                SchedulingPolicy.Goal.REQUIRE_EXACT,
                1,
                1),
            new RoundBudget(nowNanos, nowNanos + JOB_DURATION.toNanos()));
    return new RangeJob(job, scheduler.openAccount(job));
  }

  private void cancelJob(JobKey key) {
    RangeJob job = requireNonNull(jobs.remove(key));
    SqlException error =
        new SqlException(
            SqlState.CONNECTION_FAILURE,
            "exchange %d was closed while a range was read"
                .formatted(key.firstInputId().exchangeId()));
    job.results.forEach(
        (queue, result) -> {
          scheduler.cancelQueue(job.job, queue);
          result.completeExceptionally(error);
        });
    job.resultIds.forEach(resultFiles::remove);
    // Each canceled worker closes its child account at its next checkpoint.
    job.memory.announceClose();
  }
}
