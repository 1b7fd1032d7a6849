/** Replaces subqueries and lateral references by joins. */
@NullMarked
package dev.cohash.planner.subquery;

import org.jspecify.annotations.NullMarked;
