package dev.cohash.storage;

import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.catalog.Column;
import dev.cohash.common.catalog.Distribution;
import dev.cohash.common.catalog.ForeignKey;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.type.DataType;
import java.util.ArrayList;
import java.util.List;

/** A hierarchy with every column type, and with integer, text and composite keys. */
final class TestSchema {
  static final int CUSTOMERS = 1;
  static final int ORDERS = 2;
  static final int LINES = 3;
  static final int RETURNS = 4;
  static final int NOTES = 5;

  static final Catalog CATALOG =
      new Catalog(
          1,
          List.of(
              new Table(
                  CUSTOMERS,
                  "customers",
                  createColumns(1, DataType.TEXT, DataType.TEXT, DataType.BOOLEAN),
                  List.of(0),
                  List.of(),
                  new Distribution.Hashed(List.of(0))),
              createChild(
                  ORDERS,
                  CUSTOMERS,
                  List.of(0),
                  List.of(1),
                  createColumns(
                      1,
                      DataType.BIGINT,
                      DataType.TEXT,
                      DataType.TIMESTAMP,
                      DataType.createNumeric(30, 2))),
              createChild(
                  LINES,
                  ORDERS,
                  List.of(0, 1),
                  List.of(0),
                  createColumns(
                      2,
                      DataType.BIGINT,
                      DataType.INTEGER,
                      DataType.createNumeric(12, 2),
                      DataType.DOUBLE,
                      DataType.BIGINT,
                      DataType.DATE)),
              createChild(
                  RETURNS,
                  LINES,
                  List.of(0),
                  List.of(1, 2),
                  createColumns(
                      3,
                      DataType.BIGINT,
                      DataType.BIGINT,
                      DataType.INTEGER,
                      DataType.NUMERIC,
                      DataType.REAL)),
              createChild(
                  NOTES,
                  CUSTOMERS,
                  List.of(),
                  List.of(0),
                  createColumns(0, DataType.TEXT, DataType.TEXT))),
          List.of());

  private TestSchema() {}

  /** Returns a catalog of one root table, whose first column is its key. */
  static Catalog createSingleTable(DataType... types) {
    Table table =
        new Table(
            CUSTOMERS,
            "facts",
            createColumns(1, types),
            List.of(0),
            List.of(),
            new Distribution.Hashed(List.of(0)));
    return new Catalog(1, List.of(table), List.of());
  }

  static Catalog addColumn(Catalog catalog, int tableId, DataType type) {
    List<Table> tables = new ArrayList<>();
    for (Table table : catalog.tables()) {
      List<Column> columns = new ArrayList<>(table.columns());
      if (table.id() == tableId) {
        columns.add(new Column("c" + columns.size(), type, true));
      }
      tables.add(
          new Table(
              table.id(),
              table.name(),
              columns,
              table.primaryKey(),
              table.foreignKeys(),
              table.distribution()));
    }
    return new Catalog(catalog.partitionCount(), tables, catalog.views());
  }

  static Table createChild(
      int tableId,
      int parentId,
      List<Integer> primaryKey,
      List<Integer> parentColumns,
      List<Column> columns) {
    ForeignKey parentKey = new ForeignKey(parentColumns, parentId);
    return new Table(
        tableId,
        "t" + tableId,
        columns,
        primaryKey,
        List.of(parentKey),
        new Distribution.Colocated(parentKey));
  }

  static List<Column> createColumns(int notNullCount, DataType... types) {
    List<Column> columns = new ArrayList<>();
    for (DataType type : types) {
      columns.add(new Column("c" + columns.size(), type, columns.size() >= notNullCount));
    }
    return columns;
  }
}
