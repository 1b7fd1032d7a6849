/** Cuts a distributed plan into stages, and moves operators between them. */
@NullMarked
package dev.cohash.planner.stage;

import org.jspecify.annotations.NullMarked;
