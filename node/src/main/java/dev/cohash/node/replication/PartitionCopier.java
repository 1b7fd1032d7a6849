package dev.cohash.node.replication;

import com.google.common.collect.Sets;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.rpc.Futures;
import dev.cohash.rpc.TransportException;
import dev.cohash.rpc.cluster.NodeInfo;
import dev.cohash.rpc.replication.BacklogAssignment;
import dev.cohash.rpc.replication.NodeAssignment;
import dev.cohash.rpc.replication.NodeReport;
import dev.cohash.rpc.replication.ReadPartition;
import dev.cohash.rpc.replication.ReplicaAssignment;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies whole replicas from peers, rate-limited, or from the backup that is being restored, a few
 * at a time. Confined to the event loop.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed copy is retried after the next pass.
final class PartitionCopier {
  private static final Logger LOGGER = LoggerFactory.getLogger(PartitionCopier.class);
  private static final int MAX_CONCURRENT_COPY_COUNT = 4;
  private static final long MAX_BYTES_PER_SECOND = 100L << 20;
  private static final Duration PIECE_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  private final ReplicationContext context;
  private final BackupSource backupSource;
  private final Supplier<NodeAssignment> latestAssignment;
  private final Supplier<BacklogTracker.Status> backlogStatus;
  private final Runnable completionListener;
  private final Set<Integer> activeIndexes = new TreeSet<>();
  private final Set<Integer> delayedIndexes = new TreeSet<>();
  private final Set<Integer> copiedIndexes = new TreeSet<>();

  /** By partition index, the load version of each copy that is in progress, or not yet current. */
  private final Map<Integer, Long> copyVersions = new TreeMap<>();

  /** The partitions that the backup has failed to supply since it last supplied any. */
  private final Set<Integer> failedRestoreIndexes = new TreeSet<>();

  private final Map<NodeInfo, Long> unreachableUntilNanos = new HashMap<>();
  private long nextPieceNanos;

  PartitionCopier(
      ReplicationContext context,
      BackupSource backupSource,
      Supplier<NodeAssignment> latestAssignment,
      Supplier<BacklogTracker.Status> backlogStatus,
      Runnable completionListener) {
    this.backlogStatus = backlogStatus;
    this.context = context;
    this.backupSource = backupSource;
    this.latestAssignment = latestAssignment;
    this.completionListener = completionListener;
    nextPieceNanos = context.getEventLoop().getTimeNanos();
  }

  /** Returns the partitions that a copy may replace at any moment. */
  Set<Integer> getActiveIndexes() {
    return Set.copyOf(activeIndexes);
  }

  /** Returns whether a partition was copied since it last fell behind. */
  boolean wasCopied(int partitionIndex) {
    return copiedIndexes.contains(partitionIndex);
  }

  boolean hasRestoreFailed(int partitionIndex) {
    return failedRestoreIndexes.contains(partitionIndex);
  }

  void retainCopiedIndexes(Set<Integer> laggingIndexes) {
    copiedIndexes.retainAll(laggingIndexes);
    copyVersions.keySet().retainAll(Sets.union(copiedIndexes, activeIndexes));
  }

  /** Returns {@link NodeReport#copyVersions}. */
  @Nullable Map<Integer, Long> getCopyVersions() {
    return copyVersions.isEmpty() ? null : new TreeMap<>(copyVersions);
  }

  /** Returns false if the last copy of {@code replica} has just failed, or its peers are down. */
  boolean hasSource(ReplicaAssignment replica) {
    return !delayedIndexes.contains(replica.partitionIndex()) && !listSources(replica).isEmpty();
  }

  /** Starts copying as many of {@code replicas} as the limit allows. */
  void startCopies(List<ReplicaAssignment> replicas) {
    long nowNanos = context.getEventLoop().getTimeNanos();
    unreachableUntilNanos.values().removeIf(untilNanos -> untilNanos - nowNanos <= 0);
    for (ReplicaAssignment replica : replicas) {
      int partitionIndex = replica.partitionIndex();
      if (activeIndexes.size() >= MAX_CONCURRENT_COPY_COUNT) {
        return;
      }
      if (activeIndexes.contains(partitionIndex) || delayedIndexes.contains(partitionIndex)) {
        continue;
      }
      List<NodeInfo> sources = listSources(replica);
      String restoreSource = latestAssignment.get().restoreSource();
      if (!sources.isEmpty() || restoreSource != null) {
        activeIndexes.add(partitionIndex);
        (restoreSource == null
                ? copyFromAny(partitionIndex, sources)
                : copyFromBackup(partitionIndex, restoreSource)
                    .exceptionallyCompose(_ -> copyFromAny(partitionIndex, sources)))
            .thenAccept(isCopied -> endCopy(partitionIndex, isCopied));
      }
    }
  }

  private List<NodeInfo> listSources(ReplicaAssignment replica) {
    return replica.peerNodeIds().stream()
        .map(latestAssignment.get()::findNode)
        .flatMap(Optional::stream)
        .filter(source -> !unreachableUntilNanos.containsKey(source))
        .toList();
  }

  private void endCopy(int partitionIndex, boolean isCopied) {
    activeIndexes.remove(partitionIndex);
    if (isCopied) {
      copiedIndexes.add(partitionIndex);
    } else {
      copyVersions.remove(partitionIndex);
      delayedIndexes.add(partitionIndex);
      context.getEventLoop().scheduleTask(RETRY_DELAY, () -> delayedIndexes.remove(partitionIndex));
    }
    completionListener.run();
  }

  private CompletableFuture<Boolean> copyFromBackup(int partitionIndex, String indexFile) {
    return context
        .disk()
        .runRead(() -> backupSource.getPartition(indexFile, partitionIndex))
        .thenCompose(
            partition -> {
              copyVersions.put(
                  partitionIndex, checkBackupContent(partitionIndex, partition.contentId()));
              NodeAssignment assignment = latestAssignment.get();
              return context
                  .disk()
                  .runWrite(
                      () ->
                          backupSource.restorePartition(
                              indexFile, partition, context.storage(), assignment::isTableDropped));
            })
        .whenComplete(
            (_, failure) -> {
              if (failure == null) {
                failedRestoreIndexes.clear();
              } else {
                failedRestoreIndexes.add(partitionIndex);
              }
            })
        .thenApply(_ -> true);
  }

  private CompletableFuture<Boolean> copyFromAny(int partitionIndex, List<NodeInfo> sources) {
    if (sources.isEmpty()) {
      return CompletableFuture.completedFuture(false);
    }
    NodeInfo source = sources.getFirst();
    ReadPartition request =
        new ReadPartition(
            context.random().nextLong(),
            partitionIndex,
            0,
            context.storage().getDisputedIndexes().contains(partitionIndex));
    return readPiece(source, request)
        .thenCompose(
            piece -> {
              copyVersions.put(partitionIndex, checkContent(partitionIndex, piece.contentId()));
              return context
                  .disk()
                  .writeParts(
                      () -> context.storage().beginImport(partitionIndex),
                      writer -> copyPieces(source, request, piece, writer));
            })
        .thenApply(_ -> true)
        .exceptionallyCompose(
            failure -> {
              LOGGER.debug("Cannot copy partition {} from {}", partitionIndex, source, failure);
              if (failure.getCause() instanceof TransportException) {
                long nowNanos = context.getEventLoop().getTimeNanos();
                unreachableUntilNanos.put(source, nowNanos + RETRY_DELAY.toNanos());
              }
              return copyFromAny(partitionIndex, sources.subList(1, sources.size()));
            });
  }

  /**
   * Like {@link #checkContent}, but an empty replica needs no entries to accept a backlog's base.
   */
  private long checkBackupContent(int partitionIndex, long contentId) {
    BacklogAssignment assigned = latestAssignment.get().copies().backlogs().get(partitionIndex);
    return assigned != null
            && contentId != 0
            && assigned.backlog().baseContentId() == contentId
            && !context.storage().getContentIds().containsKey(partitionIndex)
        ? assigned.backlog().baseVersion()
        : checkContent(partitionIndex, contentId);
  }

  /** Accepts only committed content that is newer than the local replica; returns its version. */
  private long checkContent(int partitionIndex, long contentId) {
    long localContentId = context.storage().getContentIds().getOrDefault(partitionIndex, 0L);
    long version = findVersion(partitionIndex, contentId);
    if (version <= findVersion(partitionIndex, localContentId)) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "content id %016x of partition %d is not a newer version"
              .formatted(contentId, partitionIndex));
    }
    return version;
  }

  /** Returns {@link NodeReport#UNKNOWN} if no known deltas lead from a content to the latest. */
  private long findVersion(int partitionIndex, long contentId) {
    NodeAssignment assignment = latestAssignment.get();
    long latestVersion = assignment.version().loadVersion();
    BacklogAssignment assigned = assignment.copies().backlogs().get(partitionIndex);
    return assignment.replicas().stream()
        .filter(replica -> replica.partitionIndex() == partitionIndex)
        .map(replica -> ReplicaProgress.compareReplica(replica, contentId, latestVersion))
        .mapToLong(
            progress ->
                progress.needsCopy() && assigned != null
                    ? backlogStatus
                        .get()
                        .findContentVersion(partitionIndex, assigned.backlog(), contentId)
                    : progress.loadVersion())
        .findAny()
        .orElse(NodeReport.UNKNOWN);
  }

  private CompletableFuture<Void> copyPieces(
      NodeInfo source,
      ReadPartition request,
      ReadPartition.Piece piece,
      ReplicaStorage.Writer<byte[]> writer) {
    CompletableFuture<Void> written =
        context.disk().runWrite(() -> writer.appendPart(piece.bytes()));
    long nextOffset = request.offset() + piece.bytes().length;
    if (nextOffset == piece.totalByteCount()) {
      return written;
    }
    ReadPartition nextRequest =
        new ReadPartition(
            request.exportId(), request.partitionIndex(), nextOffset, request.acceptsDisputed());
    return written
        .thenCompose(_ -> readPiece(source, nextRequest))
        .thenCompose(nextPiece -> copyPieces(source, nextRequest, nextPiece, writer));
  }

  private CompletableFuture<ReadPartition.Piece> readPiece(NodeInfo source, ReadPartition request) {
    return context
        .transport()
        .sendRequest(source.getAddress(), request, PIECE_TIMEOUT)
        .thenCompose(piece -> limitRate(piece.bytes().length).thenApply(_ -> piece));
  }

  private CompletableFuture<Void> limitRate(int byteCount) {
    long nowNanos = context.getEventLoop().getTimeNanos();
    long delayNanos = Math.max(0, nextPieceNanos - nowNanos);
    nextPieceNanos = nowNanos + delayNanos + byteCount * 1_000_000_000L / MAX_BYTES_PER_SECOND;
    return Futures.createDelay(context.getEventLoop(), Duration.ofNanos(delayNanos));
  }
}
