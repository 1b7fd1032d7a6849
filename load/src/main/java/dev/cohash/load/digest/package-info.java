/** The digests by which a resent batch is recognized. */
@NullMarked
package dev.cohash.load.digest;

import org.jspecify.annotations.NullMarked;
