package dev.cohash.dispatch.exchange;

import dev.cohash.common.plan.ExchangeSink;
import dev.cohash.common.vector.Batch;
import dev.cohash.rpc.Receipts;
import java.util.List;

/**
 * States that a writer has produced all its rows. Each relay verifies that it has received its
 * share.
 *
 * @param incarnation identifies the {@link NodeExchange} that opened the writer
 * @param writerTag the value that its rows carry; unique unless a node opens the generation twice
 * @param rowCounts by the index of the relay in the node's cell
 */
public record WriterReceipt(
    GenerationId generationId, int nodeId, long incarnation, long writerTag, List<Long> rowCounts) {

  /** Returns one row of {@link ExchangeSink#RECEIPT_OUTPUTS}. */
  public Batch toBatch() {
    return Receipts.encodeReceipt(this, WriterReceipt.class);
  }

  /** Decodes the concatenation of results of {@link #toBatch}. */
  public static List<WriterReceipt> fromBatch(Batch rows) {
    return Receipts.decodeReceipts(rows, WriterReceipt.class);
  }
}
