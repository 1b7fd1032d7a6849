package dev.cohash.engine.expression.graph;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.vector.LongVector;
import dev.cohash.engine.column.Offsets;
import dev.cohash.engine.fused.Formula;
import dev.cohash.engine.fused.Operation;
import dev.cohash.engine.fused.Term;
import dev.cohash.engine.kernel.Kernels;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A node that is interpreted, and whose result generated loops read. Its formula assumes an array
 * type, bounds and perhaps the absence of NULLs. A batch that violates an assumption weakens it for
 * good, so formulas change only a few times.
 */
final class FormulaInput {
  private enum Form {
    /** Longs, until a batch comes as offsets. */
    INITIAL_LONGS,
    OFFSETS,
    LONGS,
    /** A batch had failed rows or boxed values. */
    UNSUPPORTED
  }

  private final Node node;
  private final Buffers valueBuffers = new Buffers();
  private final Buffers nullBuffers = new Buffers();
  private Form form = Form.INITIAL_LONGS;
  private long min = Long.MAX_VALUE;
  private long max = Long.MIN_VALUE;
  private boolean isNullable;

  // The current batch.
  private @Nullable Offsets offsets;
  private @Nullable LongVector vector;
  private boolean hasNullFlags;

  FormulaInput(Node node) {
    this.node = node;
  }

  /** Evaluates the node for the current batch; returns false if an earlier formula is invalid. */
  @CanIgnoreReturnValue
  boolean bindBatch() {
    try {
      return form == Form.UNSUPPORTED || evaluateNode();
    } catch (SqlException _) {
      // The interpreter throws this again, unless no row selects the branch that contains the node.
      form = Form.UNSUPPORTED;
      return false;
    }
  }

  private boolean evaluateNode() {
    hasNullFlags = false;
    vector = null;
    offsets = form == Form.LONGS ? null : node.findOffsets();
    if (offsets != null) {
      return updateAssumptions(Form.OFFSETS, offsets.min(), offsets.max(), false);
    }
    if (!(node.evaluateRows() instanceof LongVector evaluated) || node.getErrors() != null) {
      form = Form.UNSUPPORTED;
      return false;
    }
    int rowCount = node.cursor.getRowCount();
    LongVector longs =
        Offsets.canSpan(evaluated.min(), evaluated.max())
                || (min <= max && evaluated.min() >= min && evaluated.max() <= max)
            ? evaluated
            : LongKernels.tightenBounds(evaluated, rowCount);
    vector = longs;
    Form newForm = form;
    if (form == Form.OFFSETS && Offsets.canSpan(longs.min(), longs.max())) {
      offsets = Offsets.narrowValues(longs, rowCount, valueBuffers.getInts(rowCount));
    } else if (form == Form.OFFSETS) {
      newForm = Form.LONGS;
    }
    return updateAssumptions(newForm, longs.min(), longs.max(), longs.nulls() != null);
  }

  /** Returns a formula for the current batch, and for later ones until {@link #bindBatch} fails. */
  @Nullable Formula createFormula() {
    if (form == Form.UNSUPPORTED) {
      return null;
    }
    Term value =
        form == Form.OFFSETS
            ? Term.applyOperation(
                Operation.ADD,
                Term.loadInts(() -> requireNonNull(offsets).values()),
                Term.loadParameter(() -> requireNonNull(offsets).min()))
            : Term.loadLongs(() -> requireNonNull(vector).values());
    return new Formula(value, isNullable ? Term.loadLongs(this::getNullFlags) : null, min, max);
  }

  private boolean updateAssumptions(Form newForm, long newMin, long newMax, boolean hasNulls) {
    boolean isInBounds = newMin >= min && newMax <= max;
    if (isInBounds && newForm == form && (isNullable || !hasNulls)) {
      return true;
    }
    form = newForm;
    isNullable |= hasNulls;
    if (!isInBounds) {
      min = Math.min(min, newMin);
      max = Math.max(max, newMax);
      // Rounding to a power of two near the span makes the bounds grow geometrically. Positive
      // bounds stay positive.
      long lowBits = min == max ? 0 : Long.highestOneBit(max - min) - 1;
      min = min > 0 ? Math.max(min & ~lowBits, 1) : min & ~lowBits;
      max |= lowBits;
    }
    return false;
  }

  private long[] getNullFlags() {
    int rowCount = node.cursor.getRowCount();
    long[] flags = nullBuffers.getLongs(rowCount);
    if (!hasNullFlags) {
      boolean[] nulls = vector == null ? null : vector.nulls();
      if (nulls == null) {
        Arrays.fill(flags, 0, rowCount, 0);
      } else {
        Kernels.getCurrent().widenFlags(nulls, rowCount, flags);
      }
      hasNullFlags = true;
    }
    return flags;
  }
}
