package dev.cohash.sql;

import dev.cohash.common.catalog.Column;
import java.util.List;
import java.util.function.Supplier;

/**
 * A read-only table whose rows the coordinator computes.
 *
 * @param rows returns rows of boxed values; called when a statement that names the table is bound
 */
public record SystemTable(
    String schemaName,
    String name,
    List<Column> columns,
    Supplier<? extends List<? extends List<?>>> rows) {}
