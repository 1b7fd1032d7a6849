package dev.cohash.coordinator.session;

import dev.cohash.common.access.Authorizer;
import dev.cohash.common.access.Requirement;
import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.catalog.CatalogChange;
import dev.cohash.common.catalog.RelationName;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.error.Hints;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.load.ColumnDefaults;
import dev.cohash.common.load.ConflictAction;
import dev.cohash.common.load.RowChange;
import dev.cohash.common.memory.QueryComputation;
import dev.cohash.common.memory.SessionMemory;
import dev.cohash.common.plan.ColumnRole;
import dev.cohash.common.plan.QueryPlan;
import dev.cohash.common.query.ResultColumn;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.coordinator.query.GroupKeys;
import dev.cohash.coordinator.query.QueryRunner;
import dev.cohash.coordinator.query.ScannedTables;
import dev.cohash.coordinator.role.RoleManager;
import dev.cohash.coordinator.settings.SessionSettings;
import dev.cohash.coordinator.settings.Setting;
import dev.cohash.coordinator.transaction.Transaction;
import dev.cohash.estimation.Answer;
import dev.cohash.estimation.AnswerMode;
import dev.cohash.execution.QueryExecutor;
import dev.cohash.load.LoadBatch;
import dev.cohash.load.LoadService;
import dev.cohash.load.copy.CopyFormatter;
import dev.cohash.load.digest.StatementText;
import dev.cohash.metadata.MetadataService;
import dev.cohash.metadata.backup.BackupRunner;
import dev.cohash.metadata.backup.MaintenanceContext;
import dev.cohash.metadata.backup.PurgeRunner;
import dev.cohash.metadata.backup.RestoreRunner;
import dev.cohash.metadata.cluster.StateRead;
import dev.cohash.metadata.state.CatalogEditor;
import dev.cohash.pgwire.ClientSession.TransactionStatus;
import dev.cohash.pgwire.Notice;
import dev.cohash.pgwire.StatementResult;
import dev.cohash.pgwire.StatementResult.Command;
import dev.cohash.rpc.cluster.ClusterState;
import dev.cohash.sql.statement.RoleStatement;
import dev.cohash.sql.statement.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Executes the bound statements of one session. */
final class StatementExecutor {
  private static final int MAX_EFFECT_RESULT_BYTES = 2 << 20;

  /**
   * How PgBouncer applies the startup value of the JDBC driver. It must give the role's field
   * order, as it does at startup, and not keep that of the connection's previous client.
   */
  private static final String POOLER_DATE_STYLE_SQL = "SET DateStyle='ISO'";

  private static final List<ResultColumn> EXPLAIN_COLUMNS = createTextColumns("QUERY PLAN");

  /**
   * The circumstances of one execution.
   *
   * @param text the statement and its parameter values
   * @param read the state that the statement was bound against, with the transaction's schema
   *     changes
   * @param roles returns the session's roles in that state
   * @param requirements those that the binder has checked for a write
   * @param inStatementList whether further statements of the same message share its transaction
   * @param isAlteration whether the statement is an ALTER TABLE, or one of its steps
   */
  record Execution(
      Supplier<StatementText> text,
      StateRead read,
      Supplier<RoleManager> roles,
      List<Requirement> requirements,
      long receiptNanos,
      boolean inStatementList,
      boolean isAlteration) {
    RoleManager resolveRole() {
      return roles.get();
    }
  }

  private final MetadataService metadata;
  private final LoadService loader;
  private final SignalSender signalSender;
  private final SessionSettings settings;
  private final Transaction transaction;
  private final QueryRunner queryRunner;
  private final TemporaryTableWriter temporaryWriter;
  private final SessionMemory memory;
  private final Consumer<Notice> noticeListener;

  StatementExecutor(
      SessionServices services,
      SessionSettings settings,
      Transaction transaction,
      QueryRunner queryRunner,
      TemporaryTableWriter temporaryWriter,
      SessionMemory memory,
      Consumer<Notice> noticeListener) {
    metadata = services.metadata();
    loader = services.loader();
    signalSender = new SignalSender(services.sessions(), noticeListener);
    this.settings = settings;
    this.transaction = transaction;
    this.queryRunner = queryRunner;
    this.temporaryWriter = temporaryWriter;
    this.memory = memory;
    this.noticeListener = noticeListener;
  }

  Optional<List<ResultColumn>> describeResult(Statement statement) {
    return switch (statement) {
      case Statement.Query query ->
          Optional.of(QueryExecutor.describeColumns(query.plan(), settings.getAnswerMode()));
      case Statement.SignalSessions signal -> Optional.of(SignalSender.describeColumns(signal));
      case Statement.SetFromQuery set ->
          Optional.of(QueryExecutor.describeColumns(set.plan(), AnswerMode.EXACT));
      case Statement.Explain _ -> Optional.of(EXPLAIN_COLUMNS);
      case Statement.Show show -> Optional.of(showSettings(show.name()).columns());
      default -> Optional.empty();
    };
  }

  StatementResult executeStatement(Statement statement, Execution execution) {
    boolean wasReadOnly = settings.isReadOnly();
    StatementResult result = dispatchStatement(statement, execution);
    if (wasReadOnly
        && !settings.isReadOnly()
        && !(result instanceof StatementResult.TransactionControl)) {
      transaction.checkAccessModeNotFixed();
    }
    return result;
  }

  private StatementResult dispatchStatement(Statement statement, Execution execution) {
    return switch (statement) {
      case Statement.Query query -> selectRows(query.plan(), execution);
      case Statement.DeclareCursor cursor -> {
        if (!cursor.isHoldable() && !execution.inStatementList()) {
          transaction.checkInBlock("DECLARE CURSOR");
        }
        yield new StatementResult.DeclareCursor(
            cursor.name(),
            selectRows(cursor.plan(), execution),
            cursor.isScrollable(),
            cursor.isHoldable());
      }
      case Statement.FetchRows fetch ->
          new StatementResult.FetchRows(fetch.cursorName(), fetch.motion(), fetch.discardsRows());
      case Statement.CloseCursor close -> new StatementResult.CloseCursor(close.name());
      case Statement.NoOperation(String tag, List<String> notices) -> {
        sendNotices(notices, List.of());
        yield new Command(tag);
      }
      case Statement.SignalSessions signal ->
          signalSender.sendSignals(
              signal,
              runQueryWithEffects(signal.plan(), execution).rows(),
              execution.resolveRole().createViewer());
      case Statement.Explain explain ->
          createTextRows(
              "EXPLAIN",
              EXPLAIN_COLUMNS,
              queryRunner
                  .explainQuery(
                      explain.plan(), execution.read(), explain.analyze(), execution.receiptNanos())
                  .stream()
                  .map(List::of));
      case Statement.CopyTo copy -> copyToClient(copy, execution);
      case Statement.CopyFrom copy ->
          copy.table().id() == Statement.TEMPORARY_TABLE_ID
              ? temporaryWriter.copyRows(copy)
              : copyFromClient(copy, execution);
      case Statement.Insert insert ->
          insert.table().id() == Statement.TEMPORARY_TABLE_ID
              ? temporaryWriter.insertRows(insert, execution.read())
              : insertRows(insert, execution);
      case Statement.Merge merge -> mergeRows(merge, execution);
      case Statement.Update update -> updateRows(update, execution);
      case Statement.CreateTableAs create -> createTableAs(create, execution);
      case Statement.Steps steps -> dispatchStatement(steps.first(), execution);
      case Statement.AddConstraint add -> addConstraint(add, execution);
      case Statement.RewriteTable rewrite -> rewriteTable(rewrite, execution);
      case Statement.Truncate truncate -> {
        beginWrite("TRUNCATE", execution);
        transaction.truncateTables(truncate.tables(), execution.read().state().getLoadVersion());
        sendNotices(truncate.notices(), List.of());
        yield new Command("TRUNCATE TABLE");
      }
      case Statement.Delete delete -> deleteRows(delete, execution);
      case Statement.ChangeCatalog change -> changeCatalog(change, execution);
      case Statement.ChangeRoles change -> changeRoles(change.statement(), execution);
      case Statement.CreateTemporaryTable create ->
          temporaryWriter.createTable(create, execution.read());
      case Statement.CreateTemporaryView create -> temporaryWriter.createView(create);
      case Statement.DropTemporaryTables drop -> temporaryWriter.dropTables(drop);
      case Statement.Set set -> setValue(set, execution);
      case Statement.SetFromQuery set -> setFromQuery(set, execution);
      case Statement.SetTransaction set -> {
        setReadOnly(set.readOnly(), set.sessionDefault());
        yield new Command("SET");
      }
      case Statement.Show show -> showSettings(show.name());
      case Statement.Reset reset -> resetValue(reset.name());
      case Statement.Begin begin -> {
        transaction.beginExplicitly();
        setReadOnly(begin.readOnly(), false);
        yield new Command("BEGIN");
      }
      case Statement.Commit _ -> describeControl(transaction.endExplicitly(true), true);
      case Statement.Rollback _ -> describeControl(transaction.endExplicitly(false), true);
      case Statement.Savepoint(String name) -> {
        transaction.createSavepoint(name);
        yield describeControl("SAVEPOINT", false);
      }
      case Statement.ReleaseSavepoint(String name) -> {
        transaction.releaseSavepoint(name);
        yield describeControl("RELEASE", false);
      }
      case Statement.RollbackToSavepoint(String name) -> {
        transaction.rollBackToSavepoint(name);
        yield describeControl("ROLLBACK", true);
      }
      case Statement.Deallocate(String name) ->
          new StatementResult.Deallocate(name == null ? "DEALLOCATE ALL" : "DEALLOCATE", name);
      case Statement.DecommissionNode(int nodeId) -> {
        checkAdministration("DECOMMISSION NODE", execution);
        sendNotices(metadata.decommissionNode(nodeId), List.of());
        yield new Command("DECOMMISSION NODE");
      }
      case Statement.SetReplicationFactor(int replicationFactor) -> {
        checkAdministration("ALTER SYSTEM", execution);
        transaction.checkNoBlock("ALTER SYSTEM");
        metadata.setReplicationFactor(replicationFactor);
        yield new Command("ALTER SYSTEM");
      }
      case Statement.SetCoordinatorMembership(int coordinatorId, boolean isMember) -> {
        checkAdministration("ALTER SYSTEM", execution);
        transaction.checkNoBlock("ALTER SYSTEM");
        metadata.setCoordinatorMembership(coordinatorId, isMember);
        yield new Command("ALTER SYSTEM");
      }
      case Statement.AcceptMetadata _ -> {
        checkAdministration("ACCEPT METADATA", execution);
        transaction.checkNoBlock("ACCEPT METADATA");
        sendNotices(metadata.acceptMetadata(), List.of());
        yield new Command("ACCEPT METADATA");
      }
      case Statement.DiscardPartitions(List<Integer> partitionIndexes) -> {
        checkAdministration("DISCARD LOST PARTITIONS", execution);
        transaction.checkNoBlock("DISCARD LOST PARTITIONS");
        sendNotices(
            loader.discardPartitions(partitionIndexes, queryRunner::isCancelled), List.of());
        yield new Command("DISCARD LOST PARTITIONS");
      }
      case Statement.Backup(String directory) ->
          runMaintenance(
              "BACKUP", execution, context -> new BackupRunner(context, directory).writeBackup());
      case Statement.Restore(String source) ->
          runMaintenance(
              "RESTORE", execution, context -> new RestoreRunner(context).restoreBackup(source));
      case Statement.Purge _ ->
          runMaintenance("PURGE", execution, context -> new PurgeRunner(context).purgeRows());
      case Statement.AcceptPartitions(List<Integer> partitionIndexes) -> {
        checkAdministration("ACCEPT PARTITIONS", execution);
        transaction.checkNoBlock("ACCEPT PARTITIONS");
        sendNotices(loader.acceptPartitions(partitionIndexes, queryRunner::isCancelled), List.of());
        yield new Command("ACCEPT PARTITIONS");
      }
      case Statement.Discard _ -> {
        transaction.checkNoBlock("DISCARD ALL");
        if (execution.inStatementList()) {
          throw new SqlException(
              SqlState.ACTIVE_SQL_TRANSACTION,
              "DISCARD ALL cannot run with other statements in one transaction");
        }
        settings.setValue(Setting.ROLE, null, false);
        settings.resetValues();
        temporaryWriter.tables().dropAllTables();
        yield new StatementResult.Discard();
      }
    };
  }

  private StatementResult describeControl(String tag, boolean closesPortals) {
    return new StatementResult.TransactionControl(
        tag, transaction.getSavepointCount(), closesPortals);
  }

  private StatementResult.Rows selectRows(QueryPlan plan, Execution execution) {
    Answer answer =
        announceLabel(plan, queryRunner.runQuery(plan, execution.read(), execution.receiptNanos()));
    return new StatementResult.Rows("SELECT", answer.columns(), answer.result());
  }

  private Answer announceLabel(QueryPlan plan, Answer answer) {
    if (answer.label() != null) {
      noticeListener.accept(
          Notice.createLabel(
              answer.label().formatNotice(),
              answer.layout().withGroupKeys(GroupKeys.listColumnIndexes(plan))));
    }
    return answer;
  }

  private StatementResult copyToClient(Statement.CopyTo copy, Execution execution) {
    Answer answer = announceLabel(copy.plan(), computeExport(copy, execution));
    List<String> columnNames = answer.columns().stream().map(ResultColumn::name).toList();
    return new StatementResult.CopyOut(
        answer.result(),
        copy.options().isBinary(),
        new CopyFormatter(copy.options(), settings.getTimeZone())
            .formatMessages(columnNames, answer.result())
            .iterator());
  }

  /**
   * An export has every row, unless it is of a query that asks for an estimate. That of a table has
   * only its columns, so that COPY FROM reads it back.
   */
  private Answer computeExport(Statement.CopyTo copy, Execution execution) {
    boolean acceptsEstimate =
        settings.getSamplePercent() < 100
            || settings.getMaxError().isPresent()
            || copy.plan().columns().stream()
                .anyMatch(column -> column.role() == ColumnRole.ANSWER);
    if (acceptsEstimate && !copy.copiesTable()) {
      // The deadline starts now, since it did not limit the wait for a quorum.
      return queryRunner.runQuery(copy.plan(), execution.read(), System.nanoTime());
    }
    try {
      return queryRunner.runExport(
          copy.plan(),
          execution.read(),
          !copy.copiesTable() && settings.getAnswerMode() == AnswerMode.BEST_EFFORT);
    } catch (SqlException e) {
      String hint = e.getHint();
      if (hint == null || !hint.contains(Hints.ACCEPT_ESTIMATES)) {
        throw e;
      }
      throw new SqlException(
          e.getSqlState(),
          e.getMessage(),
          hint.replace("Increase cohash.deadline, or retry later.", "Retry later.")
              .replace(
                  Hints.ACCEPT_ESTIMATES,
                  "An export has every row. To export a labeled estimate, COPY a query that selects cohash_answer()."),
          e);
    }
  }

  private StatementResult copyFromClient(Statement.CopyFrom copy, Execution execution) {
    beginWrite("COPY FROM", execution);
    LoadBatch batch = transaction.getBatchFor(copy.table(), copy.onConflict());
    return new StatementResult.CopyIn(
        copy.columnIndexes().size(),
        copy.options().isBinary(),
        input ->
            batch.copyRows(
                input,
                memory,
                copy.table(),
                copy.columnIndexes(),
                copy.defaults(),
                new CopyChecker(copy.checks())::checkRows,
                copy.options(),
                copy.onConflict(),
                settings.getTimeZone(),
                settings.getDateOrder()));
  }

  private StatementResult insertRows(Statement.Insert insert, Execution execution) {
    beginWrite("INSERT", execution);
    if (insert.onConflict() == ConflictAction.REPLACE
        && ScannedTables.listTableIds(insert.source().root()).contains(insert.table().id())) {
      checkPinnedTarget(insert.table(), execution);
    }
    return new Command("INSERT 0 " + createWriter(execution).insertRows(insert));
  }

  private StatementResult updateRows(Statement.Update update, Execution execution) {
    beginWrite("UPDATE", execution);
    checkPinnedTarget(update.table(), execution);
    var _ = transaction.getBatchFor(update.table(), ConflictAction.REPLACE);
    return new Command(
        "UPDATE "
            + createWriter(execution)
                .modifyRows(update.table(), update.source(), update.listChanges()));
  }

  private StatementResult mergeRows(Statement.Merge merge, Execution execution) {
    beginWrite("MERGE", execution);
    checkPinnedTarget(merge.table(), execution);
    if (merge.changes().stream().anyMatch(change -> change.kind() == RowChange.Kind.DELETE)) {
      transaction.checkDeletion(merge.table(), execution.read().state().catalog());
    }
    var _ = transaction.getBatchFor(merge.table(), ConflictAction.REPLACE);
    return new Command(
        "MERGE "
            + createWriter(execution).modifyRows(merge.table(), merge.source(), merge.changes()));
  }

  /** At a pinned version, an UPDATE or DELETE would skip the rows that were committed since. */
  private void checkPinnedTarget(Table table, Execution execution) {
    long loadVersion = execution.read().state().getLoadVersion();
    long pinnedVersion = settings.getPinnedLoadVersion().orElse(loadVersion);
    if (pinnedVersion < loadVersion
        && !metadata.listWrites(table.id(), pinnedVersion, loadVersion).isEmpty()) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "table \"%s\" cannot be changed at load version %d, because it has been written since"
              .formatted(table.name(), pinnedVersion),
          "Use RESET cohash.load_version to change the latest version.");
    }
  }

  private StatementResult createTableAs(Statement.CreateTableAs create, Execution execution) {
    beginWrite("CREATE TABLE AS", execution);
    RelationName name = create.table().table().name();
    ClusterState state = execution.read().state();
    // A resend finds the table that its first attempt created.
    Table table =
        transaction
            .getAttempt()
            .findFirstAttempt()
            .flatMap(_ -> state.catalog().findTable(name))
            .filter(found -> found.getColumnTypes().equals(create.table().table().getColumnTypes()))
            .orElse(null);
    if (table == null) {
      List<String> skipNotices = transaction.changeCatalog(create.table(), state);
      sendNotices(create.notices(), skipNotices);
      if (!skipNotices.isEmpty()) {
        state
            .catalog()
            .findTable(name)
            .ifPresent(
                found -> transaction.requireDurability(Set.of(found.id()), state.getLoadVersion()));
        return new Command("CREATE TABLE AS");
      }
      table = transaction.getCreatedTable();
    }
    return new Command(
        "SELECT "
            + createWriter(execution)
                .insertRows(
                    new Statement.Insert(
                        table, create.source(), ColumnDefaults.NONE, ConflictAction.ERROR)));
  }

  /** The commit fails if another batch writes the table after the version that is checked. */
  private StatementResult addConstraint(Statement.AddConstraint add, Execution execution) {
    beginWrite(add.change().tag(), execution);
    checkPinnedTarget(add.table(), execution);
    if (queryRunner.runExactQuery(add.violations(), execution.read()).rows().rowCount() > 0) {
      throw new SqlException(add.violationState(), add.violationMessage());
    }
    return changeCatalog(add.change(), execution);
  }

  private StatementResult rewriteTable(Statement.RewriteTable rewrite, Execution execution) {
    beginWrite("ALTER TABLE", execution);
    checkPinnedTarget(rewrite.table(), execution);
    ClusterState state = execution.read().state();
    List<String> _ = transaction.changeCatalog(rewrite.copy(), state);
    Table copy = transaction.getCreatedTable();
    Catalog withCopy =
        CatalogEditor.previewChange(state.catalog(), transaction.getLastChange()).catalog();
    CatalogChange replacement = new CatalogChange.ReplaceTable(rewrite.table().name(), copy.id());
    // A view or foreign key that prevents the replacement is reported before any row is copied.
    var _ = CatalogEditor.previewChange(withCopy, replacement);
    long _ =
        createWriter(execution)
            .insertRows(
                new Statement.Insert(
                    copy, rewrite.source(), ColumnDefaults.NONE, ConflictAction.ERROR));
    List<String> _ =
        transaction.changeCatalog(
            replacement,
            new ClusterState(withCopy, state.manifest(), state.placement(), state.nodes()));
    return new Command("ALTER TABLE");
  }

  private WriteExecutor createWriter(Execution execution) {
    return new WriteExecutor(transaction, queryRunner, execution);
  }

  private StatementResult deleteRows(Statement.Delete delete, Execution execution) {
    beginWrite("DELETE", execution);
    checkPinnedTarget(delete.table(), execution);
    transaction.checkDeletion(delete.table(), execution.read().state().catalog());
    return new Command(
        "DELETE "
            + createWriter(execution)
                .modifyRows(delete.table(), delete.keys(), delete.listChanges()));
  }

  private StatementResult runMaintenance(
      String tag, Execution execution, Function<MaintenanceContext, String> task) {
    checkAdministration(tag, execution);
    transaction.checkNoBlock(tag);
    noticeListener.accept(
        Notice.createNotice(task.apply(metadata.openMaintenance(queryRunner::isCancelled))));
    return new Command(tag);
  }

  private void checkAdministration(String commandName, Execution execution) {
    checkRequirement(new Requirement.Superuser(commandName), execution);
    transaction.checkWritable(commandName);
    if (settings.isCheckOnly()) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "%s cannot be undone, and so cannot run while cohash.check_only is on"
              .formatted(commandName));
    }
  }

  private static void checkRequirement(Requirement requirement, Execution execution) {
    new Authorizer(execution.read().state().catalog())
        .checkRequirement(execution.resolveRole().role(), requirement);
  }

  /** Precedes a write that the transaction commits, which a stale state could make wrong. */
  private void beginWrite(String commandName, Execution execution) {
    transaction.checkWritable(commandName);
    metadata.checkLinearizable(execution.read());
    transaction.requireAccess(execution.resolveRole().role(), execution.requirements());
  }

  private StatementResult changeRoles(RoleStatement statement, Execution execution) {
    String tag = RoleManager.getCommandName(statement);
    RoleManager roles = execution.resolveRole();
    List<Requirement> requirements = roles.listRequirements(statement);
    requirements.forEach(requirement -> checkRequirement(requirement, execution));
    beginWrite(tag, execution);
    transaction.requireAccess(roles.role(), requirements);
    ClusterState state = execution.read().state();
    CatalogChange change = roles.createChange(statement);
    sendNotices(
        RoleManager.listNotices(
            statement, CatalogEditor.previewChange(state.catalog(), change).catalog()),
        transaction.changeCatalog(change, state));
    return new Command(tag);
  }

  private StatementResult changeCatalog(Statement.ChangeCatalog statement, Execution execution) {
    String tag = statement.tag();
    beginWrite(tag, execution);
    sendNotices(
        statement.notices(),
        transaction.changeCatalog(statement.change(), execution.read().state()));
    return new Command(tag);
  }

  private void sendNotices(List<String> bindingNotices, List<String> catalogNotices) {
    Stream.concat(bindingNotices.stream(), catalogNotices.stream())
        .map(Notice::createNotice)
        .forEach(noticeListener);
  }

  private StatementResult setValue(Statement.Set set, Execution execution) {
    Setting setting = Setting.parseName(set.name());
    if (set.local()
        && transaction.getStatus() == TransactionStatus.IDLE
        && !execution.inStatementList()) {
      SessionSettings.checkSessionScope(setting);
      noticeListener.accept(
          new Notice(
              Notice.Severity.WARNING,
              SqlState.NO_ACTIVE_SQL_TRANSACTION,
              "SET LOCAL can only be used in transaction blocks"));
    }
    boolean replaysStartup =
        setting == Setting.DATE_STYLE && execution.text().get().sql().equals(POOLER_DATE_STYLE_SQL);
    if (setting.isFileList() && set.value() != null) {
      transaction.reserveFileList(set.value().length());
    }
    settings.setValue(setting, replaysStartup ? null : set.value(), set.local());
    if (setting == Setting.ROLE) {
      RoleManager _ = execution.resolveRole(); // A failure undoes the assignment.
    }
    return new Command("SET");
  }

  /** Runs a query whose rows the session boxes and copies, to replace some of their values. */
  private Answer runQueryWithEffects(QueryPlan plan, Execution execution) {
    Answer answer = queryRunner.runExactQuery(plan, execution.read());
    long byteCount = answer.rows().countExpandedBytes();
    if (byteCount > MAX_EFFECT_RESULT_BYTES) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a query that changes settings or signals sessions returns %d bytes; the limit is %d"
              .formatted(byteCount, MAX_EFFECT_RESULT_BYTES));
    }
    return answer;
  }

  private StatementResult setFromQuery(Statement.SetFromQuery statement, Execution execution) {
    Answer answer = runQueryWithEffects(statement.plan(), execution);
    List<List<@Nullable Object>> rows = new ArrayList<>();
    for (List<@Nullable Object> selected : answer.rows().toRows()) {
      List<@Nullable Object> row = new ArrayList<>(selected);
      statement
          .assignments()
          .forEach(
              (index, set) -> {
                StatementResult _ = setValue(set, execution);
                row.set(index, settings.getValue(Setting.parseName(set.name())));
              });
      rows.add(row);
    }
    return new StatementResult.Rows(
        "SELECT", answer.columns(), Batch.fromRows(answer.rows().types(), rows));
  }

  private StatementResult resetValue(@Nullable String name) {
    if (name == null) {
      settings.resetValues();
    } else {
      settings.setValue(Setting.parseName(name), null, false);
    }
    return new Command("RESET");
  }

  private void setReadOnly(@Nullable Boolean readOnly, boolean sessionDefault) {
    if (readOnly != null) {
      settings.setValue(
          sessionDefault ? Setting.DEFAULT_READ_ONLY : Setting.TRANSACTION_READ_ONLY,
          readOnly.toString(),
          false);
    }
  }

  private StatementResult.Rows showSettings(@Nullable String name) {
    if (name == null) {
      return createTextRows(
          "SHOW",
          createTextColumns("name", "setting"),
          Stream.of(Setting.values())
              .map(setting -> List.of(setting.getDisplayName(), settings.getValue(setting))));
    }
    Setting setting = Setting.parseName(name);
    return createTextRows(
        "SHOW",
        createTextColumns(setting.getDisplayName()),
        Stream.of(List.of(settings.getValue(setting))));
  }

  private static List<ResultColumn> createTextColumns(String... names) {
    return Stream.of(names).map(name -> new ResultColumn(name, DataType.TEXT)).toList();
  }

  private static StatementResult.Rows createTextRows(
      String commandName, List<ResultColumn> columns, Stream<List<String>> rows) {
    return new StatementResult.Rows(
        commandName,
        columns,
        // The lines of EXPLAIN contain the constants of the plan, which may be large.
        QueryComputation.runComputation(
            () ->
                Batch.fromRows(columns.stream().map(ResultColumn::type).toList(), rows.toList())));
  }
}
