/** Rewrites calls into the forms that have kernels. */
@NullMarked
package dev.cohash.engine.expression.rewrite;

import org.jspecify.annotations.NullMarked;
