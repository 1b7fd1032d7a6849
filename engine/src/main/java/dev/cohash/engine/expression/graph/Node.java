package dev.cohash.engine.expression.graph;

import dev.cohash.common.Checkpoints;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.vector.Vector;
import dev.cohash.engine.column.Codes;
import dev.cohash.engine.column.Offsets;
import dev.cohash.engine.fused.Formula;
import org.jspecify.annotations.Nullable;

/**
 * One subexpression, evaluated at most once per batch and for all of its rows.
 *
 * <p>Errors are values: a row that fails gets an entry in {@link #getErrors} and an arbitrary valid
 * result. CASE, AND and OR discard the errors of rows that do not need them, and the root throws
 * the first that remains. So no kernel needs a selection vector, and branches can share nodes.
 */
public abstract class Node {
  public final BatchCursor cursor;
  protected final Buffers buffers = new Buffers();

  private long batchNumber;
  private @Nullable Vector result;
  private long offsetsBatchNumber;
  private @Nullable Offsets offsets;
  private @Nullable SqlException @Nullable [] errors;

  protected Node(BatchCursor cursor) {
    this.cursor = cursor;
  }

  protected abstract Vector computeVector(int rowCount);

  /** Computes the result of {@link #findOffsets}. */
  protected @Nullable Offsets computeOffsets(int rowCount) {
    return null;
  }

  /**
   * Returns this node as a formula of the formulas of its operands, or null if it has no such form
   * or if their bounds do not prove that no row fails.
   */
  public @Nullable Formula deriveFormula(FormulaGraph graph) {
    return null;
  }

  /**
   * Returns the values for the current batch as codes, if they come from a table and none fails.
   */
  public @Nullable Codes findCodes() {
    return null;
  }

  /** Returns the values for the current batch as offsets, if that is no slower and no row fails. */
  public final @Nullable Offsets findOffsets() {
    if (offsetsBatchNumber != cursor.getBatchNumber()) {
      offsets = computeOffsets(cursor.getRowCount());
      offsetsBatchNumber = cursor.getBatchNumber();
    }
    return offsets;
  }

  /** Returns the values for the current batch. */
  public final Vector evaluateRows() {
    if (result == null || batchNumber != cursor.getBatchNumber()) {
      Checkpoints.passCheckpoint();
      errors = null;
      result = computeVector(cursor.getRowCount());
      batchNumber = cursor.getBatchNumber();
    }
    return result;
  }

  /** Returns the values for the current batch, or throws the error of the first failed row. */
  public final Vector evaluateOrThrow() {
    Vector vector = evaluateRows();
    if (errors != null) {
      for (SqlException error : errors) {
        if (error != null) {
          throw error;
        }
      }
    }
    return vector;
  }

  /** Returns the error of each row, or null if none has failed in the current batch so far. */
  public final @Nullable SqlException @Nullable [] getErrors() {
    return batchNumber == cursor.getBatchNumber() ? errors : null;
  }

  /** Returns the values of {@code operand}; every row that fails in it also fails in this node. */
  protected final Vector evaluateOperand(Node operand) {
    Vector vector = operand.evaluateRows();
    inheritErrors(operand);
    return vector;
  }

  protected final void inheritErrors(Node operand) {
    @Nullable SqlException[] inherited = operand.getErrors();
    for (int rowIndex = 0; inherited != null && rowIndex < inherited.length; rowIndex++) {
      recordError(rowIndex, inherited[rowIndex]);
    }
  }

  /** Marks the row as failed, unless {@code error} is null or the row has failed already. */
  protected final void recordError(int rowIndex, @Nullable SqlException error) {
    if (error != null) {
      if (errors == null) {
        errors = new SqlException[cursor.getRowCount()];
      }
      if (errors[rowIndex] == null) {
        errors[rowIndex] = error;
      }
    }
  }
}
