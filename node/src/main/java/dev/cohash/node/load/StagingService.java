package dev.cohash.node.load;

import com.google.common.base.Ticker;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.cache.RemovalNotification;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.manifest.PartitionEntry;
import dev.cohash.rpc.Acknowledgement;
import dev.cohash.rpc.EventLoop;
import dev.cohash.rpc.Futures;
import dev.cohash.rpc.Transport;
import dev.cohash.rpc.load.DiscardTransfer;
import dev.cohash.rpc.load.StageDeltas;
import dev.cohash.rpc.replication.ReadDeltas;
import dev.cohash.storage.ReplicaStore;
import dev.cohash.storage.delta.DeltaEncoder;
import dev.cohash.storage.staging.StagingWriter;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.LongPredicate;

/** Writes the deltas that loaders send. A transfer that stops arriving is discarded. */
public final class StagingService {
  private static final Duration TRANSFER_IDLE_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration RELAY_PAGE_TIMEOUT = Duration.ofSeconds(5);

  private final int nodeId;
  private final ReplicaStore store;
  private final Transport transport;
  private final BooleanSupplier isRegistered;
  private final Cache<Long, Transfer> transfers;

  private StagingService(
      int nodeId,
      ReplicaStore store,
      Transport transport,
      BooleanSupplier isRegistered,
      Executor cleanupExecutor) {
    EventLoop eventLoop = transport.getEventLoop();
    this.transport = transport;
    this.nodeId = nodeId;
    this.store = store;
    this.isRegistered = isRegistered;
    transfers =
        CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .ticker(
                new Ticker() {
                  @Override
                  public long read() {
                    return eventLoop.getTimeNanos();
                  }
                })
            .expireAfterAccess(TRANSFER_IDLE_TIMEOUT)
            .removalListener(
                (RemovalNotification<Long, Transfer> removal) ->
                    Objects.requireNonNull(removal.getValue()).close())
            .build();
    // The cache evicts only when it is used, and closing a transfer blocks.
    eventLoop.scheduleRepeatedly(
        TRANSFER_IDLE_TIMEOUT.dividedBy(4),
        () -> {
          if (transfers.size() > 0) {
            cleanupExecutor.execute(transfers::cleanUp);
          }
        });
  }

  /** Refuses deltas until {@code isRegistered}, since the disk may be another cluster's. */
  public static StagingService registerHandler(
      Transport transport, int nodeId, ReplicaStore store, BooleanSupplier isRegistered) {
    return registerHandler(transport, nodeId, store, isRegistered, Thread::startVirtualThread);
  }

  /** {@code cleanupExecutor} discards the idle transfers, which blocks. */
  static StagingService registerHandler(
      Transport transport,
      int nodeId,
      ReplicaStore store,
      BooleanSupplier isRegistered,
      Executor cleanupExecutor) {
    StagingService service =
        new StagingService(nodeId, store, transport, isRegistered, cleanupExecutor);
    transport.registerBlockingHandler(StageDeltas.class, service::stagePiece);
    transport.registerBlockingHandler(DiscardTransfer.class, service::discardTransfer);
    return service;
  }

  /** Deletes the unfinished files of the batches whose staging id {@code isReleased}. Blocks. */
  public void discardTransfers(LongPredicate isReleased) {
    transfers.asMap().values().removeIf(transfer -> isReleased.test(transfer.stagingId));
    transfers.cleanUp();
  }

  /** Fails unless this node is {@code intendedNodeId}, and is registered. */
  private void checkRecipient(int intendedNodeId) {
    if (intendedNodeId != nodeId) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "node %d received deltas for node %d".formatted(nodeId, intendedNodeId));
    }
    checkRegistered();
  }

  void checkRegistered() {
    if (!isRegistered.getAsBoolean()) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "no coordinator has accepted node %d since it started".formatted(nodeId));
    }
  }

  private Acknowledgement discardTransfer(DiscardTransfer request) {
    transfers.invalidate(request.transferId());
    return new Acknowledgement();
  }

  private Acknowledgement stagePiece(StageDeltas piece) {
    checkRecipient(piece.nodeId());
    Transfer transfer =
        piece.pieceIndex() == 0
            ? transfers
                .asMap()
                .computeIfAbsent(piece.transferId(), _ -> new Transfer(piece.stagingId()))
            : transfers.getIfPresent(piece.transferId());
    if (transfer == null) {
      throw createGapException(piece);
    }
    try {
      transfer.appendPiece(piece);
    } catch (RuntimeException e) {
      transfers.invalidate(piece.transferId());
      throw e;
    }
    if (piece.last()) {
      transfers.invalidate(piece.transferId());
    }
    return new Acknowledgement();
  }

  private static SqlException createGapException(StageDeltas piece) {
    return new SqlException(
        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
        "the node lacks the pieces before piece %d of staging id %d"
            .formatted(piece.pieceIndex(), piece.stagingId()));
  }

  private void copyReplicatedDeltas(long stagingId, StageDeltas.Relay relay, StagingWriter writer) {
    ReadDeltas request =
        new ReadDeltas(stagingId, List.of(PartitionEntry.REPLICATED_PARTITION_INDEX), 0);
    int deltaCount = 0;
    while (!request.partitionIndexes().isEmpty()) {
      ReadDeltas.Page page =
          Futures.awaitResult(transport.sendRequest(relay.address(), request, RELAY_PAGE_TIMEOUT));
      page.deltas().forEach(delta -> writer.appendDelta(delta.partitionIndex(), delta.bytes()));
      deltaCount += page.deltas().size();
      request = page.remainder();
    }
    if (deltaCount != relay.deltaCount()) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "%s has %d replicated deltas of staging id %d, not %d"
              .formatted(relay.address(), deltaCount, stagingId, relay.deltaCount()));
    }
  }

  private final class Transfer {
    private final long stagingId;
    private final StagingWriter writer;
    private int pieceCount;
    private boolean closed;

    Transfer(long stagingId) {
      this.stagingId = stagingId;
      writer = store.beginStaging(stagingId);
    }

    synchronized void appendPiece(StageDeltas piece) {
      if (piece.pieceIndex() < pieceCount) {
        return; // A duplicate.
      }
      if (closed || piece.pieceIndex() > pieceCount) {
        throw createGapException(piece);
      }
      closed =
          true; // Until the piece is whole, so that a duplicate cannot continue a failed write.
      piece.deltas().forEach(delta -> writer.appendDelta(delta.partitionIndex(), delta.bytes()));
      DeltaCopier copier = new DeltaCopier(store, transport);
      for (StageDeltas.Copy copy :
          Objects.requireNonNullElse(piece.copies(), List.<StageDeltas.Copy>of())) {
        if (copy.startsStep()) {
          writer.appendDelta(copy.deltas().partitionIndex(), DeltaEncoder.encodeStepBoundary());
        }
        copier.copyDeltas(copy.deltas(), writer);
        // The step is applied as a part of this batch.
        store.releaseReservations(id -> id != stagingId && id == copy.deltas().stagingId());
      }
      if (piece.relay() != null) {
        copyReplicatedDeltas(piece.stagingId(), piece.relay(), writer);
      }
      if (piece.last()) {
        writer.checkSpaceToApply();
        writer.finishStaging();
      }
      closed = false;
      pieceCount++;
    }

    synchronized void close() {
      closed = true;
      writer.close();
    }
  }
}
