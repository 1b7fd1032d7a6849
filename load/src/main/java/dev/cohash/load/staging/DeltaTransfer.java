package dev.cohash.load.staging;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.manifest.PartitionEntry;
import dev.cohash.load.context.LoadContext;
import dev.cohash.load.request.StragglerDetector;
import dev.cohash.rpc.Address;
import dev.cohash.rpc.load.StageDeltas;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Streams the deltas of some partitions to one node, piece by piece, on a virtual thread. */
final class DeltaTransfer {
  static final int PIECE_BYTES = 2 << 20;

  /**
   * A transfer is slow if a piece takes this long, plus its time at {@link #MIN_BYTES_PER_SECOND}.
   */
  private static final Duration SLOW_PIECE_TIME = Duration.ofMillis(800);

  private static final double MIN_BYTES_PER_SECOND = 10e6;

  /** The nodes that get the replicated tables through one relay, itself included. */
  static final int RELAY_GROUP_SIZE = 14;

  private record Piece(CompletableFuture<?> response, long startNanos, long timeoutNanos) {}

  private final LoadContext context;
  private final long stagingId;

  private final int nodeId;
  private final Map<Integer, List<TransferItem>> deltas;

  private final @Nullable DeltaTransfer relay;
  private final CompletableFuture<Void> completion;

  /** Completes with true like {@link #completion}, or with false once a piece is slow or fails. */
  private final CompletableFuture<Boolean> isTimely = new CompletableFuture<>();

  private long transferId;
  private int pieceIndex;
  private long sentBytes;
  private volatile long firstPieceNanos;
  private volatile @Nullable Piece sentPiece;
  private volatile boolean abandoned;

  /**
   * The node copies the replicated tables from the node of {@code relay}, if that one is timely.
   */
  DeltaTransfer(
      LoadContext context,
      long stagingId,
      int nodeId,
      Map<Integer, List<TransferItem>> deltas,
      @Nullable DeltaTransfer relay) {
    this.relay = relay;
    this.context = context;
    this.stagingId = stagingId;
    this.nodeId = nodeId;
    this.deltas = deltas;

    this.completion = CompletableFuture.runAsync(this::sendDeltas, Thread::startVirtualThread);
    var _ = completion.whenComplete((_, failure) -> isTimely.complete(failure == null));
  }

  int getNodeId() {
    return nodeId;
  }

  Iterable<Integer> getPartitionIndexes() {
    return deltas.keySet();
  }

  /** Completes normally once the node has every delta on stable storage. */
  CompletableFuture<Void> getCompletion() {
    return completion;
  }

  /** Returns the time since the transfer sent its first piece. */
  long getElapsedNanos() {
    return System.nanoTime() - firstPieceNanos;
  }

  /** Returns whether the batch should no longer count on this transfer, which may yet succeed. */
  boolean isSlow(StragglerDetector stragglers) {
    Piece piece = sentPiece;
    if (piece == null || piece.response().isDone()) {
      return !context.nodes().isUp(nodeId);
    }
    long waitingNanos = System.nanoTime() - piece.startNanos();
    if (context.nodes().isResponsive(nodeId) && stragglers.isStraggler(waitingNanos)) {
      context.nodes().addStraggler(nodeId, piece.response());
    }
    return !context.nodes().isResponsive(nodeId) || waitingNanos > piece.timeoutNanos();
  }

  /** Sends no further piece. */
  void abandonTransfer() {
    abandoned = true;
  }

  private void sendDeltas() {
    List<TransferItem> replicated = deltas.get(PartitionEntry.REPLICATED_PARTITION_INDEX);
    if (relay != null && replicated != null && relay.isTimely.join()) {
      Address address = context.metadata().getLastKnownState().getNode(relay.nodeId).getAddress();
      try {
        sendPieces(new StageDeltas.Relay(address, replicated.size()));
        return;
      } catch (CompletionException _) {
        // The node has discarded the transfer, and the relay may be the cause.
      }
    }
    sendPieces(null);
  }

  private void sendPieces(StageDeltas.@Nullable Relay source) {
    transferId = ThreadLocalRandom.current().nextLong();
    pieceIndex = 0;
    List<TransferItem> piece = new ArrayList<>();
    int pieceBytes = 0;
    for (Map.Entry<Integer, List<TransferItem>> partition : deltas.entrySet()) {
      for (TransferItem item : partition.getValue()) {
        if (source != null && partition.getKey() == PartitionEntry.REPLICATED_PARTITION_INDEX) {
          // The relay serves its whole group at once.
          sentBytes += (long) RELAY_GROUP_SIZE * item.getByteCount();
          continue;
        }
        if (pieceBytes > 0 && pieceBytes + item.getByteCount() > PIECE_BYTES) {
          sendPiece(piece, pieceBytes, false, null);
          piece.clear();
          pieceBytes = 0;
        }
        piece.add(item);
        pieceBytes += item.getByteCount();
      }
    }
    sendPiece(piece, pieceBytes, true, source);
  }

  private void sendPiece(
      List<TransferItem> piece, int pieceBytes, boolean last, StageDeltas.@Nullable Relay source) {
    int kibibytes = Math.min(Math.ceilDiv(pieceBytes, 1024), LoadContext.MAX_TRANSFER_KIBIBYTES);
    context.transferKibibytes().acquireUninterruptibly(kibibytes);
    CompletableFuture<?> response;
    try {
      if (abandoned) {
        throw new SqlException(
            SqlState.QUERY_CANCELED, "the transfer to node %d was abandoned".formatted(nodeId));
      }
      List<StageDeltas.PartitionBytes> bytes = new ArrayList<>();
      List<StageDeltas.Copy> copies = new ArrayList<>();
      for (TransferItem item : piece) {
        switch (item) {
          case TransferItem.Spooled spooled ->
              bytes.add(
                  new StageDeltas.PartitionBytes(
                      spooled.partitionIndex(), spooled.spool().readBytes(spooled.extent())));
          case TransferItem.Staged staged ->
              copies.add(
                  new StageDeltas.Copy(
                      staged
                          .source()
                          .selectRange(staged.firstDeltaIndex(), staged.deltaCount(), context),
                      staged.startsStep()));
        }
      }
      sentBytes += pieceBytes;
      // The last piece also waits for the fsync of all earlier ones.
      long timeoutNanos =
          SLOW_PIECE_TIME.toNanos()
              + (long) (1e9 * (last ? sentBytes : pieceBytes) / MIN_BYTES_PER_SECOND);
      long startNanos = System.nanoTime();
      if (pieceIndex == 0) {
        firstPieceNanos = startNanos;
      }
      response =
          context.sendRequest(
              nodeId,
              new StageDeltas(
                  nodeId,
                  stagingId,
                  transferId,
                  pieceIndex++,
                  last,
                  bytes,
                  source,
                  copies.isEmpty() ? null : copies));
      sentPiece = new Piece(response, startNanos, timeoutNanos);
      // A stalled node must not keep the budget from its substitutes.
      if (!response
          .handle((_, _) -> true)
          .completeOnTimeout(false, timeoutNanos, TimeUnit.NANOSECONDS)
          .join()) {
        isTimely.complete(false);
      }
    } finally {
      context.transferKibibytes().release(kibibytes);
    }
    response.join();
  }
}
