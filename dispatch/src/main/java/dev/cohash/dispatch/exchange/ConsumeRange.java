package dev.cohash.dispatch.exchange;

import dev.cohash.common.codec.Ignorable;
import dev.cohash.dispatch.protocol.Task;
import dev.cohash.dispatch.protocol.Timings;
import dev.cohash.rpc.Bulk;
import dev.cohash.rpc.Request;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Runs a fragment once on the consumer of a range. The fragment may scan replicated tables and have
 * a sink. The request fails with SQLSTATE 08006 if the node lacks a generation or the replicated
 * tables of {@code task}. A range can be consumed any number of times.
 *
 * @param inputIds committed generations with equal routes. Their rows, with the columns that were
 *     written, are the inputs of the plan that follow those of the fragment.
 * @param holdsResult whether even a small result stays on the node, as a page
 */
public record ConsumeRange(
    Task task, List<GenerationId> inputIds, int rangeIndex, boolean holdsResult)
    implements Request<ConsumeRange.Response>, Bulk {
  /**
   * The result of the plan, or the receipt of its sink.
   *
   * @param rows an encoded batch, without rows if there are {@code pages}
   * @param pages the requests that read a large result, in its order
   * @param timings with the operators of this range, and the usage of all ranges of its task
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  public record Response(byte[] rows, List<ReadPage> pages, @Ignorable @Nullable Timings timings) {}
}
