/** Orders joins along the co-location hierarchy. */
@NullMarked
package dev.cohash.planner.join;

import org.jspecify.annotations.NullMarked;
