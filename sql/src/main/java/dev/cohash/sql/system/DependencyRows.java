package dev.cohash.sql.system;

import static java.util.Objects.requireNonNull;

import dev.cohash.common.catalog.RelationName;
import dev.cohash.common.catalog.Schema;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.catalog.View;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Computes pg_depend and pg_rewrite. As in PostgreSQL, a view depends on relations through its
 * rule, which here has the OID of the view. It depends on whole relations, not on their columns.
 */
final class DependencyRows {
  private record Address(String className, long oid, int columnNumber) {}

  private final SystemCatalog catalog;
  private final Map<RelationName, Long> relationOids;

  DependencyRows(SystemCatalog catalog) {
    this.catalog = catalog;
    relationOids = catalog.getRelationOids();
  }

  Stream<Row> streamRules() {
    return catalog.getSession().catalog().views().stream()
        .map(view -> new Row().setValue("oid ev_class", catalog.getViewOid(view)));
  }

  Stream<Row> streamDependencies() {
    List<Row> rows = new ArrayList<>();
    Map<String, Long> schemaOids = catalog.getSchemaOids();
    for (RelationName name : relationOids.keySet()) {
      if (!Schema.isReservedName(name.schemaName())) {
        Address schema =
            new Address("pg_namespace", requireNonNull(schemaOids.get(name.schemaName())), 0);
        rows.add(createRow(getAddress(name, 0), schema, "n"));
      }
    }
    for (View view : catalog.getSession().catalog().views()) {
      Address rule = new Address("pg_rewrite", catalog.getViewOid(view), 0);
      rows.add(createRow(rule, getAddress(view.name(), 0), "i"));
      view.listDependencyNames().stream()
          .filter(name -> !Schema.isReservedName(name.schemaName()))
          .forEach(name -> rows.add(createRow(rule, getAddress(name, 0), "n")));
    }
    for (Constraint constraint : catalog.getConstraints()) {
      Address address = new Address("pg_constraint", constraint.oid(), 0);
      for (int index : constraint.columnIndexes()) {
        rows.add(createRow(address, getAddress(constraint.table().name(), index + 1), "a"));
      }
      Table referenced = constraint.referencedTable();
      if (referenced != null) {
        for (int index : referenced.primaryKey()) {
          rows.add(createRow(address, getAddress(referenced.name(), index + 1), "n"));
        }
      }
    }
    return rows.stream();
  }

  private Address getAddress(RelationName name, int columnNumber) {
    return new Address("pg_class", requireNonNull(relationOids.get(name)), columnNumber);
  }

  /** {@code type} is n for normal, a for automatic and i for internal. */
  private Row createRow(Address dependent, Address referenced, String type) {
    return new Row()
        .setValue(
            "classid", relationOids.get(new RelationName(Schema.SYSTEM, dependent.className())))
        .setValue("objid", dependent.oid())
        .setValue("objsubid", dependent.columnNumber())
        .setValue(
            "refclassid", relationOids.get(new RelationName(Schema.SYSTEM, referenced.className())))
        .setValue("refobjid", referenced.oid())
        .setValue("refobjsubid", referenced.columnNumber())
        .setValue("deptype", type);
  }
}
