/** The request to commit a batch, and its outcome. */
@NullMarked
package dev.cohash.metadata.commit;

import org.jspecify.annotations.NullMarked;
