package dev.cohash.engine.spill;

import dev.cohash.common.memory.MemoryAccount;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.engine.operator.ChunkReader;
import java.util.function.IntFunction;

/** Runs a plan with the operators that keep their state in memory. */
@FunctionalInterface
public interface PlanOpener {
  /** {@code streams} opens, by input index, each input of {@code plan} that is not a batch. */
  ChunkReader openPlan(PlanNode plan, MemoryAccount memory, IntFunction<ChunkReader> streams);
}
