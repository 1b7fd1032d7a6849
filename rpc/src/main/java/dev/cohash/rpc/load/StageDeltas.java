package dev.cohash.rpc.load;

import dev.cohash.rpc.Acknowledgement;
import dev.cohash.rpc.Address;
import dev.cohash.rpc.Bulk;
import dev.cohash.rpc.Request;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One piece of a transfer, which becomes one file on the node. The acknowledgement of the last
 * piece means that every delta of the transfer is on stable storage.
 *
 * @param nodeId the intended node; another one that has taken over its address refuses
 * @param transferId random, and the same for all pieces
 * @param pieceIndex counts from 0; a piece is sent after the previous one is acknowledged
 * @param relay if not null, it has further deltas of the transfer
 * @param copies if not null, further deltas of this piece
 */
public record StageDeltas(
    int nodeId,
    long stagingId,
    long transferId,
    int pieceIndex,
    boolean last,
    List<PartitionBytes> deltas,
    @Nullable Relay relay,
    @Nullable List<Copy> copies)
    implements Request<Acknowledgement>, Bulk {
  /**
   * Deltas that are staged already. If {@code startsStep}, they apply to the result of the earlier
   * ones.
   */
  public record Copy(DeltaRange deltas, boolean startsStep) {}

  /** A node that has staged the {@code deltaCount} deltas of the replicated tables. */
  public record Relay(Address address, int deltaCount) {}

  /** One encoded delta. */
  public record PartitionBytes(int partitionIndex, byte[] bytes) {}
}
