/** Failures that carry a SQLSTATE. */
@NullMarked
package dev.cohash.common.error;

import org.jspecify.annotations.NullMarked;
