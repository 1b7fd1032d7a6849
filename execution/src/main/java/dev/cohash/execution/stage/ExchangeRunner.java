package dev.cohash.execution.stage;

import dev.cohash.common.stage.Exchange;
import java.util.function.Supplier;

/** Runs one kind of {@link Exchange}. Implementations are thread-safe. */
interface ExchangeRunner<E extends Exchange> {
  /**
   * Runs the producer of {@code exchange}, and blocks until its consumer can start.
   *
   * @param producerInputs runs the exchanges that the producer reads; called at most once
   */
  ExchangeOutput runExchange(
      E exchange, Supplier<StageInputs> producerInputs, StagePosition position);
}
