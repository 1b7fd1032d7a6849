package dev.cohash.sql.type;

import static dev.cohash.common.plan.Call.createCall;
import static dev.cohash.sql.syntax.Errors.createError;
import static dev.cohash.sql.syntax.Errors.createUnsupportedError;
import static dev.cohash.sql.type.Constants.createText;
import static dev.cohash.sql.type.Types.describeType;

import dev.cohash.common.catalog.Column;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.format.DateOrder;
import dev.cohash.common.format.InputSettings;
import dev.cohash.common.format.TextFormat;
import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.type.CommonTypes;
import dev.cohash.common.type.DataType;
import dev.cohash.common.type.TypeKind;
import dev.cohash.sql.context.DependenceListener;
import dev.cohash.sql.syntax.Errors;
import dev.cohash.sql.type.Types.CastContext;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Converts the expressions of one statement between types, by PostgreSQL's rules. */
public final class Coercer {
  /** The functions that return chars of their arguments without comparing them. */
  private static final Set<ScalarFunction> PADDING_PRESERVERS =
      Set.of(
          ScalarFunction.CASE,
          ScalarFunction.COALESCE,
          ScalarFunction.ARRAY_CONSTRUCT,
          ScalarFunction.ARRAY_SUBSCRIPT,
          ScalarFunction.ARRAY_SLICE,
          ScalarFunction.ARRAY_CONCAT);

  private final ZoneId timeZone;
  private final DateOrder dateOrder;

  private final InputSettings sessionSettings;
  private final Parameters parameters;
  private final ObjectNames objectNames;
  private final DependenceListener dependenceListener;

  /** Those of the session, or of the prepared statement or view whose text is being bound. */
  private InputSettings inputSettings;

  public Coercer(
      InputSettings sessionSettings,
      @Nullable InputSettings literalSettings,
      Parameters parameters,
      ObjectNames objectNames,
      DependenceListener dependenceListener) {
    this.dependenceListener = dependenceListener;
    this.timeZone = sessionSettings.timeZone();
    this.dateOrder = sessionSettings.dateOrder();
    this.sessionSettings = sessionSettings;
    this.inputSettings = Objects.requireNonNullElse(literalSettings, sessionSettings);
    this.parameters = parameters;
    this.objectNames = objectNames;
  }

  /** Runs {@code binding} with literals read by {@code settings}; if null, by the session's. */
  public <T> T applyInputSettings(@Nullable InputSettings settings, Supplier<T> binding) {
    InputSettings outerSettings = inputSettings;
    inputSettings = Objects.requireNonNullElse(settings, sessionSettings);
    T result = binding.get();
    inputSettings = outerSettings;
    return result;
  }

  public static boolean isUnknown(Expression expression) {
    return expression.type().equals(PseudoTypes.UNKNOWN);
  }

  /** Returns the argument that carries the session's time zone to a function. */
  public Literal getZoneArgument() {
    return createText(getTimeZone().getId());
  }

  /** Returns the session's time zone, on which the statement then depends. */
  public ZoneId getTimeZone() {
    dependenceListener.recordTimeZone();
    return timeZone;
  }

  /** Gives a literal or parameter of unknown type its default type, text. */
  public Expression resolveUnknown(Expression expression) {
    return isUnknown(expression) ? convertValue(expression, DataType.TEXT) : expression;
  }

  /** Returns {@code expression} in a type that a client can receive. */
  public Expression convertForOutput(Expression expression) {
    if (expression.type().equals(PseudoTypes.VECTOR)) {
      return Expressions.createCast(expression, DataType.INT2VECTOR);
    }
    return PseudoTypes.isPseudoType(expression.type())
        ? convertValue(expression, DataType.TEXT)
        : expression;
  }

  /** Converts the argument of {@code construct}, which requires {@code type}; else 42804. */
  public Expression convertArgument(Expression expression, DataType type, String construct) {
    if (!Types.canCast(expression.type(), type, CastContext.ASSIGNMENT)) {
      throw createError(
          SqlState.DATATYPE_MISMATCH,
          "argument of %s must be type %s, not type %s",
          construct,
          type,
          describeType(expression.type()));
    }
    return convertValue(expression, type);
  }

  /** Applies {@code CAST(expression AS type)}. */
  public Expression castValue(Expression expression, DataType type) {
    if (!Types.canCast(expression.type(), type, CastContext.EXPLICIT)) {
      throw createError(
          SqlState.CANNOT_COERCE,
          "cannot cast type %s to %s",
          describeType(expression.type()),
          describeType(type));
    }
    // Unlike the input function, an explicit cast truncates a string that is too long.
    return isUnknown(expression) && type.kind().isString() && !PseudoTypes.isPseudoType(type)
        ? convertValue(convertValue(expression, Types.removeModifiers(type)), type)
        : convertValue(expression, type);
  }

  /** Returns {@code expression} in exactly the type of {@code column}, as INSERT stores it. */
  public Expression assignValue(Expression expression, Column column) {
    DataType type = column.type();
    if (isUnknown(expression) && expression instanceof Variable parameter) {
      parameters.checkAssignedType(parameter, type);
    }
    if (!Types.canCast(expression.type(), type, CastContext.ASSIGNMENT)) {
      throw new SqlException(
          SqlState.DATATYPE_MISMATCH,
          "column \"%s\" is of type %s but expression is of type %s"
              .formatted(column.name(), describeType(type), describeType(expression.type())),
          "You will need to rewrite or cast the expression.");
    }
    if (type.equals(DataType.PADDED_CHAR) && !expression.type().equals(type)) {
      return Expressions.createCast(
          formatValue(convertValue(expression, Types.removeModifiers(type))), type);
    }
    if (type.kind().isString()
        && type.precision() != DataType.UNSPECIFIED
        && !isUnknown(expression)
        && !expression.type().equals(type)) {
      return checkLength(convertValue(expression, DataType.TEXT), type);
    }
    return Expressions.createCast(convertValue(expression, type), type);
  }

  /**
   * Converts {@code expressions} to their common type, as UNION, CASE and VALUES do. It has a
   * modifier only if all of them have that one, which an untyped NULL does not.
   */
  public List<Expression> unifyTypes(String construct, List<Expression> expressions) {
    DataType knownType = getCommonType(construct, expressions);
    DataType literalType =
        PseudoTypes.isObjectReference(knownType) ? knownType : Types.removeModifiers(knownType);
    DataType nullType = Types.removePrecision(knownType);
    List<Expression> typed =
        expressions.stream()
            .map(
                expression ->
                    !isUnknown(expression)
                        ? expression
                        : convertValue(expression, isNull(expression) ? nullType : literalType))
            .toList();
    DataType type = getCommonType(construct, typed);
    return typed.stream()
        .map(expression -> Expressions.createCast(convertValue(expression, type), type))
        .toList();
  }

  /**
   * Like {@link #unifyTypes}, but from left to right, as in a chain of UNIONs: before an operand
   * widens the common type, the preceding ones are converted to theirs.
   */
  public List<Expression> unifyTypesPairwise(String construct, List<Expression> expressions) {
    List<Expression> operands = new ArrayList<>();
    DataType type = PseudoTypes.UNKNOWN;
    for (Expression operand : expressions) {
      if (type.equals(PseudoTypes.UNKNOWN)) {
        type = operand.type();
        // Two untyped operands are text, whose trailing spaces a conversion to char would remove.
        if (type.kind() == TypeKind.CHAR && operands.size() > 1) {
          operands.replaceAll(this::resolveUnknown);
          type = DataType.TEXT;
        }
      } else if (!isUnknown(operand)) {
        DataType commonType = findCommonType(type, operand.type()).orElse(type);
        if (operands.size() > 1
            && !Types.removeModifiers(commonType).equals(Types.removeModifiers(type))) {
          operands = new ArrayList<>(unifyTypes(construct, operands));
        }
        type = commonType;
      }
      operands.add(operand);
    }
    return unifyTypes(construct, operands);
  }

  /**
   * Converts {@code expression} to {@code type}, which the caller has checked to be allowed. An
   * integer or numeric that is converted to an unconstrained numeric keeps its fixed scale.
   */
  public Expression convertValue(Expression expression, DataType type) {
    DataType source = expression.type();
    if (source.equals(type)) {
      return expression;
    }
    if (isUnknown(expression)) {
      return convertUnknown(expression, type);
    }
    if (getScalarKind(source).isString() && getScalarKind(type).isTemporal()) {
      // A view's literals keep the DateStyle of its creation; other values follow the session's.
      if (expression instanceof Literal(_, String text)
          && inputSettings.dateOrder() != DateOrder.UNSPECIFIED) {
        return convertUnknown(createText(text), type);
      }
      if (!isNull(expression) && dateOrder != DateOrder.UNSPECIFIED) {
        dependenceListener.recordDateOrder();
        return createCall(
            type, ScalarFunction.CAST, expression, getZoneArgument(), createText(dateOrder.name()));
      }
    }
    if (type.equals(DataType.NUMERIC)
        && source.kind().isNumber()
        && !source.kind().isFloatingPoint()) {
      return Expressions.createCast(expression, Types.createNumeric(source.scale()));
    }
    if (source.kind().isString() && PseudoTypes.isObjectReference(type)) {
      return objectNames.createReference(expression, type);
    }
    if (type.kind().isString() && PseudoTypes.isObjectReference(source)) {
      return convertValue(objectNames.createName(expression), type);
    }
    // The text of an array shows the padding of its elements.
    if (type.kind().isString() && source.kind() == TypeKind.ARRAY && Types.isTrimmedChar(source)) {
      return convertValue(
          formatChars(
              expression,
              _ -> {
                throw createPaddingError();
              }),
          type);
    }
    if (type.kind().isString() && source.equals(PseudoTypes.VECTOR)) {
      return convertValue(
          createCall(DataType.TEXT, ScalarFunction.ARRAY_TO_STRING, expression, createText(" ")),
          type);
    }
    if (!isNull(expression) && (usesTimeZone(source) || usesTimeZone(type))) {
      return createCall(type, ScalarFunction.CAST, expression, getZoneArgument());
    }
    return Expressions.createCast(expression, type);
  }

  /** Returns the text of {@code expression} as its output function writes it. */
  public Expression formatValue(Expression expression) {
    return formatValue(
        expression,
        _ -> {
          throw createPaddingError();
        });
  }

  /**
   * {@code fallback} formats each char within {@code expression} that does not show its padding.
   */
  public Expression formatValue(Expression expression, UnaryOperator<Expression> fallback) {
    DataType type = expression.type();
    Expression text = convertValue(expression, DataType.TEXT);
    if (type.kind() == TypeKind.BOOLEAN) {
      return createCall(DataType.TEXT, ScalarFunction.LEFT, text, Constants.createInteger(1));
    }
    if (type.kind() != TypeKind.CHAR || type.equals(DataType.PADDED_CHAR)) {
      return text;
    }
    return type.precision() == DataType.UNSPECIFIED
        ? formatBySources(expression, fallback)
        : createCall(
            DataType.TEXT, ScalarFunction.RPAD, text, Constants.createInteger(type.precision()));
  }

  /** Returns a char as text, or an array of chars as an array of text, with the padding. */
  public Expression formatChars(Expression expression, UnaryOperator<Expression> fallback) {
    DataType elementType = expression.type().elementType();
    if (elementType == null) {
      return formatValue(expression, fallback);
    }
    return Types.isTrimmedChar(elementType)
        ? formatBySources(expression, fallback)
        : Expressions.createCast(
            Expressions.createCast(expression, DataType.createArray(DataType.PADDED_CHAR)),
            DataType.createArray(DataType.TEXT));
  }

  /** A {@code char} value has no padding, so without a length only its source determines that. */
  private Expression formatBySources(Expression expression, UnaryOperator<Expression> fallback) {
    DataType textType = Types.replaceScalarType(expression.type(), DataType.TEXT);
    UnaryOperator<Expression> formatArgument =
        item -> getScalarKind(item.type()) == TypeKind.CHAR ? formatChars(item, fallback) : item;
    return switch (expression) {
      case Literal _ -> convertValue(expression, textType);
      case Call(_, ScalarFunction function, List<Expression> arguments)
          when function == ScalarFunction.CAST ->
          convertValue(
              getScalarKind(arguments.getFirst().type()).isString()
                  ? formatArgument.apply(arguments.getFirst())
                  : expression,
              textType);
      case Call(_, ScalarFunction function, List<Expression> arguments)
          when PADDING_PRESERVERS.contains(function) ->
          new Call(textType, function, arguments.stream().map(formatArgument).toList());
      case Call(_, ScalarFunction function, List<Expression> arguments)
          when function == ScalarFunction.ARRAY_REMOVE ->
          createCall(
              textType,
              ScalarFunction.ARRAY_PAD,
              expression,
              formatArgument.apply(arguments.getFirst()));
      case Call call
          when call.function() == ScalarFunction.GREATEST
              || call.function() == ScalarFunction.LEAST ->
          formatSelection(call, fallback);
      default -> fallback.apply(expression);
    };
  }

  /** Formats the first argument of {@code selection} that equals its result. */
  private Expression formatSelection(Call selection, UnaryOperator<Expression> fallback) {
    List<Expression> branches = new ArrayList<>();
    for (Expression argument : selection.arguments()) {
      branches.add(Expressions.createComparison(ScalarFunction.EQUAL, argument, selection));
      branches.add(formatChars(argument, fallback));
    }
    DataType textType = Types.replaceScalarType(selection.type(), DataType.TEXT);
    branches.add(Expressions.createNull(textType));
    return new Call(textType, ScalarFunction.CASE, List.copyOf(branches));
  }

  public static SqlException createPaddingError() {
    return createUnsupportedError(
        "reading the trailing spaces of char values of different lengths",
        "Cast the values to text, which removes them.");
  }

  private Expression convertUnknown(Expression expression, DataType type) {
    if (expression instanceof Variable parameter) {
      parameters.inferType(parameter, type);
    }
    if (!(expression instanceof Literal(_, String text))) {
      return Constants.createLiteral(type, null);
    }
    if (PseudoTypes.isObjectReference(type)) {
      return objectNames.createReference(createText(text), type);
    }
    if (type.equals(DataType.createChar(DataType.UNSPECIFIED))) {
      return Constants.createChar(text);
    }
    if (Types.isTrimmedChar(type)) {
      return createCall(
          type,
          ScalarFunction.CAST,
          convertUnknown(expression, DataType.createArray(DataType.TEXT)));
    }
    if (type.equals(PseudoTypes.VECTOR)) {
      throw createUnsupportedError("an int2vector or oidvector literal", "Use an array.");
    }
    if (usesTimeZone(type)) {
      dependenceListener.recordTimeZone();
    }
    if (getScalarKind(type).isTemporal() && inputSettings.dateOrder() != DateOrder.UNSPECIFIED) {
      dependenceListener.recordDateOrder();
    }
    return Constants.createLiteral(
        type,
        TextFormat.parseValue(type, text, inputSettings.timeZone(), inputSettings.dateOrder()));
  }

  /** Converts {@code text} to a type with a length limit; SQLSTATE 22001 if it is too long. */
  private static Expression checkLength(Expression text, DataType type) {
    Expression length =
        createCall(
            DataType.INTEGER,
            ScalarFunction.LENGTH,
            createCall(DataType.TEXT, ScalarFunction.RTRIM, text));
    return createCall(
        type,
        ScalarFunction.CASE,
        Expressions.createComparison(
            ScalarFunction.GREATER, length, Constants.createInteger(type.precision())),
        Errors.createRaisingCall(
            type, SqlState.STRING_DATA_RIGHT_TRUNCATION, "value too long for type " + type),
        Expressions.createCast(text, type));
  }

  private static DataType getCommonType(String construct, List<Expression> expressions) {
    return expressions.stream()
        .filter(expression -> !isUnknown(expression))
        .map(Expression::type)
        .reduce(
            (left, right) ->
                findCommonType(left, right)
                    .orElseThrow(
                        () ->
                            createError(
                                SqlState.DATATYPE_MISMATCH,
                                "%s types %s and %s cannot be matched",
                                construct,
                                describeType(left),
                                describeType(right))))
        .orElse(DataType.TEXT);
  }

  /** Extends {@link CommonTypes#findCommonType} to arrays and to the kinds of strings. */
  public static Optional<DataType> findCommonType(DataType left, DataType right) {
    if (left.equals(right)) {
      return Optional.of(left);
    }
    if (left.kind() == TypeKind.ARRAY && right.kind() == TypeKind.ARRAY) {
      return findCommonType(Types.getElementType(left), Types.getElementType(right))
          .map(DataType::createArray);
    }
    // Each kind of string converts implicitly to the others, so the first one stays.
    return left.kind().isString() && right.kind().isString()
        ? Optional.of(Types.removeModifiers(left))
        : CommonTypes.findCommonType(left, right);
  }

  private static TypeKind getScalarKind(DataType type) {
    return Objects.requireNonNullElse(type.elementType(), type).kind();
  }

  private static boolean isNull(Expression expression) {
    return expression instanceof Literal literal && literal.value() == null;
  }

  private static boolean usesTimeZone(DataType type) {
    return type.kind() == TypeKind.TIMESTAMPTZ
        || (type.elementType() != null && usesTimeZone(type.elementType()));
  }
}
