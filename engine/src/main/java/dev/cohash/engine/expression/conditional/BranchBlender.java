package dev.cohash.engine.expression.conditional;

import static java.util.Objects.requireNonNull;

import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.DoubleVector;
import dev.cohash.common.vector.LongVector;
import dev.cohash.common.vector.ObjectVector;
import dev.cohash.common.vector.TextVector;
import dev.cohash.common.vector.Vector;
import dev.cohash.common.vector.VectorBuilder;
import dev.cohash.engine.column.Chunks;
import dev.cohash.engine.decimal.SplitDecimals;
import dev.cohash.engine.expression.graph.Buffers;
import dev.cohash.engine.kernel.Kernels;
import org.jspecify.annotations.Nullable;

/** Builds the result of a CASE from the vectors of its branches and each row's branch index. */
final class BranchBlender {
  private final SplitDecimals decimals = new SplitDecimals();
  private final SplitDecimals converted = new SplitDecimals();
  private final DataType type;
  private final Buffers buffers = new Buffers();
  private final Buffers branchBuffers = new Buffers();
  private final TextBlender texts;

  BranchBlender(DataType type, int branchCount) {
    texts = new TextBlender(branchCount);
    this.type = type;
  }

  /** An element of {@code results} is null if no row selects that branch. */
  Vector blendResults(@Nullable Vector[] results, long[] branches, int rowCount) {

    boolean isPrimitive = rowCount > 0 && !type.kind().isText();
    for (Vector result : results) {
      isPrimitive &= !(result instanceof ObjectVector);
    }
    if (isPrimitive) {
      return type.kind().isFloatingPoint()
          ? blendDoubles(results, branches, rowCount)
          : blendLongs(results, branches, rowCount);
    }
    if (type.equals(DataType.NUMERIC)
        && rowCount > 0
        && blendDecimals(results, branches, rowCount)) {
      return new ObjectVector(decimals, blendNulls(results, branches, rowCount));
    }
    Vector codes =
        type.kind().isText()
            ? texts.blendResults(
                results, branches, blendNulls(results, branches, rowCount), rowCount)
            : null;
    if (codes != null) {
      return codes;
    }
    long textBytes = 0;
    for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
      if (results[(int) branches[rowIndex]] instanceof TextVector text && !text.isNull(rowIndex)) {
        int code = text.codes()[rowIndex];
        textBytes += text.dictionary().getEnd(code) - text.dictionary().getStart(code);
      }
    }
    buffers.reserveResultBytes(textBytes);
    VectorBuilder builder = new VectorBuilder(type);
    for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
      builder.appendRow(requireNonNull(results[(int) branches[rowIndex]]), rowIndex);
    }
    return builder.build();
  }

  /** Returns false unless all results fit {@link #decimals}. */
  private boolean blendDecimals(@Nullable Vector[] results, long[] branches, int rowCount) {
    for (int branch = 0; branch < results.length; branch++) {
      Vector result = results[branch];
      if (result != null) {
        SplitDecimals source = converted.convertVector(result, type, rowCount);
        if (source == null) {
          return false;
        }
        decimals.copyBranch(source, branch, branches);
      }
    }
    return true;
  }

  /**
   * Returns the only result that has values, with NULL in the other branches' rows, if there is
   * one.
   */
  private @Nullable Vector maskOnlyResult(
      @Nullable Vector[] results, long[] branches, int rowCount) {
    boolean[] isNullBranch = new boolean[results.length];
    LongVector onlyResult = null;
    for (int branch = 0; branch < results.length; branch++) {
      if (results[branch] instanceof LongVector result && !Chunks.areAllNull(result, rowCount)) {
        if (onlyResult != null) {
          return null;
        }
        onlyResult = result;
      } else {
        isNullBranch[branch] = true;
      }
    }
    if (onlyResult == null) {
      return null;
    }
    boolean[] nulls = buffers.getFlags(rowCount);
    for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
      nulls[rowIndex] = isNullBranch[(int) branches[rowIndex]];
    }
    return new LongVector(
        onlyResult.values(),
        buffers.mergeNulls(nulls, onlyResult.nulls(), rowCount),
        onlyResult.min(),
        onlyResult.max());
  }

  private Vector blendLongs(@Nullable Vector[] results, long[] branches, int rowCount) {
    Vector masked = maskOnlyResult(results, branches, rowCount);
    if (masked != null) {
      return masked;
    }
    long[] values = buffers.getLongs(rowCount);
    long min = Long.MAX_VALUE;
    long max = Long.MIN_VALUE;
    for (int branch = 0; branch < results.length; branch++) {
      if (results[branch] instanceof LongVector result) {
        copyLongs(result.values(), branch, branches, values, rowCount);
        min = Math.min(min, result.min());
        max = Math.max(max, result.max());
      }
    }
    return new LongVector(values, blendNulls(results, branches, rowCount), min, max);
  }

  private Vector blendDoubles(@Nullable Vector[] results, long[] branches, int rowCount) {
    double[] values = buffers.getDoubles(rowCount);
    for (int branch = 0; branch < results.length; branch++) {
      if (results[branch] instanceof DoubleVector result) {
        Kernels.getCurrent().blendDoubles(result.values(), branches, branch, rowCount, values);
      }
    }
    return new DoubleVector(values, blendNulls(results, branches, rowCount));
  }

  @SuppressWarnings("ShortCircuitBoolean") // Avoids a branch per row.
  private boolean @Nullable [] blendNulls(
      @Nullable Vector[] results, long[] branches, int rowCount) {
    boolean[] nulls = null;
    for (int branch = 0; branch < results.length; branch++) {
      Vector result = results[branch];
      boolean[] flags = result == null ? null : result.nulls();
      if (flags != null) {
        boolean keepsFlags = nulls != null;
        nulls = buffers.getFlags(rowCount);
        boolean[] isInBranch = branchBuffers.getFlags(rowCount);
        var _ =
            Kernels.getCurrent().flagLongs(branches, null, branch, branch, rowCount, isInBranch);
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
          nulls[rowIndex] =
              (nulls[rowIndex] & keepsFlags) | (flags[rowIndex] & isInBranch[rowIndex]);
        }
      }
    }
    return nulls;
  }

  /** Copies the rows at or after {@code branch}; later branches overwrite theirs. */
  private static void copyLongs(
      long[] source, long branch, long[] branches, long[] values, int rowCount) {
    for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
      long keepMask = (branches[rowIndex] - branch) >> 63;
      values[rowIndex] = source[rowIndex] ^ ((source[rowIndex] ^ values[rowIndex]) & keepMask);
    }
  }
}
