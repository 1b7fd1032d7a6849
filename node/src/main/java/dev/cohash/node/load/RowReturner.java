package dev.cohash.node.load;

import dev.cohash.common.memory.MemoryAccount;
import dev.cohash.rpc.load.FetchRows;
import dev.cohash.rpc.load.OfferRows;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Sends the rows that a writer cannot stage to its coordinator. Confined to the writer's thread.
 */
final class RowReturner implements AutoCloseable {
  /** Rows are offered once they have this many bytes. One offer is outstanding at a time. */
  private static final long OFFER_BYTES = 2 << 20;

  private final Writer writer;
  private final MemoryAccount memory;
  private List<FetchRows.Page> pages = new ArrayList<>();
  private long byteCount;
  private long offeredByteCount;
  private CompletableFuture<Void> offer = CompletableFuture.completedFuture(null);

  RowReturner(Writer writer, MemoryAccount memory) {
    this.writer = writer;
    this.memory = memory;
  }

  void returnPage(FetchRows.Page page) {
    long pageBytes = page.rows().estimateHeapBytes();
    memory.reserveBytes(pageBytes, writer::checkCancellation);
    pages.add(page);
    byteCount += pageBytes;
    if (byteCount >= OFFER_BYTES) {
      offerPages();
    }
  }

  /** Returns once the coordinator has spooled every page, each of them once. */
  void finishPages() {
    if (!pages.isEmpty()) {
      offerPages();
    }
    writer.awaitResult(offer);
  }

  @Override
  public void close() {
    writer.offeredPages().remove(writer.id());
  }

  private void offerPages() {
    writer.awaitResult(offer);
    memory.releaseBytes(offeredByteCount);
    writer.offeredPages().put(writer.id(), pages);
    offer = repeatOffer();
    offeredByteCount = byteCount;
    pages = new ArrayList<>();
    byteCount = 0;
  }

  private CompletableFuture<Void> repeatOffer() {
    return writer
        .askCoordinator(
            new OfferRows(writer.job().id(), writer.id(), writer.transport().getLocalAddress()))
        .thenCompose(
            response ->
                response.isSpooled() ? CompletableFuture.completedFuture(null) : repeatOffer());
  }
}
