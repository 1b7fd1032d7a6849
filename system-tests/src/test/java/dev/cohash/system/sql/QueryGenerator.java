package dev.cohash.system.sql;

import static dev.cohash.system.sql.ExpressionGenerator.formatList;
import static java.util.stream.Collectors.joining;

import com.google.common.collect.Streams;
import dev.cohash.system.sql.GeneratedRelation.Kind;
import dev.cohash.system.sql.GeneratedRelation.Term;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Generates a query with a deterministic result from a seed. Cohash must answer every query. A
 * budget bounds the joins and subqueries.
 */
final class QueryGenerator {
  /** A query, and whether its ORDER BY determines the order of all rows. */
  record GeneratedQuery(String sql, boolean ordered) {}

  /** A select list with the clauses that follow WHERE. */
  private record Selection(List<Term> items, String clauses, boolean partitioned) {}

  private static final int MAX_BUDGET = 6;
  private static final int MAX_JOIN_ATTEMPT_COUNT = 8;

  private final SyntheticSchema schema;
  private final RandomSource random;
  private final ExpressionGenerator expressions;
  private final List<GeneratedRelation> uncorrelatedQueries = new ArrayList<>();
  private int budget;

  /** The scopes that a derived table may read, because it is inside a subquery. */
  private List<GeneratedRelation> enclosingScopes = List.of();

  private QueryGenerator(SyntheticSchema schema, long seed) {
    this.schema = schema;
    this.random = new RandomSource(seed);
    this.expressions = new ExpressionGenerator(random);
    this.budget = random.nextInt(MAX_BUDGET + 1);
  }

  static GeneratedQuery generateQuery(SyntheticSchema schema, long seed) {
    QueryGenerator generator = new QueryGenerator(schema, seed);
    boolean ordered = generator.random.drawPercent(20);
    GeneratedRelation query = generator.generateSelect(!ordered);
    return new GeneratedQuery(
        query.sql() + (ordered ? generator.generateTopN(query.columns().size()) : ""), ordered);
  }

  private boolean spendBudget(int percent) {
    return budget > 0 && random.drawPercent(percent) && budget-- > 0;
  }

  /** Generates a SELECT whose columns have unqualified names. */
  private GeneratedRelation generateSelect(boolean allowRounding) {
    GeneratedRelation from =
        generateCorrelatedFrom(random.drawPercent(60) ? enclosingScopes : List.of());
    Selection selection =
        random.drawPercent(55) ? generateGrouping(from, allowRounding) : generateProjection(from);
    List<Term> items = selection.items().stream().distinct().toList();
    List<Term> outputs =
        items.stream().map(item -> item.replaceSql(random.createAlias("c"))).toList();
    List<GeneratedRelation.Key> keys =
        from.keys().stream()
            .filter(key -> items.containsAll(key.columns()))
            .map(key -> mapKey(key, items, outputs))
            .toList();
    String selectList =
        Streams.zip(
                items.stream(),
                outputs.stream(),
                (item, output) -> item.sql() + " AS " + output.sql())
            .collect(joining(", "));
    String distinct = !allowRounding && random.drawPercent(10) ? "DISTINCT " : "";
    return new GeneratedRelation(
        "SELECT %s%s FROM %s%s".formatted(distinct, selectList, from.sql(), selection.clauses()),
        outputs,
        keys,
        selection.partitioned());
  }

  private Selection generateProjection(GeneratedRelation from) {
    List<Term> items = new ArrayList<>(pickGroupKeys(from));
    for (int count = 1 + random.nextInt(2); count > 0; count--) {
      items.add(expressions.generateValue(from.columns()));
    }
    if (random.drawPercent(25)) {
      items.add(expressions.generateWindowFunction(pickGroupKeys(from), from.columns()));
    }
    if (spendBudget(30)) {
      items.add(
          random.drawPercent(60)
              ? generateScalarSubquery(List.of(from))
              : new Term(
                  "(%s)".formatted(generateSubqueryTest(List.of(from))),
                  Kind.BOOLEAN,
                  List.of("true")));
    }
    return new Selection(items, "", from.partitioned());
  }

  private Selection generateGrouping(GeneratedRelation from, boolean allowRounding) {
    List<Term> keys = pickGroupKeys(from);
    List<Term> items = new ArrayList<>(keys);
    for (int count = 1 + random.nextInt(2); count > 0; count--) {
      items.add(expressions.generateAggregate(from.columns()));
    }
    String grouping = random.drawPercent(90) ? "%s" : random.pickText("ROLLUP (%s)", "CUBE (%s)");
    String clauses = keys.isEmpty() ? "" : " GROUP BY " + grouping.formatted(formatList(keys));
    if (random.drawPercent(25)) {
      clauses +=
          " HAVING "
              + (spendBudget(30)
                  ? expressions.compareValue(generateScalarSubquery(List.of()), items)
                  : expressions.compareValue(items.getLast(), items));
    }
    if (random.drawPercent(10)) {
      items.add(
          expressions.generateWindowFunction(keys.stream().skip(1).toList(), List.copyOf(items)));
    }
    if (allowRounding && random.drawPercent(30)) {
      items.add(expressions.generateRoundedAggregate(from.columns()));
    }
    return new Selection(items, clauses, false);
  }

  private List<Term> pickGroupKeys(GeneratedRelation from) {
    List<Term> keys = new ArrayList<>();
    if (!from.keys().isEmpty() && random.drawPercent(60)) {
      List<Term> key = random.pickItem(from.keys()).columns();
      keys.addAll(random.drawPercent(85) ? key : key.subList(0, 1));
    }
    if (random.drawPercent(45)) {
      keys.add(expressions.generateValue(from.columns()));
    }
    return keys.stream().distinct().toList();
  }

  private String generateTopN(int columnCount) {
    return IntStream.range(0, columnCount)
            .mapToObj(index -> expressions.generateSortKey(String.valueOf(columnCount - index)))
            .collect(
                joining(", ", " ORDER BY ", " LIMIT " + random.pickText("0", "1", "3", "10", "25")))
        + (random.drawPercent(20) ? " OFFSET 2" : "");
  }

  private GeneratedRelation generateSource() {
    if (!spendBudget(30)) {
      return generateTable(random.pickItem(schema.tables()));
    }
    GeneratedRelation query;
    if (!uncorrelatedQueries.isEmpty() && random.drawPercent(40)) {
      query = random.pickItem(uncorrelatedQueries);
    } else {
      query = random.drawPercent(25) ? generateSetOperation() : generateSelect(false);
      if (enclosingScopes.isEmpty()) {
        uncorrelatedQueries.add(query);
      }
    }
    boolean limited = random.drawPercent(12);
    String alias = random.createAlias("d");
    List<Term> columns =
        query.columns().stream()
            .map(column -> column.replaceSql(alias + "." + column.sql()))
            .toList();
    return new GeneratedRelation(
        "(%s%s) %s".formatted(query.sql(), limited ? generateTopN(columns.size()) : "", alias),
        columns,
        query.keys().stream().map(key -> mapKey(key, query.columns(), columns)).toList(),
        query.partitioned() && !limited);
  }

  /** Combines the values that two tables have of one key. */
  private GeneratedRelation generateSetOperation() {
    GeneratedRelation left = generateTable(random.pickItem(schema.tables()));
    GeneratedRelation.Key leftKey = random.pickItem(left.keys());
    GeneratedRelation right =
        random.pickItem(
            schema.tables().stream()
                .filter(
                    table ->
                        table.isPartitioned() == left.partitioned()
                            || !leftKey.table().isPartitioned())
                .map(this::generateTable)
                .filter(table -> !findKeys(table, leftKey.table()).isEmpty())
                .toList());
    GeneratedRelation.Key rightKey = random.pickItem(findKeys(right, leftKey.table()));
    List<Term> outputs =
        leftKey.columns().stream()
            .map(column -> column.replaceSql(random.createAlias("c")))
            .toList();
    String sql =
        "SELECT %s FROM %s%s %s SELECT %s FROM %s%s"
            .formatted(
                Streams.zip(
                        leftKey.columns().stream(),
                        outputs.stream(),
                        (key, output) -> key.sql() + " AS " + output.sql())
                    .collect(joining(", ")),
                left.sql(),
                generateWhere(left, List.of(), generateCorrelations(left, enclosingScopes)),
                random.pickText("UNION ALL", "UNION ALL", "UNION", "INTERSECT", "EXCEPT"),
                formatList(rightKey.columns()),
                right.sql(),
                generateWhere(right, List.of(), generateCorrelations(right, enclosingScopes)));
    return new GeneratedRelation(
        sql,
        outputs,
        List.of(new GeneratedRelation.Key(leftKey.table(), outputs)),
        left.partitioned() || right.partitioned());
  }

  private GeneratedRelation generateTable(SyntheticTable table) {
    String alias = random.createAlias("t");
    List<Term> columns = new ArrayList<>();
    for (SyntheticTable.Column column : table.columns) {
      List<String> samples = column.values().stream().filter(Objects::nonNull).toList();
      columns.add(
          new Term(
              alias + "." + column.name(),
              Kind.fromSqlType(column.sqlType()),
              samples.isEmpty() ? List.of("1") : samples));
    }
    List<GeneratedRelation.Key> keys = new ArrayList<>();
    if (!table.primaryKey.isEmpty()) {
      keys.add(createKey(table, table, table.primaryKey, columns));
    }
    Stream.concat(table.references.stream(), table.joinKeys.stream())
        .forEach(
            reference ->
                keys.add(createKey(reference.parent(), table, reference.columnNames(), columns)));
    return new GeneratedRelation(table.name + " " + alias, columns, keys, table.isPartitioned());
  }

  private GeneratedRelation generateFrom(GeneratedRelation first) {
    GeneratedRelation from = first;
    while (spendBudget(55)) {
      for (int attempt = 0; attempt < MAX_JOIN_ATTEMPT_COUNT; attempt++) {
        int budgetBefore = budget;
        GeneratedRelation right = generateSource();
        Optional<String> condition =
            matchKeys(from, right, !from.partitioned() || !right.partitioned());
        if (condition.isPresent()) {
          from = joinRelations(from, right, condition.get());
          break;
        }
        budget = budgetBefore;
      }
    }
    if (spendBudget(6)) {
      Term value = generateScalarSubquery(List.of(from));
      String alias = random.createAlias("l");
      from =
          from.joinRelation(
              "%s LEFT JOIN LATERAL %s %s (v) ON true".formatted(from.sql(), value.sql(), alias),
              new GeneratedRelation("", List.of(value.replaceSql(alias + ".v")), List.of(), false));
    }
    return from;
  }

  private GeneratedRelation joinRelations(
      GeneratedRelation left, GeneratedRelation right, String keys) {
    GeneratedRelation joined = left.joinRelation("", right);
    String extra =
        random.drawPercent(30) ? " AND " + expressions.generatePredicate(joined.columns()) : "";
    String type =
        random.pickText(
            "JOIN", "JOIN", "JOIN", "LEFT JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN");
    if ((type.equals("JOIN") || type.equals("LEFT JOIN")) && spendBudget(8)) {
      extra += " AND " + generateSubqueryTest(List.of(type.equals("JOIN") ? joined : right));
    }
    return left.joinRelation(
        "%s %s %s ON %s%s".formatted(left.sql(), type, right.sql(), keys, extra), right);
  }

  /**
   * Equates a key of both relations; that of a replicated table only if {@code allowReplicated}.
   */
  private Optional<String> matchKeys(
      GeneratedRelation left, GeneratedRelation right, boolean allowReplicated) {
    List<String> conditions = new ArrayList<>();
    for (GeneratedRelation.Key leftKey : left.keys()) {
      if (allowReplicated || leftKey.table().isPartitioned()) {
        for (GeneratedRelation.Key rightKey : findKeys(right, leftKey.table())) {
          conditions.add(
              Streams.zip(
                      leftKey.columns().stream(),
                      rightKey.columns().stream(),
                      (first, second) -> first.sql() + " = " + second.sql())
                  .collect(joining(" AND ")));
        }
      }
    }
    return conditions.isEmpty() ? Optional.empty() : Optional.of(random.pickItem(conditions));
  }

  /** Generates a WHERE clause over {@code from}, which the scopes in {@code outer} enclose. */
  private String generateWhere(
      GeneratedRelation from, List<GeneratedRelation> outer, List<String> required) {
    List<String> conjuncts = new ArrayList<>(required);
    if (random.drawPercent(45)) {
      conjuncts.add(expressions.generatePredicate(from.columns()));
    }
    List<GeneratedRelation> scopes = Stream.concat(outer.stream(), Stream.of(from)).toList();
    while (spendBudget(35)) {
      String test = generateSubqueryTest(scopes);
      conjuncts.add(
          random.drawPercent(75)
              ? test
              : "(%s OR %s)".formatted(test, expressions.generatePredicate(from.columns())));
    }
    return conjuncts.isEmpty() ? "" : " WHERE " + String.join(" AND ", conjuncts);
  }

  private String generateSubqueryTest(List<GeneratedRelation> scopes) {
    List<Term> outerColumns = scopes.getLast().columns();
    if (random.drawPercent(30)) {
      return expressions.compareValue(generateScalarSubquery(scopes), outerColumns);
    }
    GeneratedRelation inner = generateCorrelatedFrom(scopes);
    String negation = random.pickText("", "NOT ");
    Term value = expressions.generateValue(inner.columns());
    List<Term> operands =
        outerColumns.stream().filter(column -> column.kind() == value.kind()).toList();
    if (operands.isEmpty() || value.kind() == Kind.BOOLEAN || random.drawPercent(40)) {
      return "%sEXISTS (SELECT 1 FROM %s)".formatted(negation, inner.sql());
    }
    String comparison =
        random.drawPercent(65)
            ? negation + "IN"
            : expressions.pickOperator() + random.pickText(" ANY", " ALL");
    return "%s %s (SELECT %s FROM %s)"
        .formatted(random.pickItem(operands).sql(), comparison, value.sql(), inner.sql());
  }

  private Term generateScalarSubquery(List<GeneratedRelation> scopes) {
    GeneratedRelation inner = generateCorrelatedFrom(scopes);
    if (random.drawPercent(80)) {
      Term aggregate = expressions.generateAggregate(inner.columns());
      return aggregate.replaceSql("(SELECT %s FROM %s)".formatted(aggregate.sql(), inner.sql()));
    }
    Term value = expressions.generateValue(inner.columns());
    return value.replaceSql(
        "(SELECT %s FROM %s ORDER BY %s LIMIT 1)"
            .formatted(value.sql(), inner.sql(), expressions.generateSortKey("1")));
  }

  /** Generates the FROM and WHERE clauses of a subquery, usually correlated with {@code scopes}. */
  private GeneratedRelation generateCorrelatedFrom(List<GeneratedRelation> scopes) {
    List<GeneratedRelation> previousScopes = enclosingScopes;
    enclosingScopes = scopes;
    GeneratedRelation from = generateFrom(generateSource());
    enclosingScopes = previousScopes;
    List<String> correlations = generateCorrelations(from, scopes);
    return new GeneratedRelation(
        from.sql() + generateWhere(from, scopes, correlations),
        from.columns(),
        from.keys(),
        from.partitioned());
  }

  private List<String> generateCorrelations(
      GeneratedRelation from, List<GeneratedRelation> scopes) {
    List<String> correlations = new ArrayList<>();
    for (GeneratedRelation scope : scopes) {
      if (random.drawPercent(75)) {
        matchKeys(from, scope, true).ifPresent(correlations::add);
      }
      Term outerColumn = random.pickItem(scope.columns());
      List<Term> comparable =
          from.columns().stream().filter(column -> column.kind() == outerColumn.kind()).toList();
      if (!comparable.isEmpty() && random.drawPercent(35)) {
        correlations.add(
            "%s %s %s"
                .formatted(
                    outerColumn.sql(),
                    expressions.pickOperator(),
                    random.pickItem(comparable).sql()));
      }
    }
    return correlations.size() > 1 && random.drawPercent(10)
        ? List.of("(" + String.join(" OR ", correlations) + ")")
        : correlations;
  }

  private static List<GeneratedRelation.Key> findKeys(
      GeneratedRelation relation, SyntheticTable table) {
    return relation.keys().stream().filter(key -> key.table().equals(table)).toList();
  }

  private static GeneratedRelation.Key createKey(
      SyntheticTable keyTable, SyntheticTable table, List<String> columnNames, List<Term> columns) {
    return new GeneratedRelation.Key(
        keyTable,
        columnNames.stream()
            .map(name -> columns.get(table.columns.indexOf(table.getColumn(name))))
            .toList());
  }

  private static GeneratedRelation.Key mapKey(
      GeneratedRelation.Key key, List<Term> originals, List<Term> replacements) {
    return new GeneratedRelation.Key(
        key.table(),
        key.columns().stream().map(column -> replacements.get(originals.indexOf(column))).toList());
  }
}
