package dev.cohash.engine.aggregate;

import dev.cohash.common.plan.PlanNode;
import dev.cohash.engine.column.Chunks;
import dev.cohash.engine.column.ColumnSource;
import dev.cohash.engine.column.ExecutionLimits;
import dev.cohash.engine.fused.Formula;
import dev.cohash.engine.fused.LoopTiering;
import dev.cohash.engine.group.GroupRuns;
import dev.cohash.engine.group.GroupTable;
import dev.cohash.engine.kernel.Kernels;
import dev.cohash.engine.operator.Layouts;
import dev.cohash.engine.operator.Operator;
import java.util.Arrays;
import java.util.List;

/**
 * Computes the sums and counts of a {@link HashAggregation} with generated loops. If those are all
 * its calls and the keys have few possible values, rows are added by {@link KeySlots}, and only
 * evicted sums reach the group table. Otherwise they are added by group. Either pays only if a slot
 * gets many rows, so it starts after the aggregation has seen that many.
 */
final class FusedAggregation {
  /** Evicting a slot costs about as much as fusion saves on this many rows. */
  private static final int MIN_ROWS_PER_SLOT = 8;

  /** The same for the fixed cost of evicting all slots. */
  private static final int MIN_ROW_COUNT = 2 * Chunks.CHUNK_SIZE;

  /** More slots than this miss the cache more often than the lookup of a group does. */
  private static final int MAX_SLOT_COUNT = 1 << 20;

  /** An attempt that has failed evaluates its inputs in vain, so it waits this many chunks. */
  private static final int RETRY_INTERVAL = 16;

  private enum Mode {
    IDLE,
    BY_KEY,
    BY_GROUP,
    BY_GROUP_AND_STRIPE
  }

  private final int callCount;
  private final GroupTable table;
  private final GroupedCalls states;

  private final FusedSums calls;
  private final KeySlots keySlots;
  private final PackedSums sums;
  private final Stripes stripes = new Stripes();
  private List<Formula> summands = List.of();
  private int layoutSlotCount = 1;
  private Mode mode = Mode.IDLE;
  private long keySlotCount;
  private int chunkCount;

  /** The rows since the last attempt to fuse a chunk, if that failed, and otherwise 0. */
  private int interpretedRowCount;

  /** Whether groups came in runs, which the interpreter adds with one addition each. */
  private boolean hasRuns;

  /**
   * Whether the last chunk had a narrow range of keys, as it has of a key that follows the stored
   * order.
   */
  private boolean hasFewSlots = true;

  /** The rows since all slots were last evicted. */
  private long seenRowCount;

  FusedAggregation(
      PlanNode.Aggregate aggregate, GroupTable table, GroupedCalls states, ExecutionLimits limits) {
    this.table = table;
    this.states = states;

    callCount = aggregate.calls().size();
    calls = new FusedSums(aggregate.calls(), aggregate.input().getOutputs());
    keySlots = new KeySlots(Layouts.getTypes(aggregate.keys()));
    sums = new PackedSums(new SumLayout(summands, 1), limits, this::addEvictedSums);
  }

  /**
   * Adds the current chunk of {@code input}, or returns false if the caller should interpret it.
   */
  boolean addChunk(Operator input, ColumnSource keys, int rowCount) {
    seenRowCount += rowCount;
    if (mode == Mode.IDLE && !canAffordSlots(table.getGroupCount())) {
      return false;
    }
    chunkCount++;
    boolean hasFailed = interpretedRowCount > 0;
    interpretedRowCount += rowCount;
    if (hasFailed && !isRetryDue()) {
      return false;
    }
    boolean isAdded = fuseChunk(input, keys, rowCount);
    interpretedRowCount = isAdded ? 0 : rowCount;
    return isAdded;
  }

  private boolean isRetryDue() {
    return chunkCount % RETRY_INTERVAL == 0 || LoopTiering.isEager();
  }

  private boolean fuseChunk(Operator input, ColumnSource keys, int rowCount) {
    if (calls.bindRows(input, rowCount)) {
      // Formulas change only a few times, so the mode continues without a new justification.
      sums.evictAllSlots();
      summands = calls.deriveSummands();
      sums.setLayout(new SumLayout(summands, layoutSlotCount));
    }
    int fusedCount = calls.getFusedCallIndexes().cardinality();
    if (fusedCount == callCount && bindKeySlots(keys, rowCount)) {
      if (prepareLayout((int) keySlotCount)) {
        addByKey(rowCount);
        return true;
      }
    } else if (fusedCount > 0
        && !hasRuns
        && canAffordSlots(table.getGroupCount())
        && prepareLayout(table.getGroupCount())) {
      addByGroup(input, keys, rowCount);
      return true;
    }
    if (mode != Mode.IDLE) {
      completeSums();
    }
    return false;
  }

  /** Passes all sums to the group table and the accumulators. */
  void completeSums() {
    switchMode(Mode.IDLE);
    seenRowCount = 0;
  }

  /** Returns whether the chunk should be added by key. */
  private boolean bindKeySlots(ColumnSource keys, int rowCount) {
    // Keys that needed too many slots may come in a denser form later.
    if (mode != Mode.BY_KEY && !canAffordSlots(keySlotCount) && !isRetryDue()) {
      return false;
    }
    keySlotCount = keySlots.bindKeys(keys, rowCount);
    return (mode == Mode.BY_KEY && !keySlots.needsRenumbering()) || canAffordSlots(keySlotCount);
  }

  /** Returns whether there are compiled loops whose layout suits {@code slotCount} slots. */
  private boolean prepareLayout(int slotCount) {
    if (slotCount > layoutSlotCount && !sums.getLayout().suitsSlotCount(slotCount)) {
      layoutSlotCount = 2 * Integer.highestOneBit(slotCount) - 1;
      sums.evictAllSlots();
      sums.setLayout(new SumLayout(summands, layoutSlotCount));
    }
    return sums.getLayout().suitsSlotCount(slotCount)
        && sums.getLayout().requestCode(interpretedRowCount);
  }

  private void addByKey(int rowCount) {
    if (mode != Mode.BY_KEY || keySlots.needsRenumbering()) {
      switchMode(Mode.BY_KEY);
      keySlots.renumberSlots((int) keySlotCount);
      seenRowCount -= MIN_ROW_COUNT + MIN_ROWS_PER_SLOT * keySlotCount;
    }
    if (keySlotCount > 1 && (hasFewSlots || isRetryDue())) {
      int[] slots = keySlots.computeSlots(rowCount, false);
      Kernels.Bounds range = Kernels.getCurrent().computeIntBounds(slots, rowCount);
      hasFewSlots = PackedSums.isNarrowRange(range);
      sums.addRows(slots, range, (int) keySlotCount, rowCount);
    } else {
      sums.addRows(keySlots.computeSlots(rowCount, true), (int) keySlotCount, rowCount);
    }
  }

  private void addByGroup(Operator input, ColumnSource keys, int rowCount) {
    boolean usesStripes =
        table.getGroupCount() > 1
            && table.getGroupCount() <= KeySlots.MAX_STRIPED_KEY_COUNT / KeySlots.STRIPE_COUNT;
    Mode groupMode = usesStripes ? Mode.BY_GROUP_AND_STRIPE : Mode.BY_GROUP;
    if (mode != groupMode) {
      switchMode(groupMode);
    }
    GroupRuns groups = table.insertKeys(keys, rowCount);
    hasRuns = groups.getRunCount() > 0;
    if (usesStripes) {
      sums.addRows(
          stripes.assignSlots(groups.getRowGroups(), KeySlots.STRIPE_COUNT, rowCount),
          table.getGroupCount() * KeySlots.STRIPE_COUNT,
          rowCount);
    } else {
      sums.addRows(groups.getRowGroups(), table.getGroupCount(), rowCount);
    }
    states.addRows(groups, rowCount, table.getGroupCount(), input, calls.getFusedCallIndexes());
  }

  private void switchMode(Mode newMode) {
    sums.evictAllSlots();
    mode = newMode;
  }

  private boolean canAffordSlots(long slotCount) {
    return slotCount <= MAX_SLOT_COUNT
        && (seenRowCount >= MIN_ROW_COUNT + MIN_ROWS_PER_SLOT * slotCount || LoopTiering.isEager())
        && sums.hasMemoryForSlots((int) slotCount);
  }

  private void addEvictedSums(int[] slots, long[] counts, int sumCount) {
    int[] groups =
        switch (mode) {
          case BY_KEY ->
              table.insertKeys(keySlots.decodeKeys(slots, sumCount), sumCount).getRowGroups();
          case BY_GROUP_AND_STRIPE ->
              Arrays.stream(slots, 0, sumCount).map(slot -> slot / KeySlots.STRIPE_COUNT).toArray();
          default -> slots;
        };
    calls.addEvictedSums(
        sums, counts, new GroupedRows(groups, sumCount, table.getGroupCount(), false), states);
  }
}
