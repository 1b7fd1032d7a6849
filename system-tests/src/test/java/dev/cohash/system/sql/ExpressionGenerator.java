package dev.cohash.system.sql;

import dev.cohash.system.sql.GeneratedRelation.Kind;
import dev.cohash.system.sql.GeneratedRelation.Term;
import java.util.List;

/**
 * Generates expressions on which PostgreSQL and DuckDB agree. Quotients, which they round
 * differently, appear only in the outermost select list.
 */
record ExpressionGenerator(RandomSource random) {
  Term generateValue(List<Term> columns) {
    Term column = random.pickItem(columns);
    if (random.drawPercent(70)) {
      return column;
    }
    String sql = column.sql();
    if (random.drawPercent(35)) {
      String other = pickComparable(column, columns);
      return column.replaceSql(
          random.pickResult(
              () -> "coalesce(%s, %s)".formatted(sql, other),
              () -> "nullif(%s, %s)".formatted(sql, other),
              () -> "%s(%s, %s)".formatted(random.pickText("least", "greatest"), sql, other),
              () -> "CASE WHEN %s THEN %s END".formatted(generateComparison(columns), sql),
              () ->
                  "CASE WHEN %s THEN %s ELSE %s END"
                      .formatted(generateComparison(columns), sql, other)));
    }
    return switch (column.kind()) {
      case INTEGER ->
          column.replaceSql(
              random
                  .pickText(
                      "(%1$s + 1)", "(%1$s %% 3)", "(%1$s * 2)", "abs(%1$s - 3)", "(%1$s - %2$s)")
                  .formatted(sql, pickComparable(column, columns)));
      case DECIMAL, DOUBLE ->
          column.replaceSql(
              random
                  .pickText("(%1$s * 1.5)", "(- %1$s)", "(floor(%1$s) + 0.00)", "(%1$s + %2$s)")
                  .formatted(sql, pickComparable(column, columns)));
      case TEXT ->
          random.drawPercent(25)
              ? new Term("length(%s)".formatted(sql), Kind.INTEGER, List.of("2", "4", "6"))
              : column.replaceSql(
                  random
                      .pickText("(%s || 'x')", "substring(%s, 1, 2)", "replace(%s, 'e', 'E')")
                      .formatted(sql));
      case DATE, TIMESTAMP -> generateDateValue(column);
      case BOOLEAN -> column.replaceSql("(%s)".formatted(generateComparison(columns)));
    };
  }

  String generatePredicate(List<Term> columns) {
    return switch (random.nextInt(10)) {
      case 0, 1 -> "(%s OR %s)".formatted(generatePredicate(columns), generateComparison(columns));
      case 2 -> "(%s AND %s)".formatted(generatePredicate(columns), generateComparison(columns));
      case 3 -> "NOT (%s)".formatted(generatePredicate(columns));
      default -> compareValue(generateValue(columns), columns);
    };
  }

  String compareValue(Term value, List<Term> columns) {
    String negation = random.pickText("", "NOT ");
    return switch (random.nextInt(10)) {
      case 0 -> "%s IS %sNULL".formatted(value.sql(), negation);
      case 1 ->
          "%s %sIN (%s, %s, %s)"
              .formatted(
                  value.sql(),
                  negation,
                  generateConstant(value),
                  generateConstant(value),
                  random.drawPercent(10) ? "NULL" : generateConstant(value));
      case 2 ->
          "%s IS %sDISTINCT FROM %s"
              .formatted(value.sql(), negation, pickComparable(value, columns));
      case 3 ->
          value.kind() == Kind.TEXT
              ? "%s %sLIKE '%s'"
                  .formatted(value.sql(), negation, random.pickText("%e%", "k1%", "_", "%s"))
              : "%s %sBETWEEN %s AND %s"
                  .formatted(
                      value.sql(), negation, generateConstant(value), generateConstant(value));
      default -> "%s %s %s".formatted(value.sql(), pickOperator(), pickComparable(value, columns));
    };
  }

  /** Generates an aggregate whose value is exact in both databases. */
  Term generateAggregate(List<Term> columns) {
    Term argument = generateValue(columns);
    String filter =
        random.drawPercent(15) ? " FILTER (WHERE %s)".formatted(generateComparison(columns)) : "";
    String distinct = random.drawPercent(20) ? "DISTINCT " : "";
    int choice = random.nextInt(10);
    if (choice < 2) {
      return createCount("count(*)" + filter);
    }
    if (choice < 4) {
      return createCount("count(%s%s)%s".formatted(distinct, argument.sql(), filter));
    }
    if (argument.kind() == Kind.BOOLEAN) {
      return argument.replaceSql(
          "%s(%s)%s".formatted(random.pickText("bool_and", "bool_or"), argument.sql(), filter));
    }
    if (choice < 8 && argument.kind().isNumber()) {
      return argument.replaceSql("sum(%s%s)%s".formatted(distinct, argument.sql(), filter));
    }
    return argument.replaceSql(
        random.drawPercent(15)
            ? "percentile_disc(0.5) WITHIN GROUP (ORDER BY %s)%s".formatted(argument.sql(), filter)
            : "%s(%s)%s".formatted(random.pickText("min", "max"), argument.sql(), filter));
  }

  /** Generates an aggregate that may be rounded, and so must not be compared or grouped on. */
  Term generateRoundedAggregate(List<Term> columns) {
    Term argument = generateValue(columns);
    if (!argument.kind().isNumber()) {
      return generateAggregate(columns);
    }
    return argument.replaceSql(
        random
            .pickText(
                "avg(%s)",
                "avg(DISTINCT %s)",
                "var_samp(%s)",
                "percentile_cont(0.25) WITHIN GROUP (ORDER BY CAST(%s AS double precision))")
            .formatted(argument.sql()));
  }

  /** Generates a window function whose value does not depend on the order of ties. */
  Term generateWindowFunction(List<Term> partitionBy, List<Term> columns) {
    String partition = partitionBy.isEmpty() ? "" : "PARTITION BY " + formatList(partitionBy);
    String order = " ORDER BY " + generateSortKey(random.pickItem(columns).sql());
    Term argument = random.pickItem(columns);
    String window = " OVER (%s%s)".formatted(partition, random.drawPercent(50) ? order : "");
    if (random.drawPercent(40) || argument.kind() == Kind.BOOLEAN) {
      return createCount(
          "%s OVER (%s%s)"
              .formatted(random.pickText("rank()", "dense_rank()", "count(*)"), partition, order));
    }
    String function = argument.kind().isNumber() ? random.pickText("sum", "sum", "max") : "min";
    return argument.replaceSql("%s(%s)%s".formatted(function, argument.sql(), window));
  }

  String generateSortKey(String sql) {
    return sql + random.pickText("", " DESC") + random.pickText(" NULLS FIRST", " NULLS LAST");
  }

  String pickOperator() {
    return random.pickText("=", "<>", "<", "<=", ">", ">=");
  }

  static String formatList(List<Term> terms) {
    return String.join(", ", terms.stream().map(Term::sql).toList());
  }

  private String generateComparison(List<Term> columns) {
    return compareValue(random.pickItem(columns), columns);
  }

  private Term generateDateValue(Term column) {
    return switch (random.nextInt(4)) {
      case 0 ->
          new Term(
              "CAST(extract(month FROM %s) AS integer)".formatted(column.sql()),
              Kind.INTEGER,
              List.of("1", "6", "12"));
      case 1 ->
          new Term(
              "extract(year FROM %s)".formatted(column.sql()),
              Kind.DECIMAL,
              List.of("2023", "2024"));
      case 2 ->
          new Term(
              "date_trunc('%s', CAST(%s AS timestamp))"
                  .formatted(random.pickText("month", "quarter", "year"), column.sql()),
              Kind.TIMESTAMP,
              List.of("2024-01-01", "2023-07-01", "2023-05-01", "2024-02-15"));
      default ->
          new Term(
              "CAST(%s + INTERVAL '1 month' AS date)".formatted(column.sql()),
              Kind.DATE,
              List.of("2023-08-31", "2024-03-01"));
    };
  }

  private String pickComparable(Term value, List<Term> columns) {
    List<Term> candidates =
        columns.stream()
            .filter(other -> other.kind() == value.kind() && !other.equals(value))
            .toList();
    return candidates.isEmpty() || random.drawPercent(70)
        ? generateConstant(value)
        : random.pickItem(candidates).sql();
  }

  private String generateConstant(Term value) {
    String text = random.pickItem(value.sampleValues());
    return switch (value.kind()) {
      case INTEGER, DECIMAL, DOUBLE, BOOLEAN -> text.startsWith("-") ? "(" + text + ")" : text;
      case TEXT -> "'" + text + "'";
      case DATE, TIMESTAMP -> "%s '%s'".formatted(value.kind(), text);
    };
  }

  private static Term createCount(String sql) {
    return new Term(sql, Kind.INTEGER, List.of("0", "1", "2", "3", "5"));
  }
}
