package dev.cohash.common.catalog;

import dev.cohash.common.type.DataType;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A table definition.
 *
 * @param id never reused, even after the table is dropped
 * @param primaryKey column indexes; empty if the table has no primary key
 * @param foreignKeys every enforced reference, including the parent key of a colocated table
 * @param splitThreshold of a root table, the number of rows in one child table at which a key is
 *     split, or {@link #SPLITTING_DISABLED}; null to derive it from the mean partition size
 * @param onParentDelete applies to the parent key only; every other foreign key restricts
 * @param ruleVersion counts the alterations that the rows of an earlier, uncommitted batch may
 *     violate
 * @param lineage null unless the table is the copy that ALTER TABLE made of another
 */
public record Table(
    int id,
    RelationName name,
    List<Column> columns,
    List<Integer> primaryKey,
    List<ForeignKey> foreignKeys,
    Distribution distribution,
    @Nullable Long splitThreshold,
    DeleteAction onParentDelete,
    List<CheckConstraint> checks,
    Integer ruleVersion,
    @Nullable TableLineage lineage) {
  public static final long SPLITTING_DISABLED = Long.MAX_VALUE;

  /**
   * {@code onParentDelete} is null in metadata that was stored when every deletion cascaded, and
   * the later parameters are in formats 1 to 3.
   */
  public Table(
      int id,
      RelationName name,
      List<Column> columns,
      List<Integer> primaryKey,
      List<ForeignKey> foreignKeys,
      Distribution distribution,
      @Nullable Long splitThreshold,
      @Nullable DeleteAction onParentDelete,
      @Nullable List<CheckConstraint> checks,
      @Nullable Integer ruleVersion,
      @Nullable TableLineage lineage) {
    this.id = id;
    this.name = name;
    this.columns = columns.stream().map(Column::declareScale).toList();
    this.primaryKey = primaryKey;
    this.foreignKeys = foreignKeys;
    this.distribution = distribution;
    this.splitThreshold = splitThreshold;
    this.onParentDelete = onParentDelete == null ? DeleteAction.CASCADE : onParentDelete;
    this.checks = checks == null ? List.of() : checks;
    this.ruleVersion = ruleVersion == null ? 0 : ruleVersion;
    this.lineage = lineage;
  }

  public Table(
      int id,
      RelationName name,
      List<Column> columns,
      List<Integer> primaryKey,
      List<ForeignKey> foreignKeys,
      Distribution distribution,
      @Nullable Long splitThreshold,
      @Nullable DeleteAction onParentDelete) {
    this(
        id,
        name,
        columns,
        primaryKey,
        foreignKeys,
        distribution,
        splitThreshold,
        onParentDelete,
        List.of(),
        0,
        null);
  }

  public Table(
      int id,
      RelationName name,
      List<Column> columns,
      List<Integer> primaryKey,
      List<ForeignKey> foreignKeys,
      Distribution distribution) {
    this(id, name, columns, primaryKey, foreignKeys, distribution, null, DeleteAction.RESTRICT);
  }

  /** Creates a table of the schema public. */
  public Table(
      int id,
      String localName,
      List<Column> columns,
      List<Integer> primaryKey,
      List<ForeignKey> foreignKeys,
      Distribution distribution) {
    this(id, RelationName.createPublic(localName), columns, primaryKey, foreignKeys, distribution);
  }

  public Table withId(int newId) {
    return new Table(
        newId,
        name,
        columns,
        primaryKey,
        foreignKeys,
        distribution,
        splitThreshold,
        onParentDelete,
        checks,
        ruleVersion,
        lineage);
  }

  public Table withName(RelationName newName) {
    return new Table(
        id,
        newName,
        columns,
        primaryKey,
        foreignKeys,
        distribution,
        splitThreshold,
        onParentDelete,
        checks,
        ruleVersion,
        lineage);
  }

  public Table withColumns(List<Column> newColumns, List<ForeignKey> newForeignKeys) {
    return new Table(
        id,
        name,
        newColumns,
        primaryKey,
        newForeignKeys,
        distribution,
        splitThreshold,
        onParentDelete,
        checks,
        ruleVersion,
        lineage);
  }

  public Table withChecks(List<CheckConstraint> newChecks) {
    return withRules(newChecks, ruleVersion);
  }

  public Table increaseRuleVersion() {
    return withRules(checks, ruleVersion + 1);
  }

  private Table withRules(List<CheckConstraint> newChecks, int newVersion) {
    return new Table(
        id,
        name,
        columns,
        primaryKey,
        foreignKeys,
        distribution,
        splitThreshold,
        onParentDelete,
        newChecks,
        newVersion,
        lineage);
  }

  /** Returns this definition as that of a copy which replaces {@code original}. */
  public Table inheritLineage(Table original) {
    return new Table(
        id,
        name,
        columns,
        primaryKey,
        foreignKeys,
        distribution,
        splitThreshold,
        onParentDelete,
        checks,
        ruleVersion,
        TableLineage.fromOriginal(original));
  }

  /** Returns the id by which clients identify the table. Unlike {@code id}, a copy keeps it. */
  public int getLineageId() {
    return lineage == null ? id : lineage.originalId();
  }

  /** Returns the column types that the table had before its latest copies, the newest first. */
  public List<List<DataType>> listEarlierColumnTypes() {
    return lineage == null ? List.of() : lineage.earlierColumnTypes();
  }

  public Optional<ForeignKey> findParentKey() {
    return distribution instanceof Distribution.Colocated(ForeignKey parentKey)
        ? Optional.of(parentKey)
        : Optional.empty();
  }

  /** Returns whether deleting the row that {@code key} references deletes the referencing rows. */
  public boolean cascadesDeletes(ForeignKey key) {
    return onParentDelete == DeleteAction.CASCADE && findParentKey().equals(Optional.of(key));
  }

  public boolean referencesAny(Set<Integer> tableIds) {
    return foreignKeys.stream().anyMatch(key -> tableIds.contains(key.referencedTableId()));
  }

  public boolean isReplicated() {
    return distribution instanceof Distribution.Replicated;
  }

  public List<DataType> getColumnTypes() {
    return columns.stream().map(Column::type).toList();
  }

  /** Returns the indexes of the columns that are not dropped. */
  public List<Integer> listColumnIndexes() {
    return IntStream.range(0, columns.size())
        .filter(index -> !columns.get(index).isDropped())
        .boxed()
        .toList();
  }

  /** Returns the columns by which a deletion names a row: the primary key, or else all columns. */
  public List<Integer> listIdentityColumns() {
    return primaryKey.isEmpty() ? IntStream.range(0, columns.size()).boxed().toList() : primaryKey;
  }

  /** Returns whether all rows that have one primary key belong in the same partition. */
  public boolean hasColocatedKey() {
    return switch (distribution) {
      case Distribution.Replicated _ -> true;
      case Distribution.Hashed hashed -> primaryKey.containsAll(hashed.columnIndexes());
      case Distribution.Colocated(ForeignKey key) -> primaryKey.containsAll(key.columnIndexes());
    };
  }

  /** Returns whether rows may be stored under the hash of values that can no longer be read. */
  public boolean hasDroppedHashColumn() {
    return distribution instanceof Distribution.Hashed(List<Integer> columnIndexes)
        && columnIndexes.stream().anyMatch(index -> columns.get(index).isDropped());
  }

  public OptionalInt findColumnIndex(String columnName) {
    return IntStream.range(0, columns.size())
        .filter(index -> columns.get(index).name().equals(columnName))
        .findFirst();
  }
}
