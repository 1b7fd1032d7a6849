package dev.cohash.sql.system;

import dev.cohash.common.catalog.Column;
import dev.cohash.common.catalog.RelationName;
import dev.cohash.common.catalog.Role;
import dev.cohash.common.catalog.Schema;
import dev.cohash.common.catalog.Securable;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.catalog.View;
import dev.cohash.common.type.DataType;
import dev.cohash.common.type.PgType;
import dev.cohash.common.type.TypeKind;
import dev.cohash.sql.context.BindContext;
import dev.cohash.sql.parser.Tokens;
import dev.cohash.sql.parser.ViewText;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Computes the rows of pg_catalog. A table for a feature that Cohash lacks has none. */
final class PgCatalogRows {
  private static final long HEAP_OID = 2;
  private static final long BTREE_OID = 403;

  private final SystemCatalog catalog;
  private final BindContext session;
  private final AclRows acls;
  private final Map<String, Long> schemaOids;

  PgCatalogRows(SystemCatalog catalog) {
    this.catalog = catalog;
    this.acls = new AclRows(catalog);
    this.session = catalog.getSession();
    this.schemaOids = catalog.getSchemaOids();
  }

  Stream<Row> streamRows(String tableName) {
    return switch (tableName) {
      case "pg_namespace" ->
          schemaOids.entrySet().stream()
              .map(entry -> describeSchema(entry.getValue(), entry.getKey()));
      case "pg_class" -> catalog.getRelations().stream().map(this::describeRelation);
      case "pg_attribute" -> catalog.getRelations().stream().flatMap(this::describeColumns);
      case "pg_attrdef" -> catalog.getRelations().stream().flatMap(PgCatalogRows::describeDefaults);
      case "pg_type" -> Arrays.stream(PgType.values()).flatMap(PgCatalogRows::describeType);
      case "pg_constraint" -> catalog.getConstraints().stream().map(this::describeConstraint);
      case "pg_index", "pg_indexes" ->
          session.catalog().tables().stream()
              .filter(table -> !table.primaryKey().isEmpty())
              .map(PgCatalogRows::describeIndex);
      case "pg_tables", "pg_stat_user_tables" ->
          session.catalog().tables().stream().map(this::describeTable);
      case "pg_description" -> describeComments();
      case "pg_depend" -> new DependencyRows(catalog).streamDependencies();
      case "pg_rewrite" -> new DependencyRows(catalog).streamRules();
      case "pg_views" -> session.catalog().views().stream().map(this::describeView);
      case "pg_proc" -> new FunctionRows(catalog).streamRows();
      case "pg_am" ->
          Stream.of(
              createNamedRow(HEAP_OID, "amname", "columnar").setValue("amtype", "t"),
              createNamedRow(BTREE_OID, "amname", "btree").setValue("amtype", "i"));

      case "pg_database" ->
          Stream.of(
              new Row()
                  .setValue("datname", BindContext.DATABASE_NAME)
                  .setValue("datacl", acls.formatItems(new Securable.OfDatabase(), null)));
      case "pg_tablespace" -> Stream.of(new Row());
      case "pg_roles", "pg_user" ->
          catalog.getRoles().entrySet().stream()
              .filter(entry -> tableName.equals("pg_roles") || entry.getValue().canLogin())
              .map(entry -> describeRole(entry.getKey(), entry.getValue()));
      case "pg_auth_members" -> describeMemberships();
      case "pg_default_acl" -> acls.describeDefaults();
      case "pg_settings" -> describeSettings();
      case "pg_get_keywords" ->
          Tokens.getReservedWords().stream().map(word -> new Row().setValue("word", word));
      default -> Stream.of();
    };
  }

  private static Row createNamedRow(long oid, String nameColumn, String name) {
    return new Row().setValue("oid", oid).setValue(nameColumn, name);
  }

  private Row describeSchema(long oid, String name) {
    Securable schema = new Securable.OfSchema(name);
    return createNamedRow(oid, "nspname", name)
        .setValue("nspowner", acls.getOwnerOid(schema))
        .setValue("nspacl", acls.formatItems(schema, null));
  }

  private Row describeRelation(Relation relation) {
    Table table = relation.kind().equals("r") ? relation.table() : null;
    return createNamedRow(relation.oid(), "relname", relation.name().localName())
        .setValue("relnamespace", schemaOids.get(relation.name().schemaName()))
        .setValue("relkind", relation.kind())
        .setValue("relchecks", table == null ? 0 : table.checks().size())
        .setValue("relowner", acls.getOwnerOid(relation.getSecurable()))
        .setValue("relacl", formatAcl(relation, null))
        .setValue("relpersistence", relation.name().isTemporary() ? "t" : "p")
        .setValue("relam", Map.of("r", HEAP_OID, "i", BTREE_OID).get(relation.kind()))
        .setValue("relnatts", relation.columns().size())
        .setValue("relhasindex", table != null && !table.primaryKey().isEmpty())
        // psql lists foreign keys only for a table with triggers, which enforce them in PostgreSQL.
        .setValue("relhastriggers", table != null);
  }

  private @Nullable List<String> formatAcl(Relation relation, @Nullable Integer columnIndex) {
    return relation.kind().equals("i")
        ? null
        : acls.formatItems(relation.getSecurable(), columnIndex);
  }

  private Stream<Row> describeColumns(Relation relation) {
    return relation
        .streamColumnIndexes()
        .mapToObj(
            index -> {
              Column column = relation.columns().get(index);
              DataType type = column.type();
              boolean array = type.kind() == TypeKind.ARRAY;
              return new Row()
                  .setValue("attrelid", relation.oid())
                  .setValue("attname", column.name())
                  .setValue("attnum", index + 1)
                  .setValue("attacl", formatAcl(relation, index))
                  .setValue("atttypid", PgType.getTypeOid(type))
                  .setValue(
                      "atttypmod",
                      PgType.getTypeModifier(Objects.requireNonNullElse(type.elementType(), type)))
                  .setValue("attlen", array ? -1 : PgType.fromDataType(type).getByteLength())
                  .setValue("atthasdef", relation.findDefaultSql(index) != null)
                  .setValue("attnotnull", !column.nullable());
            });
  }

  /** The expression of a default is its text, which {@code pg_get_expr} returns unchanged. */
  private static Stream<Row> describeDefaults(Relation relation) {
    return relation
        .streamColumnIndexes()
        .filter(index -> relation.findDefaultSql(index) != null)
        .mapToObj(
            index ->
                new Row()
                    .setValue("adrelid", relation.oid())
                    .setValue("adnum", index + 1)
                    .setValue("adbin", relation.findDefaultSql(index)));
  }

  private static Stream<Row> describeType(PgType type) {
    TypeKind kind = type.getDataType().kind();
    String category =
        switch (kind) {
          case BOOLEAN -> "B";
          case INTERVAL -> "T";
          case UUID -> "U";
          default -> kind.isNumber() ? "N" : kind.isString() ? "S" : "D";
        };

    return Stream.of(
        TypeFunctions.createRow(TypeFunctions.getPrefix(type))
            .setValue("oid", type.getOid())
            .setValue("typname", type.getTypeName())
            .setValue("typlen", type.getByteLength())
            .setValue("typcategory", category)
            .setValue("typarray", type.getArrayOid()),
        TypeFunctions.createRow(TypeFunctions.ARRAY_PREFIX)
            .setValue("oid", type.getArrayOid())
            .setValue("typname", "_" + type.getTypeName())
            .setValue("typcategory", "A")
            .setValue("typelem", type.getOid()));
  }

  private Row describeConstraint(Constraint constraint) {
    Table referenced = constraint.referencedTable();
    Row row =
        createNamedRow(constraint.oid(), "conname", constraint.name())
            .setValue("connamespace", schemaOids.get(constraint.table().name().schemaName()))
            .setValue("conrelid", SystemCatalog.getTableOid(constraint.table()))
            .setValue("conkey", getColumnNumbers(constraint.columnIndexes()));
    if (constraint.conditionSql() != null) {
      return row.setValue("contype", "c")
          .setValue("conindid", 0)
          .setValue("connoinherit", false)
          .setValue("conbin", constraint.conditionSql());
    }
    return referenced == null
        ? row.setValue("contype", "p")
            .setValue("conindid", SystemCatalog.getIndexOid(constraint.table()))
        : row.setValue("contype", "f")
            .setValue("conindid", SystemCatalog.getIndexOid(referenced))
            .setValue("confrelid", SystemCatalog.getTableOid(referenced))
            .setValue("confkey", getColumnNumbers(referenced.primaryKey()))
            .setValue("confupdtype", "a")
            .setValue("confdeltype", constraint.cascadesDeletes() ? "c" : "a")
            .setValue("confmatchtype", "s");
  }

  private static Row describeIndex(Table table) {
    return new Row()
        .setValue("indexrelid", SystemCatalog.getIndexOid(table))
        .setValue("indrelid", SystemCatalog.getTableOid(table))
        .setValue("indnatts indnkeyatts", table.primaryKey().size())
        .setValue("indkey", getColumnNumbers(table.primaryKey()))
        .setValue(
            "indoption indcollation indclass", Collections.nCopies(table.primaryKey().size(), 0L))
        .setValue("schemaname", table.name().schemaName())
        .setValue("tablename", table.name().localName())
        .setValue("indexname", SystemCatalog.getKeyName(table))
        .setValue("indexdef", SystemCatalog.getIndexDefinition(table));
  }

  private Stream<Row> describeComments() {
    Map<RelationName, Long> oids = catalog.getRelationOids();
    return Description.listDescriptions(catalog).stream()
        .map(
            description ->
                new Row()
                    .setValue("objoid", description.oid())
                    .setValue(
                        "classoid",
                        oids.get(new RelationName(Schema.SYSTEM, description.className())))
                    .setValue("objsubid", description.columnNumber())
                    .setValue("description", description.text()));
  }

  private Row describeTable(Table table) {
    return new Row()
        .setValue("relid", SystemCatalog.getTableOid(table))
        .setValue("schemaname", table.name().schemaName())
        .setValue("tablename relname", table.name().localName())
        .setValue("tableowner", acls.getOwnerName(new Securable.OfRelation(table.name())))
        .setValue("hasindexes", !table.primaryKey().isEmpty());
  }

  private Row describeView(View view) {
    return new Row()
        .setValue("schemaname", view.name().schemaName())
        .setValue("viewname", view.name().localName())
        .setValue("viewowner", acls.getOwnerName(new Securable.OfRelation(view.name())))
        .setValue("definition", ViewText.formatQuery(view));
  }

  private static Row describeRole(long oid, Role role) {
    List<String> settings = role.settings().entrySet().stream().map(Object::toString).toList();
    return new Row()
        .setValue("oid usesysid", oid)
        .setValue("rolname usename", role.name())
        .setValue("rolsuper usesuper rolcreaterole", role.isSuperuser())
        .setValue("rolcanlogin", role.canLogin())
        .setValue("rolinherit", role.inheritsPrivileges())
        .setValue("rolconfig useconfig", settings.isEmpty() ? null : settings);
  }

  private Stream<Row> describeMemberships() {
    Map<Long, Long> oids = catalog.getRoleOids();
    return catalog.getRoleGraph().listRoles().stream()
        .flatMap(
            member ->
                member.memberships().stream()
                    .map(
                        membership ->
                            new Row()
                                .setValue("roleid", oids.get(membership.roleId()))
                                .setValue("member", oids.get(member.id()))
                                .setValue("grantor", oids.get(membership.grantorId()))
                                .setValue("admin_option", membership.hasAdminOption())));
  }

  private Stream<Row> describeSettings() {
    return session.settings().entrySet().stream()
        .map(
            entry ->
                new Row().setValue("name", entry.getKey()).setValue("setting", entry.getValue()));
  }

  private static List<Long> getColumnNumbers(List<Integer> columnIndexes) {
    return columnIndexes.stream().map(index -> index + 1L).toList();
  }
}
