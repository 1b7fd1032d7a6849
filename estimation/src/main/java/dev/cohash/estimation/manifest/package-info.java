/** What the manifest and the plan prove about the rows of partitions that did not answer. */
@NullMarked
package dev.cohash.estimation.manifest;

import org.jspecify.annotations.NullMarked;
