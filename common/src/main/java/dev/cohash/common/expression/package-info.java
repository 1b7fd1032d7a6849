/** Typed scalar expressions. */
@NullMarked
package dev.cohash.common.expression;

import org.jspecify.annotations.NullMarked;
