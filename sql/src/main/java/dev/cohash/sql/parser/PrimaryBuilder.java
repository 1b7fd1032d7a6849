package dev.cohash.sql.parser;

import static dev.cohash.sql.parser.Tokens.readName;
import static dev.cohash.sql.parser.Tokens.readString;
import static dev.cohash.sql.syntax.Errors.createError;
import static dev.cohash.sql.syntax.Errors.createUnsupportedError;

import com.google.common.base.Ascii;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.plan.WindowCall;
import dev.cohash.sql.syntax.ParsedExpression;
import dev.cohash.sql.syntax.ParsedExpression.ArrayConstructor;
import dev.cohash.sql.syntax.ParsedExpression.ArraySubquery;
import dev.cohash.sql.syntax.ParsedExpression.BooleanLiteral;
import dev.cohash.sql.syntax.ParsedExpression.Case;
import dev.cohash.sql.syntax.ParsedExpression.Cast;
import dev.cohash.sql.syntax.ParsedExpression.ColumnReference;
import dev.cohash.sql.syntax.ParsedExpression.DefaultValue;
import dev.cohash.sql.syntax.ParsedExpression.Exists;
import dev.cohash.sql.syntax.ParsedExpression.FieldSelection;
import dev.cohash.sql.syntax.ParsedExpression.FunctionCall;
import dev.cohash.sql.syntax.ParsedExpression.NamedArgument;
import dev.cohash.sql.syntax.ParsedExpression.NumberLiteral;
import dev.cohash.sql.syntax.ParsedExpression.Operation;
import dev.cohash.sql.syntax.ParsedExpression.Parameter;
import dev.cohash.sql.syntax.ParsedExpression.Row;
import dev.cohash.sql.syntax.ParsedExpression.ScalarSubquery;
import dev.cohash.sql.syntax.ParsedExpression.Star;
import dev.cohash.sql.syntax.ParsedExpression.UntypedLiteral;
import dev.cohash.sql.syntax.QualifiedName;
import dev.cohash.sql.syntax.TypeName;
import dev.cohash.sql.syntax.WindowDefinition;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import org.antlr.v4.runtime.ParserRuleContext;

/** Builds the expressions that have no operator: literals, names, calls and special forms. */
final class PrimaryBuilder {
  private static final Pattern INTEGER = Pattern.compile("\\s*[+-]?\\d+\\s*");

  private final QueryBuilder queries;
  private final ExpressionBuilder expressions;

  PrimaryBuilder(QueryBuilder queries, ExpressionBuilder expressions) {
    this.queries = queries;
    this.expressions = expressions;
  }

  ParsedExpression buildPrimary(SqlGrammar.PrimaryContext context) {
    return switch (context) {
      case SqlGrammar.NumberLiteralContext number -> new NumberLiteral(number.start.getText());
      case SqlGrammar.StringLiteralContext string ->
          new UntypedLiteral(readString(string.string()));
      case SqlGrammar.KeywordLiteralContext keyword ->
          switch (keyword.start.getType()) {
            case SqlLexer.NULL -> new UntypedLiteral(null);
            case SqlLexer.DEFAULT -> new DefaultValue();
            default -> new BooleanLiteral(keyword.TRUE() != null);
          };
      case SqlGrammar.ParameterContext parameter ->
          new Parameter(Tokens.readParameterNumber(parameter.start));
      case SqlGrammar.IntervalLiteralContext interval -> buildInterval(interval);
      case SqlGrammar.TypedLiteralContext literal ->
          new Cast(
              new UntypedLiteral(readString(literal.string())),
              Tokens.readBaseType(literal.baseType()));
      case SqlGrammar.SessionValueContext value ->
          FunctionCall.createCall(readName(value), List.of());
      case SqlGrammar.CaseContext parsedCase -> buildCase(parsedCase);
      case SqlGrammar.CastContext cast ->
          new Cast(
              expressions.buildExpression(cast.expression()), Tokens.readTypeName(cast.typeName()));
      case SqlGrammar.ExistsContext exists -> new Exists(queries.buildQuery(exists.query()));
      case SqlGrammar.ArrayContext array ->
          array.query() != null
              ? new ArraySubquery(queries.buildQuery(array.query()))
              : new ArrayConstructor(expressions.buildList(array.expressionList()));
      case SqlGrammar.ExtractContext extract -> {
        String field =
            extract.name() != null ? readName(extract.name()) : readString(extract.string());
        yield FunctionCall.createCall(
            "extract",
            List.of(new UntypedLiteral(field), expressions.buildExpression(extract.expression())));
      }
      case SqlGrammar.PositionContext position ->
          FunctionCall.createCall(
              "position",
              position.operand().reversed().stream().map(expressions::buildOperand).toList());
      case SqlGrammar.TrimContext trim -> buildTrim(trim);
      case SqlGrammar.SubstringContext substring -> buildSubstring(substring);
      case SqlGrammar.ScalarSubqueryContext subquery ->
          new ScalarSubquery(queries.buildQuery(subquery.query()));
      case SqlGrammar.ParenthesizedContext parenthesized -> buildParenthesized(parenthesized);
      case SqlGrammar.CallContext call -> buildCall(call.functionCall());
      case SqlGrammar.ColumnReferenceContext column -> {
        List<String> names =
            column.getRuleContexts(ParserRuleContext.class).stream().map(Tokens::readName).toList();
        yield column.star != null ? new Star(names) : new ColumnReference(names);
      }
      default -> throw new IllegalArgumentException("unhandled " + context.getClass());
    };
  }

  FunctionCall buildCall(SqlGrammar.FunctionCallContext call) {
    if (call.argumentOrder != null && call.groupOrder != null) {
      throw createError(
          SqlState.SYNTAX_ERROR, "cannot use multiple ORDER BY clauses with WITHIN GROUP");
    }
    WindowDefinition window = null;
    if (call.windowName != null) {
      window = new WindowDefinition(readName(call.windowName), List.of(), List.of(), null);
    } else if (call.window() != null) {
      window = buildWindow(call.window());
    }
    return new FunctionCall(
        new QualifiedName(
            call.schema == null ? null : readName(call.schema),
            call.function != null
                ? readName(call.function)
                : call.LEFT() != null ? "left" : "right"),
        call.star != null
            ? List.of(new Star(List.of()))
            : call.argument().stream().map(this::buildArgument).toList(),
        call.DISTINCT() != null,
        expressions.buildSortItems(call.groupOrder != null ? call.groupOrder : call.argumentOrder),
        call.groupOrder != null,
        expressions.buildOptional(call.filter),
        window);
  }

  WindowDefinition buildWindow(SqlGrammar.WindowContext window) {
    WindowDefinition.Frame frame = null;
    if (window.unit != null) {
      frame =
          new WindowDefinition.Frame(
              WindowCall.Unit.valueOf(Ascii.toUpperCase(window.unit.getText())),
              buildBound(window.frameBound(0)),
              window.BETWEEN() != null
                  ? buildBound(window.frameBound(1))
                  : new WindowDefinition.Bound(WindowCall.BoundKind.CURRENT_ROW, null));
    }
    return new WindowDefinition(
        window.name() == null ? null : readName(window.name()),
        expressions.buildList(window.expressionList()),
        expressions.buildSortItems(window.orderBy()),
        frame);
  }

  private WindowDefinition.Bound buildBound(SqlGrammar.FrameBoundContext bound) {
    String kind =
        bound.CURRENT() != null
            ? "CURRENT_ROW"
            : (bound.UNBOUNDED() != null ? "UNBOUNDED_" : "")
                + Ascii.toUpperCase(bound.stop.getText());
    return new WindowDefinition.Bound(
        WindowCall.BoundKind.valueOf(kind), expressions.buildOptional(bound.expression()));
  }

  private ParsedExpression buildArgument(SqlGrammar.ArgumentContext argument) {
    ParsedExpression value = expressions.buildExpression(argument.expression());
    return argument.name() == null ? value : new NamedArgument(readName(argument.name()), value);
  }

  private static ParsedExpression buildInterval(SqlGrammar.IntervalLiteralContext interval) {
    String text = readString(interval.string());
    if (interval.intervalUnit() != null) {
      if (!INTEGER.matcher(text).matches()) {
        throw createUnsupportedError(
            "an interval unit after '" + text + "', which is not an integer,",
            "Write the units inside the quotes, as in interval '1.5 days'.");
      }
      text += " " + readName(interval.intervalUnit());
    }
    return new Cast(new UntypedLiteral(text), new TypeName("interval", List.of(), false));
  }

  private ParsedExpression buildCase(SqlGrammar.CaseContext parsedCase) {
    List<ParsedExpression> conditions = new ArrayList<>();
    for (ParsedExpression condition : expressions.buildExpressions(parsedCase.conditions)) {
      conditions.add(
          parsedCase.value == null
              ? condition
              : new ParsedExpression.Implied(
                  new Operation(
                      "=", List.of(expressions.buildRepeated(parsedCase.value), condition))));
    }
    List<ParsedExpression> results =
        new ArrayList<>(expressions.buildExpressions(parsedCase.results));
    results.add(
        Objects.requireNonNullElse(
            expressions.buildOptional(parsedCase.otherwise), new UntypedLiteral(null)));
    return new Case(conditions, results);
  }

  private ParsedExpression buildTrim(SqlGrammar.TrimContext trim) {
    List<ParsedExpression> arguments =
        new ArrayList<>(expressions.buildList(trim.expressionList()));
    if (trim.characters != null) {
      arguments.add(expressions.buildExpression(trim.characters));
    }
    return FunctionCall.createCall(
        trim.LEADING() != null ? "ltrim" : trim.TRAILING() != null ? "rtrim" : "btrim", arguments);
  }

  private ParsedExpression buildSubstring(SqlGrammar.SubstringContext substring) {
    List<ParsedExpression> arguments =
        new ArrayList<>(expressions.buildExpressions(substring.expression()));
    if (substring.from == null && substring.count != null) {
      arguments.add(1, new NumberLiteral("1"));
    }
    return FunctionCall.createCall("substring", arguments);
  }

  private ParsedExpression buildParenthesized(SqlGrammar.ParenthesizedContext parenthesized) {
    List<ParsedExpression> fields = expressions.buildList(parenthesized.expressionList());
    ParsedExpression value =
        fields.size() == 1 && parenthesized.ROW() == null ? fields.getFirst() : new Row(fields);
    return parenthesized.label() == null
        ? value
        : new FieldSelection(value, readName(parenthesized.label()));
  }
}
