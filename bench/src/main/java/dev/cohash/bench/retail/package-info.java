/** The synthetic retail data set and its pricing queries. */
@NullMarked
package dev.cohash.bench.retail;

import org.jspecify.annotations.NullMarked;
