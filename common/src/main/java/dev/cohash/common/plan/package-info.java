/** Relational plans. */
@NullMarked
package dev.cohash.common.plan;

import org.jspecify.annotations.NullMarked;
