package dev.cohash.engine.aggregate;

import static dev.cohash.engine.column.Chunks.CHUNK_SIZE;

import dev.cohash.common.plan.AggregateCall;
import dev.cohash.common.plan.AggregateFunction;
import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.vector.LongVector;
import dev.cohash.engine.column.ColumnSource;
import dev.cohash.engine.expression.ExpressionCompiler;
import dev.cohash.engine.expression.graph.FormulaGraph;
import dev.cohash.engine.fused.Formula;
import dev.cohash.engine.fused.Term;
import dev.cohash.engine.kernel.Kernels;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Turns the exact sums and the counts of an aggregation, with their filters, into the summands of
 * {@link PackedSums}, and the evicted sums into input for the accumulators of those calls.
 */
final class FusedSums {
  /** In place of a summand's index: the number of rows. */
  private static final int ROW_COUNT = -1;

  private static final Set<ScalarFunction> CHEAP_FUNCTIONS =
      Set.of(
          ScalarFunction.ADD,
          ScalarFunction.SUBTRACT,
          ScalarFunction.MULTIPLY,
          ScalarFunction.CAST,
          ScalarFunction.COALESCE);

  /** The summands whose sums are a call's result, and 0 exactly if that result is NULL. */
  private record FusedCall(int callIndex, int resultIndex, int presenceIndex) {}

  /** The rows that a filter accepts and in which an argument is not NULL. */
  private record RowCondition(@Nullable Formula filter, @Nullable Term nullFlag) {
    Optional<Term> createFlag() {
      Term isRejected =
          Formula.mergeFlags(
              filter == null ? null : Formula.invertFlag(filter.matchBoolean(true)), nullFlag);
      return Optional.ofNullable(isRejected).map(Formula::invertFlag);
    }
  }

  private final List<AggregateCall> calls;
  private final List<Expression> expressions;
  private final FormulaGraph graph;
  private final List<FusedCall> fusedCalls = new ArrayList<>();
  private final BitSet fusedCallIndexes = new BitSet();
  private final long[] results = new long[CHUNK_SIZE];
  private final boolean[] nulls = new boolean[CHUNK_SIZE];

  FusedSums(List<AggregateCall> calls, List<Variable> layout) {
    this.calls = calls;
    expressions =
        calls.stream()
            .filter(FusedSums::isCandidate)
            .flatMap(
                call -> Stream.concat(call.arguments().stream(), Stream.ofNullable(call.filter())))
            .distinct()
            .toList();
    graph = ExpressionCompiler.compileFormulas(expressions, layout);
  }

  /** Starts a chunk, and returns whether it needs other summands than the previous one. */
  boolean bindRows(ColumnSource input, int rowCount) {
    return graph.bindRows(input, rowCount);
  }

  /** Chooses the calls to fuse from this chunk on. No sum of earlier summands may remain. */
  List<Formula> deriveSummands() {
    fusedCalls.clear();
    fusedCallIndexes.clear();
    List<Formula> summands = new ArrayList<>();
    Map<RowCondition, Optional<Term>> inputFlags = new HashMap<>();
    for (int callIndex = 0; callIndex < calls.size(); callIndex++) {
      if (isCandidate(calls.get(callIndex))) {
        fuseCall(callIndex, summands, inputFlags);
      }
    }
    if (fusedCalls.isEmpty()) {
      graph.discardFormulas();
    }
    return summands;
  }

  /** Returns the calls of the current summands. The caller must not modify the set. */
  BitSet getFusedCallIndexes() {
    return fusedCallIndexes;
  }

  /**
   * Adds the batch that {@code sums} is evicting, whose groups are {@code rows}, to {@code states}.
   */
  void addEvictedSums(PackedSums sums, long[] counts, GroupedRows rows, GroupedCalls states) {
    for (FusedCall call : fusedCalls) {
      boolean mayBeNull = call.presenceIndex != ROW_COUNT;
      if (mayBeNull) {
        sums.unpackSums(call.presenceIndex, results);
        for (int index = 0; index < rows.rowCount(); index++) {
          nulls[index] = results[index] == 0;
        }
      }
      if (call.resultIndex != ROW_COUNT) {
        sums.unpackSums(call.resultIndex, results);
      }
      long[] values = call.resultIndex == ROW_COUNT ? counts : results;
      Kernels.Bounds bounds = Kernels.getCurrent().computeBounds(values, rows.rowCount());
      states.addPartialResults(
          call.callIndex,
          rows,
          new LongVector(values, mayBeNull ? nulls : null, bounds.min(), bounds.max()));
    }
  }

  private static boolean isCandidate(AggregateCall call) {
    return !call.distinct()
        && (call.function() == AggregateFunction.COUNT || call.function() == AggregateFunction.SUM)
        && call.arguments().stream().allMatch(argument -> argument.type().hasLongEncoding())
        && (call.filter() == null || call.arguments().stream().allMatch(FusedSums::isCheap));
  }

  /** The interpreter evaluates a filtered argument only for the accepted rows; a loop for all. */
  private static boolean isCheap(Expression argument) {
    return !Expressions.containsMatch(
        argument,
        operand ->
            operand instanceof Call call
                && !(CHEAP_FUNCTIONS.contains(call.function()) && call.type().hasLongEncoding()));
  }

  private void fuseCall(
      int callIndex, List<Formula> summands, Map<RowCondition, Optional<Term>> inputFlags) {
    AggregateCall call = calls.get(callIndex);
    Formula argument =
        call.arguments().isEmpty()
            ? new Formula(Term.ONE, null, 1, 1)
            : findFormula(call.arguments().getFirst());
    Formula filter = call.filter() == null ? null : findFormula(call.filter());
    boolean isSum = call.function() == AggregateFunction.SUM;
    if (argument == null
        || (filter == null && call.filter() != null)
        || (isSum && !SumLayout.canPack(argument))) {
      return;
    }
    Term isInput =
        inputFlags
            .computeIfAbsent(
                new RowCondition(filter, argument.nullFlag()), RowCondition::createFlag)
            .orElse(null);
    int resultIndex;
    int presenceIndex = ROW_COUNT;
    if (isInput == null) {
      resultIndex = isSum ? appendSummand(summands, argument) : ROW_COUNT;
    } else if (isSum) {

      resultIndex =
          appendSummand(
              summands,
              Formula.selectFormula(
                  isInput, argument.dropNullFlag(), new Formula(Term.ZERO, null, 0, 0)));
      presenceIndex =
          argument.min() > 0
              ? resultIndex
              : appendSummand(summands, Formula.createBoolean(isInput, false, null));
    } else {
      resultIndex = appendSummand(summands, Formula.createBoolean(isInput, false, null));
    }
    fusedCalls.add(new FusedCall(callIndex, resultIndex, presenceIndex));
    fusedCallIndexes.set(callIndex);
  }

  private @Nullable Formula findFormula(Expression expression) {
    return graph.findFormula(expressions.indexOf(expression));
  }

  private static int appendSummand(List<Formula> summands, Formula summand) {
    if (!summands.contains(summand)) {
      summands.add(summand);
    }
    return summands.indexOf(summand);
  }
}
