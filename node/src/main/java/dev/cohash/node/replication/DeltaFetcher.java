package dev.cohash.node.replication;

import com.google.common.collect.Maps;
import dev.cohash.rpc.Futures;
import dev.cohash.rpc.TransportException;
import dev.cohash.rpc.cluster.NodeInfo;
import dev.cohash.rpc.replication.NodeAssignment;
import dev.cohash.rpc.replication.PendingDelta;
import dev.cohash.rpc.replication.ReadBacklog;
import dev.cohash.rpc.replication.ReadDeltas;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One attempt to stage the deltas that this node missed, from their holders or its peers. It asks
 * each source at most once per delta. Confined to the event loop.
 */
final class DeltaFetcher {
  private static final Logger LOGGER = LoggerFactory.getLogger(DeltaFetcher.class);
  private static final Duration PAGE_TIMEOUT = Duration.ofSeconds(5);

  private record MissingDelta(int partitionIndex, PendingDelta delta, Deque<NodeInfo> sources) {}

  private final ReplicationContext context;
  private final Runnable progressListener;
  private final Map<Integer, NodeInfo> nodesById;
  private final NavigableMap<Long, Map<Integer, MissingDelta>> missingDeltasByVersion =
      new TreeMap<>();
  private final Map<Integer, Long> unobtainableVersions = new TreeMap<>();
  private final Set<NodeInfo> unreachableSources = new HashSet<>();

  /** {@code progressListener} runs whenever further deltas are staged. */
  DeltaFetcher(ReplicationContext context, NodeAssignment assignment, Runnable progressListener) {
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
                  .runWrite(() -> index.addEntries(page.entries()))
                  .thenCompose(
                      _ -> fetchEntryPages(index, source, page.entries().getLast().loadVersion()));
            });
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
    NodeInfo source = missingDeltas.getFirst().sources().getFirst();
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

  private boolean recordOutcome(NodeInfo source, @Nullable Throwable failure) {
    if (failure == null) {
      progressListener.run();
      return true;
    }
    LOGGER.debug("Cannot fetch deltas from node {}", source.id(), failure);
    if (failure.getCause() instanceof TransportException) {
      unreachableSources.add(source);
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
            page ->
                context
                    .disk()
                    .runWrite(() -> page.deltas().forEach(writer::appendPart))
                    .thenCompose(_ -> fetchPages(source, page.remainder(), writer)));
  }
}
