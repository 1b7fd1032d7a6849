package dev.cohash.rpc.cluster;

import dev.cohash.common.codec.Ignorable;
import dev.cohash.rpc.Request;
import org.jspecify.annotations.Nullable;

/**
 * The resource use of a data node's process.
 *
 * @param heapUsedBytes includes garbage that is not yet collected
 * @param diskAvailableBytes of the file system that holds the data directory, as is {@code
 *     diskSizeBytes}
 * @param spillBytes of the spill files that exist
 * @param spillWrittenBytes of all spill files since the process started
 * @param machine null if the operating system does not report it
 */
public record NodeMetrics(
    long uptimeSeconds,
    double cpuSeconds,
    long heapUsedBytes,
    long heapMaxBytes,
    long diskAvailableBytes,
    long diskSizeBytes,
    @Ignorable long spillBytes,
    @Ignorable long spillWrittenBytes,
    @Ignorable @Nullable MachineTimes machine) {
  /**
   * How the cores on which the process may run have spent their time, for all processes, since the
   * machine started.
   *
   * @param systemSeconds in the kernel, with its interrupts
   * @param stealSeconds taken by the host of a virtual machine
   */
  public record MachineTimes(
      int coreCount,
      double userSeconds,
      double systemSeconds,
      double iowaitSeconds,
      double stealSeconds,
      double idleSeconds) {}

  /** Asks a node for its current metrics. */
  public record Read() implements Request<NodeMetrics> {}
}
