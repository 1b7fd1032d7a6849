/** The peak scenario: open-loop queries, with loads and faults. */
@NullMarked
package dev.cohash.bench.peak;

import org.jspecify.annotations.NullMarked;
