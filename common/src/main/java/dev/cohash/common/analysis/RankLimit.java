package dev.cohash.common.analysis;

import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.plan.WindowCall;
import dev.cohash.common.type.DataType;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * A filter that keeps the top rows of each window partition. A row's rank among the rows of one
 * data partition or hash range is at most its true rank, so rows ranked past {@code maxRank} there
 * need not be gathered.
 */
public record RankLimit(WindowCall.Function function, long maxRank) {
  private static final Set<WindowCall.Function> RANKING_FUNCTIONS =
      Set.of(
          WindowCall.Function.ROW_NUMBER, WindowCall.Function.RANK, WindowCall.Function.DENSE_RANK);
  private static final Set<ScalarFunction> UPPER_BOUNDS =
      Set.of(ScalarFunction.EQUAL, ScalarFunction.LESS, ScalarFunction.LESS_OR_EQUAL);

  public static boolean hasRankingCall(PlanNode.Window window) {
    return !window.orderBy().isEmpty()
        && window.calls().stream().map(WindowCall::function).anyMatch(RANKING_FUNCTIONS::contains);
  }

  /** Returns the limit that one of {@code conjuncts} puts on a window that only ranks, if any. */
  public static @Nullable RankLimit findLimit(PlanNode.Window window, List<Expression> conjuncts) {
    if (window.calls().size() != 1
        || !RANKING_FUNCTIONS.contains(window.calls().getFirst().function())) {
      return null;
    }
    WindowCall call = window.calls().getFirst();
    for (Expression conjunct : conjuncts) {
      if (conjunct instanceof Call comparison
          && UPPER_BOUNDS.contains(comparison.function())
          && comparison.arguments().getFirst().equals(call.output())
          && comparison.arguments().getLast() instanceof Literal(_, Long maxRank)) {
        return new RankLimit(call.function(), maxRank);
      }
    }
    return null;
  }

  /** Returns the rows of {@code local} that are within this limit in their own partition. */
  public PlanNode filterRows(
      PlanNode local, PlanNode.Window window, BiFunction<String, DataType, Variable> variables) {
    Variable rank = variables.apply("partition_rank", DataType.BIGINT);
    PlanNode ranked =
        new PlanNode.Window(
            local,
            window.partitionBy(),
            window.orderBy(),
            window.tieBreakers(),
            List.of(WindowCall.createRankingCall(rank, function)));
    Expression withinLimit =
        Expressions.createComparison(
            ScalarFunction.LESS_OR_EQUAL, rank, Expressions.createBigint(maxRank));
    return Plans.selectOutputs(new PlanNode.Filter(ranked, withinLimit), local.getOutputs());
  }
}
