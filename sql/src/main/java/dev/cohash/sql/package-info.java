/** Parses PostgreSQL statements and binds queries to logical plans. */
@NullMarked
package dev.cohash.sql;

import org.jspecify.annotations.NullMarked;
