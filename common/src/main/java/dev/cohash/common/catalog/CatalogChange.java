package dev.cohash.common.catalog;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** A bound DDL statement. The metadata state machine checks it again against the latest catalog. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface CatalogChange {
  /**
   * Who creates a relation. It is null in formats 1 to 3, in which the role admin owned everything.
   *
   * @param isConfidential set only in log entries of formats 4 and 5, for a relation that got no
   *     automatic grant to PUBLIC
   */
  record Creator(long ownerId, boolean isConfidential) {}

  /** The id of {@code table} is ignored; the state machine assigns one. */
  record CreateTable(Table table, boolean ifNotExists, @Nullable Creator creator)
      implements CatalogChange {
    public CreateTable(Table table, boolean ifNotExists) {
      this(table, ifNotExists, null);
    }
  }

  /** The id of {@code table} was reserved, so that its rows can be staged before it exists. */
  record CreateReservedTable(Table table, boolean ifNotExists, @Nullable Creator creator)
      implements CatalogChange {}

  /**
   * Changes nothing, and fails with 40001 if a relation has the id or name of one of these, but
   * another definition. It precedes a change that was bound against them.
   */
  record CheckRelations(List<Table> tables, List<View> views) implements CatalogChange {}

  /** Changes nothing, and fails with 40001 if the schema {@code name} has another id. */
  record CheckSchema(String name, @Nullable Long id) implements CatalogChange {}

  /** Changes nothing, and fails with 40001 if the function of that name has another definition. */
  record CheckFunction(SqlFunction function) implements CatalogChange {}

  /** Changes nothing, and fails with 40001 unless {@code roleIds} own exactly {@code objects}. */
  record CheckOwners(List<Long> roleIds, List<Securable> objects) implements CatalogChange {}

  record DropTables(List<RelationName> names, boolean ifExists, boolean cascade)
      implements CatalogChange {}

  /** Existing rows read {@code column} as NULL. */
  record AddColumn(int tableId, Column column, boolean ifNotExists) implements CatalogChange {}

  /** Also moves the table, if {@code name} has another schema. */
  record RenameTable(int tableId, RelationName name) implements CatalogChange {}

  record RenameView(RelationName name, RelationName newName) implements CatalogChange {}

  /** {@code id} is that of {@link Schema}, as in {@link CopySchema}; null in format 4. */
  record CreateSchema(String name, boolean ifNotExists, long ownerId, @Nullable Long id)
      implements CatalogChange {
    public CreateSchema(String name, boolean ifNotExists, long ownerId) {
      this(name, ifNotExists, ownerId, ThreadLocalRandom.current().nextLong());
    }
  }

  /** Creates an empty schema with the owner, privileges and quota of the schema {@code name}. */
  record CopySchema(String name, String newName, @Nullable Long id) implements CatalogChange {
    public CopySchema(String name, String newName) {
      this(name, newName, ThreadLocalRandom.current().nextLong());
    }
  }

  record SetQuota(String schemaName, @Nullable Long maxRowCount) implements CatalogChange {}

  /** An empty text removes the comment. */
  record SetComment(Comment comment) implements CatalogChange {}

  /**
   * A query that has the same owner and name gets the text of {@code query}, and keeps its id.
   *
   * @param expectedSql the only other text that may be replaced; null for any
   */
  record SaveQuery(SavedQuery query, @Nullable String expectedSql) implements CatalogChange {}

  /** Has no effect if there is no such query. */
  record DeleteQuery(long ownerId, String name) implements CatalogChange {}

  record ChangeAcls(AclChange change) implements CatalogChange {}

  /** Fails with 2BP01 unless the schema is empty. */
  record DropSchema(String name, boolean ifExists) implements CatalogChange {}

  /** The transaction has checked the stored rows, as for {@link SetChecks}. */
  record SetNullable(int tableId, int columnIndex, boolean isNullable) implements CatalogChange {}

  record SetChecks(int tableId, List<CheckConstraint> checks) implements CatalogChange {}

  /**
   * Drops the table {@code name}, whose name, privileges, comments and views pass to {@code
   * tableId}.
   */
  record ReplaceTable(RelationName name, int tableId) implements CatalogChange {}

  record CreateFunction(SqlFunction function, boolean orReplace) implements CatalogChange {}

  /** Fails with 2BP01 if a view calls the function. */
  record DropFunction(RelationName name) implements CatalogChange {}

  record RenameColumn(int tableId, int columnIndex, String name) implements CatalogChange {}

  record DropColumn(int tableId, int columnIndex) implements CatalogChange {}

  record SetDefault(int tableId, int columnIndex, Column.@Nullable Default defaultValue)
      implements CatalogChange {}

  /** Applies all of {@code changes}, in order, or none. */
  record Sequence(List<CatalogChange> changes) implements CatalogChange {}

  record ChangeRoles(RoleChange change) implements CatalogChange {}

  record CreateView(View view, boolean orReplace, @Nullable Creator creator)
      implements CatalogChange {}

  record DropViews(List<RelationName> names, boolean ifExists, boolean cascade)
      implements CatalogChange {}
}
