package dev.cohash.dispatch.exchange;

import dev.cohash.rpc.Request;
import java.util.List;

/**
 * Calls {@link NodeExchange#commitWriters}. It fails with SQLSTATE 08006 if the generation is not
 * open on the node.
 *
 * @param receipts of the accepted writers in the cell of the receiver
 */
public record CommitExchange(GenerationId generationId, List<WriterReceipt> receipts)
    implements Request<CommitExchange.Response>, ExchangeCommand {
  /** {@code lostRangeIndexes} are the relayed ranges whose delivery is not confirmed. */
  public record Response(List<Integer> lostRangeIndexes) {}

  /** Keeps the receipts of the writers that have sent rows to the relay at {@code relayIndex}. */
  public CommitExchange retainWriters(int relayIndex) {
    return new CommitExchange(
        generationId,
        receipts.stream().filter(receipt -> receipt.rowCounts().get(relayIndex) > 0).toList());
  }
}
