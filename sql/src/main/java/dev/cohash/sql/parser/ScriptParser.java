package dev.cohash.sql.parser;

import static dev.cohash.sql.syntax.Errors.createError;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.graph.Traverser;
import dev.cohash.common.Checkpoints;
import dev.cohash.common.error.SqlState;
import dev.cohash.sql.syntax.Command;
import dev.cohash.sql.syntax.Limits;
import dev.cohash.sql.syntax.ParsedStatement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.antlr.v4.runtime.BailErrorStrategy;
import org.antlr.v4.runtime.CharStreams;
import org.antlr.v4.runtime.CommonTokenStream;
import org.antlr.v4.runtime.Lexer;
import org.antlr.v4.runtime.ListTokenSource;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.RecognitionException;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.atn.ParserATNSimulator;
import org.antlr.v4.runtime.atn.PredictionContextCache;
import org.antlr.v4.runtime.atn.PredictionMode;
import org.antlr.v4.runtime.dfa.DFA;
import org.antlr.v4.runtime.misc.ParseCancellationException;

/** Runs the generated lexer and parser within the size limits. */
public final class ScriptParser {
  private static final AtomicReference<PredictionCache> PREDICTION_CACHE =
      new AtomicReference<>(new PredictionCache());

  /** A first token is found behind this many characters of comments. */
  private static final int MAX_PREFIX_LENGTH = 1 << 16;

  private ScriptParser() {}

  /** The lookahead decisions that all parsers share. ANTLR's own cache has no bound. */
  private static final class PredictionCache {
    private static final int MAX_STATE_COUNT = 20_000;

    private final PredictionContextCache contexts = new PredictionContextCache();
    private final DFA[] decisions =
        IntStream.range(0, SqlGrammar._ATN.getNumberOfDecisions())
            .mapToObj(index -> new DFA(SqlGrammar._ATN.getDecisionState(index), index))
            .toArray(DFA[]::new);

    boolean isFull() {
      return Arrays.stream(decisions).mapToInt(dfa -> dfa.states.size()).sum() > MAX_STATE_COUNT;
    }
  }

  /** Bounds the recursion that needs no brackets, as in nested NOT, CASE and JOIN. */
  private static final class DepthLimitedParser extends SqlGrammar {
    /** A pair of brackets enters two recursive rules, expression and operand. */
    private static final int RULES_PER_LEVEL = 2;

    DepthLimitedParser(List<Token> tokens) {
      super(new CommonTokenStream(new ListTokenSource(tokens)));
    }

    @Override
    public void enterRule(ParserRuleContext context, int state, int ruleIndex) {
      Checkpoints.passCheckpoint();
      if (ruleIndex == RULE_join) {
        Limits.NESTING_DEPTH.checkCount(context.depth() / RULES_PER_LEVEL);
      }
      super.enterRule(context, state, ruleIndex);
    }

    @Override
    public void enterRecursionRule(
        ParserRuleContext context, int state, int ruleIndex, int precedence) {
      Limits.NESTING_DEPTH.checkCount(_precedenceStack.size() / RULES_PER_LEVEL);
      super.enterRecursionRule(context, state, ruleIndex, precedence);
    }
  }

  public static List<ParsedStatement> parseScript(String sql) {
    Limits.SQL_LENGTH.checkCount(sql.length());
    List<Token> tokens = readTokens(sql);
    return parseTokens(tokens).statement().stream()
        .map(statement -> buildStatement(statement, tokens))
        .toList();
  }

  static SqlGrammar.ScriptContext parseTree(String sql) {
    return parseTokens(readTokens(sql));
  }

  private static SqlGrammar.ScriptContext parseTokens(List<Token> tokens) {
    SqlGrammar parser = new DepthLimitedParser(tokens);
    PredictionCache cache =
        PREDICTION_CACHE.updateAndGet(
            current -> current.isFull() ? new PredictionCache() : current);
    parser.setInterpreter(
        new ParserATNSimulator(parser, SqlGrammar._ATN, cache.decisions, cache.contexts));
    // The grammar is written so that prediction never needs the parser's stack.
    parser.getInterpreter().setPredictionMode(PredictionMode.SLL);
    parser.setErrorHandler(new BailErrorStrategy());
    parser.removeErrorListeners();
    try {
      return parser.script();
    } catch (ParseCancellationException e) {
      Token offending = ((RecognitionException) requireNonNull(e.getCause())).getOffendingToken();
      throw SyntaxErrors.explainError(tokens, offending.getTokenIndex());
    }
  }

  /** Returns whether the first statement of {@code sql} is a query, by its first token. */
  public static boolean startsWithQuery(String sql) {
    String prefix = sql.substring(0, Math.min(sql.length(), MAX_PREFIX_LENGTH));
    return switch (new SqlLexer(CharStreams.fromString(prefix)).nextToken().getType()) {
      case SqlLexer.SELECT,
          SqlLexer.WITH,
          SqlLexer.VALUES,
          SqlLexer.TABLE,
          SqlLexer.LEFT_PARENTHESIS,
          SqlLexer.EXPLAIN,
          SqlLexer.DECLARE ->
          true;
      default -> false;
    };
  }

  private static List<Token> readTokens(String sql) {
    SqlLexer lexer = new SqlLexer(CharStreams.fromString(sql));
    List<Token> tokens = new ArrayList<>();
    int depth = 0;
    Token token;
    do {
      Checkpoints.passCheckpoint();
      token = lexer.nextToken();
      tokens.add(token);
      Limits.TOKEN_COUNT.checkCount(tokens.size());
      switch (token.getType()) {
        case SqlLexer.LEFT_PARENTHESIS, SqlLexer.LEFT_BRACKET ->
            Limits.NESTING_DEPTH.checkCount(++depth);
        case SqlLexer.RIGHT_PARENTHESIS, SqlLexer.RIGHT_BRACKET -> depth--;
        default -> {}
      }
    } while (token.getType() != Token.EOF);
    if (lexer._mode != Lexer.DEFAULT_MODE) {
      throw createError(SqlState.SYNTAX_ERROR, "unterminated /* comment");
    }
    return tokens;
  }

  private static ParsedStatement buildStatement(
      SqlGrammar.StatementContext statement, List<Token> tokens) {
    int parameterCount =
        tokens.subList(statement.start.getTokenIndex(), statement.stop.getTokenIndex() + 1).stream()
            .filter(token -> token.getType() == SqlLexer.PARAMETER)
            .mapToInt(Tokens::readParameterNumber)
            .max()
            .orElse(0);
    if (statement instanceof SqlGrammar.PrepareContext prepare) {
      ParsedStatement body =
          new ParsedStatement(
              Tokens.getSourceText(prepare.query()),
              parameterCount,
              new CommandBuilder().buildQueryCommand(prepare.query()),
              hasUnqualifiedName(prepare));
      return new ParsedStatement(
          Tokens.getSourceText(prepare),
          0,
          new Command.Prepare(
              Tokens.readName(prepare.name()),
              prepare.typeName().stream().map(Tokens::readTypeName).toList(),
              body),
          false);
    }
    return new ParsedStatement(
        Tokens.getSourceText(statement),
        statement instanceof SqlGrammar.CreateFunctionContext ? 0 : parameterCount,
        new CommandBuilder().buildCommand(statement),
        hasUnqualifiedName(statement));
  }

  /** The traversal is iterative, since a long chain of operators is a deep tree. */
  private static boolean hasUnqualifiedName(ParserRuleContext statement) {
    return Iterables.any(
        Traverser.<ParserRuleContext>forTree(node -> node.getRuleContexts(ParserRuleContext.class))
            .breadthFirst(statement),
        node -> node instanceof SqlGrammar.QualifiedNameContext name && name.label().isEmpty());
  }
}
