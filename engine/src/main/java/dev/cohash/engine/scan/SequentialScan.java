package dev.cohash.engine.scan;

import dev.cohash.engine.column.Chunks;
import dev.cohash.engine.column.ExecutionLimits;
import dev.cohash.storage.PartitionSnapshot;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads morsels in ordinal order, and skips the blocks that a {@link BlockPruner} excludes. */
public final class SequentialScan extends TableScan {
  private final BlockPruner pruner;
  private final MorselQueue morsels;
  private final boolean ownsMorsels;
  private final ExecutionLimits limits;
  private int nextOrdinal;
  private int morselEnd;

  /** Scans the morsels that it takes from {@code sharedMorsels}, or all rows if that is null. */
  public SequentialScan(
      ScanFilter filter,
      Supplier<PartitionSnapshot> partitions,
      BlockPruner pruner,
      @Nullable MorselQueue sharedMorsels,
      ExecutionLimits limits) {
    super(filter, partitions);
    this.pruner = pruner;
    this.limits = limits;
    ownsMorsels = sharedMorsels == null;
    morsels = sharedMorsels == null ? new MorselQueue(() -> table) : sharedMorsels;
  }

  @Override
  public void openCursor() {
    super.openCursor();
    if (ownsMorsels) {
      morsels.resetQueue();
    }
    nextOrdinal = 0;
    morselEnd = 0;
  }

  @Override
  public int nextChunk() {
    while (nextOrdinal < morselEnd || takeMorsel()) {
      int start = nextOrdinal;
      int count = Math.min(Chunks.CHUNK_SIZE, morselEnd - start);
      nextOrdinal += count;
      if (!pruner.excludesRows(partition, start, count)) {
        limits.checkCancellation();
        int rowCount = chunk.loadRange(table, start, count);
        if (rowCount > 0) {
          return rowCount;
        }
      }
    }
    return 0;
  }

  private boolean takeMorsel() {
    MorselQueue.Morsel morsel = morsels.takeMorsel();
    nextOrdinal = morsel.start();
    morselEnd = morsel.end();
    return nextOrdinal < morselEnd;
  }
}
