/**
 * Indexes and columns of replicated tables, which are cached across queries. See
 * journal/dense-keys.md.
 */
@NullMarked
package dev.cohash.engine.dimension;

import org.jspecify.annotations.NullMarked;
