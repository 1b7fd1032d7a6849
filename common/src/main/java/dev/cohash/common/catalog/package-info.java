/** Table definitions and the distribution of their rows. */
@NullMarked
package dev.cohash.common.catalog;

import org.jspecify.annotations.NullMarked;
