package dev.cohash.sql.function;

import dev.cohash.sql.context.BindContext;
import dev.cohash.sql.system.SystemCatalog;
import dev.cohash.sql.type.Coercer;

/** What the implementation of a function may read besides its arguments. */
public record FunctionContext(BindContext session, SystemCatalog systemCatalog, Coercer coercer) {}
