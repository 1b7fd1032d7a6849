package dev.cohash.dispatch.exchange;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.engine.slice.EncodedRows;
import dev.cohash.storage.spill.SpillSpace;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/**
 * One node's part of a generation: its writers, its relay and its consumers. If it lacks memory or
 * disk space, or is closed, all its futures fail with that {@code SqlException}. Confined to the
 * event loop, except for {@link #openWriter}.
 */
public final class NodeExchange {
  private final GenerationContext context;
  private final RelayTable relayTable;
  private final List<OutboundStream> writerStreams;
  private final ExchangeRelay relay;
  private final Map<Integer, ExchangeConsumer> consumersByRange = new TreeMap<>();
  private final AtomicLong writerCount = new AtomicLong();
  private final CompletableFuture<Void> closure = new CompletableFuture<>();

  NodeExchange(GenerationContext context, List<Generation.Route> routes, SpillSpace spillSpace) {
    this.context = context;
    relayTable = new RelayTable(routes, context.cell);
    writerStreams =
        context.cell.stream()
            .map(nodeId -> new OutboundStream(context, nodeId, PushBlock.RELAY))
            .toList();
    relay =
        new ExchangeRelay(
            context,
            relayTable,
            routes.stream()
                .filter(route -> route.getRelayIndex(context.cell) == context.nodeIndex)
                .toList());
    for (Generation.Route route : routes) {
      if (route.consumerId() == context.environment.nodeId()) {
        consumersByRange.put(
            route.rangeIndex(), new ExchangeConsumer(context, spillSpace.createFile()));
      }
    }
    context.localReceiver = this::handlePush;
  }

  public ExchangeWriter openWriter() {
    // Tags are dense, and so take few bytes in a slice.
    long indexInCell = writerCount.getAndIncrement() * context.cell.size() + context.nodeIndex;
    long writerTag = indexInCell * context.cellCount + context.cellIndex;
    return new ExchangeWriter(context, relayTable, writerStreams, writerTag);
  }

  /**
   * Ends the streams that this node relays, and discards what its writers still write. Idempotent.
   *
   * @param receipts those of this node's cell's accepted writers
   */
  public CompletableFuture<CommitExchange.Response> commitWriters(List<WriterReceipt> receipts) {
    writerStreams.forEach(OutboundStream::closeStream);
    return relay.commitWriters(receipts);
  }

  /**
   * Returns the ranges that this node consumes, by index. One that lacks a stream stays pending
   * until the generation is closed.
   */
  public Map<Integer, CompletableFuture<EncodedRows>> getRanges() {
    return ImmutableMap.copyOf(Maps.transformValues(consumersByRange, ExchangeConsumer::getResult));
  }

  /** Returns the bytes of the rows that wait in memory to be sent or read. */
  public long getBufferedBytes() {
    return context.bufferedBytes;
  }

  CompletableFuture<PushBlock.Status> handlePush(PushBlock push) {
    InboundStream stream =
        push.rangeIndex() == PushBlock.RELAY
            ? relay.getInput(push.senderIndex())
            : requireNonNull(consumersByRange.get(push.rangeIndex())).getInput(push.senderIndex());
    return stream.handlePush(push);
  }

  /** Throws the error with which the generation has failed, if it has. Thread-safe. */
  public void checkFailure() {
    context.checkFailure();
  }

  /** Runs {@code listener} on the event loop when the generation is closed. Thread-safe. */
  public void addCloseListener(Runnable listener) {
    var _ = closure.thenRunAsync(listener, context.eventLoop);
  }

  void handleRevocation() {
    try {
      context.account.checkRevocation();
    } catch (SqlException error) {
      context.failGeneration(error);
    }
  }

  void closeExchange() {
    context.failGeneration(createClosedError(context.generationId, context.environment.nodeId()));
    closure.complete(null);
  }

  /** SQLSTATE 08006 makes a coordinator rerun the exchange, since the lease may have expired. */
  static SqlException createClosedError(GenerationId id, int nodeId) {
    return new SqlException(
        SqlState.CONNECTION_FAILURE,
        "exchange %d is not open on node %d".formatted(id.exchangeId(), nodeId));
  }
}
