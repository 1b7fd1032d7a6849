package dev.cohash.dispatch.exchange;

import dev.cohash.rpc.Bulk;
import dev.cohash.rpc.Request;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Delivers a block of a stream, or polls for its outcome. A stream starts with the credit for one
 * block, and the response returns that credit. Idempotent.
 *
 * @param rangeIndex {@link #RELAY} on the first hop
 * @param senderIndex the index of the sender in its cell on the first hop, and that of its cell on
 *     the second
 * @param incarnation of the sender; a receiver accepts one per stream, since another one's sequence
 *     numbers denote other blocks
 * @param block null in a poll
 */
record PushBlock(
    GenerationId generationId,
    int rangeIndex,
    int senderIndex,
    long incarnation,
    long sequenceNumber,
    @Nullable Block block)
    implements Request<PushBlock.Response>, Bulk {
  static final int RELAY = -1;

  /**
   * The unit of transfer.
   *
   * @param rows concatenated slices, which may be none
   * @param rejectedTags the writers whose rows do not count; not null only in a stream's last block
   */
  record Block(byte[] rows, @Nullable List<Long> rejectedTags) {}

  record Response(Status status) {}

  enum Status {
    /** The block is processed, and the sender has the credit for the next one. */
    GRANTED,
    /** The block has arrived, and still occupies the credit. */
    WITHHELD,
    /** The block has not arrived. */
    MISSING,
    /** The generation is not open on the receiver, possibly not yet. */
    UNKNOWN,
    /** The stream can never be complete. */
    REFUSED
  }
}
