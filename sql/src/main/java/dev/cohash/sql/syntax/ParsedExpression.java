package dev.cohash.sql.syntax;

import dev.cohash.common.catalog.Schema;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A value expression. Special syntax such as BETWEEN or EXTRACT is reduced to these forms. */
public sealed interface ParsedExpression {
  /** A column name, preceded by its table and schema if the text gives them. */
  record ColumnReference(List<String> names) implements ParsedExpression {}

  /** {@code *} or {@code qualifier.*}. */
  record Star(List<String> qualifier) implements ParsedExpression {}

  record NumberLiteral(String text) implements ParsedExpression {}

  /** A literal whose type its context decides: a string, or NULL if {@code text} is null. */
  record UntypedLiteral(@Nullable String text) implements ParsedExpression {}

  record BooleanLiteral(boolean value) implements ParsedExpression {}

  /** {@code $number}, counted from 1. */
  record Parameter(int number) implements ParsedExpression {}

  /** DEFAULT in the VALUES list of an INSERT. */
  record DefaultValue() implements ParsedExpression {}

  /** An operation that another construct implies, and that therefore matches no grouping key. */
  record Implied(ParsedExpression expression) implements ParsedExpression {}

  record Cast(ParsedExpression operand, TypeName type) implements ParsedExpression {}

  /**
   * A prefix or infix operator, by PostgreSQL's symbol. LIKE is {@code ~~} and ILIKE is {@code
   * ~~*}; they and {@code similar to} may have the escape character as a third operand.
   */
  record Operation(String symbol, List<ParsedExpression> operands) implements ParsedExpression {}

  record Predicate(PredicateKind kind, List<ParsedExpression> operands)
      implements ParsedExpression {}

  enum PredicateKind {
    AND,
    OR,
    NOT,
    IS_NULL,
    IS_NOT_NULL,
    IS_TRUE,
    IS_FALSE,
    IS_UNKNOWN,
    IS_NOT_DISTINCT,
    /** The first operand is the value, and the others are the list. */
    IN
  }

  /** {@code value symbol ANY (array)}, or ALL. */
  record ArrayComparison(ParsedExpression value, String symbol, boolean all, ParsedExpression array)
      implements ParsedExpression {}

  /** {@code value symbol ANY (query)}, or ALL. IN is {@code = ANY}. */
  record SubqueryComparison(ParsedExpression value, String symbol, boolean all, ParsedQuery query)
      implements ParsedExpression {}

  record ScalarSubquery(ParsedQuery query) implements ParsedExpression {}

  record Exists(ParsedQuery query) implements ParsedExpression {}

  record ArraySubquery(ParsedQuery query) implements ParsedExpression {}

  record ArrayConstructor(List<ParsedExpression> elements) implements ParsedExpression {}

  /** {@code array[lower:upper]}. */
  record Slice(ParsedExpression array, ParsedExpression lower, ParsedExpression upper)
      implements ParsedExpression {}

  record Subscript(ParsedExpression array, ParsedExpression index) implements ParsedExpression {}

  record Row(List<ParsedExpression> fields) implements ParsedExpression {}

  record FieldSelection(ParsedExpression row, String fieldName) implements ParsedExpression {}

  /** A searched CASE; {@code results} has one more element than {@code conditions}, for ELSE. */
  record Case(List<ParsedExpression> conditions, List<ParsedExpression> results)
      implements ParsedExpression {}

  /** {@code name => value} in an argument list. */
  record NamedArgument(String name, ParsedExpression value) implements ParsedExpression {}

  /**
   * A call of any kind of function. {@code count(*)} has one {@link Star} argument.
   *
   * @param withinGroup whether {@code orderBy} came from WITHIN GROUP
   */
  record FunctionCall(
      QualifiedName name,
      List<ParsedExpression> arguments,
      boolean distinct,
      List<SortItem> orderBy,
      boolean withinGroup,
      @Nullable ParsedExpression filter,
      @Nullable WindowDefinition window)
      implements ParsedExpression {

    /** Returns the call that a special syntax stands for, which no user's function replaces. */
    public static FunctionCall createCall(String name, List<ParsedExpression> arguments) {
      return new FunctionCall(
          new QualifiedName(Schema.SYSTEM, name), arguments, false, List.of(), false, null, null);
    }
  }
}
