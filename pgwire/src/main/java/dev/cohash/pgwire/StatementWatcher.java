package dev.cohash.pgwire;

import java.util.function.Supplier;

/** Ends the work of a connection that has been lost or terminated. */
interface StatementWatcher {
  /**
   * Runs {@code statement}, which must not read from the connection. {@code canceller} runs on
   * another thread, perhaps repeatedly, if the connection ends meanwhile.
   */
  <T> T watchStatement(Supplier<T> statement, Runnable canceller);

  /** Fails if the server has terminated the connection. */
  void checkTermination() throws FatalProtocolException;
}
