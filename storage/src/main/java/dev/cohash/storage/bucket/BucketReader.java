package dev.cohash.storage.bucket;

import static com.google.common.base.Preconditions.checkArgument;

import dev.cohash.storage.segment.TableLayout;
import dev.cohash.storage.table.ParentReader;
import dev.cohash.storage.table.TableSnapshot;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Computes the buckets of a table that is not in bucket order yet. They are those that its
 * conversion would assign. Not thread-safe.
 */
public final class BucketReader {
  private final TableSnapshot table;
  private final BlockAssigner assigner;
  private final ParentReader parentReader = new ParentReader();
  private final int[] parentOrdinals;
  private final int[] parentBuckets;

  /** Null if no row has a parent. */
  private final @Nullable BucketReader parentBucketReader;

  /** {@code table} has rows, of which a call reads at most {@code maxRowCount}. */
  public BucketReader(TableSnapshot table, RootKeys rootKeys, int maxRowCount) {
    this.table = table;
    TableLayout layout = table.readLayout();
    checkArgument(
        !rootKeys.listHashColumns(layout).isEmpty(),
        "rootKeys lacks the table with id %s",
        layout.tableId());
    assigner = new BlockAssigner(layout, table, rootKeys, maxRowCount);
    parentOrdinals = new int[maxRowCount];
    parentBuckets = new int[maxRowCount];
    parentBucketReader =
        table.getParent().getOrdinalCount() == 0
            ? null
            : new BucketReader(table.getParent(), rootKeys, maxRowCount);
  }

  /**
   * Writes the live rows of {@code [start, start + count)} that are in a bucket to {@code
   * ordinals}, and returns their count.
   */
  public int selectRows(int bucketIndex, int start, int count, int[] ordinals) {
    int liveCount = table.selectLiveRows(start, count, ordinals);
    if (liveCount == 0) {
      return 0;
    }
    byte[] buckets = readBuckets(ordinals, liveCount);
    int selectedCount = 0;
    for (int index = 0; index < liveCount; index++) {
      ordinals[selectedCount] = ordinals[index];
      selectedCount += buckets[index] == bucketIndex ? 1 : 0;
    }
    return selectedCount;
  }

  private byte[] readBuckets(int[] ordinals, int count) {
    Arrays.fill(parentBuckets, 0, count, -1);
    if (parentBucketReader != null) {
      int[] parents = parentReader.gatherRows(table, ordinals, count);
      int parentCount = 0;
      for (int index = 0; index < count; index++) {
        parentOrdinals[parentCount] = parents[index];
        parentCount += parents[index] < 0 ? 0 : 1;
      }
      if (parentCount > 0) {
        byte[] buckets = parentBucketReader.readBuckets(parentOrdinals, parentCount);
        for (int index = 0, parentIndex = 0; index < count; index++) {
          parentBuckets[index] = parents[index] < 0 ? -1 : buckets[parentIndex++];
        }
      }
    }
    return assigner.assignBlock(ordinals, parentBuckets, count);
  }
}
