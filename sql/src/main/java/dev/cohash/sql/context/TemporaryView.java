package dev.cohash.sql.context;

import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.catalog.Column;
import dev.cohash.common.catalog.RelationName;
import dev.cohash.common.catalog.View;
import java.time.Instant;
import java.util.List;
import java.util.Map;

/**
 * A view of one session. It does not prevent changes to its tables, so it reads their columns by
 * name.
 *
 * @param dependencyColumns the columns, when the view was created, of each permanent table and view
 *     that it names
 * @param creationCatalog the catalog when the view was created
 * @param transactionTime the start of the transaction that created it
 */
public record TemporaryView(
    View definition,
    Map<RelationName, List<Column>> dependencyColumns,
    Catalog creationCatalog,
    Instant transactionTime) {}
