package dev.cohash.launcher;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;

/** The JVM options of a local cluster's processes, which share one machine's cores and memory. */
final class JvmOptions {
  private static final long MIN_NODE_HEAP_MIB = 256;
  private static final long MIN_COORDINATOR_HEAP_MIB = 1024;
  private static final long MAX_HEAP_MIB = 8192;

  private JvmOptions() {}

  static List<String> getOptions(ProcessEntry.Role role, ClusterSpec spec) {
    long memoryMib =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize() >> 20;
    int coreCount = Runtime.getRuntime().availableProcessors();
    List<String> options =
        new ArrayList<>(
            List.of(
                "--add-modules=jdk.incubator.vector",
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                "-XX:+UseCompactObjectHeaders",
                "-XX:+ExitOnOutOfMemoryError",
                "-XX:-UsePerfData"));
    options.addAll(
        switch (role) {
          case COORDINATOR ->
              List.of(
                  "-XX:+UseG1GC",
                  "-XX:MaxGCPauseMillis=50",
                  "-Xms256m",
                  "-Xmx%dm"
                      .formatted(
                          Math.clamp(
                              memoryMib / 4 / spec.coordinatorCount(),
                              MIN_COORDINATOR_HEAP_MIB,
                              MAX_HEAP_MIB)));
          case NODE ->
              List.of(
                  "-XX:+UseSerialGC",
                  "-Xms32m",
                  "-Xmx%dm"
                      .formatted(
                          Math.clamp(
                              memoryMib / 2 / spec.nodeCount(), MIN_NODE_HEAP_MIB, MAX_HEAP_MIB)),
                  "-XX:ActiveProcessorCount="
                      + Math.clamp(2L * coreCount / spec.nodeCount(), 2, Math.max(2, coreCount)));
        });
    return options;
  }
}
