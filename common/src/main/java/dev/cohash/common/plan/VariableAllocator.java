package dev.cohash.common.plan;

import dev.cohash.common.type.DataType;
import java.util.concurrent.atomic.AtomicInteger;

/** Creates the variables of one query. */
public final class VariableAllocator {
  private final AtomicInteger nextId = new AtomicInteger();

  public Variable createVariable(String name, DataType type) {
    return new Variable(nextId.getAndIncrement(), name, type);
  }
}
