package dev.cohash.dispatch.exchange;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import dev.cohash.engine.slice.SliceCursor;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Merges the slices that the nodes of a cell have for some ranges, and streams them to their
 * consumers. Confined to the event loop.
 */
final class ExchangeRelay {

  private final GenerationContext context;
  private final List<Generation.Route> routes;
  private final List<InboundStream> inputs;
  private final List<OutboundStream> outputs;
  private final RelayTable relayTable;
  private final Map<Long, Long> rowCountsByTag = new TreeMap<>();
  private final Map<Integer, CompletableFuture<?>> lastAppendsByInput = new HashMap<>();
  private @Nullable CompletableFuture<CommitExchange.Response> commitResult;

  ExchangeRelay(GenerationContext context, RelayTable relayTable, List<Generation.Route> routes) {
    this.relayTable = relayTable;
    this.context = context;
    this.routes = routes;
    inputs =
        IntStream.range(0, context.cell.size())
            .mapToObj(
                index ->
                    new InboundStream(
                        context, context.relayBlockBytes, block -> relayBlock(index, block)))
            .toList();
    outputs =
        routes.stream()
            .map(route -> new OutboundStream(context, route.consumerId(), route.rangeIndex()))
            .toList();
  }

  InboundStream getInput(int nodeIndex) {
    return inputs.get(nodeIndex);
  }

  /** See {@link NodeExchange#commitWriters}. */
  CompletableFuture<CommitExchange.Response> commitWriters(List<WriterReceipt> receipts) {
    if (commitResult == null) {
      CompletableFuture<CommitExchange.Response> result = context.createFuture();
      commitResult = result;
      context.propagateFailure(
          CompletableFuture.allOf(lastAppendsByInput.values().toArray(CompletableFuture<?>[]::new))
              .thenCompose(_ -> finishOutputs(receipts))
              .thenAccept(
                  response -> {
                    inputs.forEach(InboundStream::closeStream);
                    outputs.forEach(OutboundStream::closeStream);

                    result.complete(response);
                  }));
    }
    return commitResult;
  }

  private CompletableFuture<?> relayBlock(int inputIndex, PushBlock.Block block) {
    if (commitResult != null) {
      // A committed writer has no further rows, unless it gave up; finishOutputs detects that.
      return CompletableFuture.completedFuture(null);
    }
    ListMultimap<OutboundStream, ByteBuffer> slices =
        MultimapBuilder.linkedHashKeys().arrayListValues().build();
    for (SliceCursor cursor = new SliceCursor(block.rows()); cursor.nextSlice(); ) {
      rowCountsByTag.merge(cursor.getWriterTag(), (long) cursor.getRowCount(), Long::sum);
      slices.put(outputs.get(relayTable.getStreamIndex(cursor.getRangeIndex())), cursor.getSlice());
    }
    CompletableFuture<Void> future = OutboundStream.appendToStreams(slices);
    lastAppendsByInput.put(inputIndex, future);
    return future;
  }

  private CompletableFuture<CommitExchange.Response> finishOutputs(List<WriterReceipt> receipts) {
    Set<Long> uncommittedTags = new TreeSet<>(rowCountsByTag.keySet());
    Set<Integer> failedWriterNodeIds = new TreeSet<>();
    for (WriterReceipt receipt : receipts) {
      long expectedCount = receipt.rowCounts().get(context.nodeIndex);
      if (expectedCount == 0) {
        continue;
      }
      if (!inputs.get(context.cell.indexOf(receipt.nodeId())).hasSender(receipt.incarnation())
          || rowCountsByTag.getOrDefault(receipt.writerTag(), 0L) != expectedCount) {
        failedWriterNodeIds.add(receipt.nodeId());
      }
      uncommittedTags.remove(receipt.writerTag());
    }
    if (!failedWriterNodeIds.isEmpty()) {
      return CompletableFuture.completedFuture(
          createResponse(routes, failedWriterNodeIds.stream()));
    }
    List<Long> rejectedTags = List.copyOf(uncommittedTags);
    List<CompletableFuture<Boolean>> deliveries =
        outputs.stream().map(output -> output.finishStream(rejectedTags)).toList();
    return CompletableFuture.allOf(deliveries.toArray(CompletableFuture<?>[]::new))
        .thenApply(
            _ -> {
              List<Generation.Route> lostRoutes =
                  IntStream.range(0, routes.size())
                      .filter(index -> !deliveries.get(index).join())
                      .mapToObj(routes::get)
                      .toList();
              return createResponse(
                  lostRoutes, lostRoutes.stream().map(Generation.Route::consumerId));
            });
  }

  private CommitExchange.Response createResponse(
      List<Generation.Route> lostRoutes, Stream<Integer> failedNodeIds) {
    List<Integer> peerIds =
        failedNodeIds.filter(id -> id != context.environment.nodeId()).distinct().toList();
    return new CommitExchange.Response(
        lostRoutes.stream().map(Generation.Route::rangeIndex).toList(),
        peerIds.isEmpty() ? null : peerIds);
  }
}
