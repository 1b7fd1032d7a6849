package dev.cohash.dispatch.exchange;

import static com.google.common.base.Preconditions.checkArgument;

import dev.cohash.common.type.DataType;
import java.time.Duration;
import java.util.List;

/**
 * The parameters of an exchange, equal on all nodes.
 *
 * @param types of the columns that producers write
 * @param blockBytes the size of a block, and so the credit, of a stream to a consumer; only a block
 *     of one row is larger
 * @param maxRetainedBytes the encoded bytes of a range that stay in memory, if the pool has them
 * @param streamTimeoutMillis how long a sender retries without a response
 */
public record ExchangeSettings(
    List<DataType> types, int blockBytes, long maxRetainedBytes, int streamTimeoutMillis) {
  private static final int REQUESTS_PER_STREAM_TIMEOUT = 4;

  public ExchangeSettings {
    checkArgument(blockBytes > 0, "blockBytes is %s", blockBytes);
    checkArgument(streamTimeoutMillis > 0, "streamTimeoutMillis is %s", streamTimeoutMillis);
  }

  Duration getStreamTimeout() {
    return Duration.ofMillis(streamTimeoutMillis);
  }

  Duration getRequestTimeout() {
    return getStreamTimeout().dividedBy(REQUESTS_PER_STREAM_TIMEOUT);
  }
}
