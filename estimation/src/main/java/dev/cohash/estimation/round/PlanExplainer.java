package dev.cohash.estimation.round;

import dev.cohash.common.analysis.PropertyDeriver;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.PlanPrinter;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.QueryPlan;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.stage.Exchange;
import dev.cohash.common.stage.GatherExchange;
import dev.cohash.common.stage.Stage;
import dev.cohash.estimation.bounds.relation.BoundedPlan;
import dev.cohash.estimation.bounds.relation.BoundingContext;
import dev.cohash.estimation.types.RelationType;
import dev.cohash.estimation.types.RowType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.TreeMap;

/** Describes the rounds of a query, its final plan, and how each column is bounded. */
public final class PlanExplainer {
  private final QueryScope scope;
  private final PropertyDeriver properties;
  private final Map<Integer, List<String>> linesByRound = new TreeMap<>();
  private final Map<Expression, String> treatments = new HashMap<>();

  private PlanExplainer(QueryScope scope) {
    this.scope = scope;
    this.properties = scope.createPropertyDeriver();
  }

  public static List<String> explainQuery(QueryPlan plan, Stage finalStage, QueryScope scope) {
    PlanExplainer explainer = new PlanExplainer(scope);
    explainer.explainStage(finalStage);
    List<String> lines = new ArrayList<>(PlanPrinter.formatPlan(plan.root(), scope.catalog()));
    lines.add("Rounds: " + explainer.linesByRound.size());
    explainer.linesByRound.values().forEach(lines::addAll);
    if (scope.needsEstimates() && !explainer.linesByRound.isEmpty()) {
      lines.add("If partitions are missing:");
      List<Variable> outputs = plan.root().getOutputs();
      for (int index = 0; index < outputs.size(); index++) {
        if (plan.columns().get(index).role().getLabelType() == null) {
          lines.add(
              "  %s: %s"
                  .formatted(
                      plan.columns().get(index).name(),
                      explainer.treatments.getOrDefault(
                          outputs.get(index), "exact in the rows that are seen")));
        }
      }
    }
    return lines;
  }

  private void explainStage(Stage stage) {
    Map<PlanNode, Exchange> exchanges = new HashMap<>();
    stage.inputs().forEach(input -> exchanges.put(input.getReplacedNode(), input));
    describeNode(stage.plan(), exchanges);
  }

  private void describeNode(PlanNode node, Map<PlanNode, Exchange> exchanges) {
    Exchange exchange = exchanges.get(node);
    if (exchange != null) {
      explainStage(exchange.producer());
      if (exchange instanceof GatherExchange gather) {
        describeSite(gather);
      }
      return;
    }
    node.getInputs().forEach(input -> describeNode(input, exchanges));
    boolean readsGather =
        Plans.containsMatch(node, PlanNode.Gather.class::isInstance)
            && !properties.getProperties(node).isPartitioned();
    switch (node) {
      case PlanNode.Project project ->
          project
              .assignments()
              .forEach(
                  item ->
                      describeExpression(item.expression())
                          .ifPresent(text -> treatments.put(item.output(), text)));
      case PlanNode.Aggregate aggregate when readsGather ->
          aggregate
              .calls()
              .forEach(
                  call ->
                      treatments.put(
                          call.output(),
                          "replicates of its rows if they are many estimated totals; else their worst case"));
      case PlanNode.Window window when readsGather ->
          window
              .calls()
              .forEach(
                  call ->
                      treatments.put(
                          call.output(),
                          "bounds over the rows that certainly or possibly are in its window"));
      case PlanNode.UnionAll union -> {
        for (int index = 0; index < union.outputs().size(); index++) {
          for (PlanNode input : union.inputs()) {
            Variable output = union.outputs().get(index);
            describeExpression(input.getOutputs().get(index))
                .ifPresent(text -> treatments.putIfAbsent(output, text));
          }
        }
      }
      default -> {}
    }
  }

  private void describeSite(GatherExchange site) {

    Map<PlanNode, BroadcastResult> inputs = new HashMap<>();
    for (PlanNode.Broadcast broadcast : site.getBroadcasts()) {
      inputs.put(
          broadcast,
          new BroadcastResult(
              BoundedPlan.createCertain(Plans.createValues(broadcast.getOutputs(), List.of())),
              Optional.empty(),
              () -> RelationType.createExact(RowType.COMPLETE),
              scope.createContext(null, BoundingContext.ERROR_RATE)));
    }
    GatherTask task =
        GatherTask.createTask(
            site,
            NodePlan.createPlan(site, inputs, Map.of(), scope),
            scope,
            RowSample.ALL,
            false,
            OptionalInt.empty());
    int roundNumber = site.producer().countRounds();
    List<String> lines = linesByRound.computeIfAbsent(roundNumber, _ -> new ArrayList<>());
    lines.add(
        "Round %d, on %s:"
            .formatted(roundNumber, site.isPartitioned() ? "every partition" : "one node"));
    PlanPrinter.formatPlan(task.getFragment().plan(), scope.catalog())
        .forEach(line -> lines.add("  " + line));
    if (task instanceof GroupGather groups && site.root() instanceof PlanNode.Aggregate aggregate) {
      String suffix = inputs.isEmpty() ? "" : "; widened by the intervals of earlier rounds";
      aggregate
          .calls()
          .forEach(call -> treatments.put(call.output(), groups.describeTreatment(call) + suffix));
      groups
          .getSmoothExpressions()
          .forEach(
              expression ->
                  treatments.put(
                      expression, "linearized over its totals; score interval" + suffix));
    }
  }

  private Optional<String> describeExpression(Expression expression) {
    if (treatments.containsKey(expression)) {
      return Optional.of(treatments.get(expression));
    }
    List<String> parts =
        Expressions.getOperands(expression).stream()
            .flatMap(operand -> describeExpression(operand).stream())
            .distinct()
            .toList();
    String prefix = "interval arithmetic over: ";
    return parts.isEmpty()
        ? Optional.empty()
        : Optional.of(
            prefix
                + String.join(
                    " and ",
                    parts.stream().map(part -> part.replace(prefix, "")).distinct().toList()));
  }
}
