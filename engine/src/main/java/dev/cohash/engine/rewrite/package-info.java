/** Plan rewrites that depend on how the engine stores and executes, not on where data lives. */
@NullMarked
package dev.cohash.engine.rewrite;

import org.jspecify.annotations.NullMarked;
