/** Uncertain relations, and the bounds of the operators that treat each row by itself. */
@NullMarked
package dev.cohash.estimation.bounds.relation;

import org.jspecify.annotations.NullMarked;
