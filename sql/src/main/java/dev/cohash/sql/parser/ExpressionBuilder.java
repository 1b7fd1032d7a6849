package dev.cohash.sql.parser;

import static dev.cohash.sql.parser.Tokens.readName;
import static dev.cohash.sql.syntax.Errors.createUnsupportedError;

import dev.cohash.common.Checkpoints;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.sql.syntax.Limits;
import dev.cohash.sql.syntax.ParsedExpression;
import dev.cohash.sql.syntax.ParsedExpression.ArrayComparison;
import dev.cohash.sql.syntax.ParsedExpression.Cast;
import dev.cohash.sql.syntax.ParsedExpression.FunctionCall;
import dev.cohash.sql.syntax.ParsedExpression.NumberLiteral;
import dev.cohash.sql.syntax.ParsedExpression.Operation;
import dev.cohash.sql.syntax.ParsedExpression.Predicate;
import dev.cohash.sql.syntax.ParsedExpression.PredicateKind;
import dev.cohash.sql.syntax.ParsedExpression.Slice;
import dev.cohash.sql.syntax.ParsedExpression.SubqueryComparison;
import dev.cohash.sql.syntax.ParsedExpression.Subscript;
import dev.cohash.sql.syntax.SortItem;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.tree.ParseTree;
import org.jspecify.annotations.Nullable;

/** Builds operators and predicates from the parse tree of one statement. */
final class ExpressionBuilder {
  private static final Set<String> BYTE_ORDER_COLLATIONS =
      Set.of("default", "C", "POSIX", "ucs_basic");

  private final QueryBuilder queries;
  private int nestingDepth;
  private final IdentityHashMap<ParserRuleContext, ParsedExpression> repeatedOperands =
      new IdentityHashMap<>();
  private int nodeCount;

  ExpressionBuilder(QueryBuilder queries) {
    this.queries = queries;
  }

  /** Runs {@code building} one level deeper. Left-deep chains nest without recursive parsing. */
  <T> T buildNested(Supplier<T> building) {
    // BETWEEN and CASE build an operand several times, which nesting makes exponential.
    Limits.EXPRESSION_COUNT.checkCount(++nodeCount);
    Limits.NESTING_DEPTH.checkCount(++nestingDepth);
    T result = building.get();
    nestingDepth--;
    return result;
  }

  ParsedExpression buildExpression(SqlGrammar.ExpressionContext context) {
    Checkpoints.passCheckpoint();
    return context instanceof SqlGrammar.PlainOperandContext plain
        ? buildOperand(plain.operand())
        : buildNested(() -> buildPredicate(context));
  }

  /**
   * Builds an operand that the text has once, and the tree several times. All copies are one node,
   * and so have the same random numbers, but each counts toward the limit.
   */
  ParsedExpression buildRepeated(SqlGrammar.ExpressionContext context) {
    return shareOperand(context, buildExpression(context));
  }

  private ParsedExpression shareOperand(ParserRuleContext context, ParsedExpression copy) {
    return repeatedOperands.computeIfAbsent(context, _ -> copy);
  }

  @Nullable ParsedExpression buildOptional(SqlGrammar.@Nullable ExpressionContext context) {
    return context == null ? null : buildExpression(context);
  }

  List<ParsedExpression> buildList(SqlGrammar.@Nullable ExpressionListContext list) {
    return list == null ? List.of() : buildExpressions(list.expression());
  }

  List<ParsedExpression> buildExpressions(List<SqlGrammar.ExpressionContext> contexts) {
    return contexts.stream().map(this::buildExpression).toList();
  }

  List<SortItem> buildSortItems(SqlGrammar.@Nullable OrderByContext orderBy) {
    if (orderBy == null) {
      return List.of();
    }
    return orderBy.sortItem().stream()
        .map(
            item ->
                new SortItem(
                    buildExpression(item.expression()),
                    item.DESC() != null,
                    item.NULLS() == null ? item.DESC() != null : item.FIRST() != null))
        .toList();
  }

  ParsedExpression buildOperand(SqlGrammar.OperandContext context) {
    return buildNested(() -> buildOperation(context));
  }

  /** PostgreSQL gives a chain of predicates of one precedence no associativity. */
  private static void checkUnchained(SqlGrammar.ExpressionContext context) {
    ParseTree left = context.getChild(0);
    boolean isChained =
        switch (context) {
          case SqlGrammar.DistinctTestContext test ->
              left instanceof SqlGrammar.DistinctTestContext
                  || test.expression(1) instanceof SqlGrammar.TestContext;
          case SqlGrammar.BetweenContext _, SqlGrammar.InContext _, SqlGrammar.LikeContext _ ->
              left instanceof SqlGrammar.BetweenContext || left instanceof SqlGrammar.LikeContext;
          default -> false;
        };
    if (isChained) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR,
          "syntax error at or near \"" + context.getChild(1).getText() + "\"",
          "These predicates cannot be chained. Use parentheses.");
    }
  }

  private ParsedExpression buildPredicate(SqlGrammar.ExpressionContext context) {
    checkUnchained(context);
    return switch (context) {
      case SqlGrammar.ConnectiveContext connective -> buildConnective(connective);
      case SqlGrammar.NotContext not -> negateIf(true, buildExpression(not.expression()));
      case SqlGrammar.ComparisonContext comparison -> {
        String symbol = readSymbol(comparison.comparisonSymbol());
        if (comparison.expression(0) instanceof SqlGrammar.ComparisonContext) {
          throw new SqlException(
              SqlState.SYNTAX_ERROR,
              "syntax error at or near \"" + symbol + "\"",
              "Comparisons cannot be chained. Use AND, BETWEEN or parentheses.");
        }
        yield new Operation(symbol, buildExpressions(comparison.expression()));
      }
      case SqlGrammar.BetweenContext between ->
          negateImplied(between.NOT() != null, buildBetween(between));
      case SqlGrammar.InContext in -> negateImplied(in.NOT() != null, buildIn(in));
      case SqlGrammar.QuantifiedContext quantified -> buildQuantified(quantified);
      case SqlGrammar.OverlapsContext overlaps -> {
        if (!(buildExpression(overlaps.expression()) instanceof ParsedExpression.Row left
            && buildOperand(overlaps.operand()) instanceof ParsedExpression.Row right
            && left.fields().size() == 2
            && right.fields().size() == 2)) {
          throw new SqlException(
              SqlState.SYNTAX_ERROR, "each side of OVERLAPS must be a row of two values");
        }
        yield FunctionCall.createCall(
            "overlaps", Stream.concat(left.fields().stream(), right.fields().stream()).toList());
      }
      case SqlGrammar.LikeContext like -> {
        List<ParsedExpression> operands =
            new ArrayList<>(List.of(buildExpression(like.expression())));
        like.operand().forEach(operand -> operands.add(buildOperand(operand)));
        String symbol = like.LIKE() != null ? "~~" : like.ILIKE() != null ? "~~*" : "similar to";
        yield negateImplied(like.NOT() != null, new Operation(symbol, operands));
      }
      case SqlGrammar.TestContext test -> buildTest(test);
      case SqlGrammar.DistinctTestContext test ->
          negateImplied(
              test.NOT() == null,
              new Predicate(PredicateKind.IS_NOT_DISTINCT, buildExpressions(test.expression())));
      default -> throw new IllegalArgumentException("unhandled " + context.getClass());
    };
  }

  /** Flattens a chain of AND or of OR, so that its length does not count as nesting. */
  private ParsedExpression buildConnective(SqlGrammar.ConnectiveContext connective) {
    List<SqlGrammar.ExpressionContext> operands = new ArrayList<>();
    SqlGrammar.ExpressionContext left = connective;
    while (left instanceof SqlGrammar.ConnectiveContext link
        && link.operator.getType() == connective.operator.getType()) {
      operands.add(link.expression(1));
      left = link.expression(0);
    }
    operands.add(left);
    return new Predicate(
        connective.AND() != null ? PredicateKind.AND : PredicateKind.OR,
        buildExpressions(operands.reversed()));
  }

  private ParsedExpression buildBetween(SqlGrammar.BetweenContext between) {
    BiFunction<Integer, Integer, ParsedExpression> buildRange =
        (lowIndex, highIndex) ->
            new Predicate(
                PredicateKind.AND,
                List.of(
                    buildComparison(">=", between.expression(), between.operand(lowIndex)),
                    buildComparison("<=", between.expression(), between.operand(highIndex))));
    return between.SYMMETRIC() == null
        ? buildRange.apply(0, 1)
        : new Predicate(PredicateKind.OR, List.of(buildRange.apply(0, 1), buildRange.apply(1, 0)));
  }

  private ParsedExpression buildComparison(
      String symbol, SqlGrammar.ExpressionContext left, SqlGrammar.OperandContext right) {
    return new Operation(
        symbol, List.of(buildRepeated(left), shareOperand(right, buildOperand(right))));
  }

  private ParsedExpression buildIn(SqlGrammar.InContext in) {
    ParsedExpression value = buildExpression(in.expression());
    if (in.query() != null) {
      return new SubqueryComparison(value, "=", false, queries.buildQuery(in.query()));
    }
    return new Predicate(
        PredicateKind.IN,
        Stream.concat(Stream.of(value), buildList(in.expressionList()).stream()).toList());
  }

  private ParsedExpression buildQuantified(SqlGrammar.QuantifiedContext quantified) {
    ParsedExpression value = buildExpression(quantified.expression(0));
    String symbol =
        quantified.symbol() != null
            ? readSymbol(quantified.symbol())
            : (quantified.NOT() == null ? "" : "!") + (quantified.LIKE() != null ? "~~" : "~~*");
    boolean all = quantified.ALL() != null;
    return quantified.query() != null
        ? new SubqueryComparison(value, symbol, all, queries.buildQuery(quantified.query()))
        : new ArrayComparison(value, symbol, all, buildExpression(quantified.expression(1)));
  }

  private ParsedExpression buildTest(SqlGrammar.TestContext test) {
    boolean negated = test.NOT() != null || test.NOTNULL() != null;
    List<ParsedExpression> operands = List.of(buildExpression(test.expression()));
    return switch (test.stop.getType()) {
      case SqlLexer.TRUE -> negateImplied(negated, new Predicate(PredicateKind.IS_TRUE, operands));
      case SqlLexer.FALSE ->
          negateImplied(negated, new Predicate(PredicateKind.IS_FALSE, operands));
      case SqlLexer.UNKNOWN ->
          negateImplied(negated, new Predicate(PredicateKind.IS_UNKNOWN, operands));
      default ->
          new Predicate(negated ? PredicateKind.IS_NOT_NULL : PredicateKind.IS_NULL, operands);
    };
  }

  private ParsedExpression buildOperation(SqlGrammar.OperandContext context) {
    if (context instanceof SqlGrammar.PlainPrimaryContext plain) {
      return new PrimaryBuilder(queries, this).buildPrimary(plain.primary());
    }
    if (isSubscript(context)) {
      return buildSubscripts(context);
    }
    List<ParsedExpression> operands =
        context.getRuleContexts(SqlGrammar.OperandContext.class).stream()
            .map(this::buildOperand)
            .toList();
    ParsedExpression first = operands.getFirst();
    return switch (context) {
      case SqlGrammar.PostfixCastContext cast ->
          new Cast(first, Tokens.readTypeName(cast.typeName()));
      case SqlGrammar.SignContext sign ->
          // The sign is part of a number, so that -2147483648 is an integer.
          sign.MINUS() != null && first instanceof NumberLiteral(String text)
              ? new NumberLiteral(text.startsWith("-") ? text.substring(1) : "-" + text)
              : new Operation(sign.operator.getText(), operands);
      case SqlGrammar.CollateContext collate -> {
        String collation = readName(collate.label().getLast());
        if (!BYTE_ORDER_COLLATIONS.contains(collation)) {
          throw createUnsupportedError(
              "collation \"" + collation + "\"", "Text is compared in byte order, as by \"C\".");
        }
        yield first;
      }
      case SqlGrammar.AtTimeZoneContext _ ->
          FunctionCall.createCall("timezone", operands.reversed());
      case SqlGrammar.ArithmeticContext arithmetic ->
          new Operation(arithmetic.operator.getText(), operands);
      case SqlGrammar.InfixOperationContext operation ->
          new Operation(readSymbol(operation.otherSymbol()), operands);
      case SqlGrammar.PrefixOperationContext operation ->
          new Operation(readSymbol(operation.otherSymbol()), operands);
      default -> throw new IllegalArgumentException("unhandled " + context.getClass());
    };
  }

  private static boolean isSubscript(SqlGrammar.OperandContext context) {
    return context instanceof SqlGrammar.SubscriptContext
        || context instanceof SqlGrammar.SliceContext;
  }

  /** Consecutive subscripts address several dimensions, so they select nothing of an array. */
  private ParsedExpression buildSubscripts(SqlGrammar.OperandContext context) {
    List<SqlGrammar.OperandContext> subscripts = new ArrayList<>();
    SqlGrammar.OperandContext operand = context;
    for (;
        isSubscript(operand);
        operand = operand.getRuleContext(SqlGrammar.OperandContext.class, 0)) {
      subscripts.addFirst(operand);
      Limits.NESTING_DEPTH.checkCount(nestingDepth + subscripts.size());
    }
    ParsedExpression array = buildOperand(operand);
    if (subscripts.size() == 1 && context instanceof SqlGrammar.SubscriptContext subscript) {
      return new Subscript(array, buildExpression(subscript.expression()));
    }
    ParsedExpression firstIndex = new NumberLiteral("1");
    for (SqlGrammar.OperandContext subscript : subscripts) {
      array =
          subscript instanceof SqlGrammar.SliceContext slice
              ? new Slice(
                  array,
                  slice.lower == null ? firstIndex : buildExpression(slice.lower),
                  slice.upper == null
                      ? new NumberLiteral(Integer.toString(Integer.MAX_VALUE))
                      : buildExpression(slice.upper))
              : new Slice(
                  array,
                  firstIndex,
                  buildExpression(((SqlGrammar.SubscriptContext) subscript).expression()));
    }
    if (subscripts.size() == 1) {
      return array;
    }
    // The slices above make the result NULL if any subscript is.
    ParsedExpression empty = new Slice(array, firstIndex, new NumberLiteral("0"));
    return subscripts.stream().anyMatch(SqlGrammar.SliceContext.class::isInstance)
        ? empty
        : new Subscript(empty, firstIndex);
  }

  /** Returns the symbol of an operator, which may be wrapped in {@code OPERATOR(schema.symbol)}. */
  private static String readSymbol(ParserRuleContext operator) {
    return operator.start.getType() == SqlLexer.OPERATOR
        ? readSymbol(operator.getRuleContexts(ParserRuleContext.class).getLast())
        : operator.getText().replace("!=", "<>");
  }

  private static ParsedExpression negateImplied(boolean negated, ParsedExpression predicate) {
    return negateIf(negated, negated ? new ParsedExpression.Implied(predicate) : predicate);
  }

  private static ParsedExpression negateIf(boolean negated, ParsedExpression predicate) {
    return negated ? new Predicate(PredicateKind.NOT, List.of(predicate)) : predicate;
  }
}
