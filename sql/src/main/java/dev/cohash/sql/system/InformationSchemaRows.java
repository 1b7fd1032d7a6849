package dev.cohash.sql.system;

import dev.cohash.common.catalog.Column;
import dev.cohash.common.catalog.RelationName;
import dev.cohash.common.catalog.Securable;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.type.DataType;
import dev.cohash.common.type.PgType;
import dev.cohash.common.type.TypeKind;
import dev.cohash.sql.context.BindContext;
import dev.cohash.sql.parser.ViewText;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Computes the rows of information_schema, which omits what the current role has no access to. */
final class InformationSchemaRows {
  private final SystemCatalog catalog;
  private final AclRows acls;

  InformationSchemaRows(SystemCatalog catalog) {
    this.catalog = catalog;
    acls = new AclRows(catalog);
  }

  Stream<Row> streamRows(String tableName) {
    Stream<Row> rows =
        switch (tableName) {
          case "schemata" ->
              catalog.getSchemaOids().keySet().stream()
                  .map(Securable.OfSchema::new)
                  .filter(acls::isListed)
                  .map(
                      schema ->
                          new Row()
                              .setValue("schema_name", schema.name())
                              .setValue("schema_owner", acls.getOwnerName(schema)));
          case "tables" -> streamRelations().map(InformationSchemaRows::describeRelation);
          case "columns" -> streamRelations().flatMap(this::describeColumns);
          case "table_privileges" -> acls.describeGrants(false, true);
          case "role_table_grants" -> acls.describeGrants(false, false);
          case "column_privileges" -> acls.describeGrants(true, true);
          case "views" ->
              catalog.getSession().catalog().views().stream()
                  .filter(view -> acls.isListed(new Securable.OfRelation(view.name())))
                  .map(
                      view ->
                          setName(new Row(), view.name())
                              .setValue("view_definition", ViewText.formatQuery(view)));
          case "routines" -> new FunctionRows(catalog).streamRows();
          case "table_constraints" ->
              streamConstraints().map(InformationSchemaRows::describeConstraint);
          case "referential_constraints" ->
              streamConstraints()
                  .filter(constraint -> constraint.referencedTable() != null)
                  .map(InformationSchemaRows::describeConstraint);
          case "key_column_usage" ->
              streamConstraints()
                  .filter(item -> item.conditionSql() == null)
                  .flatMap(item -> describeKeyColumns(item, item.table(), item.columnIndexes()));
          case "constraint_column_usage" ->
              streamConstraints()
                  .flatMap(
                      item -> {
                        Table table =
                            Objects.requireNonNullElse(item.referencedTable(), item.table());
                        return describeKeyColumns(
                            item,
                            table,
                            item.conditionSql() == null
                                ? table.primaryKey()
                                : item.columnIndexes());
                      });
          default -> Stream.of();
        };
    return rows.map(
        row ->
            row.setValue(
                "catalog_name table_catalog udt_catalog constraint_catalog unique_constraint_catalog",
                BindContext.DATABASE_NAME));
  }

  private Stream<Relation> streamRelations() {
    return catalog.getRelations().stream()
        .filter(relation -> !relation.kind().equals("i") && acls.isListed(relation.getSecurable()));
  }

  private Stream<Constraint> streamConstraints() {
    return catalog.getConstraints().stream()
        .filter(item -> acls.isListed(new Securable.OfRelation(item.table().name())));
  }

  private static Row describeRelation(Relation relation) {
    return setName(new Row(), relation.name())
        .setValue(
            "table_type",
            relation.kind().equals("v")
                ? "VIEW"
                : relation.name().isTemporary() ? "LOCAL TEMPORARY" : "BASE TABLE")
        .setValue("is_insertable_into is_updatable", formatFlag(relation.table() != null));
  }

  private Stream<Row> describeColumns(Relation relation) {
    return relation
        .streamColumnIndexes()
        .filter(index -> acls.isColumnListed(relation.name(), index))
        .mapToObj(
            index -> {
              Column column = relation.columns().get(index);
              return describeType(describeRelation(relation), column.type())
                  .setValue("column_name", column.name())
                  .setValue("ordinal_position", index + 1)
                  .setValue("column_default", relation.findDefaultSql(index))
                  .setValue("is_nullable", formatFlag(column.nullable()));
            });
  }

  private static Row describeType(Row row, DataType type) {
    TypeKind kind = type.kind();
    boolean array = kind == TypeKind.ARRAY;
    Integer precision = type.precision() < 0 ? null : type.precision();
    row.setValue("data_type", array ? "ARRAY" : kind.getSqlName())
        .setValue("udt_name", (array ? "_" : "") + PgType.fromDataType(type).getTypeName());
    return switch (kind) {
      case SMALLINT, INTEGER, BIGINT ->
          row.setValue("numeric_precision", PgType.fromDataType(type).getByteLength() * Byte.SIZE)
              .setValue("numeric_precision_radix", 2)
              .setValue("numeric_scale", 0);
      case REAL, DOUBLE ->
          row.setValue(
                  "numeric_precision", kind == TypeKind.REAL ? Float.PRECISION : Double.PRECISION)
              .setValue("numeric_precision_radix", 2);
      case NUMERIC ->
          row.setValue("numeric_precision", precision)
              .setValue("numeric_precision_radix", 10)
              .setValue("numeric_scale", precision == null ? null : type.scale());
      case VARCHAR, CHAR -> row.setValue("character_maximum_length", precision);
      case DATE -> row.setValue("datetime_precision", 0);
      case TIME, TIMESTAMP, TIMESTAMPTZ, INTERVAL -> row.setValue("datetime_precision", 6);
      case BOOLEAN, TEXT, ARRAY, UUID -> row;
    };
  }

  private static Row describeConstraint(Constraint constraint) {
    Table referenced = constraint.referencedTable();
    return setName(new Row(), constraint.table().name())
        .setValue("constraint_name", constraint.name())
        .setValue("constraint_schema", constraint.table().name().schemaName())
        .setValue(
            "unique_constraint_schema", referenced == null ? null : referenced.name().schemaName())
        .setValue("delete_rule", constraint.cascadesDeletes() ? "CASCADE" : null)
        .setValue(
            "constraint_type",
            constraint.conditionSql() != null
                ? "CHECK"
                : referenced == null ? "PRIMARY KEY" : "FOREIGN KEY")
        .setValue(
            "unique_constraint_name",
            referenced == null ? null : SystemCatalog.getKeyName(referenced));
  }

  private static Stream<Row> describeKeyColumns(
      Constraint constraint, Table table, List<Integer> columnIndexes) {
    return IntStream.range(0, columnIndexes.size())
        .mapToObj(
            index ->
                setName(describeConstraint(constraint), table.name())
                    .setValue("column_name", table.columns().get(columnIndexes.get(index)).name())
                    .setValue("ordinal_position", index + 1)
                    .setValue(
                        "position_in_unique_constraint",
                        constraint.referencedTable() == null ? null : index + 1));
  }

  static String formatFlag(boolean value) {
    return value ? "YES" : "NO";
  }

  static Row setName(Row row, RelationName name) {
    return row.setValue("table_schema", name.schemaName()).setValue("table_name", name.localName());
  }
}
