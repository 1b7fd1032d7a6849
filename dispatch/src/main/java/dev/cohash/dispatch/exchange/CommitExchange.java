package dev.cohash.dispatch.exchange;

import dev.cohash.common.codec.Ignorable;
import dev.cohash.rpc.Request;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Calls {@link NodeExchange#commitWriters}. It fails with SQLSTATE 08006 if the generation is not
 * open on the node.
 *
 * @param receipts of the accepted writers in the cell of the receiver
 */
public record CommitExchange(GenerationId generationId, List<WriterReceipt> receipts)
    implements Request<CommitExchange.Response>, ExchangeCommand {
  /**
   * The outcome on one relay.
   *
   * @param lostRangeIndexes the relayed ranges whose delivery is not confirmed
   * @param failedPeerIds the nodes whose rows the relay lacks, or that have not confirmed its rows
   */
  public record Response(
      List<Integer> lostRangeIndexes, @Ignorable @Nullable List<Integer> failedPeerIds) {}

  /** Keeps the receipts of the writers that have sent rows to the relay at {@code relayIndex}. */
  public CommitExchange retainWriters(int relayIndex) {
    return new CommitExchange(
        generationId,
        receipts.stream().filter(receipt -> receipt.rowCounts().get(relayIndex) > 0).toList());
  }
}
