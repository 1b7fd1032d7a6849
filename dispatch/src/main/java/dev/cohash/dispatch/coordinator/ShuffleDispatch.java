package dev.cohash.dispatch.coordinator;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Comparators;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.query.ResultLostException;
import dev.cohash.common.query.Shuffle;
import dev.cohash.common.type.DataType;
import dev.cohash.dispatch.attempt.Requester;
import dev.cohash.dispatch.exchange.CloseExchanges;
import dev.cohash.dispatch.exchange.CommitExchange;
import dev.cohash.dispatch.exchange.ConsumeRange;
import dev.cohash.dispatch.exchange.ExchangeCommand;
import dev.cohash.dispatch.exchange.ExchangeSettings;
import dev.cohash.dispatch.exchange.ForwardToCell;
import dev.cohash.dispatch.exchange.Generation;
import dev.cohash.dispatch.exchange.GenerationId;
import dev.cohash.dispatch.exchange.OpenExchange;
import dev.cohash.dispatch.exchange.ReadPage;
import dev.cohash.dispatch.exchange.RenewExchanges;
import dev.cohash.dispatch.exchange.WriterReceipt;
import dev.cohash.dispatch.profile.QueryProfile;
import dev.cohash.dispatch.profile.RangeMeter;
import dev.cohash.dispatch.profile.RoundProfile;
import dev.cohash.dispatch.protocol.SchedulingPolicy;
import dev.cohash.dispatch.protocol.Task;
import dev.cohash.rpc.Address;
import dev.cohash.rpc.EventLoop;
import dev.cohash.rpc.Futures;
import dev.cohash.rpc.NodeErrors;
import dev.cohash.rpc.Request;
import dev.cohash.rpc.Transport;
import dev.cohash.rpc.TransportException;
import dev.cohash.rpc.cluster.ClusterState;
import dev.cohash.rpc.membership.FailureDetector;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The coordinator's side of one {@link Shuffle}. It renews the leases of the exchanges, and fails
 * as a whole when it loses a node. Confined to the event loop.
 */
final class ShuffleDispatch {
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(50);
  private static final Duration RENEWAL_INTERVAL = Duration.ofMillis(400);
  private static final int LEASE_MILLIS = 20_000;

  /** An idempotent request is sent again after this time, which then doubles. */
  private static final Duration FIRST_REQUEST_TIMEOUT = Duration.ofMillis(500);

  private static final Duration FIRST_RANGE_TIMEOUT = Duration.ofSeconds(5);
  private static final int STREAM_TIMEOUT_MILLIS = 8_000;

  /** After a relay has reported lost rows, the reports of the others are awaited for this long. */
  private static final Duration REPORT_TIMEOUT = Duration.ofSeconds(1);

  /** The blocks of one exchange take about this much of a node's memory. */
  private static final int STREAM_BYTES_PER_NODE = 16 << 20;

  private static final int MIN_BLOCK_BYTES = 16 << 10;
  private static final int MAX_BLOCK_BYTES = 128 << 10;

  /** A node spills the rows of one exchange that exceed this. */
  private static final long RETAINED_BYTES_PER_NODE = 64 << 20;

  private final Requester requester;
  private final EventLoop eventLoop;
  private final ClusterState state;
  private final List<List<Integer>> cells;
  private final Set<Address> aggregators;
  private final List<Integer> nodeIds;
  private final String user;
  private final QueryProfile profile;
  private final IntConsumer lossListener;
  private final Consumer<FailedLinks> linkFailureListener;
  private final IntPredicate diskFailureListener;
  private final long queryId;
  private final int rotation;
  private final Map<Long, Generation> generations = new LinkedHashMap<>();

  /** The generations that every node has opened. */
  private final List<GenerationId> openIds = new ArrayList<>();

  /** Completes only exceptionally. */
  private final CompletableFuture<Void> failure = new CompletableFuture<>();

  /** Not dependents of {@link #failure}, which would retain the page that a step returns. */
  private final Map<Long, CompletableFuture<?>> pendingSteps = new LinkedHashMap<>();

  private long stepCount;

  private final FailedLinks failedLinks = new FailedLinks();

  /** The first report of rows that a link has lost. */
  private @Nullable String linkFailure;

  private final Map<Integer, Integer> coreCounts = new HashMap<>();
  private long renewalNanos;

  /**
   * Starts to watch the nodes.
   *
   * @param lossListener receives the id of the node whose loss fails this shuffle
   * @param linkFailureListener receives the links whose loss of rows fails this shuffle
   * @param diskFailureListener receives the id of a node that cannot spill, and returns whether the
   *     shuffle may run again without it
   */
  ShuffleDispatch(
      Requester requester,
      ClusterState state,
      ShuffleNodes nodes,
      String user,
      QueryProfile profile,
      IntConsumer lossListener,
      Consumer<FailedLinks> linkFailureListener,
      IntPredicate diskFailureListener) {
    this.requester = requester;
    this.state = state;
    cells = nodes.cells();
    aggregators = nodes.aggregators();
    this.user = user;
    this.profile = profile;
    this.lossListener = lossListener;
    this.linkFailureListener = linkFailureListener;
    this.diskFailureListener = diskFailureListener;
    eventLoop = requester.getTransport().getEventLoop();
    nodeIds = cells.stream().flatMap(List::stream).toList();
    queryId = requester.getRandom().nextLong();
    rotation = nodes.rotation();
    renewalNanos = eventLoop.getTimeNanos();
    var _ = renewLeases();
    eventLoop.scheduleTask(CHECK_INTERVAL, this::checkNodes);
  }

  /** Starts {@code step} unless the shuffle has failed. The result fails when the shuffle does. */
  <T> CompletableFuture<T> runStep(Supplier<CompletableFuture<T>> step) {
    CompletableFuture<T> result = new CompletableFuture<>();
    if (hasEnded()) {
      result.completeExceptionally(failure.exceptionNow());
    } else {
      long stepId = stepCount++;
      pendingSteps.put(stepId, result);
      var _ =
          step.get()
              .whenCompleteAsync(
                  (value, error) -> {
                    if (error == null) {
                      pendingSteps.remove(stepId);
                      result.complete(value);
                    } else if (SqlException.isDiskFailure(error)) {
                      // The error of a producer names no node, but that node's renewal does.
                      var _ = renewLeases().whenComplete((_, _) -> failDispatch(error));
                    } else {
                      failDispatch(error);
                    }
                  },
                  eventLoop);
    }
    return result;
  }

  CompletableFuture<Long> openExchange(List<DataType> types, int rangeCount) {
    long exchangeId = requester.getRandom().nextLong();
    Generation generation =
        new Generation(
            new GenerationId(exchangeId, 0),
            cells,
            IntStream.range(0, rangeCount).boxed().toList(),
            rotation);
    generations.put(exchangeId, generation);
    ExchangeSettings settings = chooseSettings(types, rangeCount);
    List<Integer> consumerIds =
        Lists.transform(generation.computeRoutes(), Generation.Route::consumerId);
    return sendToAll(
            cell ->
                new OpenExchange(
                    generation,
                    settings,
                    Maps.toMap(Iterables.concat(cell, consumerIds), this::getAddress),
                    queryId,
                    user,
                    LEASE_MILLIS))
        .thenApply(
            _ -> {
              openIds.add(generation.id());
              return exchangeId;
            });
  }

  CompletableFuture<Void> commitExchange(long exchangeId, List<WriterReceipt> receipts) {
    ListMultimap<Integer, WriterReceipt> receiptsByNode =
        Multimaps.index(receipts, WriterReceipt::nodeId);
    checkState(
        Set.copyOf(nodeIds).containsAll(receiptsByNode.keySet()),
        "a node outside exchange %s has a receipt",
        exchangeId);
    return sendToAll(
            cell ->
                new CommitExchange(
                    getGeneration(exchangeId).id(),
                    cell.stream().flatMap(nodeId -> receiptsByNode.get(nodeId).stream()).toList()))
        .thenRun(this::checkLinks);
  }

  /**
   * Returns the decoded results in the order of {@code fragmentsByRange}. A node has one request
   * for each of its cores, unless those would not fit into the write queue.
   *
   * @param decoder receives the rows of a response, and the readers of the pages that follow them
   */
  <T> CompletableFuture<List<T>> consumeRanges(
      Map<Integer, byte[]> fragmentsByRange,
      List<Long> exchangeIds,
      boolean holdsResults,
      BiFunction<byte[], List<Supplier<CompletableFuture<byte[]>>>, CompletableFuture<T>> decoder) {
    List<GenerationId> inputIds = exchangeIds.stream().map(id -> getGeneration(id).id()).toList();
    List<Generation.Route> routes = getGeneration(exchangeIds.getFirst()).computeRoutes();
    long taskId = requester.getRandom().nextLong();
    RangeMeter meter = new RangeMeter(profile, state, eventLoop);
    Map<Integer, CompletableFuture<T>> results = new HashMap<>();
    Map<Integer, Queue<Supplier<CompletableFuture<?>>>> queues = new TreeMap<>();
    fragmentsByRange.forEach(
        (rangeIndex, fragment) -> {
          int nodeId = routes.get(rangeIndex).consumerId();
          ConsumeRange request =
              new ConsumeRange(createTask(taskId, fragment), inputIds, rangeIndex, holdsResults);
          queues
              .computeIfAbsent(nodeId, _ -> new ArrayDeque<>())
              .add(
                  () ->
                      results.computeIfAbsent(
                          rangeIndex,
                          _ ->
                              requestRange(nodeId, request, meter)
                                  .thenCompose(
                                      response ->
                                          decoder.apply(
                                              response.rows(), listPages(nodeId, response)))));
        });
    int fragmentBytes = fragmentsByRange.values().iterator().next().length;
    int maxRequestCount = Math.max(1, Transport.MAX_MESSAGE_BYTES / 2 / fragmentBytes);
    List<CompletableFuture<?>> senders = new ArrayList<>();
    queues.forEach(
        (nodeId, queue) -> {
          int requestCount = Math.min(maxRequestCount, coreCounts.getOrDefault(nodeId, 1));
          IntStream.range(0, requestCount).forEach(_ -> senders.add(drainQueue(queue)));
        });
    return meter
        .recordRound(RoundProfile.Scope.EXCHANGE, awaitAll(senders))
        .thenApply(
            _ ->
                fragmentsByRange.keySet().stream()
                    .map(rangeIndex -> requireNonNull(results.get(rangeIndex)).join())
                    .toList());
  }

  private CompletableFuture<ConsumeRange.Response> requestRange(
      int nodeId, ConsumeRange request, RangeMeter meter) {
    long requestNanos = eventLoop.getTimeNanos();
    return sendRequest(nodeId, request, FIRST_RANGE_TIMEOUT)
        .thenApply(
            response -> {
              meter.recordResponse(
                  getAddress(nodeId), requestNanos, response.rows().length, response.timings());
              return response;
            });
  }

  /** Any thread may call the results. */
  private List<Supplier<CompletableFuture<byte[]>>> listPages(
      int nodeId, ConsumeRange.Response response) {
    return Lists.transform(
        response.pages(), page -> () -> Futures.composeOn(eventLoop, () -> readPage(nodeId, page)));
  }

  private CompletableFuture<byte[]> readPage(int nodeId, ReadPage page) {
    return runStep(() -> sendRequest(nodeId, page, FIRST_REQUEST_TIMEOUT))
        .thenApply(ReadPage.Response::rows);
  }

  void addEndListener(Runnable listener) {
    var _ = failure.whenComplete((_, _) -> listener.run());
  }

  boolean hasEnded() {
    return failure.isDone();
  }

  void closeDispatch() {
    failDispatch(new SqlException(SqlState.QUERY_CANCELED, "the shuffle is closed"));
  }

  /** Fails all steps with {@code error}, unless the shuffle has ended, and closes its exchanges. */
  void failDispatch(Throwable error) {
    if (failure.completeExceptionally(error)) {
      List.copyOf(pendingSteps.values()).forEach(step -> step.completeExceptionally(error));
      CloseExchanges close =
          new CloseExchanges(generations.values().stream().map(Generation::id).toList());
      var _ = sendToAll(_ -> close);
    }
  }

  private void loseNode(int nodeId, String reason) {
    if (!hasEnded()) {
      lossListener.accept(nodeId);
      failDispatch(new ResultLostException("node %d is lost: %s".formatted(nodeId, reason)));
    }
  }

  /** One report cannot tell which end of a link is cut off, so the failure awaits the others. */
  private void recordCommit(int nodeId, CommitExchange.Response response) {
    if (response.lostRangeIndexes().isEmpty()) {
      return;
    }
    List<Integer> peerIds = response.failedPeerIds();
    if (peerIds == null) {
      loseNode(nodeId, "it lacks rows of ranges " + response.lostRangeIndexes());
      return;
    }
    failedLinks.addLinks(nodeId, peerIds);
    if (linkFailure == null) {
      linkFailure = "rows are lost between node %d and nodes %s".formatted(nodeId, peerIds);
      eventLoop.scheduleTask(REPORT_TIMEOUT, this::checkLinks);
    }
  }

  private void checkLinks() {
    if (linkFailure != null && !hasEnded()) {
      linkFailureListener.accept(failedLinks);
      failDispatch(new ResultLostException(linkFailure));
    }
  }

  /** Before the first exchange is open, a new shuffle costs little, so a suspicion suffices. */
  private void checkNodes() {
    if (hasEnded()) {
      return;
    }
    eventLoop.scheduleTask(CHECK_INTERVAL, this::checkNodes);
    FailureDetector detector = requester.getDetector();
    Duration maxSilence = openIds.isEmpty() ? Duration.ZERO : FailureDetector.DOWN_TIMEOUT;
    for (int nodeId : nodeIds) {
      if (detector.isDown(getAddress(nodeId), maxSilence)) {
        loseNode(nodeId, "it does not respond");
        return;
      }
    }
    if (eventLoop.getTimeNanos() - renewalNanos >= RENEWAL_INTERVAL.toNanos()) {
      renewalNanos = eventLoop.getTimeNanos();
      var _ = renewLeases();
    }
  }

  private CompletableFuture<Void> renewLeases() {
    RenewExchanges renewal = new RenewExchanges(List.copyOf(openIds), LEASE_MILLIS);
    return sendToAll(_ -> renewal);
  }

  private CompletableFuture<Void> drainQueue(Queue<Supplier<CompletableFuture<?>>> queue) {
    return queue.isEmpty() || hasEnded()
        ? CompletableFuture.completedFuture(null)
        : queue.remove().get().thenComposeAsync(_ -> drainQueue(queue), eventLoop);
  }

  /**
   * Completes when every node has executed the command that {@code commands} returns for its cell.
   */
  private CompletableFuture<Void> sendToAll(Function<List<Integer>, ExchangeCommand> commands) {
    return awaitAll(cells.stream().map(cell -> sendToCell(commands.apply(cell), cell)).toList());
  }

  private CompletableFuture<Void> sendToCell(ExchangeCommand command, List<Integer> cell) {
    return forwardCommand(command, cell)
        .thenCompose(
            confirmedIds ->
                awaitAll(
                    IntStream.range(0, cell.size())
                        .filter(nodeIndex -> !confirmedIds.contains(cell.get(nodeIndex)))
                        .mapToObj(nodeIndex -> sendToNode(command, cell, nodeIndex))
                        .toList()));
  }

  /**
   * Returns the ids of the nodes that have confirmed {@code command} to an aggregator. A single
   * cell uses none.
   */
  private CompletableFuture<List<Integer>> forwardCommand(
      ExchangeCommand command, List<Integer> cell) {
    Map<Integer, Address> addresses = Maps.toMap(cell, this::getAddress);
    Optional<Address> aggregator =
        addresses.values().stream().filter(aggregators::contains).findFirst();
    if (cells.size() == 1 || aggregator.isEmpty()) {
      return CompletableFuture.completedFuture(List.of());
    }
    requester.getDetector().probePeer(aggregator.get());
    return requester
        .getTransport()
        .sendRequest(
            aggregator.get(),
            new ForwardToCell(command, cell, addresses),
            ForwardToCell.TIMEOUT.plus(FIRST_REQUEST_TIMEOUT))
        .thenApply(
            response -> {
              coreCounts.putAll(response.coreCounts());
              return response.confirmedNodeIds();
            })
        .exceptionally(_ -> List.of());
  }

  private CompletableFuture<Void> sendToNode(
      ExchangeCommand command, List<Integer> cell, int nodeIndex) {
    if (hasEnded() && !(command instanceof CloseExchanges)) {
      return CompletableFuture.failedFuture(failure.exceptionNow());
    }
    int nodeId = cell.get(nodeIndex);
    requester.getDetector().probePeer(getAddress(nodeId));
    return switch (command) {
      case OpenExchange open ->
          sendRequest(nodeId, open.retainPeers(cell, nodeIndex), FIRST_REQUEST_TIMEOUT)
              .thenAccept(response -> coreCounts.put(nodeId, response.coreCount()));
      case RenewExchanges renewal ->
          sendRequest(nodeId, renewal, FIRST_REQUEST_TIMEOUT).thenAccept(_ -> {});
      case CommitExchange commit ->
          sendRequest(nodeId, commit.retainWriters(nodeIndex), FIRST_REQUEST_TIMEOUT)
              .thenAccept(response -> recordCommit(nodeId, response));
      case CloseExchanges close -> {
        requester.getTransport().sendMessage(getAddress(nodeId), close);
        yield CompletableFuture.completedFuture(null);
      }
    };
  }

  /** The first failure of one of {@code futures}, which complete on the event loop, ends all. */
  private CompletableFuture<Void> awaitAll(Collection<? extends CompletableFuture<?>> futures) {
    return CompletableFuture.allOf(
        futures.stream()
            .map(
                future ->
                    future.whenComplete(
                        (_, error) -> Optional.ofNullable(error).ifPresent(this::failDispatch)))
            .toArray(CompletableFuture<?>[]::new));
  }

  /** Repeats {@code request} until it has a response, or {@link #checkNodes} ends the shuffle. */
  private <R> CompletableFuture<R> sendRequest(int nodeId, Request<R> request, Duration timeout) {
    return requester
        .getTransport()
        .sendRequest(getAddress(nodeId), request, timeout)
        .exceptionallyCompose(
            error -> {
              if (error instanceof TransportException && !hasEnded()) {
                return Futures.createDelay(eventLoop, CHECK_INTERVAL)
                    .thenCompose(
                        _ ->
                            sendRequest(
                                nodeId,
                                request,
                                Comparators.min(
                                    timeout.multipliedBy(2), FailureDetector.NO_TIMEOUT)));
              }
              if (NodeErrors.isNodeFailure(error)
                  && (!SqlException.isDiskFailure(error) || diskFailureListener.test(nodeId))) {
                loseNode(nodeId, requireNonNull(error.getMessage()));
              }
              return CompletableFuture.failedFuture(error);
            });
  }

  private ExchangeSettings chooseSettings(List<DataType> types, int rangeCount) {
    int cellSize = Math.ceilDiv(nodeIds.size(), cells.size());
    int blockCount = 3 * (cellSize + Math.ceilDiv(rangeCount, cellSize));
    return new ExchangeSettings(
        types,
        Math.clamp(STREAM_BYTES_PER_NODE / blockCount, MIN_BLOCK_BYTES, MAX_BLOCK_BYTES),
        RETAINED_BYTES_PER_NODE / Math.ceilDiv(rangeCount, nodeIds.size()),
        STREAM_TIMEOUT_MILLIS);
  }

  private Task createTask(long taskId, byte[] fragment) {
    return new Task(
        taskId,
        fragment,
        state.manifest().loadVersion(),
        state.manifest().replicated().contentId(),
        true,
        new SchedulingPolicy(queryId, user, SchedulingPolicy.Goal.REQUIRE_EXACT, 0, 1),
        profile.profilesOperators(),
        null);
  }

  private Generation getGeneration(long exchangeId) {
    return requireNonNull(generations.get(exchangeId), "the exchange is not open");
  }

  private Address getAddress(int nodeId) {
    return state.getNode(nodeId).getAddress();
  }
}
