/** The columnar format: runs of table segments, and the encodings of their columns. */
@NullMarked
package dev.cohash.storage.segment;

import org.jspecify.annotations.NullMarked;
