package dev.cohash.sql.statement;

import dev.cohash.common.catalog.CatalogChange;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.load.ColumnDefaults;
import dev.cohash.common.load.ConflictAction;
import dev.cohash.common.load.CopyOptions;
import dev.cohash.common.load.RowChange;
import dev.cohash.common.plan.QueryPlan;
import dev.cohash.common.query.CursorMotion;
import dev.cohash.sql.context.BindContext;
import dev.cohash.sql.context.TemporaryView;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A statement whose names and types are resolved. Setting names are in lower case. */
public sealed interface Statement {
  /** The id of the {@link Table} by which a statement refers to a temporary table. */
  int TEMPORARY_TABLE_ID = -1;

  /** {@code source} is the query of CREATE ... AS, and must be answered exactly. */
  record CreateTemporaryTable(
      Table table, boolean ifNotExists, @Nullable QueryPlan source, CatalogChange.Creator creator)
      implements Statement {}

  record CreateTemporaryView(TemporaryView view, boolean orReplace, long ownerId)
      implements Statement {}

  /** DROP TABLE, or DROP VIEW if {@code views}, of names among which none is permanent. */
  record DropTemporaryTables(boolean views, List<String> names, boolean ifExists, boolean cascade)
      implements Statement {}

  record Query(QueryPlan plan) implements Statement {}

  /**
   * The columns in {@code signals} are process ids, and become whether the signal was delivered.
   */
  record SignalSessions(QueryPlan plan, Map<Integer, SessionSignal> signals) implements Statement {}

  record Explain(QueryPlan plan, boolean analyze) implements Statement {}

  /**
   * DDL with the command tag {@code tag}. {@code notices} are messages for the client, such as the
   * choice of a default.
   */
  record ChangeCatalog(String tag, CatalogChange change, List<String> notices)
      implements Statement {}

  /**
   * Adds the rows of {@code source}, which outputs every column of {@code table} in its declared
   * type. The source must be answered exactly.
   *
   * @param readsOnlyReplacedRows whether it merges stored rows with proposed rows that come from no
   *     table
   */
  record Insert(
      Table table,
      QueryPlan source,
      ColumnDefaults defaults,
      ConflictAction onConflict,
      @Nullable WholeRowUpsert earlierBinding,
      boolean readsOnlyReplacedRows)
      implements Statement {
    public Insert(
        Table table, QueryPlan source, ColumnDefaults defaults, ConflictAction onConflict) {
      this(table, source, defaults, onConflict, null, false);
    }
  }

  /**
   * The source and defaults that an upsert had while its table had only the first {@code
   * columnCount} columns, all of which it assigns. They identify a resend after ADD COLUMN.
   */
  record WholeRowUpsert(int columnCount, QueryPlan source, ColumnDefaults defaults) {}

  /**
   * Replaces the rows that have the primary keys of {@code source}, which is as in {@link Insert}.
   * If {@code table} has no primary key, {@code source} outputs the replaced row after the new one.
   */
  record Update(Table table, QueryPlan source) implements Statement {
    public List<RowChange> listChanges() {
      int columnCount = table.columns().size();
      return table.primaryKey().isEmpty()
          ? List.of(
              RowChange.fromRange(RowChange.Kind.DELETE, columnCount, 2 * columnCount),
              RowChange.fromRange(RowChange.Kind.INSERT, 0, columnCount))
          : List.of(RowChange.fromRange(RowChange.Kind.UPSERT, 0, columnCount));
    }
  }

  /**
   * Runs {@code first}, and then binds and runs each of {@code next}. Its result is that of {@code
   * first}.
   */
  record Steps(Statement first, List<Function<BindContext, Statement>> next) implements Statement {}

  /**
   * Applies {@code change} to {@code table}, but fails if the exact answer of {@code violations}
   * has a row.
   */
  record AddConstraint(
      ChangeCatalog change,
      Table table,
      QueryPlan violations,
      SqlState violationState,
      String violationMessage)
      implements Statement {}

  /** Replaces {@code table} by {@code copy}, which has the rows of {@code source}. */
  record RewriteTable(Table table, CatalogChange.CreateTable copy, QueryPlan source)
      implements Statement {}

  /** Creates {@code table} with the rows of {@code source}, which must be answered exactly. */
  record CreateTableAs(CatalogChange.CreateTable table, List<String> notices, QueryPlan source)
      implements Statement {}

  /**
   * Deletes the rows whose {@link Table#listIdentityColumns} {@code keys} outputs. The query must
   * be answered exactly.
   */
  record Delete(Table table, QueryPlan keys) implements Statement {
    public List<RowChange> listChanges() {
      return List.of(RowChange.fromRange(RowChange.Kind.DELETE, 0, keys.columns().size()));
    }
  }

  /** Applies {@code changes} to the rows of {@code source}, which must be answered exactly. */
  record Merge(Table table, QueryPlan source, List<RowChange> changes) implements Statement {}

  /** Deletes all rows of {@code tables}, which include every table that references one of them. */
  record Truncate(List<Table> tables, List<String> notices) implements Statement {}

  /** COPY FROM STDIN. Field {@code i} of a line holds column {@code columnIndexes[i]}. */
  record CopyFrom(
      Table table,
      List<Integer> columnIndexes,
      ColumnDefaults defaults,
      List<BoundCheck> checks,
      CopyOptions options,
      ConflictAction onConflict)
      implements Statement {}

  /** COPY TO STDOUT. {@code copiesTable} if it names a table or view instead of a query. */
  record CopyTo(QueryPlan plan, boolean copiesTable, CopyOptions options) implements Statement {}

  /** SET. A null {@code value} means DEFAULT; a list of values is joined with ", ". */
  record Set(String name, @Nullable String value, boolean local) implements Statement {}

  /** A query that calls set_config. The columns in {@code assignments} become the new values. */
  record SetFromQuery(QueryPlan plan, Map<Integer, Set> assignments) implements Statement {}

  /**
   * SET TRANSACTION, or SET SESSION CHARACTERISTICS if {@code sessionDefault}. {@code readOnly} is
   * null if the statement does not mention it.
   */
  record SetTransaction(@Nullable Boolean readOnly, boolean sessionDefault) implements Statement {}

  /** A null {@code name} means ALL, as in {@link Reset} and {@link Deallocate}. */
  record Show(@Nullable String name) implements Statement {}

  record Reset(@Nullable String name) implements Statement {}

  /** {@code readOnly} is null if the statement does not mention it. */
  record Begin(@Nullable Boolean readOnly) implements Statement {}

  record Commit() implements Statement {}

  record Rollback() implements Statement {}

  record Savepoint(String name) implements Statement {}

  record ReleaseSavepoint(String name) implements Statement {}

  record RollbackToSavepoint(String name) implements Statement {}

  record Deallocate(@Nullable String name) implements Statement {}

  record DeclareCursor(String name, QueryPlan plan, boolean isScrollable, boolean isHoldable)
      implements Statement {}

  /** FETCH, or MOVE if {@code discardsRows}. */
  record FetchRows(String cursorName, CursorMotion motion, boolean discardsRows)
      implements Statement {}

  /** A null {@code name} means ALL. */
  record CloseCursor(@Nullable String name) implements Statement {}

  /** A statement whose effect no query could observe. */
  record NoOperation(String tag, List<String> notices) implements Statement {}

  record DecommissionNode(int nodeId) implements Statement {}

  record DiscardPartitions(List<Integer> partitionIndexes) implements Statement {}

  record AcceptMetadata() implements Statement {}

  record SetCoordinatorMembership(int coordinatorId, boolean isMember) implements Statement {}

  record SetReplicationFactor(int replicationFactor) implements Statement {}

  record AcceptPartitions(List<Integer> partitionIndexes) implements Statement {}

  record Backup(String directory) implements Statement {}

  /** {@code source} is a backup directory, or the index file of one backup. */
  record Restore(String source) implements Statement {}

  record Purge() implements Statement {}

  /** DISCARD ALL. */
  record Discard() implements Statement {}

  record ChangeRoles(RoleStatement statement) implements Statement {}
}
