package dev.cohash.engine.operator;

import static com.google.common.base.Preconditions.checkArgument;

import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.type.DataType;
import java.util.List;

/** Relates variables to the columns of an operator. */
public final class Layouts {
  private Layouts() {}

  public static List<DataType> getTypes(List<? extends Expression> expressions) {
    return expressions.stream().map(Expression::type).toList();
  }

  public static int getColumnIndex(Variable variable, List<? extends Expression> layout) {
    int columnIndex = layout.indexOf(variable);
    checkArgument(columnIndex >= 0, "variable %s is not among the inputs %s", variable, layout);
    return columnIndex;
  }

  public static int[] getColumnIndexes(
      List<Variable> variables, List<? extends Expression> layout) {
    return variables.stream().mapToInt(variable -> getColumnIndex(variable, layout)).toArray();
  }
}
