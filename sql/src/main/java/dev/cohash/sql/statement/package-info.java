/** Bound statements, which a session executes. */
@NullMarked
package dev.cohash.sql.statement;

import org.jspecify.annotations.NullMarked;
