package dev.cohash.common.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class HeapGuardTest {
  private static final long MIB = 1 << 20;

  private final FakeHeap heap = new FakeHeap();
  private final HeapGuard guard = new HeapGuard(heap);
  private final MemoryPool pool = new MemoryPool(512 * MIB);
  private final List<QueryComputation> running = new ArrayList<>();

  /** Earlier than the guard's own readings of the clock, so that no timeout expires by itself. */
  private final long nowNanos = System.nanoTime();

  @Test
  void ignoresGarbage() {
    MemoryAccount query = startQuery(100, 5000);
    heap.usedBytes = 1020 * MIB;
    inspectHeap();
    collectFully(850);

    assertThat(isRevoked(query)).isFalse();
    assertThat(heap.hasReserve).isTrue();
  }

  @Test
  void revokesOnlyTheLargestQueryUntilItHasStopped() {
    MemoryAccount allocating = startQuery(1, 100_000);
    MemoryAccount largest = startQuery(100, 600);
    collectFully(950);
    collectFully(990);
    assertThat(isRevoked(largest)).isTrue();
    assertThat(isRevoked(allocating)).isFalse();

    running.removeLast();
    largest.close();
    inspectHeap();
    assertThat(isRevoked(allocating)).isFalse();
    assertThat(guard.isUnderPressure()).isFalse();

    collectFully(950);
    assertThat(isRevoked(allocating)).isTrue();
  }

  @Test
  void revokesAtALowerOccupancyIfTheHeapIsFragmented() {
    MemoryAccount query = startQuery(0, 700);
    collectFully(600);
    heap.hasReserve = false;
    collectFully(700);
    assertThat(isRevoked(query)).isFalse();
    assertThat(heap.hasReserve).isTrue();

    heap.hasReserve = false;
    heap.freeBytes = 100 * MIB;
    collectFully(700);
    assertThat(isRevoked(query)).isTrue();
  }

  @Test
  void sparesSmallQueriesWhenOtherDataFillsTheHeap() {
    MemoryAccount query = startQuery(1, 10);
    heap.freeBytes = 0;
    collectFully(1000);

    assertThat(isRevoked(query)).isFalse();
    assertThat(guard.isUnderPressure()).isFalse();
  }

  private MemoryAccount startQuery(long reservedMib, long allocatedMib) {
    MemoryAccount memory = pool.openAccount();
    memory.reserveBytes(reservedMib * MIB, () -> {});
    running.add(new QueryComputation(memory, () -> allocatedMib * MIB));
    return memory;
  }

  private void collectFully(long liveMib) {
    heap.usedBytes = liveMib * MIB;
    heap.fullCollectionCount++;
    inspectHeap();
  }

  private void inspectHeap() {
    guard.inspectHeap(running, nowNanos);
  }

  private static boolean isRevoked(MemoryAccount memory) {
    return catchThrowable(memory::checkRevocation) != null;
  }

  private static final class FakeHeap implements Heap {
    long usedBytes;
    long fullCollectionCount;
    boolean hasReserve;
    long freeBytes = Long.MAX_VALUE;

    @Override
    public long getMaxBytes() {
      return 1024 * MIB;
    }

    @Override
    public long getUsedBytes() {
      return usedBytes;
    }

    @Override
    public long getLiveBytes() {
      return usedBytes;
    }

    @Override
    public long getFullCollectionCount() {
      return fullCollectionCount;
    }

    @Override
    public long getAllocatedBytes(Thread thread) {
      return 0;
    }

    @Override
    public void allocateReserve(int byteCount) {
      hasReserve = byteCount <= freeBytes;
    }

    @Override
    public boolean retainReserve() {
      return hasReserve;
    }

    @Override
    public boolean isReserveFreed() {
      return !hasReserve;
    }
  }
}
