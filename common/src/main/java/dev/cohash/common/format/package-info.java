/** PostgreSQL's text representations of values. */
@NullMarked
package dev.cohash.common.format;

import org.jspecify.annotations.NullMarked;
