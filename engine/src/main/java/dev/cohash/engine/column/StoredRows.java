package dev.cohash.engine.column;

import dev.cohash.storage.segment.StoredColumn;

/**
 * Where the values of a chunk are stored: at {@code rows}, counted from row {@code start} of {@code
 * stream}. A stream is immutable, so what is derived from its values can be cached by its identity.
 */
public record StoredRows(StoredColumn stream, int streamRowCount, int start, RowSelection rows) {}
