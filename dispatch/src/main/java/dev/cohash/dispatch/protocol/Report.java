package dev.cohash.dispatch.protocol;

import dev.cohash.common.codec.Ignorable;
import dev.cohash.rpc.Message;
import dev.cohash.rpc.RemoteError;
import org.jspecify.annotations.Nullable;

/**
 * The response to the {@link Poll} with the same {@code attemptId} and {@code sequenceNumber}.
 *
 * @param progress null if the peer does not know the attempt and needs its {@link Assignment}
 * @param error fails the query
 */
public record Report(
    long attemptId,
    int sequenceNumber,
    @Nullable Progress progress,
    @Nullable PartialResult result,
    @Nullable RemoteError error,
    @Ignorable @Nullable Timings timings)
    implements Message {
  /** Creates the report of an attempt on which nothing has run. */
  public Report(
      long attemptId,
      int sequenceNumber,
      @Nullable Progress progress,
      @Nullable PartialResult result,
      @Nullable RemoteError error) {
    this(attemptId, sequenceNumber, progress, result, error, null);
  }
}
