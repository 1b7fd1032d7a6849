package dev.cohash.estimation.round;

import dev.cohash.common.analysis.RankLimit;
import dev.cohash.common.plan.AggregateCall;
import dev.cohash.common.plan.AggregateFunction;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.Variable;
import dev.cohash.estimation.bounds.relation.PlanFacts;
import java.util.ArrayList;
import java.util.List;

/**
 * How a query ranks the groups of one Aggregate. The first rows of a hash sample of the groups are
 * not those of the result, so ranked groups are never sampled. See journal/top-n-candidates.md.
 */
public enum GroupRanking {
  NONE,

  /** Each ranked row is one group, so the point estimates can select the candidates. */
  DIRECT,

  /** The ranked rows depend on several groups. */
  INDIRECT;

  /**
   * Returns how {@code query} ranks the rows of {@code groups}.
   *
   * @param sampledKeys the keys whose hash would select the groups; a rank within each of their
   *     values is right in a sample
   */
  public static GroupRanking classifyRanking(
      PlanNode query, PlanNode.Aggregate groups, List<Variable> sampledKeys) {
    List<PlanNode> readers = listReaders(query, groups);
    GroupRanking ranking = DIRECT;
    boolean isSorted = false;
    boolean isSortedByEstimates = false;
    for (PlanNode reader : readers) {
      switch (reader) {
        case PlanNode.Sort sort -> {
          isSorted = true;
          isSortedByEstimates = readsEstimates(sort, groups);
        }
        case PlanNode.Limit _ -> {
          if (isSorted) {
            return ranking;
          }
        }
        case PlanNode.Window window
            when RankLimit.hasRankingCall(window)
                && !window.partitionBy().containsAll(sampledKeys) -> {
          return ranking;
        }
        case PlanNode.Aggregate aggregate when aggregate.keys().isEmpty() -> {
          return NONE;
        }
        case PlanNode.Filter _, PlanNode.Project _, PlanNode.Join _ -> {}
        default -> ranking = INDIRECT;
      }
    }
    // Clients show the first rows of a sorted result without a LIMIT.
    return isSortedByEstimates && ranking == DIRECT ? DIRECT : NONE;
  }

  /** Returns the operators above {@code groups}, the nearest first. */
  private static List<PlanNode> listReaders(PlanNode query, PlanNode.Aggregate groups) {
    List<PlanNode> readers = new ArrayList<>();
    List<PlanNode> level = List.of(query);
    while (true) {
      PlanNode reader =
          level.stream()
              .filter(node -> !node.equals(groups) && Plans.containsMatch(node, groups::equals))
              .findFirst()
              .orElse(null);
      if (reader == null) {
        return readers.reversed();
      }
      readers.add(reader);
      level = reader.getInputs();
    }
  }

  private static boolean readsEstimates(PlanNode.Sort sort, PlanNode.Aggregate groups) {
    List<Variable> estimates =
        groups.calls().stream()
            .filter(call -> call.function() != AggregateFunction.ANY_VALUE)
            .map(AggregateCall::output)
            .toList();
    PlanFacts facts = new PlanFacts(sort);
    return sort.keys().stream()
        .map(key -> facts.inlineProjections(key.variable()))
        .anyMatch(key -> Expressions.containsMatch(key, estimates::contains));
  }
}
