package dev.cohash.node.load;

import static java.util.Objects.requireNonNull;

import dev.cohash.rpc.Acknowledgement;
import dev.cohash.rpc.Transport;
import dev.cohash.rpc.load.StageDeltas;
import dev.cohash.rpc.load.WriteTask;
import dev.cohash.storage.ReplicaStore;
import dev.cohash.storage.staging.StagingWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Stages the deltas of one job on this node, and streams them to the other replicas meanwhile. A
 * peer that fails or is slow is left out, and the coordinator arranges its copy later. Thread-safe.
 */
final class ReplicatedDeltaWriter implements AutoCloseable {
  private static final int PIECE_BYTES = 2 << 20;
  private static final Duration PIECE_TIMEOUT = Duration.ofSeconds(5);

  /** The last piece also waits for the sync of the whole file, at this rate. */
  private static final long MIN_BYTES_PER_SECOND = 10_000_000;

  private final ReplicaStore store;
  private final Transport transport;
  private final WriteTask.WriteRows task;
  private final long transferId;

  /** By the id of each remaining peer, the response to its last piece. */
  private final Map<Integer, CompletableFuture<Acknowledgement>> responses = new TreeMap<>();

  private final List<StageDeltas.PartitionBytes> piece = new ArrayList<>();
  private @Nullable StagingWriter localWriter;
  private int pieceIndex;
  private long byteCount;
  private long sentByteCount;

  ReplicatedDeltaWriter(
      ReplicaStore store, Transport transport, WriteTask.WriteRows task, long transferId) {
    this.store = store;
    this.transport = transport;
    this.task = task;
    this.transferId = transferId;
    task.peers()
        .keySet()
        .forEach(
            nodeId ->
                responses.put(nodeId, CompletableFuture.completedFuture(new Acknowledgement())));
  }

  synchronized void appendDelta(int partitionIndex, byte[] delta) {
    if (localWriter == null) {
      localWriter = store.beginStaging(task.stagingId());
    }
    localWriter.appendDelta(partitionIndex, delta);
    piece.add(new StageDeltas.PartitionBytes(partitionIndex, delta));
    byteCount += delta.length;
    if (byteCount - sentByteCount >= PIECE_BYTES) {
      sendPiece(false, PIECE_TIMEOUT);
    }
  }

  /** Makes the deltas durable on this node, and returns the peers on which they are too. */
  synchronized Set<Integer> finishStaging() {
    if (localWriter != null) {
      localWriter.checkSpaceToApply();
      sendPiece(true, PIECE_TIMEOUT.plusSeconds(byteCount / MIN_BYTES_PER_SECOND));
      localWriter.finishStaging();
      awaitResponses();
    }
    return Set.copyOf(responses.keySet());
  }

  @Override
  public synchronized void close() {
    if (localWriter != null) {
      localWriter.close();
    }
  }

  private void sendPiece(boolean isLast, Duration timeout) {
    awaitResponses();
    List<StageDeltas.PartitionBytes> deltas = List.copyOf(piece);
    responses.replaceAll(
        (nodeId, _) ->
            transport.sendRequest(
                requireNonNull(task.peers().get(nodeId)),
                new StageDeltas(
                    nodeId, task.stagingId(), transferId, pieceIndex, isLast, deltas, null, null),
                timeout));
    pieceIndex++;
    piece.clear();
    sentByteCount = byteCount;
  }

  private void awaitResponses() {
    responses
        .values()
        .removeIf(response -> response.handle((_, failure) -> failure != null).join());
  }
}
