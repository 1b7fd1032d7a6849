/** The synthetic retail data set and its pricing queries. */
@NullMarked
package dev.cohash.demo.retail;

import org.jspecify.annotations.NullMarked;
