/** Decides what a role may do, by the memberships and privileges of a catalog. */
@NullMarked
package dev.cohash.common.access;

import org.jspecify.annotations.NullMarked;
