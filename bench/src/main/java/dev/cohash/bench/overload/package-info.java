/** The benchmark of overload and of process failures during queries. */
@NullMarked
package dev.cohash.bench.overload;

import org.jspecify.annotations.NullMarked;
