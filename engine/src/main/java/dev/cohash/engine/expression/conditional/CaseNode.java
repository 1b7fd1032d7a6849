package dev.cohash.engine.expression.conditional;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.vector.LongVector;
import dev.cohash.common.vector.Vector;
import dev.cohash.engine.expression.graph.Buffers;
import dev.cohash.engine.expression.graph.FormulaGraph;
import dev.cohash.engine.expression.graph.LongKernels;
import dev.cohash.engine.expression.graph.Node;
import dev.cohash.engine.expression.graph.NodeFactory;
import dev.cohash.engine.fused.Formula;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * CASE, without a branch per row: the conditions give each row a branch index, and the results are
 * blended by it. A result that no row of the batch selects is not evaluated.
 */
public final class CaseNode extends Node {
  private final Node[] conditions;
  private final Node[] results;
  private final @Nullable Vector[] selectedResults;
  private final BranchBlender blender;
  private final Buffers matchBuffers = new Buffers();

  public CaseNode(NodeFactory factory, Call call) {
    super(factory.getCursor());
    List<Expression> arguments = call.arguments();
    conditions = new Node[arguments.size() / 2];
    results = new Node[conditions.length + 1];
    Arrays.setAll(conditions, branch -> factory.getNode(arguments.get(2 * branch)));
    Arrays.setAll(results, branch -> factory.getNode(arguments.get(getResultIndex(call, branch))));
    selectedResults = new Vector[results.length];
    blender = new BranchBlender(call.type(), results.length);
  }

  /** Returns the index of a branch's result among the arguments. The last branch is ELSE. */
  static int getResultIndex(Call call, int branch) {
    return Math.min(2 * branch + 1, call.arguments().size() - 1);
  }

  @Override
  protected Vector computeVector(int rowCount) {
    Node uniformResult = findUniformResult();
    if (uniformResult != null) {
      return evaluateOperand(uniformResult);
    }
    // A row whose branch index equals the loop's has failed every earlier condition.
    long[] branches = buffers.getLongs(rowCount);
    Arrays.fill(branches, 0, rowCount, 0);
    Arrays.fill(selectedResults, null);
    int selectedBranchCount = 0;
    int lastSelectedBranch = 0;
    long remainingCount = rowCount;
    for (int branch = 0; branch < results.length && remainingCount > 0; branch++) {
      long advancedCount =
          branch < conditions.length ? testCondition(branch, branches, rowCount) : 0;
      if (advancedCount < remainingCount) {
        selectedResults[branch] = results[branch].evaluateRows();
        inheritBranchErrors(results[branch], branch, branches);
        selectedBranchCount++;
        lastSelectedBranch = branch;
      }
      remainingCount = advancedCount;
    }
    return selectedBranchCount == 1
        ? results[lastSelectedBranch].evaluateRows()
        : blender.blendResults(selectedResults, branches, rowCount);
  }

  @Override
  public @Nullable Formula deriveFormula(FormulaGraph graph) {
    Formula later = graph.findFormula(results[conditions.length]);
    for (int branch = conditions.length - 1; branch >= 0 && later != null; branch--) {
      Formula condition = graph.findFormula(conditions[branch]);
      Formula result = graph.findFormula(results[branch]);
      if (condition == null || result == null) {
        return null;
      }
      later = Formula.selectFormula(condition.matchBoolean(true), result, later);
    }
    return later;
  }

  /** Returns the result that the bounds of the conditions select for every row, if there is one. */
  private @Nullable Node findUniformResult() {
    for (int branch = 0; branch < conditions.length; branch++) {
      LongVector condition = (LongVector) conditions[branch].evaluateRows();
      if (condition.min() != condition.max()
          || condition.nulls() != null
          || conditions[branch].getErrors() != null) {
        return null;
      }
      if (condition.min() == 1) {
        return results[branch];
      }
    }
    return results[conditions.length];
  }

  /** Advances the rows at {@code branch} that fail its condition, and returns their count. */
  private long testCondition(int branch, long[] branches, int rowCount) {
    LongVector condition = (LongVector) conditions[branch].evaluateRows();
    inheritBranchErrors(conditions[branch], branch, branches);
    long[] matches = LongKernels.findTrueRows(condition, rowCount, matchBuffers);
    return advanceRows(matches, branch, branches, rowCount);
  }

  private static long advanceRows(long[] matches, long branch, long[] branches, int rowCount) {
    long advancedCount = 0;
    for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
      long advances = (((branches[rowIndex] - branch) >>> 63) | matches[rowIndex]) ^ 1;
      branches[rowIndex] += advances;
      advancedCount += advances;
    }
    return advancedCount;
  }

  private void inheritBranchErrors(Node operand, int branch, long[] branches) {
    @Nullable SqlException[] errors = operand.getErrors();
    for (int rowIndex = 0; errors != null && rowIndex < errors.length; rowIndex++) {
      recordError(rowIndex, branches[rowIndex] == branch ? errors[rowIndex] : null);
    }
  }
}
