package dev.cohash.estimation.statistics;

import dev.cohash.estimation.bounds.value.Range;
import java.util.function.IntFunction;
import java.util.function.IntToDoubleFunction;

/** The encoded estimate and the bounds of one aggregate call, by group index. */
record CallEstimate(IntToDoubleFunction estimates, IntFunction<Range> ranges) {}
