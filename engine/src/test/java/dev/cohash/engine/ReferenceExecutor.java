package dev.cohash.engine;

import static java.util.stream.Collectors.groupingBy;

import dev.cohash.common.plan.Assignment;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.JoinKey;
import dev.cohash.common.plan.JoinType;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.plan.WindowCall;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Executes a plan on one partition of a {@link TestDatabase}, a row at a time. */
record ReferenceExecutor(TestDatabase database, int partitionIndex, long maxWork) {
  /** The plan needs more than {@code maxWork} row operations in one node. */
  static final class WorkLimitException extends RuntimeException {}

  List<ReferenceRow> executePlan(PlanNode node) {
    List<List<ReferenceRow>> inputs = node.getInputs().stream().map(this::executePlan).toList();
    List<ReferenceRow> input = inputs.isEmpty() ? List.of() : inputs.getFirst();
    return switch (node) {
      case PlanNode.Scan scan ->
          database.getRows(partitionIndex, scan.tableId()).stream()
              .map(row -> ReferenceRow.EMPTY.appendValues(scan.outputs(), row))
              .toList();
      case PlanNode.Filter filter ->
          input.stream().filter(row -> row.satisfiesPredicate(filter.predicate())).toList();
      case PlanNode.Project project ->
          projectRows(
              input,
              project.getOutputs(),
              project.assignments().stream().map(Assignment::expression).toList());
      case PlanNode.Expand expand ->
          expand.projections().stream()
              .flatMap(projection -> projectRows(input, expand.outputs(), projection).stream())
              .toList();
      case PlanNode.UnionAll union -> {
        List<ReferenceRow> rows = new ArrayList<>();
        for (int index = 0; index < inputs.size(); index++) {
          List<Variable> layout = union.inputs().get(index).getOutputs();
          rows.addAll(projectRows(inputs.get(index), union.outputs(), layout));
        }
        yield rows;
      }
      case PlanNode.Sort sort ->
          input.stream().sorted(ReferenceRow.createComparator(sort.keys())).toList();
      case PlanNode.Limit limit ->
          input.stream()
              .skip(limit.offset())
              .limit(limit.count() == null ? Long.MAX_VALUE : limit.count())
              .toList();
      case PlanNode.Join join -> joinRows(join, input, inputs.getLast());
      case PlanNode.Aggregate aggregate -> aggregateRows(aggregate, input);
      case PlanNode.Window window -> computeWindow(window, input);
      default -> throw new IllegalArgumentException(node.getClass() + " is not implemented");
    };
  }

  private static List<ReferenceRow> projectRows(
      List<ReferenceRow> rows, List<Variable> outputs, List<? extends Expression> expressions) {
    return rows.stream()
        .map(row -> ReferenceRow.EMPTY.appendValues(outputs, row.evaluateExpressions(expressions)))
        .toList();
  }

  private static Map<List<@Nullable Object>, List<ReferenceRow>> groupRows(
      List<ReferenceRow> rows, List<Variable> keys) {
    return rows.stream().collect(groupingBy(row -> row.evaluateExpressions(keys)));
  }

  private List<ReferenceRow> joinRows(
      PlanNode.Join join, List<ReferenceRow> leftRows, List<ReferenceRow> rightRows) {
    var rightGroups = groupRows(rightRows, join.keys().stream().map(JoinKey::right).toList());
    List<Variable> leftKeys = join.keys().stream().map(JoinKey::left).toList();
    Set<ReferenceRow> matchedRightRows = Collections.newSetFromMap(new IdentityHashMap<>());
    List<ReferenceRow> results = new ArrayList<>();
    boolean outputsPairs = join.type() != JoinType.SEMI && join.type() != JoinType.ANTI;
    long work = 0;
    for (ReferenceRow left : leftRows) {
      boolean isMatched = false;
      for (ReferenceRow right :
          rightGroups.getOrDefault(left.evaluateExpressions(leftKeys), List.of())) {
        checkWork(++work);
        ReferenceRow pair = left.appendRow(right);
        if (pair.satisfiesPredicate(join.condition())
            && join.keys().stream()
                .allMatch(key -> key.nullsEqual() || left.evaluateExpression(key.left()) != null)) {
          isMatched = true;
          matchedRightRows.add(right);
          results.addAll(outputsPairs ? List.of(pair) : List.of());
        }
      }
      if (join.type() != JoinType.INNER && isMatched == (join.type() == JoinType.SEMI)) {
        results.add(left);
      }
    }
    if (join.type() == JoinType.FULL) {
      rightRows.stream().filter(right -> !matchedRightRows.contains(right)).forEach(results::add);
    }
    return results;
  }

  private static List<ReferenceRow> aggregateRows(
      PlanNode.Aggregate aggregate, List<ReferenceRow> rows) {
    Map<List<@Nullable Object>, List<ReferenceRow>> groups =
        aggregate.keys().isEmpty() ? Map.of(List.of(), rows) : groupRows(rows, aggregate.keys());
    List<ReferenceRow> results = new ArrayList<>();
    groups.forEach(
        (key, group) -> {
          List<@Nullable Object> values = new ArrayList<>(key);
          aggregate.calls().forEach(c -> values.add(ReferenceFunctions.computeAggregate(c, group)));
          results.add(ReferenceRow.EMPTY.appendValues(aggregate.getOutputs(), values));
        });
    return results;
  }

  private List<ReferenceRow> computeWindow(PlanNode.Window window, List<ReferenceRow> rows) {
    List<ReferenceRow> results = new ArrayList<>();
    long work = 0;
    for (List<ReferenceRow> group : groupRows(rows, window.partitionBy()).values()) {
      work += (long) group.size() * group.size();
      checkWork(work / 8);
      List<ReferenceRow> partition = new ArrayList<>(group);
      partition.sort(ReferenceRow.createComparator(window.orderBy()));
      for (WindowCall call : window.calls()) {
        var values = ReferenceFunctions.computeWindow(call, partition, window.orderBy());
        for (int row = 0; row < partition.size(); row++) {
          partition.set(
              row,
              partition
                  .get(row)
                  .appendValues(List.of(call.output()), values.subList(row, row + 1)));
        }
      }
      results.addAll(partition);
    }
    return results;
  }

  private void checkWork(long work) {
    if (work > maxWork) {
      throw new WorkLimitException();
    }
  }
}
