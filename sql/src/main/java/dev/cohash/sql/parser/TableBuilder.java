package dev.cohash.sql.parser;

import static dev.cohash.sql.parser.Tokens.readName;
import static dev.cohash.sql.parser.Tokens.readNames;
import static dev.cohash.sql.parser.Tokens.readQualifiedName;
import static dev.cohash.sql.syntax.Errors.createError;
import static dev.cohash.sql.syntax.Errors.createUnsupportedError;

import com.google.common.base.Ascii;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import dev.cohash.common.catalog.DeleteAction;
import dev.cohash.common.error.SqlState;
import dev.cohash.sql.syntax.Command;
import dev.cohash.sql.syntax.ParsedQuery;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.antlr.v4.runtime.tree.TerminalNode;
import org.jspecify.annotations.Nullable;

/** Builds the syntax trees of CREATE TABLE, ALTER TABLE and COMMENT. */
final class TableBuilder {
  private static final Set<String> LIKE_OPTIONS =
      Set.of(
          "comments",
          "compression",
          "constraints",
          "defaults",
          "generated",
          "identity",
          "indexes",
          "statistics",
          "storage");

  private TableBuilder() {}

  static Command.CreateTable buildCreateTable(SqlGrammar.CreateTableContext create) {
    List<Command.ColumnSource> columns = new ArrayList<>();
    List<Command.Constraint> constraints = new ArrayList<>();
    for (SqlGrammar.TableElementContext element : create.tableElement()) {
      SqlGrammar.TableConstraintContext constraint = element.tableConstraint();
      if (element.likeClause() != null) {
        columns.add(buildLikeClause(element.likeClause()));
      } else if (element.checkConstraint() != null) {
        constraints.add(buildCheck(element.checkConstraint()));
      } else if (constraint == null) {
        columns.add(buildColumn(element.columnDefinition(), constraints));
      } else {
        constraints.add(buildConstraint(readNames(constraint.nameList()), constraint.reference()));
      }
    }
    return new Command.CreateTable(
        readQualifiedName(create.qualifiedName()),
        create.EXISTS() != null,
        columns,
        constraints,
        buildDistribution(create.distribution()));
  }

  static Command buildCreateTableAs(SqlGrammar.CreateTableAsContext create, ParsedQuery query) {
    return new Command.CreateTableAs(
        new Command.CreateTable(
            readQualifiedName(create.qualifiedName()),
            create.EXISTS() != null,
            List.of(),
            List.of(),
            buildDistribution(create.distribution())),
        create.temporary() != null,
        readNames(create.nameList()),
        create.NO() == null ? query : query.removeRows());
  }

  static Command buildComment(SqlGrammar.SetCommentContext comment) {
    String text = comment.string() == null ? "" : Tokens.readString(comment.string());
    Command.CommentKind kind =
        Command.CommentKind.valueOf(Ascii.toUpperCase(comment.getChild(2).getText()));
    if (comment.qualifiedName() != null) {
      return new Command.SetComment(kind, readQualifiedName(comment.qualifiedName()), null, text);
    }
    List<String> parts = new ArrayList<>(List.of(readName(comment.name())));
    comment.label().forEach(label -> parts.add(readName(label)));
    String columnName = kind == Command.CommentKind.COLUMN ? parts.removeLast() : null;
    return new Command.SetComment(kind, Tokens.qualifyName(parts), columnName, text);
  }

  private static Command.LikeTable buildLikeClause(SqlGrammar.LikeClauseContext clause) {
    Set<String> included = new HashSet<>();
    for (SqlGrammar.LikeOptionContext option : clause.likeOption()) {
      Set<String> names = option.ALL() == null ? Set.of(readName(option.name())) : LIKE_OPTIONS;
      if (!LIKE_OPTIONS.containsAll(names)) {
        throw createError(
            SqlState.SYNTAX_ERROR, "syntax error at or near \"%s\"", option.stop.getText());
      }
      if (option.INCLUDING() == null) {
        included.removeAll(names);
      } else {
        included.addAll(names);
      }
    }
    return new Command.LikeTable(
        readQualifiedName(clause.qualifiedName()),
        included.contains("defaults"),
        included.contains("indexes"),
        included.contains("comments"),
        included.contains("constraints"));
  }

  private static Command.Alteration buildAlteration(SqlGrammar.AlterationContext alteration) {
    return switch (alteration) {
      case SqlGrammar.AddColumnContext add -> buildAddColumn(add);
      case SqlGrammar.DropColumnContext drop ->
          new Command.DropColumn(readName(drop.name()), drop.EXISTS() != null);
      case SqlGrammar.SetDefaultContext set ->
          new Command.SetDefault(readName(set.name()), readDefault(set.operand()));
      case SqlGrammar.SetNotNullContext set ->
          new Command.SetNotNull(readName(set.name()), set.SET() != null);
      case SqlGrammar.SetTypeContext set ->
          new Command.SetType(
              readName(set.name()),
              Tokens.readTypeName(set.typeName()),
              new QueryBuilder().getExpressionBuilder().buildOptional(set.expression()));
      case SqlGrammar.AddConstraintContext add ->
          new Command.AddConstraint(
              add.checkConstraint() == null
                  ? buildConstraint(
                      readNames(add.tableConstraint().nameList()),
                      add.tableConstraint().reference())
                  : buildCheck(add.checkConstraint()));
      case SqlGrammar.DropConstraintContext drop ->
          new Command.DropConstraint(readName(drop.name()), drop.EXISTS() != null);
      case SqlGrammar.RenameTableContext rename -> new Command.RenameTable(readName(rename.name()));
      case SqlGrammar.SetSchemaContext set -> new Command.SetSchema(readName(set.name()));
      case SqlGrammar.SetOwnerContext set -> new Command.SetOwner(RoleBuilder.readRole(set.role()));
      case SqlGrammar.RenameColumnContext rename ->
          new Command.RenameColumn(readName(rename.name(0)), readName(rename.name(1)));
      default -> throw new IllegalArgumentException("unhandled " + alteration.getClass());
    };
  }

  static Command buildAlterTable(SqlGrammar.AlterTableContext alter) {
    List<Command.Alteration> actions =
        alter.alteration().stream().map(TableBuilder::buildAlteration).toList();
    if (actions.size() > 1
        && actions.stream()
            .anyMatch(
                action ->
                    action instanceof Command.RenameTable
                        || action instanceof Command.RenameColumn
                        || action instanceof Command.SetSchema)) {
      throw createError(
          SqlState.SYNTAX_ERROR, "RENAME and SET SCHEMA cannot be combined with other actions");
    }
    return new Command.AlterTable(
        readQualifiedName(alter.qualifiedName()),
        alter.EXISTS() != null,
        actions.size() == 1 ? actions.getFirst() : new Command.Alterations(actions),
        alter.VIEW() != null);
  }

  private static Command.@Nullable DistributionClause buildDistribution(
      SqlGrammar.@Nullable DistributionContext clause) {
    if (clause == null) {
      return null;
    }
    return switch (clause.getChild(TerminalNode.class, 1).getSymbol().getType()) {
      case SqlLexer.REPLICATED -> new Command.Replicated();
      case SqlLexer.BY ->
          new Command.DistributedBy(
              readNames(clause.nameList()),
              clause.name() == null
                  ? Map.of()
                  : Map.of(
                      readName(clause.name()),
                      CommandBuilder.readOptionValue(clause.optionValue())));
      default ->
          new Command.ColocateWith(
              new Command.References(
                  readNames(clause.nameList()),
                  readQualifiedName(clause.qualifiedName()),
                  List.of(),
                  readDeleteAction(clause.onDelete())));
    };
  }

  private static Command.Alteration buildAddColumn(SqlGrammar.AddColumnContext add) {
    List<Command.Constraint> constraints = new ArrayList<>();
    Command.ColumnDefinition column = buildColumn(add.columnDefinition(), constraints);
    List<Command.Check> checks =
        Lists.newArrayList(Iterables.filter(constraints, Command.Check.class));
    if (checks.size() < constraints.size()) {
      throw createUnsupportedError(
          "adding a key column",
          "Add the column first, and then its PRIMARY KEY. Foreign keys are declared by CREATE TABLE.");
    }
    return new Command.AddColumn(column, checks, add.EXISTS() != null);
  }

  /** Returns null for the default NULL, which every column has. */
  private static @Nullable String readDefault(SqlGrammar.@Nullable OperandContext value) {
    return value == null || Ascii.equalsIgnoreCase(value.getText(), "null")
        ? null
        : Tokens.getSourceText(value);
  }

  /** Returns the column, and adds its keys and checks to {@code constraints}. */
  private static Command.ColumnDefinition buildColumn(
      SqlGrammar.ColumnDefinitionContext column, List<Command.Constraint> constraints) {
    String name = readName(column.name(0));
    boolean notNull = false;
    String defaultSql = null;
    for (SqlGrammar.ColumnConstraintContext constraint : column.columnConstraint()) {
      notNull |= constraint.NOT() != null;
      if (constraint.DEFAULT() != null) {
        defaultSql = readDefault(constraint.operand());
      } else if (constraint.NULL() == null) {
        constraints.add(buildConstraint(List.of(name), constraint.reference()));
      }
    }
    column.checkConstraint().forEach(check -> constraints.add(buildCheck(check)));
    return new Command.ColumnDefinition(
        name, Tokens.readTypeName(column.typeName()), notNull, defaultSql);
  }

  private static Command.Check buildCheck(SqlGrammar.CheckConstraintContext check) {
    return new Command.Check(
        check.name() == null ? null : readName(check.name()),
        Tokens.getSourceText(check.expression()));
  }

  private static Command.Constraint buildConstraint(
      List<String> columnNames, SqlGrammar.@Nullable ReferenceContext reference) {
    return reference == null
        ? new Command.PrimaryKey(columnNames)
        : new Command.References(
            columnNames,
            readQualifiedName(reference.qualifiedName()),
            readNames(reference.nameList()),
            readDeleteAction(reference.onDelete()));
  }

  private static @Nullable DeleteAction readDeleteAction(
      SqlGrammar.@Nullable OnDeleteContext clause) {
    if (clause == null) {
      return null;
    }
    return clause.CASCADE() == null ? DeleteAction.RESTRICT : DeleteAction.CASCADE;
  }
}
