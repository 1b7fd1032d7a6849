package dev.cohash.engine.spill;

import dev.cohash.common.plan.Assignment;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.SortKey;
import dev.cohash.engine.slice.EncodedRows;
import dev.cohash.engine.window.ExternalWindow;
import dev.cohash.engine.window.Window;
import java.util.List;
import java.util.function.BiFunction;
import java.util.stream.IntStream;

/** Divides the operators that order their rows: a sort, as a sample sort, and a window. */
record OrderDivider(SpillingExecution execution, RowSpiller spiller) {
  List<PlanNode> divideSort(PlanNode.Sort sort) {
    return sort.keys().isEmpty()
        ? List.of(sort.input())
        : mapRanges(
            sort.input(),
            sort.keys(),
            (range, hasOneKey) ->
                hasOneKey ? range : execution.addOperator(new PlanNode.Sort(range, sort.keys())));
  }

  /** If {@code hasOneKey} is true, the input of {@code window} is exactly one partition. */
  List<PlanNode> divideWindow(PlanNode.Window window, boolean hasOneKey) {
    if (hasOneKey || window.partitionBy().isEmpty()) {
      return List.of(evaluateFromDisk(window));
    }
    return mapRanges(
        window.input(),
        window.partitionBy().stream().map(key -> new SortKey(key, false, false)).toList(),
        (range, isOnePartition) ->
            execution.addOperator(window.replaceInputs(List.of(range)), isOnePartition));
  }

  /** {@code planner} receives each range that has rows, and whether all its keys are equal. */
  private List<PlanNode> mapRanges(
      PlanNode input, List<SortKey> keys, BiFunction<PlanNode, Boolean, PlanNode> planner) {
    List<PlanNode> ranges = spiller.divideByOrder(input, keys);
    return IntStream.range(0, ranges.size())
        .filter(index -> spiller.getRowCount(ranges.get(index)) > 0)
        .mapToObj(index -> planner.apply(ranges.get(index), index % 2 == 1))
        .toList();
  }

  private PlanNode evaluateFromDisk(PlanNode.Window window) {
    List<Expression> expressions = Window.listStoredExpressions(window);
    PlanNode rows =
        Plans.appendAssignments(
            window.getSortKeys().isEmpty()
                ? window.input()
                : execution.addOperator(new PlanNode.Sort(window.input(), window.getSortKeys())),
            expressions.stream()
                .skip(window.input().getOutputs().size())
                .map(
                    expression ->
                        new Assignment(execution.createVariable(expression.type()), expression))
                .toList());
    List<EncodedRows> chunks = spiller.storeChunks(rows);
    return execution.addSource(
        window.getOutputs(), scope -> new ExternalWindow(window, chunks, scope.getLimits()));
  }
}
