package dev.cohash.sql.parser;

import static dev.cohash.sql.syntax.Errors.createError;
import static dev.cohash.sql.syntax.Errors.createUnsupportedError;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableMap;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.antlr.v4.runtime.Token;
import org.jspecify.annotations.Nullable;

/** Tells syntax that PostgreSQL has and the grammar lacks (0A000) from syntax errors (42601). */
final class SyntaxErrors {
  /** It does not quote the rejected token, which may be a password. */
  static final String OTHER_ROLE_OPTION =
      "a role option other than LOGIN, INHERIT, SUPERUSER, PASSWORD 'text', ACCESS level, IN ROLE, ROLE and ADMIN";

  private static final String DEFAULT_HINT = "docs/sql.md lists the supported SQL.";
  private static final int MAX_QUOTED_LENGTH = 60;

  /** The statements of which the grammar has no form. */
  private static final Set<String> STATEMENT_WORDS =
      splitWords(
          "call checkpoint cluster do import listen load lock"
              + " notify refresh reindex security vacuum");

  /** The statements of which the grammar has few forms, which their first words select. */
  private static final Set<String> DEFINITION_WORDS = splitWords("create alter drop discard");

  private static final Set<String> CLAUSE_WORDS =
      splitWords(
          "current_time cycle deferrable exclude force generated inherits into"
              + " placing program returning search unique variadic");
  private static final Set<String> TABLE_CLAUSE_WORDS =
      splitWords("collate like match on partition randomly tablespace using with");
  private static final Map<String, String> HINTS =
      Map.of(
          "index",
          "Queries use the primary key, the join index and block statistics.",
          "unique",
          "Only the primary key can be unique.");

  /** Constructs, by the tokens up to and including the first that the grammar rejects. */
  private static final ImmutableMap<String, String> CONSTRUCTS_BY_ENDING =
      ImmutableMap.<String, String>builder()
          .put("(YEAR|DAY|HOUR|MINUTE) TO", "a range of interval fields")
          .put("IS( NOT)? (DOCUMENT|NORMALIZED|NFK?[CD])", "this IS test")
          .put("SUBSTRING \\( .* (SIMILAR \\S+|FOR .* FROM)", "this form of SUBSTRING")
          .put("(::|AS) .* ARRAY|::.* \\[ \\d+", "this spelling of an array type")
          .put("ARRAY \\[ \\[|\\[ ] \\[", "an array of several dimensions")
          .put(
              "(CURRENT_TIMESTAMP|LOCALTIME|LOCALTIMESTAMP) \\(", "a precision of the current time")
          .put("ORDER BY .* USING", "ORDER BY ... USING")
          .put("GROUP BY (ALL|DISTINCT)", "GROUP BY ALL or DISTINCT")
          .put("USING \\( [^()]* \\) AS", "an alias of USING columns")
          .put("SELECT FROM", "an empty select list")
          .put("INTO .* DEFAULT", "DEFAULT VALUES")
          .put("(UPDATE|FROM|JOIN|TABLE) ONLY", "ONLY, which has no effect without inheritance,")
          .put("(COMMIT|END|ROLLBACK|ABORT)( WORK| TRANSACTION)? AND", "AND [NO] CHAIN")
          .put("FORCE_QUOTE \\*|CSV( .*)? FORCE( QUOTE| NOT| NULL)?", "this COPY option")
          .put("FROM STDIN( .*)? WHERE", "WHERE in COPY")
          .put("DEFAULT [^,]* (<|>|=|<=|>=|<>|!=|IS)", "a predicate without parentheses in DEFAULT")
          .put("SET( .*)? TIME ZONE INTERVAL( \\S+)?", "an interval as a time zone")
          .put(
              "(GRANT|REVOKE) .* ON (ALL|SEQUENCE|FUNCTION|PROCEDURE|ROUTINE|TYPE|DOMAIN|LANGUAGE|LARGE|TABLESPACE|PARAMETER) \\S+",
              "a privilege on this kind of object")
          .put("(GRANT|REVOKE) .* (GRANTED|GROUP|FOREIGN)", "this form of GRANT or REVOKE")
          .put("SET( LOCAL| SESSION)? SESSION AUTHORIZATION \\S+", "SET SESSION AUTHORIZATION")
          .put("COMMENT ON \\w+", "a comment on this kind of object")
          .put("ANALYZE \\(", "an option of ANALYZE")
          .put("CHECK \\( .* \\) (NO|NOT VALID|NOT)", "NO INHERIT or NOT VALID")
          .put("WITH (CHECK|LOCAL|CASCADED)", "WITH CHECK OPTION")
          .put("ROWS FROM", "ROWS FROM")
          .put("DECLARE .* (BINARY|ASENSITIVE)", "this cursor option")
          .put("CREATE INDEX .*", "CREATE INDEX with more than a list of columns")
          .put("BETWEEN ASYMMETRIC", "ASYMMETRIC, which is the default,")
          .put("(NUMERIC|DECIMAL) \\( \\d+ , -", "a negative scale")
          .buildOrThrow();

  /** An ending is sought in this many tokens, which bounds the time of its pattern. */
  private static final int MAX_ENDING_LENGTH = 30;

  private SyntaxErrors() {}

  static SqlException explainError(List<Token> tokens, int errorIndex) {
    int startIndex = errorIndex;
    while (startIndex > 0 && tokens.get(startIndex - 1).getType() != SqlLexer.SEMICOLON) {
      startIndex--;
    }
    List<String> words =
        tokens.subList(startIndex, errorIndex + 1).stream()
            .map(token -> Ascii.toUpperCase(token.getText()))
            .toList();
    Token token = tokens.get(errorIndex);
    String construct = token.getType() == Token.EOF ? null : findUnsupportedConstruct(words);
    if (construct != null) {
      return createUnsupportedError(
          construct, HINTS.getOrDefault(Ascii.toLowerCase(token.getText()), DEFAULT_HINT));
    }
    if (token.getType() == Token.EOF) {
      return createError(SqlState.SYNTAX_ERROR, "syntax error at end of input");
    }
    String text = token.getText();
    return new SqlException(
        SqlState.SYNTAX_ERROR,
        "%s at or near \"%s\""
            .formatted(
                token.getType() == SqlLexer.INVALID && "'\"$".contains(text.substring(0, 1))
                    ? "unterminated quotation"
                    : "syntax error",
                Ascii.truncate(text, MAX_QUOTED_LENGTH, "...")),
        "The error is in line %d, at character %d."
            .formatted(token.getLine(), token.getCharPositionInLine() + 1));
  }

  /** {@code words} are the tokens of a statement, up to the first that the grammar rejects. */
  private static @Nullable String findUnsupportedConstruct(List<String> words) {
    String first = words.getFirst();
    String last = words.getLast();
    String previous = words.get(Math.max(words.size() - 2, 0));
    if (STATEMENT_WORDS.contains(first)) {
      return first;
    }
    if (DEFINITION_WORDS.contains(first) && words.size() <= 2) {
      return String.join(" ", words);
    }
    if (DEFINITION_WORDS.contains(first) && Set.of("ROLE", "USER").contains(words.get(1))) {
      return OTHER_ROLE_OPTION;
    }
    if (DEFINITION_WORDS.contains(first)
        && words.indexOf("FUNCTION") == (words.get(1).equals("OR") ? 3 : 1)
        && !words.contains("RETURN")) {
      return "%s in %s FUNCTION".formatted(Ascii.truncate(last, MAX_QUOTED_LENGTH, "..."), first);
    }
    if (first.equals("TRUNCATE") && Set.of("ONLY", "RESTART", "CONTINUE").contains(last)) {
      return last + " in TRUNCATE";
    }
    if (first.equals("ALTER")) {
      return "ALTER %s ... %s".formatted(words.get(1), last);
    }
    if (first.equals("CREATE")
        && words.get(1).equals("SCHEMA")
        && Set.of("CREATE", "GRANT").contains(last)) {
      return "a statement inside CREATE SCHEMA";
    }
    if (first.equals("CREATE")
        && Set.of("ON UPDATE", "DELETE SET").contains(previous + " " + last)) {
      return "a referential action other than ON DELETE CASCADE, RESTRICT or NO ACTION";
    }
    if (first.equals("COPY") && (previous.equals("FROM") || previous.equals("TO"))) {
      return "COPY with a file or program on the server (use STDIN, STDOUT or psql's \\copy)";
    }

    if (CLAUSE_WORDS.contains(last)
        || (first.equals("CREATE")
            && TABLE_CLAUSE_WORDS.contains(last)
            && !words.contains("VIEW"))) {
      return last + " in " + first;
    }
    if (previous.equals("SET") && last.equals("(") && words.contains("UPDATE")) {
      return "assigning a list of columns";
    }
    if (last.equals("WITH") && previous.startsWith("ROW")) {
      return "FETCH WITH TIES";
    }
    String ending =
        words.stream()
            .skip(Math.max(0, words.size() - MAX_ENDING_LENGTH))
            .map(word -> Ascii.truncate(word, MAX_QUOTED_LENGTH, ""))
            .collect(Collectors.joining(" ", " ", ""));
    return CONSTRUCTS_BY_ENDING.entrySet().stream()
        .filter(entry -> ending.matches("(?s).* (" + entry.getKey() + ")"))
        .map(Map.Entry::getValue)
        .findFirst()
        .orElse(last.equals("FOR") ? "FOR UPDATE or FOR SHARE" : null);
  }

  private static Set<String> splitWords(String words) {
    return Set.of(Ascii.toUpperCase(words).split(" ", -1));
  }
}
