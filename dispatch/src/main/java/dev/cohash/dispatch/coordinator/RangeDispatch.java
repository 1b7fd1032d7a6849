package dev.cohash.dispatch.coordinator;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Multiset;
import com.google.common.collect.SetMultimap;
import dev.cohash.common.memory.MemoryPool;
import dev.cohash.common.query.RoundBudget;
import dev.cohash.common.vector.HashRange;
import dev.cohash.dispatch.attempt.RangeClient;
import dev.cohash.dispatch.attempt.Requester;
import dev.cohash.dispatch.attempt.ResultMemory;
import dev.cohash.dispatch.protocol.MergeTree;
import dev.cohash.dispatch.protocol.RangeRequest;
import dev.cohash.dispatch.protocol.RangeResponse;
import dev.cohash.dispatch.protocol.Task;
import dev.cohash.rpc.Address;
import dev.cohash.rpc.RemoteError;
import dev.cohash.rpc.membership.FailureDetector.PeerStatus;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;

/**
 * Requests hash ranges of one fixed set of results from their owners. It returns every range, each
 * from one response, or else none. Confined to the event loop. See journal/range-merge.md.
 */
final class RangeDispatch {
  /** Keeps an owner's cores busy, and bounds the rows that wait for them or for the network. */
  private static final int MAX_RANGES_PER_OWNER = 12;

  /** After the first loss, the nodes that failed at the same time are reported within this. */
  private static final Duration LOSS_DELAY = Duration.ofMillis(50);

  /**
   * After this many attempts of a range, no second reporter is expected. Each takes 100 ms or more,
   * so the coordinator's own probe has detected a holder that is down.
   */
  private static final int MAX_ATTEMPT_COUNT = 4;

  /** The encoded result of each range, unless there is a lost holder. */
  record Result(List<byte[]> rows, Set<Address> lostHolders) {}

  private final Requester requester;
  private final MergeLayout layout;
  private final Task task;
  private final RoundBudget budget;
  private final IntFunction<RangeRequest.Owner> owners;
  private final SetMultimap<Address, Address> failedLinks;
  private final RangeClient client;
  private final CompletableFuture<Result> completion = new CompletableFuture<>();
  private final Map<Address, Deque<Runnable>> queuedRequests = new HashMap<>();
  private final Multiset<Address> activeOwners = HashMultiset.create();
  private final SetMultimap<Address, Address> reportersBySuspect = LinkedHashMultimap.create();
  private final SortedMap<Integer, byte[]> rowsByRange = new TreeMap<>();
  private final ResultMemory resultMemory;
  private final Set<Address> lostHolders = new HashSet<>();
  private int requestedCount;
  private long byteCount;

  /**
   * Creates the dispatch of one merge.
   *
   * @param owners returns, for a range index, what the owner of that range needs
   * @param failedLinks has both directions of each suspicion in the merges of the query, and
   *     receives those of this one
   */
  RangeDispatch(
      Requester requester,
      MergeLayout layout,
      Task task,
      RoundBudget budget,
      IntFunction<RangeRequest.Owner> owners,
      SetMultimap<Address, Address> failedLinks) {
    this.requester = requester;
    this.layout = layout;
    this.task = task;
    this.budget = budget;
    this.owners = owners;
    this.failedLinks = failedLinks;
    resultMemory =
        new ResultMemory(
            MemoryPool.getProcessPool(),
            task,
            "partial results",
            requester.getTransport().getEventLoop(),
            error -> completion.completeExceptionally(error.toException()));
    client = new RangeClient(requester);
  }

  /** Requests one in {@code sampleDivisor} hashes. Failing the result stops the dispatch. */
  @SuppressWarnings("FutureReturnValueIgnored")
  CompletableFuture<Result> startDispatch(int sampleDivisor) {
    int rangeCount = Math.max(layout.getRangeCount(), sampleDivisor);
    requestedCount = rangeCount / sampleDivisor;
    completion.whenComplete(
        (_, _) -> {
          client.closeClient();
          resultMemory.setByteCount(0);
        });
    for (int index = 0; index < rangeCount; index += sampleDivisor) {
      enqueueRange(new HashRange(index, rangeCount), 0);
    }
    return completion;
  }

  private void enqueueRange(HashRange range, int attemptIndex) {
    int rangeIndex = range.index() * layout.getRangeCount() / range.count();
    MergeTree tree = layout.createTree(rangeIndex, attemptIndex, reportersBySuspect.keySet());
    RangeRequest request =
        new RangeRequest(
            requester.getRandom().nextLong(),
            task,
            budget.getTimeoutNanos(),
            range,
            tree,
            owners.apply(rangeIndex));
    queuedRequests
        .computeIfAbsent(tree.node(), _ -> new ArrayDeque<>())
        .add(
            () ->
                client.sendRequest(
                    request, response -> handleResponse(request, attemptIndex, response)));
    sendRequests(tree.node());
  }

  private void sendRequests(Address owner) {
    Deque<Runnable> queue = requireNonNull(queuedRequests.get(owner));
    while (!queue.isEmpty() && activeOwners.count(owner) < MAX_RANGES_PER_OWNER) {
      activeOwners.add(owner);
      queue.remove().run();
    }
  }

  private void handleResponse(RangeRequest request, int attemptIndex, RangeResponse response) {
    activeOwners.remove(request.tree().node());
    response.suspicions().forEach(this::recordSuspicion);
    if (lostHolders.isEmpty() && attemptIndex + 1 >= MAX_ATTEMPT_COUNT) {
      response.suspicions().forEach(this::resolveSuspicion);
    }
    RemoteError error = response.error();
    if (response.rows() != null) {
      rowsByRange.put(request.range().index(), response.rows());
      byteCount += response.rows().length;
      error = resultMemory.setByteCount(byteCount);
    }
    if (error != null) {
      completion.completeExceptionally(error.toException());
    } else if (rowsByRange.size() == requestedCount) {
      completion.complete(new Result(List.copyOf(rowsByRange.values()), Set.of()));
    } else if (!lostHolders.isEmpty()) {
      requester
          .getTransport()
          .getEventLoop()
          .scheduleTask(
              client.isIdle() ? Duration.ZERO : LOSS_DELAY,
              () -> completion.complete(new Result(List.of(), Set.copyOf(lostHolders))));
    } else {
      if (response.rows() == null) {
        enqueueRange(request.range(), attemptIndex + 1);
      }
      sendRequests(request.tree().node());
    }
  }

  /** A single reporter may itself be cut off, so it takes a second one to give up a holder. */
  private void recordSuspicion(RangeResponse.Suspicion suspicion) {
    Address suspect = suspicion.suspect();
    reportersBySuspect.put(suspect, suspicion.reporter());
    failedLinks.put(suspect, suspicion.reporter());
    failedLinks.put(suspicion.reporter(), suspect);
    if (suspect.equals(suspicion.reporter())
        || reportersBySuspect.get(suspect).size() > 1
        || requester.getDetector().getStatus(suspect, budget.getDownTimeout())
            == PeerStatus.SUSPECTED) {
      lostHolders.add(suspect);
    }
    requester.getDetector().probePeer(suspect);
  }

  /**
   * Gives up one end of a link that no choice of mergers avoids: the holder that has more failed
   * links, and otherwise the suspect.
   */
  private void resolveSuspicion(RangeResponse.Suspicion suspicion) {
    Address reporter = suspicion.reporter();
    boolean isReporterIsolated =
        !reporter.equals(requester.getTransport().getLocalAddress())
            && failedLinks.get(reporter).size() > failedLinks.get(suspicion.suspect()).size();
    lostHolders.add(isReporterIsolated ? reporter : suspicion.suspect());
  }
}
