/** The contract between estimation and query dispatch. */
@NullMarked
package dev.cohash.common.query;

import org.jspecify.annotations.NullMarked;
