/** The steps of a batch: writes that are staged before its commit, and that later ones read. */
@NullMarked
package dev.cohash.load.step;

import org.jspecify.annotations.NullMarked;
