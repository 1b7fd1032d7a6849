/** A coordinator's HTTP server: the JSON API, the web console, health checks and metrics. */
@NullMarked
package dev.cohash.console;

import org.jspecify.annotations.NullMarked;
