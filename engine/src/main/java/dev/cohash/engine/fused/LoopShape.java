package dev.cohash.engine.fused;

import java.util.List;

/**
 * All that the code of a loop depends on: no column, type or literal. The loop stores the result of
 * the last instruction, as an int if it {@code storesInts}.
 */
record LoopShape(List<Instruction> instructions, boolean storesInts) {
  /** The operands are earlier instructions. Loads take the arrays and the parameters in order. */
  record Instruction(Operation operation, List<Integer> operandIndexes) {}
}
