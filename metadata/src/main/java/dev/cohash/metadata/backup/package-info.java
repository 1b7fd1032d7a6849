/** Backups, restores and purges of a whole cluster. See journal/backup.md. */
@NullMarked
package dev.cohash.metadata.backup;

import org.jspecify.annotations.NullMarked;
