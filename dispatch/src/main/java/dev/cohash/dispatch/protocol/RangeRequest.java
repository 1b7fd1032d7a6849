package dev.cohash.dispatch.protocol;

import dev.cohash.common.vector.HashRange;
import dev.cohash.rpc.Message;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Asks the root of {@code tree} for one range of exactly the results that the tree names. The rows
 * depend on nothing else, so a request may be repeated, with any inner nodes.
 *
 * @param id random, and the same in a retransmission
 * @param task its fragment is the plan of the merge
 * @param timeoutNanos the time that the merge of all ranges had at its start
 * @param owner null unless the result goes to the coordinator
 */
public record RangeRequest(
    long id, Task task, long timeoutNanos, HashRange range, MergeTree tree, @Nullable Owner owner)
    implements Message {
  /**
   * What only the owner of a range needs.
   *
   * @param plan replaces the fragment of the task, and continues with the merged rows
   * @param sentRows the range's part of the results that were small enough to be sent
   */
  public record Owner(byte[] plan, List<byte[]> sentRows) {}
}
