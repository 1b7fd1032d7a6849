/** Checks that a test fails without each term of the intervals. */
@NullMarked
package dev.cohash.estimation.terms;

import org.jspecify.annotations.NullMarked;
