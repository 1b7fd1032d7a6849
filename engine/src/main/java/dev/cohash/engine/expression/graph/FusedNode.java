package dev.cohash.engine.expression.graph;

import dev.cohash.common.vector.LongVector;
import dev.cohash.common.vector.Vector;
import dev.cohash.engine.column.Codes;
import dev.cohash.engine.column.Offsets;
import dev.cohash.engine.fused.CompiledTerm;
import dev.cohash.engine.fused.Formula;
import dev.cohash.engine.fused.LoopTiering;
import dev.cohash.engine.fused.Operation;
import dev.cohash.engine.fused.Term;
import dev.cohash.engine.kernel.Kernels;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates a long-encoded node in one generated loop where that pays, and otherwise interprets it.
 */
public final class FusedNode extends Node {
  private final Node root;
  private long seenRowCount;
  private long boundBatchNumber;
  private @Nullable FormulaGraph graph;
  private @Nullable Formula formula;
  private @Nullable CompiledTerm<long[]> valueLoop;
  private @Nullable CompiledTerm<int[]> offsetLoop;
  private @Nullable CompiledTerm<int[]> nullLoop;

  public FusedNode(Node root) {
    super(root.cursor);
    this.root = root;
  }

  @Override
  protected Vector computeVector(int rowCount) {
    Formula current = bindFormula(rowCount);
    if (current != null) {
      valueLoop = valueLoop == null ? CompiledTerm.compileToLongs(current.value()) : valueLoop;
      Term nullFlag = current.nullFlag();
      nullLoop =
          nullLoop == null && nullFlag != null ? CompiledTerm.compileToInts(nullFlag) : nullLoop;
      boolean hasNullCode = nullLoop == null || nullLoop.requestCode(rowCount);
      if (valueLoop.requestCode(rowCount) && hasNullCode) {
        long[] values = buffers.getLongs(rowCount);
        valueLoop.computeRows(rowCount, values);
        return new LongVector(values, computeNulls(rowCount), current.min(), current.max());
      }
    }
    return evaluateOperand(root);
  }

  @Override
  protected @Nullable Offsets computeOffsets(int rowCount) {
    Formula current = bindFormula(rowCount);
    if (current != null
        && current.nullFlag() == null
        && Offsets.canSpan(current.min(), current.max())) {
      if (offsetLoop == null) {
        offsetLoop =
            CompiledTerm.compileToInts(
                Term.applyOperation(
                    Operation.ADD, current.value(), Term.loadParameter(-current.min())));
      }
      int[] values = buffers.getInts(rowCount);
      if (offsetLoop.requestCode(rowCount)) {
        offsetLoop.computeRows(rowCount, values);
        return new Offsets(values, current.min(), current.max());
      }
      // If the consumer asked for longs meanwhile, their loop would be compiled too.
      if (root.evaluateRows() instanceof LongVector longs) {
        return Offsets.narrowValues(
            new LongVector(longs.values(), null, current.min(), current.max()), rowCount, values);
      }
    }
    return root.findOffsets();
  }

  @Override
  public @Nullable Codes findCodes() {
    return root.findCodes();
  }

  private boolean @Nullable [] computeNulls(int rowCount) {
    if (nullLoop == null) {
      return null;
    }
    int[] flags = buffers.getInts(rowCount);
    boolean[] nulls = buffers.getFlags(rowCount);
    nullLoop.computeRows(rowCount, flags);
    return Kernels.getCurrent().flagInts(flags, 1, 1, rowCount, nulls) == 0 ? null : nulls;
  }

  /** Returns the formula for the current batch, or null if that is interpreted. */
  private @Nullable Formula bindFormula(int rowCount) {
    if (boundBatchNumber == cursor.getBatchNumber()) {
      return formula;
    }
    boundBatchNumber = cursor.getBatchNumber();
    seenRowCount += rowCount;
    if (graph == null && LoopTiering.justifiesLoops(seenRowCount)) {
      graph = new FormulaGraph(cursor, List.of(root));
    }
    if (graph != null && graph.refreshFormulas()) {
      formula = graph.deriveFormula(root);
      valueLoop = null;
      nullLoop = null;
      offsetLoop = null;
      if (formula == null) {
        graph.discardFormulas();
      }
    }
    return formula;
  }
}
