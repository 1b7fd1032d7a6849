package dev.cohash.coordinator.query;

import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.catalog.RelationName;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.plan.PlanNode;
import java.util.List;
import java.util.Set;

/**
 * Refuses to read a table at a load version at which another table had its name, or another column
 * had the name of one of its columns, since the catalog has no versions.
 *
 * @param searchPath the schemas on which another table may have preceded it
 */
record PinnedTableCheck(
    Catalog catalog, long loadVersion, Set<RelationName> replacedNames, List<String> searchPath) {
  void checkPlan(PlanNode plan) {
    ScannedTables.listTableIds(plan).forEach(id -> checkName(catalog.getTable(id).name()));
  }

  private void checkName(RelationName tableName) {
    boolean wasHidden =
        searchPath.stream()
            .limit(Math.max(0, searchPath.indexOf(tableName.schemaName())))
            .anyMatch(
                schemaName ->
                    replacedNames.contains(new RelationName(schemaName, tableName.localName())));
    if (replacedNames.contains(tableName) || wasHidden) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "table \"%s\" or one of its columns has been replaced since load version %d"
              .formatted(tableName, loadVersion),
          "Use RESET cohash.load_version to read the latest version.");
    }
  }
}
