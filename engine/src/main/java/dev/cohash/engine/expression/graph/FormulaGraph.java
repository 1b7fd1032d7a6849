package dev.cohash.engine.expression.graph;

import dev.cohash.engine.column.ColumnSource;
import dev.cohash.engine.fused.Formula;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Derives the {@link Formula}s of expressions from the batches that they have seen. A node has a
 * formula of its own only if the bounds of its operands prove that no row can fail. Every other
 * node remains interpreted, as a {@link FormulaInput}, so errors have one implementation.
 */
public final class FormulaGraph {
  private final BatchCursor cursor;
  private final List<Node> roots;
  private final Map<Node, FormulaInput> inputsByNode = new HashMap<>();
  private final Map<Node, Optional<Formula>> formulas = new HashMap<>();

  /** The inputs on whose assumptions {@link #formulas} rely. */
  private final List<FormulaInput> inputs = new ArrayList<>();

  private boolean hasSeenBatch;

  public FormulaGraph(BatchCursor cursor, List<Node> roots) {
    this.cursor = cursor;
    this.roots = roots;
  }

  /** Starts a batch, and returns whether its formulas differ from those of the previous one. */
  public boolean bindRows(ColumnSource source, int rowCount) {
    cursor.bindRows(source, rowCount);
    return refreshFormulas();
  }

  /** Returns the formula of an expression for the current batch, if it has one. */
  public @Nullable Formula findFormula(int expressionIndex) {
    return findFormula(roots.get(expressionIndex));
  }

  public @Nullable Formula findFormula(Node node) {
    Optional<Formula> formula = formulas.get(node);
    if (formula == null) {
      formula = Optional.ofNullable(deriveFormula(node)).or(() -> readInput(node));
      formulas.put(node, formula);
    }
    return formula.orElse(null);
  }

  /** Returns null if {@code node} must be interpreted. */
  @Nullable Formula deriveFormula(Node node) {
    Formula formula = node.deriveFormula(this);
    return formula != null && formula.canCompile() ? formula : null;
  }

  /** Invalidates all formulas, so that later batches evaluate no input for them. */
  public void discardFormulas() {
    inputs.clear();
    formulas.clear();
  }

  /** Evaluates the inputs for the current batch, and returns whether the formulas have changed. */
  boolean refreshFormulas() {
    boolean isValid = hasSeenBatch;
    hasSeenBatch = true;
    for (int index = 0; isValid && index < inputs.size(); index++) {
      isValid = inputs.get(index).bindBatch();
    }
    if (!isValid) {
      discardFormulas();
    }
    return !isValid;
  }

  private Optional<Formula> readInput(Node node) {
    FormulaInput input = inputsByNode.computeIfAbsent(node, FormulaInput::new);
    input.bindBatch();
    Formula formula = input.createFormula();
    if (formula != null) {
      inputs.add(input);
    }
    return Optional.ofNullable(formula);
  }
}
