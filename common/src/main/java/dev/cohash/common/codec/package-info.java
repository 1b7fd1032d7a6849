/** The serialization of messages and metadata. */
@NullMarked
package dev.cohash.common.codec;

import org.jspecify.annotations.NullMarked;
