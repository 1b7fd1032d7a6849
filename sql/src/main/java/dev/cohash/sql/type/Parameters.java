package dev.cohash.sql.type;

import static dev.cohash.sql.syntax.Errors.createError;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.type.DataType;
import dev.cohash.common.type.TypeKind;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The parameters of one statement. A parameter without a value stands for NULL. Until it has a
 * type, it is a variable of the unknown type whose id is its negated number; the first coercion of
 * that variable decides its type.
 */
public final class Parameters {
  private final List<@Nullable Literal> values;

  private final boolean hasValues;
  private final boolean isInferringTypes;

  private Parameters(List<@Nullable Literal> values, boolean hasValues) {
    this.values = values;
    this.hasValues = hasValues;
    this.isInferringTypes = values.contains(null);
  }

  public static Parameters fromValues(List<Literal> values) {
    return new Parameters(new ArrayList<>(values), true);
  }

  public static Parameters fromTypes(List<@Nullable DataType> declaredTypes, int parameterCount) {
    List<@Nullable Literal> values = new ArrayList<>();
    for (int index = 0; index < Math.max(parameterCount, declaredTypes.size()); index++) {
      DataType type = index < declaredTypes.size() ? declaredTypes.get(index) : null;
      values.add(type == null ? null : new Literal(type, null));
    }
    return new Parameters(values, false);
  }

  /** Returns false while a statement is only described. */
  public boolean hasValues() {
    return hasValues;
  }

  /** Returns whether any parameter had no type when binding began. */
  public boolean isInferringTypes() {
    return isInferringTypes;
  }

  public Expression getParameter(int number) {
    if (number < 1 || number > values.size()) {
      throw createError(SqlState.UNDEFINED_PARAMETER, "there is no parameter $%d", number);
    }
    Literal value = values.get(number - 1);
    if (value instanceof Literal(DataType type, String text) && type.kind() == TypeKind.CHAR) {
      return Constants.createChar(text);
    }
    return value == null
        ? new Variable(-number, "$" + number, PseudoTypes.UNKNOWN)
        : Constants.createLiteral(value.type(), value.value());
  }

  /** Returns the type of each parameter: text where nothing decided it. */
  public List<DataType> getTypes() {
    return values.stream().map(value -> value == null ? DataType.TEXT : value.type()).toList();
  }

  /** Fails if an earlier use has given {@code parameter} a type that may not hold its value. */
  void checkAssignedType(Variable parameter, DataType type) {
    Literal value = values.get(-parameter.id() - 1);
    TypeKind kind = type.kind();
    TypeKind inferredKind = value == null ? kind : value.type().kind();
    if (inferredKind != kind
        && !(inferredKind.isInteger() && kind.isInteger())
        && !(inferredKind.isString() && inferredKind != TypeKind.CHAR && kind.isString())) {
      throw new SqlException(
          SqlState.AMBIGUOUS_PARAMETER,
          "inconsistent types deduced for parameter " + parameter.name(),
          "Cast each use of it, or pass one parameter for each column.");
    }
  }

  void inferType(Variable parameter, DataType type) {
    int index = -parameter.id() - 1;
    if (values.get(index) == null) {
      values.set(
          index,
          new Literal(
              PseudoTypes.isObjectReference(type) ? DataType.TEXT : Types.removeModifiers(type),
              null));
    }
  }
}
