/** Compares query results with those of PostgreSQL, DuckDB and the TPC-H answer set. */
@NullMarked
package dev.cohash.system.sql;

import org.jspecify.annotations.NullMarked;
