package dev.cohash.coordinator.session;

import dev.cohash.pgwire.ClientStatement;
import dev.cohash.pgwire.StatementResult;
import dev.cohash.sql.syntax.Command;

/** A statement that EXECUTE can run. */
interface PreparableStatement extends ClientStatement {
  /** Runs this statement with the values of the arguments of {@code execute}. */
  StatementResult executeWithArguments(Command.Execute execute, long receiptNanos);
}
