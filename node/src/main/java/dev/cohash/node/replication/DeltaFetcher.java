package dev.cohash.node.replication;

import com.google.common.base.Throwables;
import com.google.common.collect.Maps;
import dev.cohash.rpc.EventLoop;
import dev.cohash.rpc.Futures;
import dev.cohash.rpc.TransportException;
import dev.cohash.rpc.cluster.NodeInfo;
import dev.cohash.rpc.replication.BacklogEntry;
import dev.cohash.rpc.replication.NodeAssignment;
import dev.cohash.rpc.replication.PendingDelta;
import dev.cohash.rpc.replication.ReadBacklog;
import dev.cohash.rpc.replication.ReadDeltas;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One attempt to stage the deltas that this node missed, from their holders or its peers. It asks
 * each source at most once per delta. Confined to the event loop.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A probe never fails.
final class DeltaFetcher {
  private static final Logger LOGGER = LoggerFactory.getLogger(DeltaFetcher.class);
  private static final Duration PAGE_TIMEOUT = Duration.ofSeconds(5);

  /**
   * A source that has not responded within this time no longer delays the delta's other sources.
   */
  private static final Duration HEDGE_DELAY = Duration.ofMillis(200);

  private record MissingDelta(int partitionIndex, PendingDelta delta, Deque<NodeInfo> sources) {}

  private final ReplicationContext context;
  private final Runnable progressListener;
  private final CatchUpPolicy policy;
  private final Map<Integer, NodeInfo> nodesById;
  private final NavigableMap<Long, Map<Integer, MissingDelta>> missingDeltasByVersion =
      new TreeMap<>();
  private final Map<Integer, Long> unobtainableVersions = new TreeMap<>();
  private final Set<NodeInfo> unreachableSources = new HashSet<>();
  private final Set<NodeInfo> responsiveSources = new HashSet<>();

  /** Each completes normally, once its source is known to be responsive or unreachable. */
  private final Map<NodeInfo, CompletableFuture<Void>> probes = new HashMap<>();

  /** {@code progressListener} runs whenever further deltas or entries are stored. */
  DeltaFetcher(
      ReplicationContext context,
      NodeAssignment assignment,
      Runnable progressListener,
      CatchUpPolicy policy) {
    this.policy = policy;
    this.context = context;
    this.progressListener = progressListener;
    nodesById = Maps.uniqueIndex(assignment.nodes(), NodeInfo::id);
  }

  /** Has {@link #fetchDeltas} stage {@code deltas}, from their holders or from {@code peerIds}. */
  void addDeltas(int partitionIndex, List<PendingDelta> deltas, List<Integer> peerIds) {
    for (PendingDelta delta : deltas) {
      Deque<NodeInfo> sources = new ArrayDeque<>();
      Stream.concat(delta.holderNodeIds().stream(), peerIds.stream())
          .distinct()
          .filter(nodeId -> nodeId != context.nodeId())
          .map(nodesById::get)
          .filter(Objects::nonNull)
          .forEach(sources::add);
      missingDeltasByVersion
          .computeIfAbsent(delta.loadVersion(), _ -> new TreeMap<>())
          .putIfAbsent(partitionIndex, new MissingDelta(partitionIndex, delta, sources));
    }
  }

  /** Adds to {@code index} the entries after {@code afterVersion} of each source that responds. */
  CompletableFuture<?> fetchBacklogEntries(
      BacklogIndex index, Set<Integer> sourceIds, long afterVersion) {
    return Futures.collectSuccesses(
        Maps.filterKeys(nodesById, sourceIds::contains).values(),
        source -> fetchEntryPages(index, source, afterVersion));
  }

  /** Completes with the load version of the last entry. */
  private CompletableFuture<Long> fetchEntryPages(
      BacklogIndex index, NodeInfo source, long afterVersion) {
    return context
        .transport()
        .sendRequest(source.getAddress(), new ReadBacklog(afterVersion), PAGE_TIMEOUT)
        .thenCompose(
            page -> {
              if (page.entries().isEmpty()) {
                return CompletableFuture.completedFuture(afterVersion);
              }
              return context
                  .disk()
                  .runWrite(() -> addEntries(index, page.entries()))
                  .thenCompose(
                      _ -> fetchEntryPages(index, source, page.entries().getLast().loadVersion()));
            });
  }

  /** Reporting known entries would make each pass fetch them again at once. */
  private void addEntries(BacklogIndex index, List<BacklogEntry> entries) {
    if (index.addEntries(entries)) {
      context.getEventLoop().execute(progressListener);
    }
  }

  /** Returns, by partition index, the load version of the first delta that no source supplied. */
  CompletableFuture<Map<Integer, Long>> fetchDeltas() {
    while (!missingDeltasByVersion.isEmpty()) {
      Collection<MissingDelta> missingDeltas =
          missingDeltasByVersion.firstEntry().getValue().values();
      missingDeltas.removeIf(this::isStaged);
      for (MissingDelta missing : missingDeltas) {
        missing.sources().removeAll(unreachableSources);
        if (missing.sources().isEmpty()) {
          unobtainableVersions.putIfAbsent(missing.partitionIndex(), missing.delta().loadVersion());
        }
      }
      missingDeltas.removeIf(missing -> unobtainableVersions.containsKey(missing.partitionIndex()));
      if (!missingDeltas.isEmpty()) {
        return fetchBatch(List.copyOf(missingDeltas));
      }
      missingDeltasByVersion.pollFirstEntry();
    }
    return CompletableFuture.completedFuture(unobtainableVersions);
  }

  private boolean isStaged(MissingDelta missing) {
    return context.storage().getDeltaCount(missing.delta().stagingId(), missing.partitionIndex())
        > 0;
  }

  /** Asks one source for the deltas of one batch, and then continues with what is still missing. */
  private CompletableFuture<Map<Integer, Long>> fetchBatch(List<MissingDelta> missingDeltas) {
    long stagingId = missingDeltas.getFirst().delta().stagingId();
    List<NodeInfo> sources = List.copyOf(missingDeltas.getFirst().sources());
    NodeInfo source = sources.stream().filter(responsiveSources::contains).findFirst().orElse(null);
    if (source == null) {
      return probeSources(sources, stagingId).thenCompose(_ -> fetchDeltas());
    }
    List<Integer> partitionIndexes = new ArrayList<>();
    for (MissingDelta missing : missingDeltas) {
      if (missing.sources().remove(source)) {
        partitionIndexes.add(missing.partitionIndex());
      }
    }
    return context
        .disk()
        .writeParts(
            () -> context.storage().beginStaging(stagingId),
            writer -> fetchPages(source, new ReadDeltas(stagingId, partitionIndexes, 0), writer))
        .handle((_, failure) -> recordOutcome(source, failure))
        .thenCompose(_ -> fetchDeltas());
  }

  /**
   * Completes when one of {@code sources} has responded, or the first has failed. Asking them in
   * turn would cost a timeout for each node of a zone that is cut off.
   */
  private CompletableFuture<Void> probeSources(List<NodeInfo> sources, long stagingId) {
    CompletableFuture<Void> completion = new CompletableFuture<>();
    Consumer<NodeInfo> prober =
        source ->
            probeSource(source, stagingId)
                .thenRun(
                    () -> {
                      if (responsiveSources.contains(source)) {
                        completion.complete(null);
                      }
                    });
    EventLoop.Timer timer =
        context.getEventLoop().scheduleTask(HEDGE_DELAY, () -> sources.forEach(prober));
    probeSource(sources.getFirst(), stagingId).thenRun(() -> completion.complete(null));
    return completion.thenRun(timer::cancelTimer);
  }

  private CompletableFuture<Void> probeSource(NodeInfo source, long stagingId) {
    return probes.computeIfAbsent(
        source,
        _ ->
            context
                .transport()
                .sendRequest(
                    source.getAddress(), new ReadDeltas(stagingId, List.of(), 0), PAGE_TIMEOUT)
                .handle(
                    (_, failure) -> {
                      (isTransportFailure(failure) ? unreachableSources : responsiveSources)
                          .add(source);
                      return null;
                    }));
  }

  private static boolean isTransportFailure(@Nullable Throwable failure) {
    return failure != null
        && Throwables.getCausalChain(failure).stream()
            .anyMatch(TransportException.class::isInstance);
  }

  private boolean recordOutcome(NodeInfo source, @Nullable Throwable failure) {
    if (failure == null) {
      progressListener.run();
      return true;
    }
    LOGGER.debug("Cannot fetch deltas from node {}", source.id(), failure);
    if (isTransportFailure(failure)) {
      unreachableSources.add(source);
      // Others may have failed with it.
      probes.keySet().removeAll(responsiveSources);
      responsiveSources.clear();
    }
    return false;
  }

  private CompletableFuture<Void> fetchPages(
      NodeInfo source, ReadDeltas request, ReplicaStorage.Writer<ReadDeltas.Delta> writer) {
    if (request.partitionIndexes().isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    return context
        .transport()
        .sendRequest(source.getAddress(), request, PAGE_TIMEOUT)
        .thenCompose(
            page -> {
              page.deltas()
                  .forEach(
                      delta ->
                          policy.recordFetchedBytes(delta.partitionIndex(), delta.bytes().length));
              return context
                  .disk()
                  .runWrite(() -> page.deltas().forEach(writer::appendPart))
                  .thenCompose(_ -> fetchPages(source, page.remainder(), writer));
            });
  }
}
