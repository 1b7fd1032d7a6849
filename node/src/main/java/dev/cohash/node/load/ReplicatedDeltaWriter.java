package dev.cohash.node.load;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import dev.cohash.rpc.Acknowledgement;
import dev.cohash.rpc.Request;
import dev.cohash.rpc.load.DiscardTransfer;
import dev.cohash.rpc.load.OpenPartition;
import dev.cohash.rpc.load.StageDeltas;
import dev.cohash.storage.ReplicaStore;
import dev.cohash.storage.staging.StagingWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Stages one file of deltas on this node, and streams it to the other replicas meanwhile. A peer
 * that fails or is slow is left out, and the coordinator arranges its copy later. Confined to the
 * writer's thread.
 */
final class ReplicatedDeltaWriter implements AutoCloseable {
  private static final int PIECE_BYTES = 2 << 20;
  private static final Duration PIECE_TIMEOUT = Duration.ofSeconds(5);

  /** The last piece also waits for the sync of the whole file, at this rate. */
  private static final long MIN_BYTES_PER_SECOND = 10_000_000;

  private final Writer writer;
  private final OpenPartition.Grant grant;
  private final StagingWriter localWriter;

  /** By the id of each remaining peer, the response to its last piece. */
  private final Map<Integer, CompletableFuture<Acknowledgement>> responses = new TreeMap<>();

  private final List<StageDeltas.PartitionBytes> piece = new ArrayList<>();
  private int pieceIndex;
  private long byteCount;
  private long sentByteCount;
  private boolean isFinished;

  ReplicatedDeltaWriter(Writer writer, OpenPartition.Grant grant, ReplicaStore store) {
    this.writer = writer;
    this.grant = grant;
    localWriter = store.beginStaging(grant.stagingId());
    for (int nodeId : Sets.difference(grant.peers().keySet(), writer.failedPeerIds())) {
      responses.put(nodeId, CompletableFuture.completedFuture(new Acknowledgement()));
    }
  }

  long getStagingId() {
    return grant.stagingId();
  }

  void appendDelta(int partitionIndex, byte[] delta) {
    localWriter.appendDelta(partitionIndex, delta);
    piece.add(new StageDeltas.PartitionBytes(partitionIndex, delta));
    byteCount += delta.length;
    if (byteCount - sentByteCount >= PIECE_BYTES) {
      sendPiece(false, PIECE_TIMEOUT);
    }
  }

  /** Makes the deltas durable on this node, and starts to do so on the peers. */
  void finishStaging() {
    localWriter.checkSpaceToApply();
    sendPiece(true, PIECE_TIMEOUT.plusSeconds(byteCount / MIN_BYTES_PER_SECOND));
    localWriter.finishStaging();
    isFinished = true;
  }

  /** Returns the nodes on which the deltas are durable. It follows {@link #finishStaging}. */
  List<Integer> awaitHolderIds() {
    awaitResponses();
    return Stream.concat(Stream.of(writer.nodeId()), responses.keySet().stream()).toList();
  }

  /** Deletes an unfinished file, on each peer once the last piece cannot overtake that. */
  @Override
  public void close() {
    localWriter.close();
    if (!isFinished && pieceIndex > 0) {
      responses.forEach(
          (nodeId, response) -> {
            var _ = response.whenComplete((_, _) -> discardTransfer(nodeId));
          });
    }
  }

  private void discardTransfer(int nodeId) {
    var _ = sendRequest(nodeId, new DiscardTransfer(grant.transferId()), PIECE_TIMEOUT);
  }

  private void sendPiece(boolean isLast, Duration timeout) {
    awaitResponses();
    List<StageDeltas.PartitionBytes> deltas = List.copyOf(piece);
    responses.replaceAll(
        (nodeId, _) ->
            sendRequest(
                nodeId,
                new StageDeltas(
                    nodeId,
                    grant.stagingId(),
                    grant.transferId(),
                    pieceIndex,
                    isLast,
                    deltas,
                    null,
                    null),
                timeout));
    pieceIndex++;
    piece.clear();
    sentByteCount = byteCount;
  }

  private CompletableFuture<Acknowledgement> sendRequest(
      int nodeId, Request<Acknowledgement> request, Duration timeout) {
    return writer
        .transport()
        .sendRequest(requireNonNull(grant.peers().get(nodeId)), request, timeout);
  }

  private void awaitResponses() {
    for (int nodeId : List.copyOf(responses.keySet())) {
      if (writer.awaitResult(
          requireNonNull(responses.get(nodeId)).handle((_, failure) -> failure != null))) {
        responses.remove(nodeId);
        writer.failedPeerIds().add(nodeId);
      }
    }
  }
}
