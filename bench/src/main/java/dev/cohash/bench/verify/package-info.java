/** Records what clients send and receive under faults, and checks it against a model. */
@NullMarked
package dev.cohash.bench.verify;

import org.jspecify.annotations.NullMarked;
