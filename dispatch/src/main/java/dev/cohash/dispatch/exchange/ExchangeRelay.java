package dev.cohash.dispatch.exchange;

import static java.util.Objects.requireNonNull;

import dev.cohash.common.vector.Batch;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Merges the rows that the nodes of a cell have for some ranges, and streams them to their
 * consumers. Confined to the event loop.
 */
final class ExchangeRelay {
  private record PartitionedBlock(List<List<Slice>> slices, Map<Long, Long> rowCountsByTag) {}

  private final GenerationContext context;
  private final List<Generation.Route> routes;
  private final List<InboundStream> inputs;
  private final List<OutboundStream> outputs;
  private final long sliceOverheadBytes;
  private final Map<Long, Long> rowCountsByTag = new TreeMap<>();
  private final Map<Integer, CompletableFuture<?>> lastAppendsByInput = new HashMap<>();
  private @Nullable CompletableFuture<List<Integer>> commitResult;

  ExchangeRelay(GenerationContext context, List<Generation.Route> routes) {
    this.context = context;
    this.routes = routes;
    inputs =
        IntStream.range(0, context.cell.size())
            .mapToObj(index -> new InboundStream(context, block -> relayBlock(index, block)))
            .toList();
    outputs =
        routes.stream()
            .map(route -> new OutboundStream(context, route.consumerId(), route.rangeIndex()))
            .toList();
    // A received block waits as a slice per output, with the unit id and the writer tag.
    sliceOverheadBytes =
        Slice.getOverheadBytes(context.settings.types().size() + 2)
            * inputs.size()
            * outputs.size();
    context.reserveBytes(sliceOverheadBytes);
  }

  InboundStream getInput(int nodeIndex) {
    return inputs.get(nodeIndex);
  }

  /** See {@link NodeExchange#commitWriters}. */
  CompletableFuture<List<Integer>> commitWriters(List<WriterReceipt> receipts) {
    if (commitResult == null) {
      CompletableFuture<List<Integer>> result = context.createFuture();
      commitResult = result;
      context.propagateFailure(
          CompletableFuture.allOf(lastAppendsByInput.values().toArray(CompletableFuture<?>[]::new))
              .thenCompose(_ -> finishOutputs(receipts))
              .thenAccept(
                  lostRanges -> {
                    inputs.forEach(InboundStream::closeStream);
                    outputs.forEach(OutboundStream::closeStream);
                    context.account.releaseBytes(sliceOverheadBytes);
                    result.complete(lostRanges);
                  }));
    }
    return commitResult;
  }

  private CompletableFuture<?> relayBlock(int inputIndex, PushBlock.Block block) {
    if (commitResult != null) {
      // A committed writer has no further rows, unless it gave up; finishOutputs detects that.
      return CompletableFuture.completedFuture(null);
    }
    CompletableFuture<Void> future =
        context
            .submitWork(() -> partitionBlock(requireNonNull(block.rows())))
            .thenCompose(
                partitioned -> {
                  partitioned
                      .rowCountsByTag()
                      .forEach((tag, rowCount) -> rowCountsByTag.merge(tag, rowCount, Long::sum));
                  return OutboundStream.appendToStreams(outputs, partitioned.slices());
                });
    lastAppendsByInput.put(inputIndex, future);
    return future;
  }

  /** Runs off the event loop. */
  private PartitionedBlock partitionBlock(byte[] bytes) {
    Batch rows = Batch.fromBytes(bytes);
    long[] streamColumn = context.tagColumns.getStreamIndexes(rows);
    long[] tags = context.tagColumns.getWriterTags(rows);
    int[] streamIndexes = new int[rows.rowCount()];
    Map<Long, Long> rowCounts = new HashMap<>();
    for (int row = 0, start = 0; row < streamIndexes.length; row++) {
      streamIndexes[row] = (int) streamColumn[row];
      if (row + 1 == streamIndexes.length || tags[row + 1] != tags[row]) {
        rowCounts.merge(tags[row], row + 1L - start, Long::sum);
        start = row + 1;
      }
    }
    return new PartitionedBlock(
        Slice.partitionRows(
            TagColumns.removeLastColumn(rows),
            streamIndexes,
            routes.size(),
            context.settings.blockBytes()),
        rowCounts);
  }

  /** Returns the indexes of the ranges whose streams did not end. */
  private CompletableFuture<List<Integer>> finishOutputs(List<WriterReceipt> receipts) {
    Set<Long> uncommittedTags = new TreeSet<>(rowCountsByTag.keySet());
    for (WriterReceipt receipt : receipts) {
      long expectedCount = receipt.rowCounts().get(context.nodeIndex);
      if (expectedCount == 0) {
        continue;
      }
      if (!inputs.get(context.cell.indexOf(receipt.nodeId())).hasSender(receipt.incarnation())
          || rowCountsByTag.getOrDefault(receipt.writerTag(), 0L) != expectedCount) {
        return CompletableFuture.completedFuture(selectRanges(_ -> true));
      }
      uncommittedTags.remove(receipt.writerTag());
    }
    List<Long> rejectedTags = List.copyOf(uncommittedTags);
    List<CompletableFuture<Boolean>> deliveries =
        outputs.stream().map(output -> output.finishStream(rejectedTags)).toList();
    return CompletableFuture.allOf(deliveries.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> selectRanges(index -> !deliveries.get(index).join()));
  }

  private List<Integer> selectRanges(IntPredicate outputFilter) {
    return IntStream.range(0, routes.size())
        .filter(outputFilter)
        .mapToObj(index -> routes.get(index).rangeIndex())
        .toList();
  }
}
