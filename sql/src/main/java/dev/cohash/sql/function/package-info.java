/** Resolves operators and functions by name and argument types, and lowers them for the engine. */
@NullMarked
package dev.cohash.sql.function;

import org.jspecify.annotations.NullMarked;
