package dev.cohash.load.batch;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.ImmutableSetMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import com.google.common.primitives.ImmutableLongArray;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.load.ConflictAction;
import dev.cohash.common.vector.Batch;
import dev.cohash.common.vector.BatchBuilder;
import dev.cohash.load.spool.PageSizes;
import dev.cohash.load.spool.RowPage;
import dev.cohash.load.spool.SpoolFile;
import dev.cohash.load.spool.SpooledPage;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** The rows and deleted keys that the statements of a batch have added so far. Not thread-safe. */
public final class BatchRows implements AutoCloseable {
  public static final int PAGE_ROW_COUNT = 1 << 15;

  /** Rows of consecutive statements, which would otherwise each be a page. */
  private record Buffer(
      Table table,
      ConflictAction onConflict,
      BatchBuilder rows,
      ImmutableLongArray.Builder lineNumbers,
      AtomicLong byteCount) {
    RowPage buildPage() {
      return new RowPage(table, onConflict, rows.build(), lineNumbers.build().toArray());
    }
  }

  private final SpoolFile spool;
  private final List<DeletedKeys.Page> deletions = new ArrayList<>();
  private final List<DeletedKeys.Page> skippedKeys = new ArrayList<>();
  private final SetMultimap<Integer, Integer> skippedPartitions = HashMultimap.create();
  private final ListMultimap<Integer, SpooledPage> pagesByTableId =
      MultimapBuilder.treeKeys().arrayListValues().build();
  private final Set<Integer> truncatedTableIds = new HashSet<>();
  private final Map<Integer, Buffer> buffersByTableId = new HashMap<>();

  /** The rewritten rows of each table have their own file, which the next rewrite deletes. */
  private final Map<Integer, SpoolFile> rewriteSpoolsByTableId = new HashMap<>();

  public BatchRows(SpoolFile spool) {
    this.spool = spool;
  }

  public void addPage(SpooledPage page) {
    flushBuffer(page.getTable().id());
    pagesByTableId.put(page.getTable().id(), page);
  }

  public void appendRows(RowPage page) {
    Table table = page.table();
    for (PageSizes.Range range : PageSizes.divideRows(page.rows(), PAGE_ROW_COUNT)) {
      Buffer buffer = buffersByTableId.get(table.id());
      if (buffer == null
          || !buffer.table().equals(table)
          || buffer.onConflict() != page.onConflict()
          || buffer.rows().getRowCount() >= PAGE_ROW_COUNT
          || buffer.byteCount().get() + range.byteCount() > PageSizes.MAX_BYTE_COUNT) {
        flushBuffer(table.id());
        buffer =
            new Buffer(
                table,
                page.onConflict(),
                new BatchBuilder(table.getColumnTypes()),
                ImmutableLongArray.builder(),
                new AtomicLong());
        buffersByTableId.put(table.id(), buffer);
      }
      buffer.rows().appendRows(page.rows(), range.start(), range.end());
      buffer
          .lineNumbers()
          .addAll(Arrays.copyOfRange(page.lineNumbers(), range.start(), range.end()));
      buffer.byteCount().addAndGet(range.byteCount());
    }
  }

  public void addDeletedKeys(Table table, Batch keys) {
    for (PageSizes.Range range : PageSizes.divideRows(keys, PAGE_ROW_COUNT)) {
      deletions.add(
          DeletedKeys.Page.spoolKeys(table, keys.selectRows(range.listRowIndexes()), spool));
    }
  }

  /** Records at most one page of the stored keys for which ON CONFLICT DO NOTHING skipped a row. */
  public void addSkippedKeys(Table table, Batch keys, Set<Integer> partitionIndexes) {
    skippedPartitions.putAll(table.id(), partitionIndexes);
    if (keys.rowCount() > 0) {
      skippedKeys.add(DeletedKeys.Page.spoolKeys(table, keys, spool));
    }
  }

  public List<DeletedKeys.Page> getSkippedKeys() {
    return skippedKeys;
  }

  public ImmutableSetMultimap<Integer, Integer> getSkippedPartitions() {
    return ImmutableSetMultimap.copyOf(skippedPartitions);
  }

  /**
   * Replaces the rows of {@code table} by {@code pages}. Takes ownership of {@code rewriteSpool}.
   */
  public void replaceRows(Table table, List<RowPage> pages, SpoolFile rewriteSpool) {
    clearRows(table);
    rewriteSpoolsByTableId.put(table.id(), rewriteSpool);
    pages.forEach(this::appendRows);
  }

  @Override
  public void close() {
    rewriteSpoolsByTableId.values().forEach(SpoolFile::close);
  }

  /** Removes the rows of {@code table}, and keeps its deleted keys. */
  private void clearRows(Table table) {
    Optional.ofNullable(rewriteSpoolsByTableId.remove(table.id())).ifPresent(SpoolFile::close);
    pagesByTableId.removeAll(table.id());
    buffersByTableId.remove(table.id());
  }

  public void truncateTable(Table table) {
    dropTable(table);
    truncatedTableIds.add(table.id());
  }

  /**
   * Adds NULLs to the rows of {@code before} for the new columns of {@code after}. Rows that also
   * lack a column of a concurrent transaction keep their table, so that the commit fails.
   */
  public void extendRows(Table before, Table after) {
    Predicate<Table> isCurrent =
        table -> table.id() == before.id() && table.columns().size() == before.columns().size();
    flushBuffer(before.id());
    pagesByTableId
        .get(before.id())
        .replaceAll(
            page ->
                isCurrent.test(page.getTable())
                    ? new SpooledPage(page.readPage().extendRows(after), spool)
                    : page);
    UnaryOperator<DeletedKeys.Page> replaceTable =
        page ->
            isCurrent.test(page.table())
                ? new DeletedKeys.Page(after, page.keyCount(), page.spool(), page.keys())
                : page;
    deletions.replaceAll(replaceTable);
    skippedKeys.replaceAll(replaceTable);
  }

  /** Removes all writes to {@code table}. */
  public void dropTable(Table table) {
    clearRows(table);
    deletions.removeIf(page -> page.table().id() == table.id());
    skippedKeys.removeIf(page -> page.table().id() == table.id());
    truncatedTableIds.remove(table.id());
  }

  /** Returns the ids of the tables for which a commit would store or check anything. */
  public Set<Integer> listTableIds() {
    Set<Integer> tableIds = new HashSet<>(truncatedTableIds);
    Iterables.concat(deletions, skippedKeys).forEach(page -> tableIds.add(page.table().id()));
    tableIds.addAll(Sets.union(pagesByTableId.keySet(), buffersByTableId.keySet()));
    return tableIds;
  }

  public Set<Integer> getTruncatedTableIds() {
    return truncatedTableIds;
  }

  public List<DeletedKeys.Page> getDeletions() {
    return deletions;
  }

  List<DeletedKeys.Page> listDeletions(Table table) {
    return deletions.stream().filter(page -> page.table().id() == table.id()).toList();
  }

  /** Returns the rows of {@code table} in their order, reading one page at a time. */
  public Stream<RowPage> readRows(Table table) {
    return Stream.concat(
        pagesByTableId.get(table.id()).stream().map(SpooledPage::readPage),
        Stream.ofNullable(buffersByTableId.get(table.id())).map(Buffer::buildPage));
  }

  public long countRows(int tableId) {
    Buffer buffer = buffersByTableId.get(tableId);
    return pagesByTableId.get(tableId).stream().mapToLong(SpooledPage::getRowCount).sum()
        + (buffer == null ? 0 : buffer.rows().getRowCount());
  }

  public long countRows() {
    return Sets.union(pagesByTableId.keySet(), buffersByTableId.keySet()).stream()
        .mapToLong(this::countRows)
        .sum();
  }

  /**
   * Returns about the heap that reading the spooled rows and deleted keys of {@code table} takes.
   */
  long estimateByteCount(Table table) {
    return pagesByTableId.get(table.id()).stream().mapToLong(SpooledPage::estimateByteCount).sum()
        + listDeletions(table).stream().mapToLong(page -> page.keys().length()).sum();
  }

  public List<SpooledPage> flushPages() {
    List.copyOf(buffersByTableId.keySet()).forEach(this::flushBuffer);
    return List.copyOf(pagesByTableId.values());
  }

  private void flushBuffer(int tableId) {
    Buffer buffer = buffersByTableId.get(tableId);
    if (buffer != null) {
      pagesByTableId.put(
          tableId,
          new SpooledPage(buffer.buildPage(), rewriteSpoolsByTableId.getOrDefault(tableId, spool)));
      // A query may fail on a full spool, and its transaction continue from a savepoint.
      buffersByTableId.remove(tableId);
    }
  }
}
