package dev.cohash.load;

import com.google.common.collect.ImmutableSetMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import dev.cohash.common.Checkpoints;
import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.catalog.Schema;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.format.DateOrder;
import dev.cohash.common.load.ColumnDefaults;
import dev.cohash.common.load.ConflictAction;
import dev.cohash.common.load.CopyOptions;
import dev.cohash.common.load.RowChange;
import dev.cohash.common.manifest.Manifest;
import dev.cohash.common.memory.SessionMemory;
import dev.cohash.common.plan.QueryPlan;
import dev.cohash.common.query.ResultRows;
import dev.cohash.common.vector.Batch;
import dev.cohash.load.batch.BatchContents;
import dev.cohash.load.batch.BatchRows;
import dev.cohash.load.batch.DeletedKeys;
import dev.cohash.load.batch.SpooledChanges;
import dev.cohash.load.batch.WriteOverlay;
import dev.cohash.load.context.LoadContext;
import dev.cohash.load.context.TaskWindow;
import dev.cohash.load.copy.CopyBlock;
import dev.cohash.load.copy.CopyParser;
import dev.cohash.load.digest.ContentDigest;
import dev.cohash.load.digest.FirstAttempt;
import dev.cohash.load.digest.SessionHashes;
import dev.cohash.load.digest.StatementOrder;
import dev.cohash.load.digest.StatementText;
import dev.cohash.load.routing.ReadRowCheck;
import dev.cohash.load.routing.StatementKeyCheck;
import dev.cohash.load.spool.PageSizes;
import dev.cohash.load.spool.RowPage;
import dev.cohash.load.spool.SpoolFile;
import dev.cohash.load.spool.SpooledPage;
import dev.cohash.load.step.NodeWrite;
import dev.cohash.load.step.StepChain;
import dev.cohash.load.step.WriteSet;
import dev.cohash.metadata.commit.TransactionChanges;
import dev.cohash.metadata.commit.WrittenTable;
import dev.cohash.metadata.state.CatalogOverlay;
import dev.cohash.rpc.cluster.ClusterState;
import java.io.IOException;
import java.io.InputStream;
import java.time.Instant;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The writes of one transaction. Rows are spooled to the coordinator's disk until it commits. Types
 * and NOT NULL are checked as they arrive; keys are checked at the commit, so tables may come in
 * any order. A large statement runs on the nodes, and becomes a step of a {@link StepChain}, as do
 * the spooled rows once such a statement depends on them or a query cannot carry them. Not
 * thread-safe.
 */
public final class LoadBatch implements AutoCloseable {
  private final LoadContext context;
  private final SpoolFile spool;
  private final StepChain steps;

  /** The rows of {@code steps}, which may have to be routed again. */
  private final List<BatchRows> stagedRows = new ArrayList<>();

  /** The writes that follow {@code steps}, or commute with them. */
  private BatchRows rows;

  private StatementKeyCheck keyCheck;
  private final ContentDigest digest = new ContentDigest(this::listTableKeys);
  private final Map<Integer, Long> readVersions = new HashMap<>();
  private final Map<Integer, Long> sourceVersions = new HashMap<>();
  private final Map<Integer, WrittenTable> writtenTablesById = new TreeMap<>();
  private final Map<Integer, Runnable> writeReleasesByTableId = new HashMap<>();
  private final Set<Integer> truncatedLineageIds = new HashSet<>();

  /** Of those, the tables that a copy has replaced since, which discarded their truncation. */
  private final Set<Integer> copiedLineageIds = new HashSet<>();

  private CatalogOverlay overlay = CatalogOverlay.EMPTY;
  private volatile @Nullable FirstAttempt firstAttempt;

  LoadBatch(LoadContext context) {
    this.context = context;
    spool = new SpoolFile(context.spoolDirectory());
    steps = new StepChain(context);
    beginRows();
  }

  /** Declares the batch a resend. Precedes its statements. */
  public void setFirstAttempt(FirstAttempt attempt) {
    firstAttempt = attempt;
    keyCheck.markResend();
  }

  /** Sets the uncommitted catalog changes of the batch's transaction. */
  public void setCatalogOverlay(CatalogOverlay catalogOverlay) {
    overlay = catalogOverlay;
  }

  /**
   * Precedes a statement that may replace or delete rows that it reads at {@code readVersion}, so
   * that the commit can compare their keys with those of any number of later batches.
   */
  public void retainConcurrentWrites(Table table, long readVersion) {
    writeReleasesByTableId.computeIfAbsent(
        table.id(), tableId -> context.metadata().retainWrites(tableId, readVersion));
  }

  /**
   * Precedes {@link #dropTable} or {@link #truncateTable} of all {@code tables}. The commit will
   * not see their spooled rows, so their key violations are reported here.
   *
   * @param checksReferences false if a copy of the rows keeps their foreign keys
   */
  public void checkDiscardedRows(List<Table> tables, boolean checksReferences) {
    var _ =
        runKeyCheck(
            () -> {
              tables.forEach(
                  table -> keyCheck.checkAllRows(table, checksReferences, this::getContents));
              return true;
            });
  }

  /** Discards the writes to a table that the transaction drops. */
  public void dropTable(Table table) {
    rows.dropTable(table);
    steps.dropTable(table.id());
    if (writtenTablesById.remove(table.id()) != null) {
      getStatementOrder().endSegment();
    }
    readVersions.remove(table.id());
    sourceVersions.remove(table.id());
    keyCheck.resetIndexes();
  }

  /** Makes the commit record a truncation of {@code table} for the copy that replaces it. */
  public void retainTruncation(Table table) {
    if (truncatedLineageIds.contains(table.getLineageId())) {
      copiedLineageIds.add(table.getLineageId());
    }
  }

  /** Adapts the earlier writes to the transaction's own ALTER TABLE. New columns are NULL. */
  public void alterTable(Table before, Table after) {
    writtenTablesById.computeIfPresent(
        before.id(),
        (_, written) -> written.matchesTable(before) ? WrittenTable.fromTable(after) : written);
    if (after.columns().size() > before.columns().size()) {
      rows.extendRows(before, after);
    }
  }

  /**
   * Adds the data of a COPY statement, and returns the count of the rows that it does not skip.
   * Several threads call {@code rowCheck}, which may reject a page.
   */
  public long copyRows(
      InputStream input,
      SessionMemory memory,
      Table table,
      List<Integer> columnIndexes,
      ColumnDefaults defaults,
      Consumer<RowPage> rowCheck,
      CopyOptions options,
      ConflictAction onConflict,
      ZoneId timeZone,
      DateOrder dateOrder)
      throws IOException {
    recordTable(table);
    List<SpooledPage> pages = new ArrayList<>();
    try (TaskWindow<Optional<SpooledPage>> tasks =
        new TaskWindow<>(
            context.cpuExecutor(), context.getWindowSize(), page -> page.ifPresent(pages::add))) {
      CopyParser.cutInput(
          input,
          table,
          columnIndexes,
          options,
          memory,
          block -> {
            context.checkCancellation();
            tasks.submitTask(
                () -> {
                  CopyBlock.ParsedRows parsed =
                      Checkpoints.runWithCheck(
                          context::checkCancellation, () -> block.parseRows(timeZone, dateOrder));
                  return spoolPage(
                      new RowPage(table, onConflict, parsed.rows(), parsed.lineNumbers()),
                      defaults,
                      rowCheck);
                });
          });
      tasks.finishTasks();
    }
    getStatementOrder().endStatement();
    return appendPages(table, onConflict, pages);
  }

  /**
   * Adds {@code newRows}, which have all columns of {@code table}, and returns the count of those
   * that it does not skip.
   */
  public long insertRows(
      Table table, Batch newRows, ColumnDefaults defaults, ConflictAction onConflict) {
    RowPage page = RowPage.numberRows(table, onConflict, newRows);
    digestRows(page, defaults);
    return appendRows(page.fillDefaults(defaults), WriteOverlay.isWithinLimits(rows, table));
  }

  /**
   * Adds to the digest a statement that reads stored rows, since a resend finds other rows.
   * Precedes {@link #applyChanges} or {@link #writeOnNodes}.
   *
   * @param table null if the statement's table does not exist
   * @param query null if the statement cannot be bound
   */
  public void digestStatement(
      @Nullable Table table, StatementText text, @Nullable QueryPlan query) {
    getStatementOrder().endSegment();
    if (table == null) {
      digest.addUnboundStatement(text);
    } else {
      digest.addTerm(
          table, ContentDigest.describeStatement(text, query == null ? null : query.root()));
    }
    getStatementOrder().endStatement();
    getStatementOrder().endSegment();
  }

  /** Like {@link #digestStatement}, for an upsert that reads only the rows that it replaces. */
  public void digestUpsert(Table table, StatementText text, QueryPlan query) {
    digest.addTerm(table, ContentDigest.describeStatement(text, query.root()));
    getStatementOrder().endStatement();
  }

  /**
   * Like {@link #digestStatement}, for an upsert that replaced whole rows while {@code table} had
   * {@code earlierColumnCount} columns, and was then digested by its {@code proposedRows}.
   */
  public void digestUpsert(
      Table table,
      StatementText text,
      QueryPlan query,
      int earlierColumnCount,
      Batch proposedRows,
      ColumnDefaults defaults) {
    digest.addAlternatives(
        table,
        "upsert of %d columns".formatted(earlierColumnCount),
        List.of(
            ContentDigest.describeStatement(text, query.root()),
            ContentDigest.describeRows(
                RowPage.numberRows(table, ConflictAction.REPLACE, proposedRows), defaults)));
    getStatementOrder().endStatement();
  }

  /** Returns the order of the statements that the digest covers in full. */
  public StatementOrder getStatementOrder() {
    return digest.getOrder();
  }

  /**
   * Applies the {@code changes} of {@code result}, which a query computed from the stored rows of
   * {@code readVersion}. The commit fails with SQLSTATE 40001 if a later batch may have written a
   * row that they replace or delete.
   */
  public long applyChanges(Table table, List<RowChange> changes, Batch result, long readVersion) {

    if (changes.stream().anyMatch(change -> change.kind() == RowChange.Kind.DELETE)
        && result.rowCount() > 0) {
      stageReferencingRows(table);
    }
    long rowCount = 0;
    recordRead(table, changes, readVersion);
    boolean canSupersedeRows = WriteOverlay.isWithinLimits(rows, table);
    for (RowChange change : changes) {
      Batch changed = change.selectRows(result);
      if (change.kind() == RowChange.Kind.DELETE) {
        prepareDeletion(table, changed);
        rows.addDeletedKeys(table, changed);
        rowCount += changed.rowCount();
      } else {
        rowCount +=
            appendRows(
                RowPage.numberRows(table, change.kind().toConflictAction(), changed),
                canSupersedeRows);
      }
    }
    return rowCount;
  }

  /**
   * Like {@link #applyChanges}, for a result of any size, or one that deletes rows of a table
   * without a primary key.
   *
   * @param limitedColumns as in {@link NodeWrite}
   */
  public long applyPages(
      Table table,
      List<RowChange> changes,
      ResultRows result,
      List<Integer> limitedColumns,
      long readVersion) {
    SpooledChanges spooled = new SpooledChanges();
    result
        .readPages()
        .forEach(
            page ->
                changes.forEach(
                    change ->
                        spooled.spoolRows(
                            table, change.kind(), change.selectRows(page), limitedColumns, spool)));
    return result.getRowCount() - appendChanges(table, changes, spooled, readVersion);
  }

  /**
   * Precedes the planning of a {@link NodeWrite}, and stages the spooled rows that it depends on.
   * Rows that still lack a parent stay in the spool, and all rows of the statement then join them.
   */
  public void prepareNodeWrite(Table table) {
    try {
      stageRelatedRows(table);
    } catch (SqlException e) {
      if (e.getSqlState() != SqlState.FOREIGN_KEY_VIOLATION) {
        throw e;
      }
    }
  }

  /**
   * Like {@link #applyChanges}, for a statement of any size. Returns its row count.
   *
   * @param manifest a result of {@link #applySteps} for the tables that it reads and writes
   */
  public long writeOnNodes(NodeWrite write, Manifest manifest, LongConsumer progressListener) {
    Table table = write.table();
    ClusterState state = getLastKnownState().replaceManifest(manifest);
    LoadContext.checkTableUnchanged(table, state.catalog());
    retainConcurrentWrites(table, state.getLoadVersion());
    StepChain.WriteResult result =
        steps.writeOnNodes(
            write,
            !hasRelatedRows(table),
            overlay,
            state,
            spool,
            progressListener.andThen(createQuotaCheck(write, state)));
    return result.rowCount()
        - appendChanges(table, write.changes(), result.routedChanges(), state.getLoadVersion());
  }

  /**
   * Returns {@code manifest} with the steps that a statement must see which reads or writes {@code
   * tableIds}. First stages the spooled rows, if {@link #applyWrites} cannot carry them.
   */
  public Manifest applySteps(Set<Integer> tableIds, Manifest manifest) {
    if (firstAttempt == null
        && !WriteOverlay.canOverlay(rows, tableIds, getLastKnownState().catalog())) {
      stageRows();
    }
    return steps
        .applySteps(
            tableIds, overlay, context.metadata().getLastKnownState().replaceManifest(manifest))
        .manifest();
  }

  /** Deletes all rows of {@code table}. The caller truncates the tables that reference it too. */
  public void truncateTable(Table table) {
    getStatementOrder().recordTruncation(table.getLineageId());
    digest.addTerm(table, ContentDigest.describeTruncation());
    getStatementOrder().endStatement();
    recordTable(table);
    rows.truncateTable(table);
    truncatedLineageIds.add(table.getLineageId());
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

  /** Returns once the batch is committed and on two nodes. */
  public LoadResult commitTransaction(CommitRequest request) {
    CommitRequest completeRequest =
        new CommitRequest(
            request.batchId(),
            request.requestDigest(),
            request.schemaDigest(),
            request.session(),
            request.requiresSameSchema(),
            request.startTime(),
            request.isResend(),
            request.changes().withWrittenTables(List.copyOf(writtenTablesById.values())),
            request.files(),
            request.historyCheck(),
            request.statements());
    if (!request.isResend()) {
      new ReadRowCheck(context).confirmSkippedKeys(getContents());
    }
    BatchCommitter committer =
        new BatchCommitter(context, steps, overlay, completeRequest, digest, copiedLineageIds);
    return runKeyCheck(() -> committer.commitBatch(this::appendLastStep));
  }

  /** Appends the spooled rows to {@code steps}, which is then not empty. Idempotent. */
  private void appendLastStep(ClusterState committed) {
    if (steps.isEmpty() || !rows.listTableIds().isEmpty()) {
      steps.appendRows(getContents(), overlay, committed);
      finishRows();
    }
  }

  /** Commits the rows alone, for the bootstrap role. {@code batchId} may be null. */
  public LoadResult commitBatch(@Nullable String batchId) {
    return commitTransaction(
        new CommitRequest(
            batchId,
            "",
            "",
            SessionHashes.EMPTY,
            false,
            Instant.EPOCH,
            false,
            TransactionChanges.NONE,
            null,
            _ -> {},
            List.of()));
  }

  /** Fails as {@link #commitTransaction} would on a key violation, and stores nothing. */
  public void checkKeys(CommitRequest request) {
    new BatchCommitter(context, steps, overlay, request, digest, copiedLineageIds)
        .checkKeys(getContents());
  }

  public boolean hasRows(int tableId) {
    return rows.countRows(tableId) > 0 || steps.hasRows(tableId);
  }

  /** Returns the number of rows added so far. */
  public long getRowCount() {
    return rows.countRows() + steps.countRows();
  }

  /** Returns whether a commit would neither store nor check anything. */
  public boolean isEmpty() {
    return rows.listTableIds().isEmpty() && steps.isEmpty() && copiedLineageIds.isEmpty();
  }

  @Override
  public void close() {
    writeReleasesByTableId.values().forEach(Runnable::run);
    steps.close();
    keyCheck.close();
    rows.close();
    stagedRows.forEach(BatchRows::close);
    spool.close();
  }

  /**
   * Returns a check of the row count so far, which stops an insertion that cannot commit before it
   * fills the disks. The transaction may remove all committed rows of the schema.
   */
  private LongConsumer createQuotaCheck(NodeWrite write, ClusterState state) {
    String schemaName = write.table().name().schemaName();
    Long maxRowCount = state.catalog().findSchema(schemaName).map(Schema::maxRowCount).orElse(null);
    if (maxRowCount == null
        || write.changes().stream().anyMatch(change -> change.kind() != RowChange.Kind.INSERT)) {
      return _ -> {};
    }
    ClusterState committed = context.metadata().getLastKnownState();
    long storedRowCount =
        committed.catalog().tables().stream()
            .filter(table -> table.name().schemaName().equals(schemaName))
            .mapToLong(committed.manifest()::countLogicalRows)
            .sum();
    return rowCount -> {
      if (rowCount > Math.max(maxRowCount, storedRowCount)) {
        throw new SqlException(
            SqlState.DISK_FULL,
            "the statement inserts more rows than the quota of schema \"%s\", which is %d"
                .formatted(schemaName, maxRowCount),
            "Nothing was stored. Select fewer rows, or have an admin raise max_rows with ALTER SCHEMA.");
      }
    };
  }

  private void beginRows() {
    rows = new BatchRows(spool);
    keyCheck =
        new StatementKeyCheck(
            context,
            rows,
            table ->
                overlay.applyChanges(
                    steps.applySteps(
                        Set.of(table.id()), overlay, context.metadata().getLastKnownState())),
            digest.getOrder());
  }

  /** Follows the addition of the spooled rows to {@code steps}. */
  private void finishRows() {
    stagedRows.add(rows);
    keyCheck.close();
    readVersions.clear();
    sourceVersions.clear();
    beginRows();
  }

  private void stageRows() {
    new ReadRowCheck(context).confirmSkippedKeys(getContents());
    stageContents(getContents());
    finishRows();
  }

  private void stageContents(BatchContents contents) {
    var _ =
        runKeyCheck(
            () -> {
              steps.stageRows(contents, overlay, context.metadata().getLastKnownState());
              return true;
            });
  }

  private void stageRelatedRows(Table table) {
    if (hasRelatedRows(table)) {
      stageRows();
    }
  }

  private boolean hasRelatedRows(Table table) {
    return new WriteSet(rows.listTableIds(), false)
        .isRelatedTo(Set.of(table.id()), getLastKnownState().catalog());
  }

  /** Adds the rows that the coordinator routes, and returns the count of those that it skips. */
  private long appendChanges(
      Table table, List<RowChange> changes, SpooledChanges spooled, long readVersion) {
    recordTable(table);
    if (table.primaryKey().isEmpty() && !spooled.deletions().isEmpty()) {
      // It deletes all equal rows, so no other statement may share its step.
      stageRelatedRows(table);
      stageContents(
          new BatchContents(
              Set.of(),
              spooled.deletions(),
              List.of(),
              ImmutableSetMultimap.of(),
              spooled.pages(),
              Map.of(table.id(), readVersion),
              Map.of(table.id(), readVersion)));
      return 0;
    }
    if (!spooled.deletions().isEmpty()) {
      stageReferencingRows(table);
    }
    if (!spooled.isEmpty()) {
      recordRead(table, changes, readVersion);
    }
    for (DeletedKeys.Page page : spooled.deletions()) {
      prepareDeletion(table, page.readKeys());
      rows.getDeletions().add(page);
    }
    ListMultimap<ConflictAction, SpooledPage> pages =
        Multimaps.index(spooled.pages(), SpooledPage::getOnConflict);
    if (rows.countRows(table.id()) > 0) {
      pages
          .get(ConflictAction.REPLACE)
          .forEach(page -> supersedeRows(table, page.readColumns(table.primaryKey()), true));
    }
    long skippedCount = spooled.pages().stream().mapToLong(SpooledPage::getRowCount).sum();
    for (ConflictAction onConflict : pages.keySet()) {
      skippedCount -= appendPages(table, onConflict, pages.get(onConflict));
    }
    return skippedCount;
  }

  private void recordRead(Table table, List<RowChange> changes, long readVersion) {
    sourceVersions.merge(table.id(), readVersion, Math::min);
    if (!table.primaryKey().isEmpty()
        && changes.stream()
            .anyMatch(
                change ->
                    change.kind() == RowChange.Kind.DELETE
                        || change.kind() == RowChange.Kind.UPSERT)) {
      readVersions.merge(table.id(), readVersion, Math::min);
    }
  }

  private void prepareDeletion(Table table, Batch keys) {

    supersedeRows(table, keys, false);
    recordTable(table);
  }

  /** Returns the count of the rows that it does not skip. */
  private long appendPages(Table table, ConflictAction onConflict, List<SpooledPage> pages) {
    keyCheck.beginInsertion(table);
    if (skipsConflicts(table, onConflict)) {
      return appendNewRows(table, pages);
    }
    for (SpooledPage page : pages) {
      rows.addPage(page);
      keyCheck.recordRows(table, () -> page.readColumns(table.primaryKey()));
    }
    return pages.stream().mapToLong(SpooledPage::getRowCount).sum();
  }

  private ClusterState getLastKnownState() {
    return overlay.applyChanges(context.metadata().getLastKnownState());
  }

  private List<String> listTableKeys(Table table) {
    Catalog committed = context.metadata().getLastKnownState().catalog();
    FirstAttempt attempt = firstAttempt;
    return attempt == null
        ? List.of(FirstAttempt.getTableKey(table, committed))
        : attempt.listTableKeys(table, committed);
  }

  private void digestRows(RowPage page, ColumnDefaults defaults) {
    Table table = page.table();
    Optional.ofNullable(firstAttempt)
        .flatMap(
            attempt ->
                attempt.restoreStartTime(
                    page.rows(),
                    (rowIndex, columnIndex) ->
                        keyCheck.findStoredValue(
                            page.selectRows(new int[] {rowIndex}), columnIndex)))
        .map(earlierRows -> RowPage.numberRows(table, page.onConflict(), earlierRows))
        .ifPresentOrElse(
            earlierPage ->
                digest.addAlternatives(
                    table,
                    "start time",
                    List.of(
                        ContentDigest.describeRows(page, defaults),
                        ContentDigest.describeRows(earlierPage, defaults))),
            () -> digestPage(page, defaults));
    getStatementOrder().endStatement();
  }

  private void digestPage(RowPage page, ColumnDefaults defaults) {
    FirstAttempt attempt = firstAttempt;
    digest.addRows(page, defaults, attempt == null ? List.of() : attempt.restoreColumnTypes(page));
  }

  BatchContents getContents() {
    return new BatchContents(
        rows.getTruncatedTableIds(),
        rows.getDeletions(),
        rows.getSkippedKeys(),
        rows.getSkippedPartitions(),
        rows.flushPages(),
        Map.copyOf(readVersions),
        Map.copyOf(sourceVersions));
  }

  private void recordTable(Table table) {
    writtenTablesById.computeIfAbsent(table.id(), _ -> WrittenTable.fromTable(table));
  }

  /** {@code canSupersedeRows} is whether the table was within the limits before the statement. */
  private long appendRows(RowPage page, boolean canSupersedeRows) {
    recordTable(page.table());
    page.checkNotNullConstraints();
    int rowCount = page.rows().rowCount();
    keyCheck.beginInsertion(page.table());
    if (skipsConflicts(page.table(), page.onConflict())) {
      List<SpooledPage> pages = new ArrayList<>();
      for (PageSizes.Range range : PageSizes.divideRows(page.rows(), BatchRows.PAGE_ROW_COUNT)) {
        pages.add(new SpooledPage(page.selectRows(range.listRowIndexes()), spool));
      }
      return appendNewRows(page.table(), pages);
    }
    // Past the limits no statement can read the table, and the commit rejects a repeated key.
    if (page.onConflict() == ConflictAction.REPLACE && canSupersedeRows) {
      supersedeRows(page.table(), page.getKeys(), true);
    }
    rows.appendRows(page);
    keyCheck.recordRows(page.table(), page::getKeys);
    return rowCount;
  }

  /** The commit no longer checks that the keys of superseded insertions are new. */
  private void supersedeRows(Table table, Batch keys, boolean areKeysRewritten) {
    runKeyCheck(() -> keyCheck.supersedeRows(table, keys, areKeysRewritten))
        .ifPresent(checkedVersion -> readVersions.merge(table.id(), checkedVersion, Math::min));
  }

  private long appendNewRows(Table table, List<SpooledPage> pages) {
    long appendedCount = keyCheck.appendNewRows(table, pages);
    if (appendedCount < pages.stream().mapToLong(SpooledPage::getRowCount).sum()) {
      awaitCheckedVersion();
    }
    return appendedCount;
  }

  private <T> T runKeyCheck(Supplier<T> check) {
    try {
      return check.get();
    } catch (SqlException e) {
      if (e.getSqlState() == SqlState.UNIQUE_VIOLATION
          || e.getSqlState() == SqlState.FOREIGN_KEY_VIOLATION) {
        awaitCheckedVersion();
      }
      throw e;
    }
  }

  /**
   * Key checks read withheld versions, and statements do not. A client that is told of a stored key
   * must find its row with the next statement.
   */
  private void awaitCheckedVersion() {
    CompletableFuture<Void> visibility = context.metadata().awaitLastKnownVersion();
    context.awaitCompletion(visibility);
    if (visibility.isCompletedExceptionally()) {
      throw new SqlException(
          SqlState.CANNOT_CONNECT_NOW,
          "no quorum of coordinators has confirmed the version at which the keys were checked",
          "Nothing was stored. Retry, or connect to another coordinator.");
    }
  }

  private static boolean skipsConflicts(Table table, ConflictAction onConflict) {
    return onConflict == ConflictAction.IGNORE && !table.primaryKey().isEmpty();
  }

  /** A step applies its deletions first, so they would miss the references in its earlier rows. */
  private void stageReferencingRows(Table table) {
    Catalog catalog = getLastKnownState().catalog();
    Set<Integer> deletedIds = catalog.listCascadingTableIds(table);
    if (firstAttempt == null
        && catalog.tables().stream()
            .anyMatch(other -> other.referencesAny(deletedIds) && rows.countRows(other.id()) > 0)) {
      stageRows();
    }
  }

  private Optional<SpooledPage> spoolPage(
      RowPage parsed, ColumnDefaults defaults, Consumer<RowPage> rowCheck) {
    digestPage(parsed, defaults);
    RowPage page = parsed.fillDefaults(defaults);
    page.checkNotNullConstraints();
    rowCheck.accept(page);
    return page.rows().rowCount() == 0
        ? Optional.empty()
        : Optional.of(new SpooledPage(page, spool));
  }
}
