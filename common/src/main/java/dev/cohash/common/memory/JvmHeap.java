package dev.cohash.common.memory;

import com.sun.management.ThreadMXBean;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.lang.management.MemoryUsage;
import java.lang.ref.SoftReference;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The heap of this JVM. */
final class JvmHeap implements Heap {
  /** Those of G1, and of the serial and parallel collectors. */
  private static final Set<String> FULL_COLLECTOR_NAMES =
      Set.of("G1 Old Generation", "MarkSweepCompact", "PS MarkSweep");

  private static final int MIN_PIECE_COUNT = 16;

  /** With its header, a piece of the reserve fills whole regions of G1. */
  private static final int MAX_HEADER_BYTES = 32;

  private final Runtime runtime = Runtime.getRuntime();
  private final ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
  private final List<GarbageCollectorMXBean> fullCollectors =
      ManagementFactory.getGarbageCollectorMXBeans().stream()
          .filter(collector -> FULL_COLLECTOR_NAMES.contains(collector.getName()))
          .toList();
  private final List<MemoryPoolMXBean> pools =
      ManagementFactory.getMemoryPoolMXBeans().stream()
          .filter(pool -> pool.getType() == MemoryType.HEAP)
          .toList();

  private volatile SoftReference<byte @Nullable []> firstPiece = new SoftReference<>(null);
  private List<SoftReference<byte[]>> laterPieces = List.of();

  @Override
  public long getMaxBytes() {
    return runtime.maxMemory();
  }

  @Override
  public long getUsedBytes() {
    return runtime.totalMemory() - runtime.freeMemory();
  }

  @Override
  public long getLiveBytes() {
    long liveBytes = 0;
    for (MemoryPoolMXBean pool : pools) {
      MemoryUsage usage = pool.getCollectionUsage();
      liveBytes += usage == null ? 0 : usage.getUsed();
    }
    return Math.min(liveBytes, getUsedBytes());
  }

  @Override
  public long getFullCollectionCount() {
    return fullCollectors.isEmpty() ? 0 : fullCollectors.getFirst().getCollectionCount();
  }

  @Override
  public long getAllocatedBytes(Thread thread) {
    return threads.getThreadAllocatedBytes(thread.threadId());
  }

  @Override
  public void allocateReserve(int byteCount) {
    // Each piece is soft as soon as it exists. One array would be strongly reachable while it is
    // zeroed, and if it took the last free bytes, another thread's allocation would fail.
    int pieceBytes = Integer.highestOneBit(byteCount / MIN_PIECE_COUNT);
    List<SoftReference<byte[]>> pieces = new ArrayList<>();
    laterPieces = List.of();
    firstPiece = new SoftReference<>(new byte[pieceBytes - MAX_HEADER_BYTES]);
    while (pieces.size() + 1 < byteCount / pieceBytes && !isReserveFreed()) {
      pieces.add(new SoftReference<>(new byte[pieceBytes - MAX_HEADER_BYTES]));
    }
    laterPieces = pieces;
  }

  @Override
  public boolean retainReserve() {
    return firstPiece.get() != null && laterPieces.stream().allMatch(piece -> piece.get() != null);
  }

  @Override
  public boolean isReserveFreed() {
    return firstPiece.refersTo(null);
  }
}
