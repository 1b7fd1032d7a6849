/** The data node process. */
@NullMarked
package dev.cohash.node;

import org.jspecify.annotations.NullMarked;
