package dev.cohash.storage.segment;

import com.google.common.collect.Sets;
import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.catalog.Distribution;
import dev.cohash.common.catalog.ForeignKey;
import dev.cohash.common.catalog.KeyPadding;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.type.DataType;
import dev.cohash.common.type.TypeKind;
import dev.cohash.storage.file.ByteOutput;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * What a replica must know of a table to store it. Every segment carries one, so applying and
 * compacting need no catalog.
 *
 * <pre>
 * layout  = tableId:i32 parentTableId:i32 sortColumn:i16 columnCount:i16 depth:i16
 *           (kind:u8 scale:i16) per column, primaryKey parentKey omittedKeySources
 * kind     = the code of the type, plus 128 if the column is erased (from format version 4),
 *            plus 64 if its NULLs have not determined buckets (from format version 5)
 * each key = count:i16 columnIndex:i16*
 * </pre>
 *
 * @param parentTableId {@link #NONE} unless the table is colocated
 * @param sortColumn a column index, {@link #PARENT_COLUMN} or {@link #NONE}
 * @param depth the number of ancestors
 * @param omittedKeySources the parent's primary key if the {@code parentKey} columns are read from
 *     there instead of being stored; otherwise empty
 * @param erasedColumns the dropped columns whose values a purge has replaced by NULL
 */
public record TableLayout(
    int tableId,
    int parentTableId,
    int sortColumn,
    int depth,
    List<DataType> types,
    List<Integer> primaryKey,
    List<Integer> parentKey,
    List<Integer> omittedKeySources,
    Set<Integer> erasedColumns) {
  public static final int NONE = -2;

  /** The column index of the join index. */
  public static final int PARENT_COLUMN = -1;

  /** The column index of the hash index of the primary key. */
  public static final int KEY_INDEX_COLUMN = -3;

  static final int PARENT_TABLE_ID_OFFSET = 4;
  static final int SORT_COLUMN_OFFSET = 8;
  static final int COLUMN_COUNT_OFFSET = 10;

  static final int COLUMNS_OFFSET = 14;
  static final int COLUMN_SIZE = 3;
  static final int ERASED_FLAG = 0x80;
  static final int UNHASHED_FLAG = 0x40;

  /** The index of a kind is its stored code. */
  private static final List<TypeKind> KINDS =
      List.of(
          TypeKind.BOOLEAN,
          TypeKind.SMALLINT,
          TypeKind.INTEGER,
          TypeKind.BIGINT,
          TypeKind.NUMERIC,
          TypeKind.REAL,
          TypeKind.DOUBLE,
          TypeKind.TEXT,
          TypeKind.VARCHAR,
          TypeKind.CHAR,
          TypeKind.DATE,
          TypeKind.TIMESTAMP,
          TypeKind.TIMESTAMPTZ,
          TypeKind.UUID,
          TypeKind.TIME);

  /**
   * Chooses the layout of {@code table}. A table is sorted by its first date or timestamp column,
   * unless it has none or an ancestor below the root has one; then it is sorted by parent. So a
   * date filter prunes orders and, through the join index, their lines.
   */
  public static TableLayout chooseLayout(Catalog catalog, Table table) {
    int temporalColumn = findTemporalColumn(table);
    if (!(table.distribution() instanceof Distribution.Colocated(ForeignKey parentKey))) {
      boolean hasLongKey =
          !table.primaryKey().isEmpty()
              && table.columns().get(table.primaryKey().getFirst()).type().kind().isInteger();
      int keyColumn = hasLongKey ? table.primaryKey().getFirst() : NONE;
      int sortColumn = table.isReplicated() || temporalColumn == NONE ? keyColumn : temporalColumn;
      return new TableLayout(
          table.id(),
          NONE,
          sortColumn,
          0,
          table.getColumnTypes(),
          table.primaryKey(),
          List.of(),
          List.of(),
          Set.of());
    }
    Table parent = catalog.getTable(parentKey.referencedTableId());
    boolean isSortedByParent = temporalColumn == NONE || inheritsTimeOrder(catalog, table);
    return new TableLayout(
        table.id(),
        parent.id(),
        isSortedByParent ? PARENT_COLUMN : temporalColumn,
        chooseLayout(catalog, parent).depth + 1,
        table.getColumnTypes(),
        table.primaryKey(),
        parentKey.columnIndexes(),
        isSortedByParent && canOmitKey(table, parentKey, parent) ? parent.primaryKey() : List.of(),
        Set.of());
  }

  /** Returns the layout of a segment that holds only primary keys of this table. */
  public TableLayout selectPrimaryKey() {
    List<Integer> keyColumns = IntStream.range(0, primaryKey.size()).boxed().toList();
    return new TableLayout(
        tableId,
        NONE,
        NONE,
        depth,
        getTypes(primaryKey),
        keyColumns,
        List.of(),
        List.of(),
        Set.of());
  }

  /** Returns the layout of a segment of rows that are identified by {@code columnIndexes}. */
  public TableLayout replaceKey(List<Integer> columnIndexes) {
    return new TableLayout(
        tableId, NONE, NONE, depth, types, columnIndexes, List.of(), List.of(), Set.of());
  }

  public TableLayout selectNoColumns() {
    return new TableLayout(
        tableId, NONE, NONE, depth, List.of(), List.of(), List.of(), List.of(), Set.of());
  }

  /** Returns this layout with the columns that {@code other}, a layout of the same table, adds. */
  public TableLayout addColumns(TableLayout other) {
    return other.types.size() <= types.size()
        ? this
        : new TableLayout(
            tableId,
            parentTableId,
            sortColumn,
            depth,
            other.types,
            primaryKey,
            parentKey,
            omittedKeySources,
            Set.copyOf(Sets.union(erasedColumns, other.erasedColumns)));
  }

  /** Returns this layout with those of {@code columnIndexes} that it has marked as erased. */
  public TableLayout eraseColumns(Set<Integer> columnIndexes) {
    return new TableLayout(
        tableId,
        parentTableId,
        sortColumn,
        depth,
        types,
        primaryKey,
        parentKey,
        omittedKeySources,
        Set.copyOf(
            Sets.union(erasedColumns, Sets.filter(columnIndexes, index -> index < types.size()))));
  }

  public boolean hasParent() {
    return parentTableId != NONE;
  }

  /**
   * Returns whether stored segments get a hash index of the primary key. Block bounds cannot narrow
   * a search for text. Grandchildren whose key contains their parent's are found through the
   * parent.
   */
  public boolean hasKeyIndex() {
    return !getTypes(primaryKey).stream().allMatch(TableLayout::isPlainLong)
        && !(depth > 1 && primaryKey.containsAll(parentKey));
  }

  /** Returns whether equal values of any two such types have equal long encodings. */
  public static boolean isPlainLong(DataType type) {
    return type.hasLongEncoding() && type.kind() != TypeKind.NUMERIC;
  }

  public List<DataType> getTypes(List<Integer> columnIndexes) {
    return columnIndexes.stream().map(types::get).toList();
  }

  /** Returns the padding of {@code keyColumns}, which reference the table of {@code referenced}. */
  public KeyPadding findPadding(List<Integer> keyColumns, TableLayout referenced) {
    return KeyPadding.findPadding(getTypes(keyColumns), referenced.getTypes(referenced.primaryKey));
  }

  /** Returns this layout for segments that store the parent key, as a padded value requires. */
  public TableLayout storeParentKey() {
    return new TableLayout(
        tableId,
        parentTableId,
        sortColumn,
        depth,
        types,
        primaryKey,
        parentKey,
        List.of(),
        erasedColumns);
  }

  /** Returns the parent's column that replaces a column of this table, or {@link #NONE}. */
  public int findOmittedKeySource(int columnIndex) {
    int keyIndex = omittedKeySources.isEmpty() ? -1 : parentKey.indexOf(columnIndex);
    return keyIndex < 0 ? NONE : omittedKeySources.get(keyIndex);
  }

  int getEncodedSize() {
    return 20
        + COLUMN_SIZE * types.size()
        + 2 * (primaryKey.size() + parentKey.size() + omittedKeySources.size());
  }

  void writeLayout(ByteOutput output) {
    output.writeInt(tableId).writeInt(parentTableId);
    output.writeShort(sortColumn).writeShort(types.size()).writeShort(depth);
    for (int index = 0; index < types.size(); index++) {
      int flag = erasedColumns.contains(index) ? ERASED_FLAG | UNHASHED_FLAG : 0;
      output
          .writeByte(KINDS.indexOf(types.get(index).kind()) | flag)
          .writeShort(types.get(index).scale());
    }
    for (List<Integer> key : List.of(primaryKey, parentKey, omittedKeySources)) {
      output.writeShort(key.size());
      key.forEach(output::writeShort);
    }
  }

  static TableLayout readLayout(ByteBuffer input) {
    int tableId = input.getInt();
    int parentTableId = input.getInt();
    int sortColumn = input.getShort();
    int columnCount = input.getShort();
    int depth = input.getShort();
    List<DataType> types = new ArrayList<>(columnCount);
    Set<Integer> erasedColumns = new HashSet<>();
    for (int columnIndex = 0; columnIndex < columnCount; columnIndex++) {
      int kind = Byte.toUnsignedInt(input.get());
      if ((kind & ERASED_FLAG) != 0) {
        erasedColumns.add(columnIndex);
      }
      types.add(
          new DataType(
              KINDS.get(kind & ~(ERASED_FLAG | UNHASHED_FLAG)),
              DataType.UNSPECIFIED,
              input.getShort(),
              null));
    }
    return new TableLayout(
        tableId,
        parentTableId,
        sortColumn,
        depth,
        types,
        readKey(input),
        readKey(input),
        readKey(input),
        erasedColumns);
  }

  private static List<Integer> readKey(ByteBuffer input) {
    Integer[] columnIndexes = new Integer[input.getShort()];
    for (int keyIndex = 0; keyIndex < columnIndexes.length; keyIndex++) {
      columnIndexes[keyIndex] = (int) input.getShort();
    }
    return List.of(columnIndexes);
  }

  private static int findTemporalColumn(Table table) {
    return IntStream.range(0, table.columns().size())
        .filter(index -> table.columns().get(index).type().kind().isTemporal())
        .findFirst()
        .orElse(NONE);
  }

  private static boolean inheritsTimeOrder(Catalog catalog, Table table) {
    if (!(table.distribution() instanceof Distribution.Colocated(ForeignKey parentKey))) {
      return false;
    }
    Table parent = catalog.getTable(parentKey.referencedTableId());
    return parent.distribution() instanceof Distribution.Colocated
        && (findTemporalColumn(parent) != NONE || inheritsTimeOrder(catalog, parent));
  }

  /** A composite key with one NULL has no parent, yet has other values to store. */
  private static boolean canOmitKey(Table table, ForeignKey parentKey, Table parent) {
    List<Integer> columnIndexes = parentKey.columnIndexes();
    for (int keyIndex = 0; keyIndex < columnIndexes.size(); keyIndex++) {
      int columnIndex = columnIndexes.get(keyIndex);
      TypeKind kind = table.columns().get(columnIndex).type().kind();
      TypeKind parentKind = parent.columns().get(parent.primaryKey().get(keyIndex)).type().kind();
      boolean hasEqualValues =
          (kind.isInteger() && parentKind.isInteger())
              || (kind.isText() && parentKind.isText())
              || (kind.isTemporal() && kind == parentKind);
      if (!hasEqualValues
          || (columnIndexes.size() > 1 && table.columns().get(columnIndex).nullable())) {
        return false;
      }
    }
    return true;
  }
}
