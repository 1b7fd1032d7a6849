package dev.cohash.engine.fused;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One generated loop, with the sources of its arrays and parameters. Not thread-safe. */
final class Loop {
  private final List<Supplier<?>> arraySources = new ArrayList<>();
  private final List<LongSupplier> parameterSources = new ArrayList<>();
  private final Object[] arrays;
  private final long[] parameters;
  private final LoopCompilation compilation;
  private @Nullable LoopCode code;

  Loop(Term result, boolean storesInts) {
    List<LoopShape.Instruction> instructions = new ArrayList<>();
    var _ = appendTerm(result, instructions, new IdentityHashMap<>());
    arrays = new Object[arraySources.size()];
    parameters = new long[parameterSources.size()];
    compilation = LoopCompilation.getCompilation(new LoopShape(instructions, storesInts));
  }

  boolean requestCode(int rowCount) {
    code = code == null ? compilation.requestCode(rowCount) : code;
    return code != null;
  }

  void runLoop(int rowCount, Object output) {
    for (int index = 0; index < arrays.length; index++) {
      arrays[index] = arraySources.get(index).get();
    }
    for (int index = 0; index < parameters.length; index++) {
      parameters[index] = parameterSources.get(index).getAsLong();
    }
    requireNonNull(code).runLoop(arrays, parameters, rowCount, output);
  }

  /** Appends the instructions that {@code term} still needs, and returns the index of its own. */
  private int appendTerm(
      Term term, List<LoopShape.Instruction> instructions, IdentityHashMap<Term, Integer> indexes) {
    Integer knownIndex = indexes.get(term);
    if (knownIndex != null) {
      return knownIndex;
    }
    List<Integer> operandIndexes = new ArrayList<>();
    for (Term operand : term.operands) {
      operandIndexes.add(appendTerm(operand, instructions, indexes));
    }
    if (term.array != null) {
      arraySources.add(term.array);
    }
    if (term.parameter != null) {
      parameterSources.add(term.parameter);
    }
    indexes.put(term, instructions.size());
    instructions.add(new LoopShape.Instruction(term.operation, operandIndexes));
    return instructions.size() - 1;
  }
}
