package dev.cohash.engine.rewrite;

import dev.cohash.common.plan.Variable;
import dev.cohash.common.type.DataType;

/** Creates variables with negative ids, which differ from those of the query's own variables. */
final class SyntheticVariables {
  private int nextId = -1;

  Variable createVariable(String name, DataType type) {
    return new Variable(nextId--, name, type);
  }
}
