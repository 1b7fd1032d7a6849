package dev.cohash.sql.parser;

import static dev.cohash.sql.parser.Tokens.readName;
import static dev.cohash.sql.parser.Tokens.readNames;
import static dev.cohash.sql.parser.Tokens.readQualifiedName;

import dev.cohash.sql.syntax.Command;
import dev.cohash.sql.syntax.ParsedExpression;
import dev.cohash.sql.syntax.ParsedQuery;
import dev.cohash.sql.syntax.QualifiedName;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Builds the syntax trees of INSERT, UPDATE, DELETE and MERGE. */
final class ModificationBuilder {
  private final QueryBuilder queries;
  private final ExpressionBuilder expressions;
  private final List<ParsedQuery.CommonTable> commonTables;

  ModificationBuilder(QueryBuilder queries, List<ParsedQuery.CommonTable> commonTables) {
    this.queries = queries;
    this.expressions = queries.getExpressionBuilder();
    this.commonTables = commonTables;
  }

  Command buildModification(SqlGrammar.ModificationContext context) {
    return switch (context) {
      case SqlGrammar.InsertContext insert -> buildInsert(insert);
      case SqlGrammar.UpdateContext update -> {
        QualifiedName table = readQualifiedName(update.qualifiedName());
        yield new Command.Update(
            commonTables,
            table,
            update.alias == null ? table.name() : readName(update.alias),
            buildAssignments(update.assignment()),
            queries.buildFromList(update.tableReference()),
            expressions.buildOptional(update.expression()));
      }
      case SqlGrammar.MergeContext merge -> {
        QualifiedName table = readQualifiedName(merge.qualifiedName());
        yield new Command.Merge(
            commonTables,
            table,
            merge.alias == null ? table.name() : readName(merge.alias),
            queries.buildFromList(List.of(merge.tableReference())).getFirst(),
            expressions.buildExpression(merge.expression()),
            merge.mergeClause().stream().map(this::buildMergeClause).toList());
      }
      case SqlGrammar.DeleteContext delete -> {
        QualifiedName table = readQualifiedName(delete.qualifiedName());
        yield new Command.Delete(
            commonTables,
            table,
            delete.alias == null ? table.name() : readName(delete.alias),
            queries.buildFromList(delete.tableReference()),
            expressions.buildOptional(delete.expression()));
      }
      default -> throw new IllegalArgumentException("unhandled " + context.getClass());
    };
  }

  private Command buildInsert(SqlGrammar.InsertContext insert) {
    QualifiedName table = readQualifiedName(insert.qualifiedName());
    Command.OnConflict onConflict = null;
    if (insert.onConflict() != null) {
      onConflict =
          new Command.OnConflict(
              readNames(insert.onConflict().nameList()),
              buildAssignments(insert.onConflict().assignment()),
              expressions.buildOptional(insert.onConflict().expression()));
    }
    return new Command.Insert(
        commonTables,
        table,
        insert.alias == null ? table.name() : readName(insert.alias),
        readNames(insert.nameList()),
        queries.buildQuery(insert.query()),
        onConflict);
  }

  private Command.MergeClause buildMergeClause(SqlGrammar.MergeClauseContext clause) {
    ParsedExpression condition = expressions.buildOptional(clause.expression());
    if (clause.INSERT() != null) {
      return new Command.MergeClause(
          false,
          condition,
          Command.MergeClause.Action.INSERT,
          readNames(clause.nameList()),
          clause.expressionList() == null
              ? List.of()
              : clause.expressionList().expression().stream()
                  .map(expressions::buildExpression)
                  .toList());
    }
    if (clause.UPDATE() != null) {
      Map<String, ParsedExpression> assignments = buildAssignments(clause.assignment());
      return new Command.MergeClause(
          true,
          condition,
          Command.MergeClause.Action.UPDATE,
          List.copyOf(assignments.keySet()),
          List.copyOf(assignments.values()));
    }
    return new Command.MergeClause(
        clause.NOT() == null,
        condition,
        clause.DELETE() == null
            ? Command.MergeClause.Action.NOTHING
            : Command.MergeClause.Action.DELETE,
        List.of(),
        List.of());
  }

  private Map<String, ParsedExpression> buildAssignments(List<SqlGrammar.AssignmentContext> items) {
    Map<String, ParsedExpression> assignments = new LinkedHashMap<>();
    items.forEach(
        item ->
            CommandBuilder.putOnce(
                assignments,
                readName(item.name()),
                expressions.buildExpression(item.expression())));
    return assignments;
  }
}
