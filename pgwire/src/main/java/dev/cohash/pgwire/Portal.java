package dev.cohash.pgwire;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A statement with its parameter values and, once executed, the position in its result. */
final class Portal {
  final @Nullable ClientStatement statement;
  final List<@Nullable Object> parameters;
  final ValueFormats resultFormats;
  StatementResult.@Nullable Rows result;
  int sentRowCount;

  /** How many of the transaction's savepoints precede the portal. */
  int savepointCount;

  /** Without a result, a portal that has started has run a command or has failed. */
  boolean hasStarted;

  Portal(
      @Nullable ClientStatement statement,
      List<@Nullable Object> parameters,
      ValueFormats resultFormats,
      int savepointCount) {
    this.statement = statement;
    this.parameters = parameters;
    this.resultFormats = resultFormats;
    this.savepointCount = savepointCount;
  }
}
