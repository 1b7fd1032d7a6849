/**
 * The plan tree: relational operators and scalar expressions. A subquery makes the two mutually
 * recursive.
 */
@NullMarked
package dev.cohash.common.plan;

import org.jspecify.annotations.NullMarked;
