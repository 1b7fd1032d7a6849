package dev.cohash.load;

import com.google.common.collect.Sets;
import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.catalog.ForeignKey;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.format.DateOrder;
import dev.cohash.common.load.ColumnDefaults;
import dev.cohash.common.load.ConflictAction;
import dev.cohash.common.load.CopyOptions;
import dev.cohash.common.plan.QueryPlan;
import dev.cohash.common.vector.Batch;
import dev.cohash.load.batch.BatchContents;
import dev.cohash.load.batch.BatchRows;
import dev.cohash.load.batch.WriteOverlay;
import dev.cohash.load.context.LoadContext;
import dev.cohash.load.context.TaskWindow;
import dev.cohash.load.copy.CopyBlock;
import dev.cohash.load.copy.CopyParser;
import dev.cohash.load.routing.StatementKeyCheck;
import dev.cohash.load.spool.RowPage;
import dev.cohash.load.spool.SpoolFile;
import dev.cohash.load.spool.SpooledPage;
import dev.cohash.metadata.commit.BatchIdentity;
import java.io.IOException;
import java.io.InputStream;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one transaction, spooled to the coordinator's disk until it commits. Types and NOT
 * NULL are checked as rows arrive; keys are checked at the commit, so tables may come in any order.
 * Not thread-safe.
 */
public final class LoadBatch implements AutoCloseable {
  private final LoadContext context;
  private final SpoolFile spool;
  private final BatchRows rows;
  private final StatementKeyCheck keyCheck;
  private final ContentDigest digest = new ContentDigest();
  private final Map<Integer, Long> readVersions = new HashMap<>();

  LoadBatch(LoadContext context) {
    this.context = context;
    spool = new SpoolFile(context.spoolDirectory());
    rows = new BatchRows(spool);
    keyCheck = new StatementKeyCheck(context, rows);
  }

  /** Adds the data of a COPY statement, and returns the count of the rows that it does not skip. */
  public long copyRows(
      InputStream input,
      Table table,
      List<Integer> columnIndexes,
      ColumnDefaults defaults,
      CopyOptions options,
      ConflictAction onConflict,
      ZoneId timeZone,
      DateOrder dateOrder)
      throws IOException {
    List<SpooledPage> pages = new ArrayList<>();
    try (TaskWindow<Optional<SpooledPage>> tasks =
        new TaskWindow<>(
            context.cpuExecutor(), context.getWindowSize(), page -> page.ifPresent(pages::add))) {
      CopyParser.cutInput(
          input,
          table,
          columnIndexes,
          options,
          block -> {
            context.checkCancellation();
            tasks.submitTask(
                () -> {
                  CopyBlock.ParsedRows parsed = block.parseRows(timeZone, dateOrder);
                  return spoolPage(
                      new RowPage(table, onConflict, parsed.rows(), parsed.lineNumbers()),
                      defaults);
                });
          });
      tasks.finishTasks();
    }
    if (skipsConflicts(table, onConflict)) {
      return keyCheck.appendNewRows(table, pages);
    }
    for (SpooledPage page : pages) {
      rows.addPage(page);
      keyCheck.recordRows(table, () -> page.readColumns(table.primaryKey()));
    }
    return pages.stream().mapToLong(SpooledPage::getRowCount).sum();
  }

  /**
   * Adds {@code newRows}, which have all columns of {@code table}, and returns the count of those
   * that it does not skip. Errors call row n line n.
   */
  public long insertRows(
      Table table, Batch newRows, ColumnDefaults defaults, ConflictAction onConflict) {
    RowPage page = RowPage.numberRows(table, onConflict, newRows);
    digest.addRows(page);
    return appendRows(page.fillDefaults(defaults));
  }

  /**
   * Like {@link #insertRows}, for the rows that {@code query} computed from stored rows. If they
   * are upserts, the commit fails with SQLSTATE 40001 if a later batch may have written the same
   * keys. The batch's digest covers the query, since a resent batch computes other rows.
   */
  public long insertQueryResult(
      Table table,
      Batch newRows,
      ColumnDefaults defaults,
      ConflictAction onConflict,
      SourceQuery query) {
    RowPage page = RowPage.numberRows(table, onConflict, newRows).fillDefaults(defaults);
    if (onConflict == ConflictAction.REPLACE) {
      readVersions.merge(table.id(), query.readVersion(), Math::min);
    }
    digest.addStatement(table, query);
    return appendRows(page);
  }

  /**
   * Deletes the rows with the primary keys {@code keys}, and the descendants to which that
   * cascades; {@code query} is as in {@link #insertQueryResult}.
   */
  public void deleteRows(Table table, Batch keys, SourceQuery query) {
    if (keys.rowCount() > 0) {
      checkReferencingTablesUnwritten(table);
    }
    readVersions.merge(table.id(), query.readVersion(), Math::min);
    digest.addStatement(table, query);
    keyCheck.supersedeRows(table, keys, false);
    rows.addDeletedKeys(table, keys);
  }

  /** Deletes all rows of {@code table}. The caller truncates the tables that reference it too. */
  public void truncateTable(Table table) {
    digest.addTruncation(table);
    rows.truncateTable(table);
    keyCheck.resetIndexes();
  }

  /** Returns {@code query} as it reads the tables after the writes so far, or fails with 0A000. */
  public QueryPlan applyWrites(QueryPlan query, Catalog catalog) {
    return new QueryPlan(
        new WriteOverlay(rows, catalog, query.variables()).rewritePlan(query.root()),
        query.columns(),
        query.readsUserTable(),
        query.variables());
  }

  /** Returns once the batch is committed and on two nodes. {@code batchId} may be null. */
  public LoadResult commitBatch(@Nullable String batchId) {
    BatchIdentity identity = batchId == null ? null : createIdentity(batchId);
    return new BatchCommitter(context, getContents(), identity).commitBatch();
  }

  /** Fails as {@link #commitBatch} would on a key violation, and stores nothing. */
  public void checkKeys() {
    new BatchCommitter(context, getContents(), null).checkKeys();
  }

  /** Returns the number of rows added so far. */
  public long getRowCount() {
    return rows.countRows();
  }

  public boolean isEmpty() {
    return rows.getTruncatedTableIds().isEmpty()
        && rows.getDeletions().isEmpty()
        && rows.countRows() == 0;
  }

  @Override
  public void close() {
    keyCheck.close();
    spool.close();
  }

  /** Uses the digest of release 0.1.0 if that release committed these rows under the id. */
  private BatchIdentity createIdentity(String batchId) {
    String untrimmedDigest = digest.formatUntrimmedDigest();
    boolean isStoredUntrimmed =
        !untrimmedDigest.equals(digest.formatDigest())
            && context
                .metadata()
                .findBatch(batchId)
                .filter(batch -> batch.contentDigest().equals(untrimmedDigest))
                .isPresent();
    return new BatchIdentity(batchId, isStoredUntrimmed ? untrimmedDigest : digest.formatDigest());
  }

  BatchContents getContents() {
    return new BatchContents(
        rows.getTruncatedTableIds(),
        rows.getDeletions(),
        rows.getSkippedKeys(),
        rows.flushPages(),
        readVersions);
  }

  private long appendRows(RowPage page) {
    page.checkNotNullConstraints();
    int rowCount = page.rows().rowCount();
    if (skipsConflicts(page.table(), page.onConflict())) {
      List<SpooledPage> pages = new ArrayList<>();
      for (int start = 0; start < rowCount; start += BatchRows.PAGE_ROW_COUNT) {
        int end = Math.min(rowCount, start + BatchRows.PAGE_ROW_COUNT);
        pages.add(new SpooledPage(page.selectRows(IntStream.range(start, end).toArray()), spool));
      }
      return keyCheck.appendNewRows(page.table(), pages);
    }
    // Past the limits no statement can read the table, and the commit rejects a repeated key.
    if (page.onConflict() == ConflictAction.REPLACE
        && WriteOverlay.isWithinLimits(rows, page.table())) {
      keyCheck.supersedeRows(page.table(), page.getKeys(), true);
    }
    rows.appendRows(page);
    keyCheck.recordRows(page.table(), page::getKeys);
    return rowCount;
  }

  private static boolean skipsConflicts(Table table, ConflictAction onConflict) {
    return onConflict == ConflictAction.IGNORE && !table.primaryKey().isEmpty();
  }

  /** The commit applies all deletions first, so they would miss the references in earlier rows. */
  private void checkReferencingTablesUnwritten(Table table) {
    Set<Integer> affectedTableIds = Sets.newHashSet(table.id());
    for (Table other : context.metadata().getLastKnownState().catalog().tables()) {
      for (ForeignKey key : other.foreignKeys()) {
        if (!affectedTableIds.contains(key.referencedTableId())) {
          continue;
        }
        if (rows.countRows(other.id()) > 0) {
          throw new SqlException(
              SqlState.FEATURE_NOT_SUPPORTED,
              "DELETE from table \"%s\" is not supported after its transaction has written rows of table \"%s\", which depends on it"
                  .formatted(table.name(), other.name()),
              "Put the DELETE first, or commit the other writes before it.");
        }
        if (other.cascadesDeletes(key)) {
          affectedTableIds.add(other.id());
        }
      }
    }
  }

  private Optional<SpooledPage> spoolPage(RowPage parsed, ColumnDefaults defaults) {
    digest.addRows(parsed);
    RowPage page = parsed.fillDefaults(defaults);
    page.checkNotNullConstraints();
    return page.rows().rowCount() == 0
        ? Optional.empty()
        : Optional.of(new SpooledPage(page, spool));
  }
}
