package dev.cohash.common.catalog;

import org.jspecify.annotations.Nullable;

/**
 * The text of COMMENT ON for a schema, table, view or column.
 *
 * @param columnIndex null unless it describes a column of the relation {@code object}
 */
public record Comment(Securable object, @Nullable Integer columnIndex, String text) {}
