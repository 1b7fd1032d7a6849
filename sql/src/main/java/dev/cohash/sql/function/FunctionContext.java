package dev.cohash.sql.function;

import dev.cohash.sql.context.BindContext;
import dev.cohash.sql.system.SystemCatalog;
import dev.cohash.sql.type.Coercer;

/**
 * What the implementation of a function may read besides its arguments.
 *
 * @param resolvesOverloads false in a definition of formats 1 to 4, which keeps its argument types
 */
public record FunctionContext(
    BindContext session, SystemCatalog systemCatalog, Coercer coercer, boolean resolvesOverloads) {
  public FunctionContext(BindContext session, SystemCatalog systemCatalog, Coercer coercer) {
    this(session, systemCatalog, coercer, true);
  }

  public FunctionContext withOverloadResolution(boolean resolvesOverloads) {
    return new FunctionContext(session, systemCatalog, coercer, resolvesOverloads);
  }
}
