package dev.cohash.node;

import dev.cohash.rpc.Transport;
import dev.cohash.rpc.cluster.NodeMetrics;
import dev.cohash.storage.spill.SpillStore;
import java.io.File;
import java.nio.file.Path;
import java.time.Duration;

/** Measures this process when a coordinator asks. A node has no HTTP port of its own. */
final class MetricsService {
  private MetricsService() {}

  static void registerHandler(Transport transport, Path dataDirectory, SpillStore spillStore) {
    long startNanos = System.nanoTime();
    transport.registerBlockingHandler(
        NodeMetrics.Read.class,
        _ -> measureProcess(dataDirectory.toFile(), spillStore, startNanos));
  }

  private static NodeMetrics measureProcess(
      File dataDirectory, SpillStore spillStore, long startNanos) {
    Runtime runtime = Runtime.getRuntime();
    return new NodeMetrics(
        Duration.ofNanos(System.nanoTime() - startNanos).toSeconds(),
        ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO).toMillis() / 1e3,
        runtime.totalMemory() - runtime.freeMemory(),
        runtime.maxMemory(),
        dataDirectory.getUsableSpace(),
        dataDirectory.getTotalSpace(),
        spillStore.getUsedBytes(),
        spillStore.getWrittenBytes(),
        MachineTimeReader.readTimes());
  }
}
