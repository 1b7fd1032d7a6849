/** Reads labeled answers through JDBC, and formats them as text. */
@NullMarked
package dev.cohash.demo.client;

import org.jspecify.annotations.NullMarked;
