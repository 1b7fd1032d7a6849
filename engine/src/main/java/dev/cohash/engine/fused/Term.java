package dev.cohash.engine.fused;

import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A long that is computed for each row. A loop computes an instance once, however often it occurs.
 */
public final class Term {
  public static final Term ZERO = applyOperation(Operation.ZERO);
  public static final Term ONE = applyOperation(Operation.ONE);

  final Operation operation;
  final List<Term> operands;
  final @Nullable Supplier<?> array;
  final @Nullable LongSupplier parameter;

  /** The length of the longest path to a term without operands. */
  final int depth;

  private Term(
      Operation operation,
      List<Term> operands,
      @Nullable Supplier<?> array,
      @Nullable LongSupplier parameter) {
    this.operation = operation;
    this.operands = operands;
    this.array = array;
    this.parameter = parameter;
    int operandDepth = -1;
    for (Term operand : operands) {
      operandDepth = Math.max(operandDepth, operand.depth);
    }
    depth = operandDepth + 1;
  }

  /** Reads the array that {@code array} returns before each run of a loop. */
  public static Term loadInts(Supplier<int[]> array) {
    return new Term(Operation.LOAD_INT, List.of(), array, null);
  }

  public static Term loadLongs(Supplier<long[]> array) {
    return new Term(Operation.LOAD_LONG, List.of(), array, null);
  }

  /** Has one value for all rows of a run. The generated code does not depend on that value. */
  public static Term loadParameter(LongSupplier parameter) {
    return new Term(Operation.LOAD_PARAMETER, List.of(), null, parameter);
  }

  public static Term loadParameter(long value) {
    return loadParameter(() -> value);
  }

  public static Term applyOperation(Operation operation, Term... operands) {
    return new Term(operation, List.of(operands), null, null);
  }

  /**
   * Adds the two's complement of {@code right}, in a form that the JIT does not recognize. It would
   * reassociate a subtraction differently in each unrolled copy, and then not vectorize the loop.
   */
  public static Term subtractTerms(Term left, Term right) {
    Term complement = applyOperation(Operation.XOR, right, loadParameter(-1));
    return applyOperation(
        Operation.ADD, applyOperation(Operation.ADD, left, complement), loadParameter(1));
  }

  /** Returns {@code left + right * factor}. */
  public static Term addMultiple(Term left, Term right, long factor) {
    return applyOperation(
        Operation.ADD, left, applyOperation(Operation.MULTIPLY, right, loadParameter(factor)));
  }
}
