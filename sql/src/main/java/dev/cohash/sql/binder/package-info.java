/** Resolves the names of a syntax tree, and builds logical plans and catalog changes. */
@NullMarked
package dev.cohash.sql.binder;

import org.jspecify.annotations.NullMarked;
