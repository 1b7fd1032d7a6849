package dev.cohash.sql.type;

import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.Subquery;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.type.DataType;
import dev.cohash.common.type.TypeKind;
import dev.cohash.engine.expression.scalar.ConstantEvaluator;
import dev.cohash.sql.syntax.Errors;
import java.math.BigDecimal;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Creates literals, and evaluates the expressions whose values decide a type or a plan. */
public final class Constants {
  private Constants() {}

  public static Literal createText(@Nullable String value) {
    return new Literal(DataType.TEXT, value);
  }

  public static Literal createInteger(long value) {
    return new Literal(DataType.INTEGER, value);
  }

  /** Returns a literal; a numeric of unspecified scale gets the scale of {@code value}. */
  public static Literal createLiteral(DataType type, @Nullable Object value) {
    if (type.kind() != TypeKind.NUMERIC || type.scale() != DataType.UNSPECIFIED) {
      return new Literal(type, value);
    }
    if (!(value instanceof BigDecimal decimal)) {
      return new Literal(Types.createNumeric(0), value);
    }
    int scale = Math.max(decimal.scale(), 0);
    return new Literal(Types.createNumeric(scale), decimal.setScale(scale));
  }

  /**
   * Returns {@code text} as a char without a length. A char literal has no trailing spaces, so they
   * stay in the operand of a cast, where {@link Coercer#formatValue} reads them.
   */
  static Expression createChar(String text) {
    DataType type = DataType.createChar(DataType.UNSPECIFIED);
    return text.endsWith(" ")
        ? Expressions.createCast(createText(text), type)
        : new Literal(type, text);
  }

  /** Returns the value of {@code expression}, unless it reads a column or a subquery. */
  public static Optional<Literal> findConstant(Expression expression) {
    if (expression instanceof Literal literal) {
      return Optional.of(literal);
    }
    if (Expressions.containsMatch(
        expression, operand -> operand instanceof Variable || operand instanceof Subquery)) {
      return Optional.empty();
    }
    return Optional.of(
        ConstantEvaluator.createFoldedLiteral(
            expression.type(), ConstantEvaluator.evaluateConstant(expression)));
  }

  /** Returns the value of {@code expression}; SQLSTATE 0A000, naming {@code role}, if it varies. */
  public static @Nullable Object requireConstant(Expression expression, String role) {
    return findConstant(expression)
        .orElseThrow(
            () ->
                Errors.createUnsupportedError(
                    role + " that reads a column or a subquery", "Use a constant or a parameter."))
        .value();
  }
}
