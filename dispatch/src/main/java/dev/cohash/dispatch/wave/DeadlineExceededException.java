package dev.cohash.dispatch.wave;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;

/** SQLSTATE 53000 for a query that has neither an answer nor another error at its deadline. */
public final class DeadlineExceededException extends SqlException {
  private final String waveStates;

  DeadlineExceededException(String waveStates) {
    super(
        SqlState.INSUFFICIENT_RESOURCES,
        "the result could not be completed within the deadline; " + waveStates,
        "Increase cohash.deadline.");
    this.waveStates = waveStates;
  }

  /** Returns a clause that states what the query was waiting for. */
  public String getWaveStates() {
    return waveStates;
  }
}
