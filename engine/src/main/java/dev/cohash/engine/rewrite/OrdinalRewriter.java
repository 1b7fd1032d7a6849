package dev.cohash.engine.rewrite;

import com.google.common.collect.Lists;
import dev.cohash.common.analysis.PropertyDeriver;
import dev.cohash.common.catalog.Distribution;
import dev.cohash.common.catalog.ForeignKey;
import dev.cohash.common.catalog.KeyPadding;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.plan.AggregateCall;
import dev.cohash.common.plan.AggregateFunction;
import dev.cohash.common.plan.Assignment;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.JoinKey;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.type.DataType;
import dev.cohash.engine.scan.VirtualColumns;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * Replaces hierarchy keys by row ordinals in joins, groupings and distinct counts. Within a
 * partition an ordinal identifies the same row as its primary key, but it is one dense integer
 * whatever the key's columns are, and children store it. The rewritten nodes output further
 * variables, which {@link ColumnPruner} removes where they are unused.
 */
final class OrdinalRewriter {
  /**
   * States that {@code ordinal} is the row of a table whose primary key equals {@code key}, or NULL
   * if a variable of {@code key} is.
   *
   * @param identifiesKey false if keys that are only partly NULL share the NULL ordinal
   */
  private record KeyOrdinal(
      int tableId, List<Variable> key, Variable ordinal, boolean identifiesKey) {}

  private record Result(PlanNode node, List<KeyOrdinal> ordinals) {}

  private final Map<Integer, Table> tables;

  private final SyntheticVariables variables;

  private OrdinalRewriter(Map<Integer, Table> tables, SyntheticVariables variables) {
    this.tables = tables;
    this.variables = variables;
  }

  /** Returns an equivalent plan with the same outputs. */
  static PlanNode rewritePlan(
      PlanNode plan, Map<Integer, Table> tables, SyntheticVariables variables) {
    return new OrdinalRewriter(tables, variables).rewriteKeepingOutputs(plan);
  }

  private PlanNode rewriteKeepingOutputs(PlanNode node) {
    return Plans.selectOutputs(rewriteNode(node).node(), node.getOutputs());
  }

  private Result rewriteNode(PlanNode node) {
    return switch (node) {
      case PlanNode.Scan scan -> rewriteScan(scan);
      case PlanNode.Project project -> rewriteProject(project);
      case PlanNode.Join join -> rewriteJoin(join);
      case PlanNode.Aggregate aggregate -> rewriteAggregate(aggregate);
      case PlanNode.Window window -> rewriteWindow(window);
      case PlanNode.Expand expand -> rewriteExpand(expand);

      case PlanNode.Filter _, PlanNode.Sort _, PlanNode.Limit _, PlanNode.ForEachBucket _ -> {
        Result input = rewriteNode(node.getInputs().getFirst());
        yield new Result(node.replaceInputs(List.of(input.node())), input.ordinals());
      }
      default -> new Result(Plans.mapInputs(node, this::rewriteKeepingOutputs), List.of());
    };
  }

  private Result rewriteScan(PlanNode.Scan scan) {
    Table table = Objects.requireNonNull(tables.get(scan.tableId()), "the fragment lacks a table");
    Result result = new Result(scan, List.of());
    if (!table.isReplicated() && !table.primaryKey().isEmpty()) {
      ForeignKey ownKey = new ForeignKey(table.primaryKey(), table.id());
      result = addOrdinal(result, VirtualColumns.ROW_ORDINAL, ownKey, true);
    }
    if (table.distribution() instanceof Distribution.Colocated(ForeignKey parentKey)
        && !isPadded(table, parentKey)) {
      List<Integer> columnIndexes = parentKey.columnIndexes();
      boolean identifiesKey =
          columnIndexes.size() == 1
              || columnIndexes.stream().noneMatch(index -> table.columns().get(index).nullable());
      result = addOrdinal(result, VirtualColumns.PARENT_ORDINAL, parentKey, identifiesKey);
    }
    return result;
  }

  /** Unequal values of such a key can have one parent, which the fragment then lists. */
  private boolean isPadded(Table table, ForeignKey key) {
    Table parent = tables.get(key.referencedTableId());
    return parent != null && !KeyPadding.findPadding(table, key, parent).isEmpty();
  }

  private Result addOrdinal(
      Result input, int virtualColumn, ForeignKey key, boolean identifiesKey) {
    PlanNode.Scan scan = (PlanNode.Scan) input.node();
    List<Variable> keyVariables =
        PropertyDeriver.findScanVariables(scan, key.columnIndexes()).orElse(null);
    if (keyVariables == null) {
      return input;
    }
    Variable ordinal = variables.createVariable("ordinal", DataType.INTEGER);
    return new Result(
        new PlanNode.Scan(
            scan.tableId(),
            concatenateLists(scan.columnIndexes(), List.of(virtualColumn)),
            concatenateLists(scan.outputs(), List.of(ordinal))),
        concatenateLists(
            input.ordinals(),
            List.of(
                new KeyOrdinal(key.referencedTableId(), keyVariables, ordinal, identifiesKey))));
  }

  private Result rewriteProject(PlanNode.Project project) {
    Result input = rewriteNode(project.input());
    List<KeyOrdinal> ordinals = new ArrayList<>();
    for (KeyOrdinal known : input.ordinals()) {
      List<List<Variable>> aliases =
          known.key().stream().map(variable -> findAliases(project, variable)).toList();
      for (List<Variable> key : Lists.cartesianProduct(aliases)) {
        ordinals.add(new KeyOrdinal(known.tableId(), key, known.ordinal(), known.identifiesKey()));
      }
    }
    List<Assignment> passedOrdinals =
        Plans.createIdentityAssignments(
            ordinals.stream().map(KeyOrdinal::ordinal).distinct().toList());
    return new Result(
        new PlanNode.Project(input.node(), concatenateLists(project.assignments(), passedOrdinals)),
        ordinals);
  }

  private static List<Variable> findAliases(PlanNode.Project project, Variable variable) {
    return project.assignments().stream()
        .filter(item -> Expressions.stripLosslessCasts(item.expression()).equals(variable))
        .map(Assignment::output)
        .toList();
  }

  private Result rewriteJoin(PlanNode.Join join) {
    Result left = rewriteNode(join.left());
    Result right = rewriteNode(join.right());
    List<JoinKey> keys = new ArrayList<>(join.keys());
    for (KeyOrdinal rightKey : right.ordinals()) {
      for (KeyOrdinal leftKey : left.ordinals()) {
        if (leftKey.tableId() == rightKey.tableId()) {
          List<JoinKey> replaced =
              IntStream.range(0, leftKey.key().size())
                  .mapToObj(i -> new JoinKey(leftKey.key().get(i), rightKey.key().get(i), false))
                  .toList();
          if (keys.containsAll(replaced)) {
            keys.removeAll(replaced);
            keys.add(new JoinKey(leftKey.ordinal(), rightKey.ordinal(), false));
          }
        }
      }
    }
    PlanNode rewritten =
        new PlanNode.Join(join.type(), left.node(), right.node(), keys, join.condition());
    return new Result(
        rewritten, retainVisible(concatenateLists(left.ordinals(), right.ordinals()), rewritten));
  }

  private Result rewriteAggregate(PlanNode.Aggregate aggregate) {
    Result input = rewriteNode(aggregate.input());
    List<Variable> keys = replaceGroupKeys(aggregate.keys(), input.ordinals());
    List<AggregateCall> calls = new ArrayList<>(aggregate.calls());
    calls.replaceAll(call -> rewriteDistinctCount(call, input.ordinals()));
    aggregate.keys().stream()
        .filter(key -> !keys.contains(key))
        .forEach(key -> calls.add(createAnyValue(key)));
    List<Variable> groupValues = new PlanNode.Aggregate(input.node(), keys, calls).getOutputs();
    for (KeyOrdinal known : input.ordinals()) {
      if (aggregate.keys().containsAll(known.key())
          && !groupValues.contains(known.ordinal())
          && !calls.contains(createAnyValue(known.ordinal()))) {
        calls.add(createAnyValue(known.ordinal()));
      }
    }
    PlanNode rewritten = new PlanNode.Aggregate(input.node(), keys, calls);
    return new Result(rewritten, retainVisible(input.ordinals(), rewritten));
  }

  /** Gives each copy of a key a copy of its ordinal. */
  private Result rewriteExpand(PlanNode.Expand expand) {
    Result input = rewriteNode(expand.input());
    List<Variable> outputs = new ArrayList<>(expand.outputs());
    List<List<Expression>> projections = new ArrayList<>();
    expand.projections().forEach(projection -> projections.add(new ArrayList<>(projection)));
    List<KeyOrdinal> ordinals = new ArrayList<>();
    for (KeyOrdinal known : input.ordinals()) {
      for (Variable copy :
          known.key().size() == 1
              ? ExpandRewriter.listCopies(expand, known.key().getFirst())
              : List.<Variable>of()) {
        outputs.add(variables.createVariable("ordinal", DataType.INTEGER));
        ordinals.add(
            new KeyOrdinal(
                known.tableId(), List.of(copy), outputs.getLast(), known.identifiesKey()));
        for (List<Expression> projection : projections) {
          projection.add(
              projection.get(outputs.indexOf(copy)) instanceof Variable
                  ? known.ordinal()
                  : Expressions.createNull(DataType.INTEGER));
        }
      }
    }
    return new Result(new PlanNode.Expand(input.node(), outputs, projections), ordinals);
  }

  private Result rewriteWindow(PlanNode.Window window) {
    Result input = rewriteNode(window.input());
    List<Variable> partitionBy = replaceGroupKeys(window.partitionBy(), input.ordinals());
    return new Result(
        new PlanNode.Window(
            input.node(), partitionBy, window.orderBy(), window.tieBreakers(), window.calls()),
        input.ordinals());
  }

  private static List<Variable> replaceGroupKeys(List<Variable> keys, List<KeyOrdinal> ordinals) {
    List<Variable> replaced = new ArrayList<>(keys);
    for (KeyOrdinal known : ordinals) {
      if (known.identifiesKey() && replaced.containsAll(known.key())) {
        replaced.removeAll(known.key());
        replaced.add(known.ordinal());
      }
    }
    return replaced.stream().distinct().toList();
  }

  private static AggregateCall createAnyValue(Variable variable) {
    return AggregateCall.createCall(variable, AggregateFunction.ANY_VALUE, variable);
  }

  private static AggregateCall rewriteDistinctCount(AggregateCall call, List<KeyOrdinal> ordinals) {
    if (call.function() != AggregateFunction.COUNT || !call.distinct()) {
      return call;
    }
    return ordinals.stream()
        .filter(known -> known.key().equals(call.arguments()))
        .findFirst()
        .map(
            known ->
                new AggregateCall(
                    call.output(),
                    call.function(),
                    List.of(known.ordinal()),
                    true,
                    call.filter(),
                    List.of()))
        .orElse(call);
  }

  private static List<KeyOrdinal> retainVisible(List<KeyOrdinal> ordinals, PlanNode node) {
    List<Variable> outputs = node.getOutputs();
    return ordinals.stream()
        .filter(known -> outputs.contains(known.ordinal()) && outputs.containsAll(known.key()))
        .toList();
  }

  private static <T> List<T> concatenateLists(List<T> first, List<T> second) {
    List<T> result = new ArrayList<>(first);
    result.addAll(second);
    return result;
  }
}
