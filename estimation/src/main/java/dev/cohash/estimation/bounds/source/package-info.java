/** The results of plan nodes that have already run, with what is known of their errors. */
@NullMarked
package dev.cohash.estimation.bounds.source;

import org.jspecify.annotations.NullMarked;
