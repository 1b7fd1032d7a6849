package dev.cohash.engine.rewrite;

import dev.cohash.common.plan.AggregateCall;
import dev.cohash.common.plan.AggregateFunction;
import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.plan.Variable;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Computes grouping sets from the finest one. Where one set has the keys of all others, as in a
 * ROLLUP or in the sets behind a percentile, the input is aggregated once by those keys, and only
 * the resulting groups are repeated per set.
 */
public final class ExpandRewriter {
  private static final Set<AggregateFunction> DECOMPOSABLE_FUNCTIONS =
      EnumSet.of(
          AggregateFunction.COUNT,
          AggregateFunction.SUM,
          AggregateFunction.MIN,
          AggregateFunction.MAX,
          AggregateFunction.BIT_OR);

  private final PlanNode.Aggregate aggregate;
  private final PlanNode.Expand expand;
  private final SyntheticVariables variables;

  /** For each projection, the expression of each output of the Expand. */
  private final List<Map<Variable, Expression>> definitions = new ArrayList<>();

  /** The output of each distinct call of the first aggregation. */
  private final Map<AggregateCall, Variable> partialOutputs = new LinkedHashMap<>();

  private ExpandRewriter(
      PlanNode.Aggregate aggregate, PlanNode.Expand expand, SyntheticVariables variables) {
    this.aggregate = aggregate;
    this.expand = expand;
    this.variables = variables;
    for (List<Expression> projection : expand.projections()) {
      definitions.add(new HashMap<>());
      for (int index = 0; index < projection.size(); index++) {
        definitions.getLast().put(expand.outputs().get(index), projection.get(index));
      }
    }
  }

  static PlanNode rewritePlan(PlanNode plan, SyntheticVariables variables) {
    return Plans.transformBottomUp(
        plan,
        node ->
            liftExpand(node) instanceof PlanNode.Aggregate aggregate
                    && aggregate.input() instanceof PlanNode.Expand expand
                    && aggregate.calls().stream().allMatch(ExpandRewriter::isDecomposable)
                ? new ExpandRewriter(aggregate, expand, variables).rewriteAggregate()
                : node);
  }

  /** Moves an Expand next to the Aggregate that reads it from all partitions. */
  private static PlanNode liftExpand(PlanNode node) {
    return node instanceof PlanNode.Aggregate aggregate
            && aggregate.input() instanceof PlanNode.ForEachPartition loop
            && loop.attributes().isEmpty()
            && loop.input() instanceof PlanNode.Expand expand
        ? aggregate.replaceInputs(
            List.of(expand.replaceInputs(List.of(loop.replaceInputs(expand.getInputs())))))
        : node;
  }

  /** Returns the outputs of {@code expand} that are {@code source} or NULL in every projection. */
  public static List<Variable> listCopies(PlanNode.Expand expand, Variable source) {
    return IntStream.range(0, expand.outputs().size())
        .filter(
            index -> {
              List<Expression> values =
                  expand.projections().stream().map(projection -> projection.get(index)).toList();
              return values.contains(source)
                  && values.stream()
                      .allMatch(value -> value.equals(source) || isNullLiteral(value));
            })
        .mapToObj(expand.outputs()::get)
        .toList();
  }

  private static boolean isNullLiteral(Expression expression) {
    return expression instanceof Literal(_, Object value) && value == null;
  }

  private static boolean isDecomposable(AggregateCall call) {
    return DECOMPOSABLE_FUNCTIONS.contains(call.function())
        && !call.distinct()
        && call.orderBy().isEmpty();
  }

  private PlanNode rewriteAggregate() {
    Set<Variable> finestKeys = new LinkedHashSet<>();
    int maxKeyCount = 0;
    // One coarser set costs a row less than grouping all of the finest groups a second time.
    boolean pays = definitions.size() > 2;
    List<List<Expression>> projections = new ArrayList<>();
    for (Map<Variable, Expression> definition : definitions) {
      List<Expression> keys = aggregate.keys().stream().map(definition::get).toList();
      if (!keys.stream().allMatch(ExpandRewriter::keepsGroups)) {
        return aggregate;
      }
      pays |= keys.stream().anyMatch(Call.class::isInstance);
      Set<Variable> keyVariables = new LinkedHashSet<>();
      keys.forEach(key -> Expressions.collectVariables(key, keyVariables));
      finestKeys.addAll(keyVariables);
      maxKeyCount = Math.max(maxKeyCount, keyVariables.size());
      projections.add(new ArrayList<>(keys));
      aggregate.calls().forEach(call -> projections.getLast().add(addPartial(call, definition)));
    }
    return !pays || finestKeys.isEmpty() || maxKeyCount < finestKeys.size()
        ? aggregate
        : createPlan(List.copyOf(finestKeys), projections);
  }

  /** Returns whether grouping by the variable of {@code key} makes about as many groups. */
  private static boolean keepsGroups(Expression key) {
    return switch (Expressions.stripLosslessCasts(key)) {
      case Call call ->
          call.function() == ScalarFunction.CAST
              && call.type().kind().isFloatingPoint()
              && call.arguments().getFirst() instanceof Variable;
      default -> true;
    };
  }

  private Expression addPartial(AggregateCall call, Map<Variable, Expression> definition) {
    AggregateCall partial =
        Plans.mapExpressions(call, item -> Expressions.substituteVariables(item, definition));
    if (partial.arguments().stream().anyMatch(ExpandRewriter::isNullLiteral)) {
      return call.function() == AggregateFunction.COUNT
          ? Expressions.createBigint(0)
          : Expressions.createNull(call.output().type());
    }
    return partialOutputs.computeIfAbsent(
        partial, _ -> variables.createVariable("partial", call.output().type()));
  }

  private PlanNode createPlan(List<Variable> finestKeys, List<List<Expression>> projections) {
    List<AggregateCall> partialCalls = new ArrayList<>();
    partialOutputs.forEach((call, output) -> partialCalls.add(call.replaceOutput(output)));
    List<Variable> outputs = new ArrayList<>(aggregate.keys());
    List<AggregateCall> finalCalls = new ArrayList<>();
    for (AggregateCall call : aggregate.calls()) {
      outputs.add(variables.createVariable("partial", call.output().type()));
      AggregateFunction merge =
          call.function() == AggregateFunction.COUNT ? AggregateFunction.SUM : call.function();
      finalCalls.add(AggregateCall.createCall(call.output(), merge, outputs.getLast()));
    }
    PlanNode groups = new PlanNode.Aggregate(expand.input(), finestKeys, partialCalls);
    return new PlanNode.Aggregate(
        new PlanNode.Expand(groups, outputs, projections), aggregate.keys(), finalCalls);
  }
}
