package dev.cohash.engine.fused;

import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.CD_long;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.lang.constant.ConstantDescs.INIT_NAME;
import static java.lang.constant.ConstantDescs.MTD_void;

import java.lang.classfile.ClassBuilder;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Label;
import java.lang.classfile.TypeKind;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandles;
import java.util.List;

/**
 * Defines a hidden class for a {@link LoopShape}. It is unloaded when it is no longer referenced.
 */
final class LoopGenerator {
  private static final ClassDesc CLASS_NAME =
      ClassDesc.of(LoopGenerator.class.getPackageName(), "GeneratedLoop");
  private static final MethodTypeDesc LOOP_TYPE =
      MethodTypeDesc.of(CD_void, CD_Object.arrayType(), CD_long.arrayType(), CD_int, CD_Object);

  // The local variables that hold the arguments of LoopCode.runLoop.
  private static final int ARRAYS_SLOT = 1;
  private static final int PARAMETERS_SLOT = 2;
  private static final int ROW_COUNT_SLOT = 3;
  private static final int OUTPUT_SLOT = 4;

  private LoopGenerator() {}

  static LoopCode generateCode(LoopShape shape) {
    byte[] classFile = ClassFile.of().build(CLASS_NAME, builder -> emitClass(builder, shape));
    try {
      return MethodHandles.lookup()
          .defineHiddenClass(classFile, true)
          .lookupClass()
          .asSubclass(LoopCode.class)
          .getDeclaredConstructor()
          .newInstance();
    } catch (ReflectiveOperationException exception) {
      throw new LinkageError("cannot define the class of " + shape, exception);
    }
  }

  private static void emitClass(ClassBuilder builder, LoopShape shape) {
    builder
        .withFlags(ClassFile.ACC_FINAL)
        .withInterfaceSymbols(ClassDesc.of(LoopCode.class.getName()))
        .withMethodBody(
            INIT_NAME,
            MTD_void,
            0,
            code -> code.aload(0).invokespecial(CD_Object, INIT_NAME, MTD_void).return_())
        .withMethodBody("runLoop", LOOP_TYPE, ClassFile.ACC_PUBLIC, code -> emitLoop(code, shape));
  }

  private static void emitLoop(CodeBuilder code, LoopShape shape) {
    List<LoopShape.Instruction> instructions = shape.instructions();
    int[] sourceSlots = emitSources(code, instructions);
    code.aload(OUTPUT_SLOT)
        .checkcast((shape.storesInts() ? CD_int : CD_long).arrayType())
        .astore(OUTPUT_SLOT);
    int rowSlot = code.allocateLocal(TypeKind.INT);
    Label start = code.newLabel();
    Label end = code.newLabel();
    code.iconst_0().istore(rowSlot);
    code.labelBinding(start).iload(rowSlot).iload(ROW_COUNT_SLOT).if_icmpge(end);
    int[] resultSlots = new int[instructions.size()];
    for (int index = 0; index < resultSlots.length; index++) {
      LoopShape.Instruction instruction = instructions.get(index);
      instruction.operandIndexes().forEach(operandIndex -> code.lload(resultSlots[operandIndex]));
      instruction.operation().emitCode(code, sourceSlots[index], rowSlot);
      resultSlots[index] = code.allocateLocal(TypeKind.LONG);
      code.lstore(resultSlots[index]);
    }
    code.aload(OUTPUT_SLOT).iload(rowSlot).lload(resultSlots[resultSlots.length - 1]);
    if (shape.storesInts()) {
      code.l2i().iastore();
    } else {
      code.lastore();
    }
    code.iinc(rowSlot, 1).goto_(start).labelBinding(end).return_();
  }

  /** Copies each array and parameter to a local variable, and returns those by instruction. */
  private static int[] emitSources(CodeBuilder code, List<LoopShape.Instruction> instructions) {
    int[] slots = new int[instructions.size()];
    int arrayCount = 0;
    int parameterCount = 0;
    for (int index = 0; index < slots.length; index++) {
      Operation operation = instructions.get(index).operation();
      if (operation == Operation.LOAD_PARAMETER) {
        slots[index] = code.allocateLocal(TypeKind.LONG);
        code.aload(PARAMETERS_SLOT).loadConstant(parameterCount++).laload().lstore(slots[index]);
      } else if (operation == Operation.LOAD_INT || operation == Operation.LOAD_LONG) {
        slots[index] = code.allocateLocal(TypeKind.REFERENCE);
        code.aload(ARRAYS_SLOT)
            .loadConstant(arrayCount++)
            .aaload()
            .checkcast((operation == Operation.LOAD_INT ? CD_int : CD_long).arrayType())
            .astore(slots[index]);
      }
    }
    return slots;
  }
}
