package dev.cohash.sql.function;

import static dev.cohash.common.plan.Call.createCall;
import static dev.cohash.common.type.DataType.INTEGER;
import static dev.cohash.sql.syntax.Errors.createError;

import dev.cohash.common.error.SqlState;
import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.type.DataType;
import dev.cohash.common.type.TypeKind;
import dev.cohash.sql.syntax.Errors;
import dev.cohash.sql.type.Coercer;
import dev.cohash.sql.type.Constants;
import dev.cohash.sql.type.PseudoTypes;
import dev.cohash.sql.type.Types;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** The functions and constructs of one-dimensional arrays. */
public final class ArrayFunctions {
  private static final Set<String> NAMES =
      Set.of(
          "cardinality",
          "array_length",
          "array_upper",
          "array_lower",
          "array_position",
          "array_remove",
          "array_cat",
          "array_append",
          "array_to_string");

  private ArrayFunctions() {}

  /** Returns {@code ARRAY[elements]}; the elements have one type. */
  public static Expression createArray(DataType elementType, List<Expression> elements) {
    return new Call(createArrayType(elementType), ScalarFunction.ARRAY_CONSTRUCT, elements);
  }

  public static DataType createArrayType(DataType elementType) {
    if (elementType.kind() == TypeKind.ARRAY) {
      throw Errors.createUnsupportedError("an array of several dimensions");
    }
    return DataType.createArray(elementType);
  }

  /** Returns {@code array[subscript]}. */
  public static Expression createSubscript(Expression array, Expression subscript) {
    Expression position = convertToPosition(array, subscript);
    return createCall(
        Types.getElementType(array.type()), ScalarFunction.ARRAY_SUBSCRIPT, array, position);
  }

  /** Returns {@code array[lower:upper]}. */
  public static Expression createSlice(Expression array, Expression lower, Expression upper) {
    if (array.type().equals(PseudoTypes.VECTOR)) {
      throw Errors.createUnsupportedError("a slice of an int2vector or oidvector");
    }
    return createCall(
        array.type(),
        ScalarFunction.ARRAY_SLICE,
        array,
        convertToPosition(array, lower),
        convertToPosition(array, upper));
  }

  private static Expression convertToPosition(Expression array, Expression subscript) {
    if (array.type().kind() != TypeKind.ARRAY) {
      throw createError(
          SqlState.DATATYPE_MISMATCH,
          "cannot subscript type %s because it does not support subscripting",
          Types.describeType(array.type()));
    }
    return shiftIndex(array, ScalarFunction.ADD, subscript);
  }

  /** Returns the subscript of the element at {@code position}. */
  static Expression getSubscript(Expression array, Expression position) {
    return shiftIndex(array, ScalarFunction.SUBTRACT, position);
  }

  static boolean hasCall(String name, List<Expression> arguments) {
    return NAMES.contains(name)
        && !arguments.isEmpty()
        && arguments.getFirst().type().kind() == TypeKind.ARRAY;
  }

  static Optional<Expression> findCall(
      String name, List<Expression> arguments, FunctionContext context) {
    if (!hasCall(name, arguments)) {
      return Optional.empty();
    }
    Coercer coercer = context.coercer();
    Expression array = arguments.getFirst();
    Expression last = arguments.getLast();
    return Optional.ofNullable(
        switch (name + "/" + arguments.size()) {
          case "cardinality/1" -> createCall(INTEGER, ScalarFunction.CARDINALITY, array);
          case "array_length/2" -> getLength(array, last, coercer);
          case "array_upper/2" -> getSubscript(array, getLength(array, last, coercer));
          case "array_lower/2" ->
              Expressions.createCase(
                  Expressions.createIsNull(getLength(array, last, coercer)),
                  Expressions.createNull(INTEGER),
                  getSubscript(array, Constants.createInteger(1)));
          case "array_position/2" ->
              getSubscript(
                  array,
                  createCall(
                      INTEGER,
                      ScalarFunction.ARRAY_POSITION,
                      array,
                      convertElement(array, last, coercer)));
          case "array_remove/2" ->
              createCall(
                  Types.removePrecision(array.type()),
                  ScalarFunction.ARRAY_REMOVE,
                  array,
                  convertElement(array, last, coercer));
          case "array_cat/2" -> new Operators(context).applyOperator("||", arguments);
          case "array_append/2" ->
              new Operators(context)
                  .applyOperator("||", List.of(array, convertElement(array, last, coercer)));
          case "array_to_string/2", "array_to_string/3" -> joinElements(arguments, coercer);
          default -> null;
        });
  }

  private static Expression convertElement(Expression array, Expression element, Coercer coercer) {
    DataType type = Types.removeModifiers(Types.getElementType(array.type()));
    if (!Types.canCast(element.type(), type, Types.CastContext.IMPLICIT)) {
      throw createError(
          SqlState.UNDEFINED_FUNCTION,
          "an array of type %s cannot hold a value of type %s",
          Types.describeType(array.type()),
          Types.describeType(element.type()));
    }
    return coercer.convertValue(element, type);
  }

  private static Expression joinElements(List<Expression> arguments, Coercer coercer) {
    List<Expression> converted = new ArrayList<>(arguments);
    DataType elementType = Types.getElementType(arguments.getFirst().type());
    if (elementType.kind() == TypeKind.CHAR && elementType.precision() == DataType.UNSPECIFIED) {
      converted.set(
          0,
          coercer.formatChars(
              arguments.getFirst(),
              _ -> {
                throw Coercer.createPaddingError();
              }));
    }
    if (elementType.kind() == TypeKind.TIMESTAMPTZ) {
      // Only a cast knows the session's time zone.
      converted.set(
          0, coercer.convertValue(arguments.getFirst(), DataType.createArray(DataType.TEXT)));
    }
    converted
        .subList(1, converted.size())
        .replaceAll(item -> coercer.convertValue(item, DataType.TEXT));
    return new Call(DataType.TEXT, ScalarFunction.ARRAY_TO_STRING, List.copyOf(converted));
  }

  private static Expression getLength(Expression array, Expression dimension, Coercer coercer) {
    return createCall(
        INTEGER,
        ScalarFunction.ARRAY_LENGTH,
        array,
        coercer.convertArgument(dimension, INTEGER, "an array function"));
  }

  private static Expression shiftIndex(Expression array, ScalarFunction shift, Expression index) {
    return array.type().equals(PseudoTypes.VECTOR)
        ? Expressions.createArithmetic(shift, index, Constants.createInteger(1))
        : index;
  }
}
