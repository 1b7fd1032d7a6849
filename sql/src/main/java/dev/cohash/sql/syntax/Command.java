package dev.cohash.sql.syntax;

import dev.cohash.common.catalog.DeleteAction;
import dev.cohash.common.catalog.GrantAction;
import dev.cohash.common.catalog.Privilege;
import dev.cohash.sql.statement.RoleReference;
import dev.cohash.sql.statement.SessionSignal;
import dev.cohash.sql.statement.Statement;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A statement. An empty list of column names stands for an absent one. */
public sealed interface Command {
  /** A statement that names nothing in the catalog, and so needs no binding. */
  record Utility(Statement statement) implements Command {}

  record Query(ParsedQuery query) implements Command {}

  record Prepare(String name, List<TypeName> parameterTypes, ParsedStatement statement)
      implements Command {}

  record Execute(String name, List<ParsedExpression> arguments) implements Command {}

  /** {@code signals} has the indexes of the select items that are process ids. */
  record SignalSessions(ParsedQuery query, Map<Integer, SessionSignal> signals)
      implements Command {}

  record Explain(ParsedQuery query, boolean analyze) implements Command {}

  record DeclareCursor(String name, ParsedQuery query, boolean isScrollable, boolean isHoldable)
      implements Command {}

  record CreateIndex(QualifiedName table, List<String> columnNames) implements Command {}

  /** Maps each table to the columns that the statement names. */
  record Analyze(List<Map.Entry<QualifiedName, List<String>>> tables) implements Command {}

  record Insert(
      List<ParsedQuery.CommonTable> commonTables,
      QualifiedName table,
      String alias,
      List<String> columnNames,
      ParsedQuery source,
      @Nullable OnConflict onConflict)
      implements Command {}

  /** DO NOTHING has no {@code assignments}. */
  record OnConflict(
      List<String> keyNames,
      Map<String, ParsedExpression> assignments,
      @Nullable ParsedExpression where) {}

  record Update(
      List<ParsedQuery.CommonTable> commonTables,
      QualifiedName table,
      String alias,
      Map<String, ParsedExpression> assignments,
      List<TableReference> from,
      @Nullable ParsedExpression where)
      implements Command {}

  record Merge(
      List<ParsedQuery.CommonTable> commonTables,
      QualifiedName table,
      String alias,
      TableReference source,
      ParsedExpression condition,
      List<MergeClause> clauses)
      implements Command {}

  /**
   * A WHEN clause. {@code values} are assigned to {@code columnNames}, or if that is empty, to the
   * first columns.
   */
  record MergeClause(
      boolean isMatched,
      @Nullable ParsedExpression condition,
      Action action,
      List<String> columnNames,
      List<ParsedExpression> values) {
    public enum Action {
      INSERT,
      UPDATE,
      DELETE,
      NOTHING
    }
  }

  record Truncate(List<QualifiedName> tables, boolean cascade) implements Command {}

  record Delete(
      List<ParsedQuery.CommonTable> commonTables,
      QualifiedName table,
      String alias,
      List<TableReference> using,
      @Nullable ParsedExpression where)
      implements Command {}

  /** An option of COPY maps its lower-case name to its values. */
  record CopyFrom(QualifiedName table, List<String> columnNames, Map<String, List<String>> options)
      implements Command {}

  record CopyTo(ParsedQuery query, boolean copiesTable, Map<String, List<String>> options)
      implements Command {}

  record CreateTable(
      QualifiedName name,
      boolean ifNotExists,
      List<ColumnSource> columns,
      List<Constraint> constraints,
      @Nullable DistributionClause distribution)
      implements Command {}

  /** CREATE TEMPORARY TABLE with column definitions. */
  record CreateTemporaryTable(CreateTable definition) implements Command {}

  /** {@code definition} has no columns or constraints. */
  record CreateTableAs(
      CreateTable definition, boolean temporary, List<String> columnNames, ParsedQuery query)
      implements Command {}

  sealed interface ColumnSource {}

  record ColumnDefinition(String name, TypeName type, boolean notNull, @Nullable String defaultSql)
      implements ColumnSource {}

  /** {@code includesKey} stands for INCLUDING INDEXES, which copies the primary key. */
  record LikeTable(
      QualifiedName name,
      boolean includesDefaults,
      boolean includesKey,
      boolean includesComments,
      boolean includesChecks)
      implements ColumnSource {}

  sealed interface Constraint {}

  record Check(@Nullable String name, String conditionSql) implements Constraint {}

  record PrimaryKey(List<String> columnNames) implements Constraint {}

  /** {@code onDelete} is null if the constraint has no ON DELETE clause. */
  record References(
      List<String> columnNames,
      QualifiedName table,
      List<String> referencedNames,
      @Nullable DeleteAction onDelete)
      implements Constraint {}

  sealed interface DistributionClause {}

  record Replicated() implements DistributionClause {}

  /** {@code options} are those of the WITH clause. */
  record DistributedBy(List<String> columnNames, Map<String, String> options)
      implements DistributionClause {}

  record ColocateWith(References parentKey) implements DistributionClause {}

  /** ALTER TABLE, which also accepts a view, or ALTER VIEW if {@code isView}. */
  record AlterTable(QualifiedName table, boolean ifExists, Alteration alteration, boolean isView)
      implements Command {}

  sealed interface Alteration {}

  /** Several actions, none of which is a rename. */
  record Alterations(List<Alteration> actions) implements Alteration {}

  record AddColumn(ColumnDefinition column, List<Check> checks, boolean ifNotExists)
      implements Alteration {}

  record AddConstraint(Constraint constraint) implements Alteration {}

  record DropConstraint(String name, boolean ifExists) implements Alteration {}

  record SetNotNull(String columnName, boolean notNull) implements Alteration {}

  /** {@code value} is the USING expression, if any. */
  record SetType(String columnName, TypeName type, @Nullable ParsedExpression value)
      implements Alteration {}

  record DropColumn(String name, boolean ifExists) implements Alteration {}

  /** {@code defaultSql} is null for DROP DEFAULT. */
  record SetDefault(String columnName, @Nullable String defaultSql) implements Alteration {}

  record RenameTable(String newName) implements Alteration {}

  record SetSchema(String schemaName) implements Alteration {}

  record SetOwner(RoleReference owner) implements Alteration {}

  record RenameColumn(String name, String newName) implements Alteration {}

  record CreateView(
      QualifiedName name,
      boolean orReplace,
      boolean temporary,
      List<String> columnNames,
      ParsedQuery query,
      String querySql)
      implements Command {}

  record Drop(boolean views, List<QualifiedName> names, boolean ifExists, boolean cascade)
      implements Command {}

  /** A statement that changes the catalog, and defines no table or view. */
  sealed interface Administration extends Command {
    String getTag();
  }

  /** A schema without a {@code name} is named after {@code owner}. */
  record CreateSchema(@Nullable String name, boolean ifNotExists, @Nullable RoleReference owner)
      implements Administration {
    @Override
    public String getTag() {
      return "CREATE SCHEMA";
    }
  }

  /**
   * {@code parameterNames} has an empty name for a parameter without one. {@code hasReturnBody} is
   * false for a body in a string.
   */
  record CreateFunction(
      QualifiedName name,
      boolean orReplace,
      List<String> parameterNames,
      List<TypeName> parameterTypes,
      TypeName returnType,
      String bodySql,
      boolean hasReturnBody,
      boolean isStrict)
      implements Administration {
    @Override
    public String getTag() {
      return "CREATE FUNCTION";
    }
  }

  /** {@code parameterTypes} is null if the statement has only the name. */
  record DropFunction(
      QualifiedName name,
      @Nullable List<TypeName> parameterTypes,
      boolean ifExists,
      boolean cascade)
      implements Administration {
    @Override
    public String getTag() {
      return "DROP FUNCTION";
    }
  }

  enum CommentKind {
    SCHEMA,
    TABLE,
    VIEW,
    COLUMN
  }

  /** For a column, {@code name} is its relation. An empty {@code text} removes the comment. */
  record SetComment(CommentKind kind, QualifiedName name, @Nullable String columnName, String text)
      implements Administration {
    @Override
    public String getTag() {
      return "COMMENT";
    }
  }

  record RenameSchema(String name, String newName) implements Administration {
    @Override
    public String getTag() {
      return "ALTER SCHEMA";
    }
  }

  record DropSchemas(List<String> names, boolean ifExists, boolean cascade)
      implements Administration {
    @Override
    public String getTag() {
      return "DROP SCHEMA";
    }
  }

  record SetSchemaOwner(String name, RoleReference owner) implements Administration {
    @Override
    public String getTag() {
      return "ALTER SCHEMA";
    }
  }

  record SetSchemaQuota(String name, String optionName, String value) implements Administration {
    @Override
    public String getTag() {
      return "ALTER SCHEMA";
    }
  }

  record ReassignOwned(List<RoleReference> owners, RoleReference newOwner)
      implements Administration {
    @Override
    public String getTag() {
      return "REASSIGN OWNED";
    }
  }

  record DropOwned(List<RoleReference> owners, boolean cascade) implements Administration {
    @Override
    public String getTag() {
      return "DROP OWNED";
    }
  }

  record ChangePrivileges(
      GrantAction action,
      List<PrivilegeItem> privileges,
      PrivilegeTarget target,
      List<RoleReference> grantees,
      boolean cascade)
      implements Administration {
    @Override
    public String getTag() {
      if (target instanceof OnDefaults) {
        return "ALTER DEFAULT PRIVILEGES";
      }
      return action.isGrant() ? "GRANT" : "REVOKE";
    }
  }

  /** A null {@code privilege} means ALL. */
  record PrivilegeItem(@Nullable Privilege privilege, List<String> columnNames) {}

  sealed interface PrivilegeTarget {}

  record OnDatabase(String name) implements PrivilegeTarget {}

  record OnSchemas(List<String> names) implements PrivilegeTarget {}

  record OnRelations(List<QualifiedName> names) implements PrivilegeTarget {}

  record OnAllRelations(List<String> schemaNames) implements PrivilegeTarget {}

  record OnDefaults(List<RoleReference> creators, List<String> schemaNames, boolean isForSchemas)
      implements PrivilegeTarget {}
}
