package dev.cohash.engine.fused;

import static dev.cohash.engine.fused.Term.applyOperation;

import org.jspecify.annotations.Nullable;

/**
 * A long-encoded SQL value as terms. A NULL row has any {@code value}, and every other row one in
 * {@code [min, max]}.
 *
 * @param nullFlag is 1 for a NULL row and otherwise 0; null if no row is NULL
 */
public record Formula(Term value, @Nullable Term nullFlag, long min, long max) {
  /** Terms are compiled recursively, and a long OR or CASE is a chain of them. */
  private static final int MAX_DEPTH = 256;

  public static Formula createBoolean(Term flag, boolean isInverted, @Nullable Term nullFlag) {
    return new Formula(isInverted ? invertFlag(flag) : flag, nullFlag, 0, 1);
  }

  public static Formula selectFormula(Term flag, Formula ifSet, Formula ifClear) {
    if (invertFlag(flag).equals(ifSet.nullFlag)) {
      return selectFormula(flag, ifSet.dropNullFlag(), ifClear);
    }
    if (Term.ONE.equals(ifClear.nullFlag)) {
      return new Formula(
          ifSet.value, mergeFlags(invertFlag(flag), ifSet.nullFlag), ifSet.min, ifSet.max);
    }
    return new Formula(
        applyOperation(Operation.SELECT_VALUE, flag, ifSet.value, ifClear.value),
        ifSet.nullFlag == null && ifClear.nullFlag == null
            ? null
            : applyOperation(
                Operation.SELECT_VALUE,
                flag,
                ifSet.getNullFlagOrZero(),
                ifClear.getNullFlagOrZero()),
        Math.min(ifSet.min, ifClear.min),
        Math.max(ifSet.max, ifClear.max));
  }

  /** Returns the product of the values, which may be any value in a NULL row. */
  public static Term multiplyValues(Formula left, Formula right) {
    boolean areUnsignedInts = (left.min | left.max | right.min | right.max) >>> Integer.SIZE == 0;
    return applyOperation(
        areUnsignedInts ? Operation.MULTIPLY_UNSIGNED_INTS : Operation.MULTIPLY,
        left.value,
        right.value);
  }

  /** Returns the disjunction of two flags, of which a null one is never set. */
  public static @Nullable Term mergeFlags(@Nullable Term left, @Nullable Term right) {
    if (left == null || right == null) {
      return left == null ? right : left;
    }
    return applyOperation(Operation.OR, left, right);
  }

  public static Term invertFlag(Term flag) {
    return flag.operation == Operation.INVERT_FLAG
        ? flag.operands.getFirst()
        : applyOperation(Operation.INVERT_FLAG, flag);
  }

  public boolean canCompile() {
    return Math.max(value.depth, getNullFlagOrZero().depth) <= MAX_DEPTH;
  }

  /** Returns this formula for a consumer that reads no NULL row. */
  public Formula dropNullFlag() {
    return new Formula(value, null, min, max);
  }

  public Term getNullFlagOrZero() {
    return nullFlag == null ? Term.ZERO : nullFlag;
  }

  /** Returns the flag of the rows in which this boolean is {@code expected}, and so not NULL. */
  public Term matchBoolean(boolean expected) {
    Term flag = expected ? value : invertFlag(value);
    return nullFlag == null ? flag : applyOperation(Operation.AND, flag, invertFlag(nullFlag));
  }
}
