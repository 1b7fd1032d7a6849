package dev.cohash.dispatch.exchange;

import com.google.common.collect.Iterables;
import dev.cohash.common.memory.MemoryPool;
import dev.cohash.engine.slice.EncodedRows;
import dev.cohash.engine.slice.SliceCursor;
import dev.cohash.storage.spill.SpillFile;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Stores the blocks of one range, encoded, in memory or else in a spill file. So it never withholds
 * credit for longer than a write takes. Confined to the event loop.
 */
final class ExchangeConsumer {
  /** Retained blocks leave this much of the pool to the operators that produce and read them. */
  private static final double MIN_FREE_POOL_FRACTION = 0.65;

  private final GenerationContext context;
  private final SpillFile spillFile;
  private final List<InboundStream> inputs;
  private final List<byte[]> retainedBlocks = new ArrayList<>();
  private final List<Long> rejectedTags = new ArrayList<>();
  private CompletableFuture<EncodedRows> result;
  private long rowCount;
  private long byteCount;
  private long retainedBytes;
  private int finishedInputCount;

  ExchangeConsumer(GenerationContext context, SpillFile spillFile) {
    this.context = context;
    this.spillFile = spillFile;
    result = context.createFuture();
    inputs =
        IntStream.range(0, context.cellCount)
            .mapToObj(
                index ->
                    new InboundStream(
                        context,
                        context.settings.blockBytes(),
                        block -> consumeBlock(index, block)))
            .toList();
    context.addFailureListener(this::discardRows);
  }

  InboundStream getInput(int cellIndex) {
    return inputs.get(cellIndex);
  }

  CompletableFuture<EncodedRows> getResult() {
    return result;
  }

  private CompletableFuture<?> consumeBlock(int cellIndex, PushBlock.Block block) {
    byte[] rows = block.rows();
    List<Long> tags = block.rejectedTags();
    CompletableFuture<?> stored =
        rows.length == 0 ? CompletableFuture.completedFuture(null) : storeRows(rows);
    return tags == null ? stored : stored.thenRun(() -> finishInput(cellIndex, tags));
  }

  private CompletableFuture<?> storeRows(byte[] rows) {
    byteCount += rows.length;
    for (SliceCursor cursor = new SliceCursor(rows); cursor.nextSlice(); ) {
      rowCount += cursor.getRowCount();
    }
    MemoryPool pool = context.account.getPool();
    if (pool.getAvailableBytes() > pool.getCapacityBytes() * MIN_FREE_POOL_FRACTION
        && retainedBytes + rows.length <= context.settings.maxRetainedBytes()
        && context.account.tryReserveBytes(rows.length)) {
      retainedBlocks.add(rows);
      retainedBytes += rows.length;
      context.bufferedBytes += rows.length;
      return CompletableFuture.completedFuture(null);
    }
    return context.submitWork(
        () -> {
          spillFile.appendBlock(rows);
          return rows.length;
        });
  }

  private void finishInput(int cellIndex, List<Long> tags) {
    inputs.get(cellIndex).closeStream();
    rejectedTags.addAll(tags);
    if (++finishedInputCount == inputs.size()) {
      result.complete(
          new EncodedRows(
              context.settings.types(),
              Iterables.concat(List.copyOf(retainedBlocks), spillFile::readBlocks),
              Set.copyOf(rejectedTags),
              rowCount,
              byteCount));
    }
  }

  private void discardRows() {
    retainedBlocks.clear();
    context.bufferedBytes -= retainedBytes;
    result = context.createFuture();
    context.environment.workExecutor().execute(spillFile::close);
  }
}
