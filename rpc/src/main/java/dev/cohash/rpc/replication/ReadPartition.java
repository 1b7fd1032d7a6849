package dev.cohash.rpc.replication;

import dev.cohash.rpc.Bulk;
import dev.cohash.rpc.Request;

/**
 * Reads part of a whole replica. Offset 0 starts an export of the source's current content.
 *
 * @param exportId random, chosen by the reader, and the same for all pieces
 * @param acceptsDisputed whether the reader has the partition marked as disputed too. Its own
 *     replica has then proved damaged, which is evidence for the source's.
 */
public record ReadPartition(long exportId, int partitionIndex, long offset, boolean acceptsDisputed)
    implements Request<ReadPartition.Piece>, Bulk {

  public record Piece(long contentId, long totalByteCount, byte[] bytes) {}
}
