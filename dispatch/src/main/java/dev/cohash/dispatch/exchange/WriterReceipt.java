package dev.cohash.dispatch.exchange;

import static java.util.Objects.requireNonNull;

import dev.cohash.common.codec.WireCodec;
import dev.cohash.common.plan.ExchangeSink;
import dev.cohash.common.vector.Batch;
import java.util.Base64;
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
    String text =
        Base64.getEncoder().encodeToString(WireCodec.encodeValue(this, WriterReceipt.class));
    return Batch.fromRows(
        List.of(ExchangeSink.RECEIPT_OUTPUTS.getFirst().type()), List.of(List.of(text)));
  }

  /** Decodes the concatenation of results of {@link #toBatch}. */
  public static List<WriterReceipt> fromBatch(Batch rows) {
    return rows.toRows().stream()
        .map(row -> Base64.getDecoder().decode((String) requireNonNull(row.getFirst())))
        .map(bytes -> WireCodec.decodeValue(bytes, WriterReceipt.class))
        .toList();
  }
}
