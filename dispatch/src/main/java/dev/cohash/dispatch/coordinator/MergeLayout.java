package dev.cohash.dispatch.coordinator;

import com.google.common.collect.Lists;
import com.google.common.math.IntMath;
import com.google.common.primitives.Longs;
import dev.cohash.common.vector.SplitBatches;
import dev.cohash.dispatch.coordinator.Topology.Cell;
import dev.cohash.dispatch.protocol.HeldResult;
import dev.cohash.dispatch.protocol.MergeTree;
import dev.cohash.dispatch.protocol.PartialResult;
import dev.cohash.rpc.Address;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The holders of a round's results, the number of ranges, and the nodes that merge each range: one
 * in each cell, of which one is the owner. Only holders merge, since they have just answered.
 */
final class MergeLayout {
  /** Each range costs every holder a request, so none has less than this. */
  private static final long MIN_RANGE_BYTES = Math.min(8 << 20, 32 * SplitBatches.MIN_BYTE_COUNT);

  /**
   * Ranges beyond this many, or beyond this many requests in a cell, do not speed up a merge. They
   * only bound its memory and messages.
   */
  private static final int PARALLEL_RANGE_COUNT = 32;

  private static final int PARALLEL_REQUEST_COUNT = 384;

  /** The decoded bytes of one range before any merge, in one cell and in all. */
  private static final long MAX_CELL_RANGE_BYTES = 32 << 20;

  private static final long MAX_RANGE_BYTES = 512 << 20;
  private static final int MAX_RANGE_COUNT = 4096;

  /** The holders in one cell, as the leaves of a tree. */
  record CellHolders(Cell cell, List<MergeTree> leaves) {
    List<Address> getAddresses() {
      return Lists.transform(leaves, MergeTree::node);
    }
  }

  private final List<CellHolders> cells = new ArrayList<>();
  private final int rangeCount;
  private long byteCount;

  MergeLayout(Topology topology, List<PartialResult> results) {
    long maxCellBytes = 0;
    int maxHolderCount = 1;
    for (Cell cell : topology.getCells()) {
      Map<Address, MergeTree> leaves = new LinkedHashMap<>();
      long cellBytes = 0;
      for (PartialResult result : results) {
        if (!result.held().isEmpty() && cell.partitions().intersects(result.partitions())) {
          for (HeldResult held : result.held()) {
            leaves
                .computeIfAbsent(
                    held.holder(), holder -> new MergeTree(holder, new ArrayList<>(), List.of()))
                .resultIds()
                .add(held.id());
            cellBytes += held.byteCount();
          }
        }
      }
      if (!leaves.isEmpty()) {
        cells.add(new CellHolders(cell, List.copyOf(leaves.values())));
      }
      maxCellBytes = Math.max(maxCellBytes, cellBytes);
      maxHolderCount = Math.max(maxHolderCount, leaves.size());
      byteCount += cellBytes;
    }
    long minCount =
        Longs.max(
            Longs.min(
                byteCount / MIN_RANGE_BYTES,
                PARALLEL_RANGE_COUNT,
                PARALLEL_REQUEST_COUNT / maxHolderCount),
            maxCellBytes / MAX_CELL_RANGE_BYTES,
            byteCount / MAX_RANGE_BYTES);
    rangeCount = IntMath.ceilingPowerOfTwo(Math.clamp(minCount, 1, MAX_RANGE_COUNT));
  }

  List<CellHolders> getCells() {
    return cells;
  }

  int getRangeCount() {
    return rangeCount;
  }

  long getByteCount() {
    return byteCount;
  }

  /**
   * Returns the tree of a range. A range has the same nodes in every query, so that their
   * connections between the cells are open.
   *
   * @param attemptIndex each further attempt moves on to the next members
   */
  MergeTree createTree(int rangeIndex, int attemptIndex, Set<Address> suspects) {
    List<MergeTree> subtrees =
        cells.stream()
            .map(
                holders ->
                    new MergeTree(
                        chooseMerger(holders, rangeIndex, attemptIndex, suspects),
                        List.of(),
                        holders.leaves()))
            .toList();
    if (subtrees.size() == 1) {
      return subtrees.getFirst();
    }
    long position =
        (long) rangeIndex * cells.getFirst().cell().addresses().size() * cells.size() / rangeCount;
    return new MergeTree(
        subtrees.get(Math.floorMod(position + attemptIndex, cells.size())).node(),
        List.of(),
        subtrees);
  }

  private Address chooseMerger(
      CellHolders holders, int rangeIndex, int attemptIndex, Set<Address> suspects) {
    List<Address> members = holders.cell().addresses();
    Address preferred =
        members.get((rangeIndex * members.size() / rangeCount + attemptIndex) % members.size());
    List<Address> trusted =
        holders.getAddresses().stream().filter(holder -> !suspects.contains(holder)).toList();
    List<Address> eligible = trusted.isEmpty() ? holders.getAddresses() : trusted;
    return eligible.contains(preferred)
        ? preferred
        : eligible.get((rangeIndex + attemptIndex) % eligible.size());
  }
}
