/** Hash tables of key fingerprints. */
@NullMarked
package dev.cohash.load.key;

import org.jspecify.annotations.NullMarked;
