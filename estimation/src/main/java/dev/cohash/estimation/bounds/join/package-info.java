/** Bounds of joins whose inputs have uncertain or unseen rows. */
@NullMarked
package dev.cohash.estimation.bounds.join;

import org.jspecify.annotations.NullMarked;
