package dev.cohash.pgwire;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A statement with its parameter values and, once executed, the position in its result. */
final class Portal {
  final @Nullable ClientStatement statement;
  final List<@Nullable Object> parameters;
  final ValueFormats resultFormats;
  @Nullable StatementResult result;
  int sentRowCount;

  /** How many of the transaction's savepoints precede the portal. */
  int savepointCount;

  /** Whether it has run a command to its end, or has failed. */
  boolean isFinished;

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
