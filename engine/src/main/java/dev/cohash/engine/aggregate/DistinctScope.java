package dev.cohash.engine.aggregate;

import dev.cohash.common.plan.AggregateCall;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Tells a DISTINCT aggregate when it may forget the values that it has seen. */
public interface DistinctScope {

  /**
   * Returns a counter such that no argument of {@code call} recurs once the counter has changed; or
   * null if there is none.
   */
  @Nullable LongSupplier findEpochCounter(AggregateCall call);
}
