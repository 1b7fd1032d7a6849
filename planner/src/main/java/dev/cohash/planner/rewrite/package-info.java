/** Rules that rewrite expressions and plans independently of where they run. */
@NullMarked
package dev.cohash.planner.rewrite;

import org.jspecify.annotations.NullMarked;
