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
    implements Request<CommitExchange.Response> {
  /** {@code lostRangeIndexes} are the relayed ranges whose delivery is not confirmed. */
  public record Response(List<Integer> lostRangeIndexes) {}
}
