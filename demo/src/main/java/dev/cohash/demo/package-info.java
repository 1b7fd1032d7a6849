/** Starts a temporary cluster, and fills a cluster with synthetic data. */
@NullMarked
package dev.cohash.demo;

import org.jspecify.annotations.NullMarked;
