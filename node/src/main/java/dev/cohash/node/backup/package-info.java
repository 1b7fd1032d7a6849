/** A node's share of backups, restores and purges. */
@NullMarked
package dev.cohash.node.backup;

import org.jspecify.annotations.NullMarked;
