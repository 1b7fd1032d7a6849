package dev.cohash.estimation.round;

import dev.cohash.common.analysis.RankLimit;
import dev.cohash.common.plan.AggregateCall;
import dev.cohash.common.plan.AggregateFunction;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.SortKey;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.plan.WindowCall;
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
    List<Variable> estimates = new ArrayList<>(listEstimates(groups));
    GroupRanking ranking = DIRECT;
    boolean isSorted = false;
    boolean isSortedByEstimates = false;
    // Whether a window has compared each group with the others, and a condition has used that.
    boolean isCompared = false;
    boolean isSelected = false;
    for (PlanNode reader : readers) {
      switch (reader) {
        case PlanNode.Sort sort -> {
          isSorted = true;
          isSortedByEstimates = readsEstimates(sort, sort.keys(), estimates);
        }
        case PlanNode.Limit _ -> {
          if (isSorted) {
            return ranking;
          }
        }
        case PlanNode.Window window when !window.partitionBy().containsAll(sampledKeys) -> {
          if (RankLimit.hasRankingCall(window)) {
            return ranking;
          }
          ranking = INDIRECT;
          isCompared |= hasExtreme(window) || readsEstimates(window, window.orderBy(), estimates);
          if (window.calls().stream()
              .flatMap(call -> call.arguments().stream())
              .anyMatch(argument -> readsEstimates(window, argument, estimates))) {
            window.calls().forEach(call -> estimates.add(call.output()));
          }
        }
        case PlanNode.Aggregate aggregate when aggregate.keys().isEmpty() -> {
          List<PlanNode> laterReaders = readers.subList(readers.indexOf(reader), readers.size());
          return hasExtreme(aggregate)
                  && laterReaders.stream().anyMatch(PlanNode.Join.class::isInstance)
              ? INDIRECT
              : NONE;
        }
        case PlanNode.Aggregate aggregate -> {
          ranking = INDIRECT;
          // A total over the sample is scaled up, but the sample may omit any value of its keys.
          if (aggregate.keys().stream().anyMatch(sampledKeys::contains)) {
            estimates.addAll(listEstimates(aggregate));
          } else {
            isCompared = false;
            isSelected = false;
          }
        }
        case PlanNode.Filter _ -> isSelected |= isCompared;
        case PlanNode.Join join ->
            isSelected |= Plans.containsMatch(join, GroupRanking::selectsLeaders);
        case PlanNode.Project _ -> {}
        default -> ranking = INDIRECT;
      }
    }
    if (isSelected) {
      return INDIRECT;
    }
    // Clients show the first rows of a sorted result without a LIMIT.
    return isSortedByEstimates ? ranking : NONE;
  }

  /** Returns whether {@code node} has the extreme or the first of some groups. */
  private static boolean selectsLeaders(PlanNode node) {
    return (hasExtreme(node)
            || (node instanceof PlanNode.Limit
                && Plans.containsMatch(node, PlanNode.Sort.class::isInstance)))
        && Plans.containsMatch(
            node.getInputs().getFirst(),
            input -> input instanceof PlanNode.Aggregate aggregate && !aggregate.keys().isEmpty());
  }

  private static boolean hasExtreme(PlanNode node) {
    return switch (node) {
      case PlanNode.Aggregate aggregate ->
          aggregate.calls().stream()
              .map(AggregateCall::function)
              .anyMatch(
                  function ->
                      function == AggregateFunction.MIN || function == AggregateFunction.MAX);
      case PlanNode.Window window ->
          window.calls().stream()
              .map(WindowCall::function)
              .anyMatch(
                  function ->
                      function == WindowCall.Function.MIN || function == WindowCall.Function.MAX);
      default -> false;
    };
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

  private static List<Variable> listEstimates(PlanNode.Aggregate groups) {
    return groups.calls().stream()
        .filter(call -> call.function() != AggregateFunction.ANY_VALUE)
        .map(AggregateCall::output)
        .toList();
  }

  private static boolean readsEstimates(
      PlanNode reader, List<SortKey> keys, List<Variable> estimates) {
    return keys.stream().anyMatch(key -> readsEstimates(reader, key.variable(), estimates));
  }

  private static boolean readsEstimates(
      PlanNode reader, Expression value, List<Variable> estimates) {
    return Expressions.containsMatch(
        new PlanFacts(reader).inlineProjections(value), estimates::contains);
  }
}
