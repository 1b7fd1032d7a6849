package dev.cohash.coordinator.session;

import dev.cohash.pgwire.ClientStatement;
import dev.cohash.sql.syntax.Command;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A statement that EXECUTE can run. */
interface PreparableStatement extends ClientStatement {
  /**
   * Returns the values of the arguments of {@code execute}, in this statement's parameter types.
   */
  List<@Nullable Object> evaluateArguments(Command.Execute execute, long receiptNanos);
}
