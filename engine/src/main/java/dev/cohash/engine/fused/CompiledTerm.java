package dev.cohash.engine.fused;

import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;

/**
 * Stores a {@link Term} for each row in an array of type {@code A}. That takes one loop, unless the
 * term is too large for the JIT to vectorize: then earlier loops store some of its operands. Not
 * thread-safe.
 */
public final class CompiledTerm<A> {
  /** C2 vectorizes a loop of at most 60 nodes, of which the loop and its store take about 20. */
  private static final int MAX_NODE_COUNT = 40;

  private final List<Operand> operands = new ArrayList<>();
  private final Loop resultLoop;
  private boolean isCompiled;

  private CompiledTerm(Term term, boolean storesInts) {
    resultLoop = new Loop(splitTerm(term, new IdentityHashMap<>()), storesInts);
  }

  public static CompiledTerm<long[]> compileToLongs(Term term) {
    return new CompiledTerm<>(term, false);
  }

  /** The result has the low 32 bits of {@code term}. */
  public static CompiledTerm<int[]> compileToInts(Term term) {
    return new CompiledTerm<>(term, true);
  }

  /**
   * Returns whether {@link #computeRows} may be called. If not, the caller interprets its {@code
   * rowCount} rows, which count toward compiling the loops.
   */
  public boolean requestCode(int rowCount) {
    if (!isCompiled) {
      isCompiled = resultLoop.requestCode(rowCount);
      for (Operand operand : operands) {
        isCompiled &= operand.loop.requestCode(rowCount);
      }
    }
    return isCompiled;
  }

  public void computeRows(int rowCount, A output) {
    for (Operand operand : operands) {
      operand.computeRows(rowCount);
    }
    resultLoop.runLoop(rowCount, output);
  }

  /** Returns a term that fits one loop, and equals {@code term} after the loops of its operands. */
  private Term splitTerm(Term term, IdentityHashMap<Term, Term> results) {
    Term result = term.operands.isEmpty() ? term : results.get(term);
    if (result != null) {
      return result;
    }
    while (true) {
      result =
          Term.applyOperation(
              term.operation,
              term.operands.stream()
                  .map(operand -> splitTerm(operand, results))
                  .toArray(Term[]::new));
      if (countNodes(result) <= MAX_NODE_COUNT) {
        results.put(term, result);
        return result;
      }
      Term largest =
          Collections.max(
              term.operands,
              Comparator.comparingInt(operand -> countNodes(splitTerm(operand, results))));
      Operand operand = new Operand(splitTerm(largest, results));
      operands.add(operand);
      results.put(largest, Term.loadLongs(() -> operand.values));
    }
  }

  private static int countNodes(Term root) {
    return Streams.stream(Traverser.<Term>forGraph(term -> term.operands).breadthFirst(root))
        .mapToInt(term -> term.operation.getNodeCount())
        .sum();
  }

  /** A part of the term that has its own loop. */
  private static final class Operand {
    private final Loop loop;
    private long[] values = {};

    Operand(Term term) {
      loop = new Loop(term, false);
    }

    void computeRows(int rowCount) {
      values = values.length < rowCount ? new long[Math.max(rowCount, 2 * values.length)] : values;
      loop.runLoop(rowCount, values);
    }
  }
}
