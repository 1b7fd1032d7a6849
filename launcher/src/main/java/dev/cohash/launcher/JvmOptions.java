package dev.cohash.launcher;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * The JVM options of the servers, which depend on how many of them share the machine. Both the
 * local cluster and {@code bin/cohash} take them from here. See journal/node-jvm.md.
 */
public final class JvmOptions {
  /**
   * A kernel that is inlined into a large method may exceed the JIT's limits, and then boxes its
   * vectors for good. Only the helpers that pass vectors must be inlined.
   */
  private static final List<String> VECTOR_OPTIONS =
      List.of(
          "--add-modules=jdk.incubator.vector",
          "-XX:CompileCommand=quiet",
          "-XX:CompileCommand=dontinline,*.SimdKernels::*",
          "-XX:CompileCommand=inline,*.SimdKernels::loadInts",
          "-XX:CompileCommand=inline,*.SimdKernels::storeInts");

  /** Saves compilation time on a coordinator. On a node, memory segments need deeper inlining. */
  private static final List<String> INLINING_OPTIONS =
      List.of("-XX:FreqInlineSize=100", "-XX:InlineSmallCode=800", "-XX:MaxInlineLevel=6");

  /** Thresholds that a test lowers, so that small data takes the code paths of large data. */
  private static final List<String> FORWARDED_PROPERTIES =
      List.of("cohash.minBucketedRowCount", "cohash.minSplitBytes");

  static final long MIN_NODE_HEAP_MIB = 256;
  private static final long MIN_COORDINATOR_HEAP_MIB = 1024;
  private static final long MAX_HEAP_MIB = 8192;
  private static final String LAMBDA_ALLOCATOR =
      "java.lang.invoke.DirectMethodHandle::allocateInstance";

  /**
   * For nodes that outnumber the cores, where compiling the same code with C2 in every node costs
   * more than the code saves. C2 gets only the loops over rows, and code that runs hundreds of
   * times per query. All else stays in C1 code, which collects no profile and so runs at nearly its
   * full speed. The Vector API needs C2 throughout.
   */
  private static final List<String> SHARED_CORE_COMPILER_OPTIONS =
      List.of(
          // Much of the query path runs once per query, so by default it is interpreted for
          // minutes.
          "-XX:Tier0InvokeNotifyFreqLog=5",
          "-XX:Tier3InvocationThreshold=40",
          "-XX:Tier3MinInvocationThreshold=20",
          "-XX:Tier3CompileThreshold=400",
          "-XX:Tier4InvocationThreshold=100000",
          "-XX:Tier4MinInvocationThreshold=50",
          "-XX:Tier4CompileThreshold=1000000",
          "-XX:Tier4BackEdgeThreshold=2000000",
          "-XX:+UnlockDiagnosticVMOptions",
          "-XX:-C1ProfileBranches",
          "-XX:-C1ProfileCalls",
          "-XX:-C1ProfileCheckcasts",
          "-XX:-C1ProfileInlinedCalls",
          "-XX:-C1ProfileVirtualCalls",
          "-XX:TypeProfileLevel=0",
          // C1 allocates each capturing lambda through a native call; C2 has an intrinsic.
          "-XX:CompileCommand=quiet",
          "-XX:CompileCommand=dontinline,%s".formatted(LAMBDA_ALLOCATOR),
          "-XX:CompileCommand=CompileThresholdScaling,%s,0.00005".formatted(LAMBDA_ALLOCATOR),
          "-XX:ReservedCodeCacheSize=64m");

  /**
   * Its pauses use one core, so it suits only a node with at most two. It needs the least memory.
   */
  private static final List<String> SERIAL_COLLECTOR_OPTIONS =
      List.of(
          "-XX:+UseSerialGC",
          // After a full collection the young generation is 7 times the live data.
          "-XX:NewSize=8m",
          "-XX:NewRatio=3",
          "-XX:MinHeapFreeRatio=95",

          // Smaller survivor spaces promote each query's state.
          "-XX:SurvivorRatio=4");

  /**
   * Otherwise it is a quarter of the heap. Copying 2 GiB of large results paused for 1 to 2.5 s.
   */
  private static final long MAX_SERIAL_YOUNG_MIB = 256;

  private static final List<String> G1_COLLECTOR_OPTIONS =
      List.of(
          "-XX:+UseG1GC",
          "-XX:MaxGCPauseMillis=50",
          // A node requests a collection to unmap deleted files.
          "-XX:+ExplicitGCInvokesConcurrent");

  private JvmOptions() {}

  /**
   * Prints the options, one a line, for the role {@code arguments[0]} and the process count {@code
   * arguments[1]}.
   */
  public static void main(String[] arguments) {
    ProcessEntry.Role role = ProcessEntry.Role.valueOf(arguments[0].toUpperCase(Locale.ROOT));
    System.out.println(String.join("\n", getOptions(role, Integer.parseInt(arguments[1]))));
  }

  /** Returns the options for one of {@code processCount} processes of a role on this machine. */
  static List<String> getOptions(ProcessEntry.Role role, int processCount) {
    return getOptions(role, processCount, processCount, null);
  }

  /**
   * The same on a machine with {@code totalProcessCount} processes of both roles.
   *
   * @param maxHeapMib null for the default limit, which tests lower with {@code cohash.maxHeapMib}
   */
  static List<String> getOptions(
      ProcessEntry.Role role,
      int processCount,
      int totalProcessCount,
      @Nullable Integer maxHeapMib) {
    long heapLimitMib =
        maxHeapMib == null
            ? Long.getLong("cohash.maxHeapMib", MAX_HEAP_MIB)
            : maxHeapMib.longValue();
    List<String> options =
        new ArrayList<>(
            List.of(
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                "-XX:+UseCompactObjectHeaders",
                "-XX:-UsePerfData",
                // The next option exists only on Linux.
                "-XX:+IgnoreUnrecognizedVMOptions",
                "-XX:+UseTransparentHugePages"));
    options.addAll(
        switch (role) {
          case COORDINATOR -> getCoordinatorOptions(processCount, heapLimitMib);
          case NODE -> getNodeOptions(processCount, totalProcessCount, heapLimitMib);
        });
    options.addAll(getAotCacheOptions(options.containsAll(VECTOR_OPTIONS)));
    return options;
  }

  /**
   * Selects one of the caches of {@code bin/create-aot-cache}, if {@code bin/cohash} found them
   * current. The JVM starts without a cache that is missing, damaged or made for other options.
   */
  private static List<String> getAotCacheOptions(boolean usesVectorApi) {
    String directory = System.getProperty("cohash.aotCacheDirectory");
    return directory == null
        ? List.of()
        : List.of(
            "-XX:AOTCache=%s/%s.aot".formatted(directory, usesVectorApi ? "vector" : "default"),
            "-XX:+VerifySharedSpaces",
            "-Xlog:aot*=off,cds*=off");
  }

  /** A coordinator scans no segments, so it has no use for the Vector API. */
  private static List<String> getCoordinatorOptions(int coordinatorCount, long maxHeapMib) {
    List<String> options = new ArrayList<>(G1_COLLECTOR_OPTIONS);
    options.addAll(INLINING_OPTIONS);
    options.add("-Xms256m");
    options.add(
        formatMaxHeap(chooseHeapMib(4 * coordinatorCount, MIN_COORDINATOR_HEAP_MIB, maxHeapMib)));
    return options;
  }

  private static List<String> getNodeOptions(
      int nodeCount, int totalProcessCount, long maxHeapMib) {
    int coreCount = Runtime.getRuntime().availableProcessors();
    long heapMib = chooseHeapMib(2 * nodeCount, MIN_NODE_HEAP_MIB, maxHeapMib);
    // Twice its share, since the processes are rarely all busy. The nodes can always use every
    // core.
    int coreShare = Math.max(2 * coreCount / totalProcessCount, Math.ceilDiv(coreCount, nodeCount));
    List<String> options =
        new ArrayList<>(
            List.of(
                "-Xms16m",
                formatMaxHeap(heapMib),
                // A heap that shrinks between queries must be zeroed again for the next.

                "-XX:MaxHeapFreeRatio=99",
                // The default causes a full collection during start-up.
                "-XX:MetaspaceSize=96m",
                "-XX:TrimNativeHeapInterval=30000",
                "-XX:ActiveProcessorCount=" + Math.clamp(coreShare, 2, Math.max(2, coreCount))));
    // In a larger heap, the serial collector's pauses for large results outlast a deadline.
    boolean hasLargeHeap = heapMib > 4 * MAX_SERIAL_YOUNG_MIB;
    if (coreCount > (hasLargeHeap ? nodeCount : 2 * nodeCount)) {
      options.addAll(G1_COLLECTOR_OPTIONS);
    } else {
      options.addAll(SERIAL_COLLECTOR_OPTIONS);
      if (hasLargeHeap) {
        options.add("-XX:MaxNewSize=%dm".formatted(MAX_SERIAL_YOUNG_MIB));
      }
    }
    if (nodeCount > coreCount) {
      options.addAll(SHARED_CORE_COMPILER_OPTIONS);
    } else {
      options.addAll(VECTOR_OPTIONS);
    }
    for (String name : FORWARDED_PROPERTIES) {
      String value = System.getProperty(name);
      if (value != null) {
        options.add("-D%s=%s".formatted(name, value));
      }
    }
    return options;
  }

  private static String formatMaxHeap(long heapMib) {
    return "-Xmx%dm".formatted(heapMib);
  }

  private static long chooseHeapMib(int memoryDivisor, long minHeapMib, long maxHeapMib) {
    long memoryMib =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize() >> 20;
    return Math.clamp(memoryMib / memoryDivisor, minHeapMib, Math.max(minHeapMib, maxHeapMib));
  }
}
