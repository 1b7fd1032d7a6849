package dev.cohash.sql.system;

import static java.util.Objects.requireNonNull;

import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.catalog.Comment;
import dev.cohash.common.catalog.Securable;
import dev.cohash.common.catalog.Table;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * A row of pg_description.
 *
 * @param className the system table that has {@code oid}
 * @param columnNumber from 1, or 0 for the object itself
 */
public record Description(long oid, String className, long columnNumber, String text) {
  /** Returns the comments, and the distribution clause of each table that has none. */
  public static List<Description> listDescriptions(SystemCatalog systemCatalog) {
    Catalog catalog = systemCatalog.getSession().catalog();
    Map<Securable, Long> oids = new HashMap<>();
    systemCatalog
        .getSchemaOids()
        .forEach((name, oid) -> oids.put(new Securable.OfSchema(name), oid));
    systemCatalog
        .getRelationOids()
        .forEach((name, oid) -> oids.put(new Securable.OfRelation(name), oid));
    List<Description> descriptions = new ArrayList<>();
    Set<Long> commentedOids = new HashSet<>();
    for (Comment comment : catalog.comments()) {
      long oid = requireNonNull(oids.get(comment.object()));
      Integer columnIndex = comment.columnIndex();
      String className =
          comment.object() instanceof Securable.OfSchema ? "pg_namespace" : "pg_class";
      descriptions.add(
          new Description(
              oid, className, columnIndex == null ? 0 : columnIndex + 1, comment.text()));
      if (columnIndex == null) {
        commentedOids.add(oid);
      }
    }
    for (Table table : catalog.tables()) {
      long oid = SystemCatalog.getTableOid(table);
      if (!commentedOids.contains(oid)) {
        descriptions.add(
            new Description(oid, "pg_class", 0, Definitions.describeDistribution(catalog, table)));
      }
    }
    return descriptions;
  }
}
