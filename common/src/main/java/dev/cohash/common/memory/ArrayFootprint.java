package dev.cohash.common.memory;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;

/**
 * Computes the heap that an array occupies. G1 gives one of half a region or more whole regions of
 * its own, and with its header an array of a power of two bytes needs a further one.
 */
final class ArrayFootprint {
  private static final int HEADER_BYTES = 16;

  /** 0 unless the process runs one server, with G1. */
  private static volatile long processRegionBytes;

  private ArrayFootprint() {}

  /** Makes {@link #computeBytes(long)} use the regions of this JVM. */
  static void readRegionSize() {
    HotSpotDiagnosticMXBean options =
        ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    processRegionBytes =
        Boolean.parseBoolean(options.getVMOption("UseG1GC").getValue())
            ? Long.parseLong(options.getVMOption("G1HeapRegionSize").getValue())
            : 0;
  }

  static long computeBytes(long elementBytes) {
    return computeBytes(elementBytes, processRegionBytes);
  }

  /** {@code elementBytes} is the size of all elements; {@code regionBytes} is 0 without regions. */
  static long computeBytes(long elementBytes, long regionBytes) {
    long objectBytes = elementBytes + HEADER_BYTES;
    return regionBytes == 0 || objectBytes <= regionBytes / 2
        ? elementBytes
        : Math.ceilDiv(objectBytes, regionBytes) * regionBytes;
  }
}
