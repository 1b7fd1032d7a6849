/** What the commands that connect to a cluster share. */
@NullMarked
package dev.cohash.cli.client;

import org.jspecify.annotations.NullMarked;
