package dev.cohash.rpc;

import static java.util.Objects.requireNonNull;

import dev.cohash.common.codec.WireCodec;
import dev.cohash.common.plan.ExchangeSink;
import dev.cohash.common.vector.Batch;
import java.util.Base64;
import java.util.List;

/**
 * Carries receipts in place of rows. An execution with a sink returns one, so the query tree merges
 * them by concatenation, and its acceptance of a result decides whose output counts.
 */
public final class Receipts {
  private Receipts() {}

  /** Returns one row of {@link ExchangeSink#RECEIPT_OUTPUTS}. */
  public static <T> Batch encodeReceipt(T receipt, Class<T> type) {
    String text = Base64.getEncoder().encodeToString(WireCodec.encodeValue(receipt, type));
    return Batch.fromRows(
        List.of(ExchangeSink.RECEIPT_OUTPUTS.getFirst().type()), List.of(List.of(text)));
  }

  /** Decodes the concatenation of results of {@link #encodeReceipt}. */
  public static <T> List<T> decodeReceipts(Batch rows, Class<T> type) {
    return rows.toRows().stream()
        .map(row -> Base64.getDecoder().decode((String) requireNonNull(row.getFirst())))
        .map(bytes -> WireCodec.decodeValue(bytes, type))
        .toList();
  }
}
