/** The durable set of a node's replicas: their files, verification, export and import. */
@NullMarked
package dev.cohash.storage.replica;

import org.jspecify.annotations.NullMarked;
