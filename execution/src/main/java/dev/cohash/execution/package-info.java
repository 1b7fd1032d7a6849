/** Runs a planned query within its deadline. */
@NullMarked
package dev.cohash.execution;

import org.jspecify.annotations.NullMarked;
