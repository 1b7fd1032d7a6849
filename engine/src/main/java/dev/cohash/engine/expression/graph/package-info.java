/** The graph of a compiled expression: base classes, leaves, buffers and fusion. */
@NullMarked
package dev.cohash.engine.expression.graph;

import org.jspecify.annotations.NullMarked;
