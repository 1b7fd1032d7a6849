/** Bounds of the operators that depend on the order of uncertain rows: windows and limits. */
@NullMarked
package dev.cohash.estimation.bounds.window;

import org.jspecify.annotations.NullMarked;
