package dev.cohash.rpc.cluster;

import dev.cohash.common.codec.Ignorable;
import dev.cohash.rpc.Request;

/**
 * The resource use of a data node's process.
 *
 * @param heapUsedBytes includes garbage that is not yet collected
 * @param diskAvailableBytes of the file system that holds the data directory, as is {@code
 *     diskSizeBytes}
 * @param spillBytes of the spill files that exist
 * @param spillWrittenBytes of all spill files since the process started
 */
public record NodeMetrics(
    long uptimeSeconds,
    double cpuSeconds,
    long heapUsedBytes,
    long heapMaxBytes,
    long diskAvailableBytes,
    long diskSizeBytes,
    @Ignorable long spillBytes,
    @Ignorable long spillWrittenBytes) {
  /** Asks a node for its current metrics. */
  public record Read() implements Request<NodeMetrics> {}
}
