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

  Portal(
      @Nullable ClientStatement statement,
      List<@Nullable Object> parameters,
      ValueFormats resultFormats) {
    this.statement = statement;
    this.parameters = parameters;
    this.resultFormats = resultFormats;
  }
}
