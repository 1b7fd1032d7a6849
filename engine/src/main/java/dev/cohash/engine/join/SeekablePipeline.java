package dev.cohash.engine.join;

import dev.cohash.engine.operator.Operator;
import dev.cohash.engine.scan.IndexScan;

/** {@code output} reads {@code scan}, and returns at most one row for each of its rows. */
public record SeekablePipeline(IndexScan scan, Operator output) {}
