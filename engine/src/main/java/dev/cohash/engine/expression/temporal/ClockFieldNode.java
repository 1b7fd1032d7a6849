package dev.cohash.engine.expression.temporal;

import dev.cohash.common.format.DateField;
import dev.cohash.common.plan.Call;
import dev.cohash.common.vector.LongVector;
import dev.cohash.common.vector.Vector;
import dev.cohash.engine.expression.graph.FormulaGraph;
import dev.cohash.engine.expression.graph.NodeFactory;
import dev.cohash.engine.expression.graph.UnaryLongNode;
import dev.cohash.engine.fused.BoundedDivision;
import dev.cohash.engine.fused.Formula;
import dev.cohash.engine.fused.Term;
import org.jspecify.annotations.Nullable;

/** The hour or the minute of a timestamp. */
public final class ClockFieldNode extends UnaryLongNode {
  private static final long MICROS_PER_MINUTE = 60_000_000;
  private static final long MICROS_PER_HOUR = 60 * MICROS_PER_MINUTE;

  private final long unitMicros;

  /** The number of units after which the field restarts at 0. */
  private final long period;

  public ClockFieldNode(NodeFactory factory, Call call, DateField field) {
    super(factory, call);
    unitMicros = field == DateField.HOUR ? MICROS_PER_HOUR : MICROS_PER_MINUTE;
    period = field == DateField.HOUR ? 24 : 60;
  }

  @Override
  protected Vector mapValues(LongVector input, int rowCount) {
    long[] values = input.values();
    long[] result = buffers.getLongs(rowCount);
    for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
      result[rowIndex] =
          unitMicros == MICROS_PER_HOUR
              ? Math.floorMod(values[rowIndex], 24 * MICROS_PER_HOUR) / MICROS_PER_HOUR
              : Math.floorMod(values[rowIndex], MICROS_PER_HOUR) / MICROS_PER_MINUTE;
    }
    return new LongVector(result, input.nulls(), 0, period - 1);
  }

  @Override
  public @Nullable Formula deriveFormula(FormulaGraph graph) {
    Formula input = findArgumentFormula(graph, argumentIndex);
    if (input == null) {
      return null;
    }
    BoundedDivision units = BoundedDivision.createDivision(unitMicros, 0, input.min(), input.max());
    BoundedDivision periods =
        BoundedDivision.createDivision(unitMicros * period, 0, input.min(), input.max());
    if (units == null || periods == null) {
      return null;
    }
    Term field =
        Term.addMultiple(
            units.divideTerm(input.value()), periods.divideTerm(input.value()), -period);
    return new Formula(field, input.nullFlag(), 0, period - 1);
  }
}
