package dev.cohash.engine.fused;

import static java.lang.constant.ConstantDescs.CD_long;

import java.lang.classfile.CodeBuilder;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.Collections;

/** An instruction of a generated loop. Operands and results are longs, and arithmetic wraps. */
public enum Operation {
  LOAD_INT(4),
  LOAD_LONG(3),
  LOAD_PARAMETER(0),
  ZERO(0),
  ONE(0),
  ADD(1),

  MULTIPLY(11),
  MULTIPLY_UNSIGNED_INTS(13),
  SHIFT_LEFT(1),
  AND(1),
  OR(1),
  XOR(1),
  IS_LESS(6),
  IS_DIFFERENT(4),
  IS_OUTSIDE(4),
  INVERT_FLAG(1),
  SELECT_VALUE(4),
  TRUNCATE_QUOTIENT(4);

  private final int nodeCount;

  Operation(int nodeCount) {
    this.nodeCount = nodeCount;
  }

  /** Returns the size that C2 counts for this operation when it decides to unroll a loop. */
  int getNodeCount() {
    return nodeCount;
  }

  /**
   * Replaces the operands on the stack by the result. A load reads its array or parameter from the
   * local variable {@code sourceSlot}.
   */
  void emitCode(CodeBuilder code, int sourceSlot, int rowSlot) {
    switch (this) {
      case LOAD_INT -> code.aload(sourceSlot).iload(rowSlot).iaload().i2l();
      case LOAD_LONG -> code.aload(sourceSlot).iload(rowSlot).laload();
      case LOAD_PARAMETER -> code.lload(sourceSlot);
      case ZERO -> code.lconst_0();
      case ONE -> code.lconst_1();
      case ADD -> code.ladd();

      case MULTIPLY -> code.lmul();
      case MULTIPLY_UNSIGNED_INTS -> emitCall(code, "multiplyUnsignedInts", 2);
      case SHIFT_LEFT -> code.l2i().lshl();
      case AND -> code.land();
      case OR -> code.lor();
      case XOR -> code.lxor();
      case IS_LESS -> emitCall(code, "isLess", 2);
      case IS_DIFFERENT -> emitCall(code, "isDifferent", 2);
      case IS_OUTSIDE -> emitCall(code, "isOutside", 3);
      case INVERT_FLAG -> emitCall(code, "invertFlag", 1);
      case SELECT_VALUE -> emitCall(code, "selectValue", 3);
      case TRUNCATE_QUOTIENT -> emitCall(code, "truncateQuotient", 2);
    }
  }

  private static void emitCall(CodeBuilder code, String methodName, int operandCount) {
    code.invokestatic(
        ClassDesc.of(RowOperations.class.getName()),
        methodName,
        MethodTypeDesc.of(CD_long, Collections.nCopies(operandCount, CD_long)));
  }
}
