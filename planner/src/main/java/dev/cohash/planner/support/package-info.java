/** State and plan builders that the rules of one planning run share. */
@NullMarked
package dev.cohash.planner.support;

import org.jspecify.annotations.NullMarked;
