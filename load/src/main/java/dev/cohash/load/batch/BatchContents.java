package dev.cohash.load.batch;

import com.google.common.collect.ImmutableSetMultimap;
import com.google.common.collect.Iterables;
import dev.cohash.common.load.ConflictAction;
import dev.cohash.load.spool.SpooledPage;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * The spooled statements of a batch.
 *
 * @param skippedKeys the stored keys for which ON CONFLICT DO NOTHING skipped a row
 * @param skippedPartitions by table id, the indexes of the partitions that had {@code skippedKeys}
 * @param readVersions by table id, the earliest version from whose rows its writes were derived
 * @param sourceVersions likewise, also for insertions, whose rows may derive from any table
 */
public record BatchContents(
    Set<Integer> truncatedTableIds,
    List<DeletedKeys.Page> deletions,
    List<DeletedKeys.Page> skippedKeys,
    ImmutableSetMultimap<Integer, Integer> skippedPartitions,
    List<SpooledPage> pages,
    Map<Integer, Long> readVersions,
    Map<Integer, Long> sourceVersions) {
  /** Returns about the size of the rows in the heap. */
  public long estimateByteCount() {
    return pages.stream().mapToLong(SpooledPage::estimateByteCount).sum();
  }

  public long getRowCount() {
    return pages.stream().mapToLong(SpooledPage::getRowCount).sum();
  }

  /** Returns the ids of the tables that are written, or whose keys were skipped. */
  public Set<Integer> listTableIds() {
    Set<Integer> tableIds = new TreeSet<>(truncatedTableIds);
    Iterables.concat(deletions, skippedKeys).forEach(page -> tableIds.add(page.table().id()));
    pages.forEach(page -> tableIds.add(page.getTable().id()));
    return tableIds;
  }

  /** Returns whether no row is deleted or replaced. */
  public boolean isAppendOnly() {
    return truncatedTableIds.isEmpty()
        && deletions.isEmpty()
        && pages.stream().noneMatch(page -> page.getOnConflict() == ConflictAction.REPLACE);
  }
}
