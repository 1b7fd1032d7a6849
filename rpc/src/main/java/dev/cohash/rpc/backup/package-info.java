/** The files of a backup, and the requests of backups, restores and purges. */
@NullMarked
package dev.cohash.rpc.backup;

import org.jspecify.annotations.NullMarked;
