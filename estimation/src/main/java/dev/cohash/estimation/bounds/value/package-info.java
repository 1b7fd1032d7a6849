/** Uncertain values: their encoding as doubles, and interval arithmetic on them. */
@NullMarked
package dev.cohash.estimation.bounds.value;

import org.jspecify.annotations.NullMarked;
