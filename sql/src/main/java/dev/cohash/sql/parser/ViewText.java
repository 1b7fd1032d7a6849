package dev.cohash.sql.parser;

import com.google.common.graph.Traverser;
import dev.cohash.common.catalog.RelationName;
import dev.cohash.common.catalog.View;
import dev.cohash.sql.syntax.QualifiedName;
import java.util.List;
import java.util.Optional;
import org.antlr.v4.runtime.CharStream;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.misc.Interval;
import org.jspecify.annotations.Nullable;

/** Writes the query of a view with the current names of the relations that it reads. */
public final class ViewText {
  private final List<View.Dependency> renamedDependencies;

  private ViewText(View view) {
    renamedDependencies =
        view.dependencies().stream()
            .filter(item -> !item.name().equals(item.originalName()))
            .toList();
  }

  public static String formatQuery(View view) {
    ViewText text = new ViewText(view);
    return text.renamedDependencies.isEmpty()
        ? view.querySql()
        : text.replaceNames(view.querySql());
  }

  private String replaceNames(String querySql) {
    ParserRuleContext script = ScriptParser.parseTree(querySql);
    CharStream source = script.start.getInputStream();
    StringBuilder result = new StringBuilder();
    int copiedLength = 0;
    for (ParserRuleContext node :
        Traverser.<ParserRuleContext>forTree(
                parent -> parent.getRuleContexts(ParserRuleContext.class))
            .depthFirstPreOrder(script)) {
      Optional<String> replacement =
          switch (node) {
            case SqlGrammar.QualifiedNameContext name -> replaceRelation(name);
            case SqlGrammar.ColumnReferenceContext column -> removeSchema(column);
            default -> Optional.empty();
          };
      if (replacement.isPresent()) {
        result
            .append(source.getText(Interval.of(copiedLength, node.start.getStartIndex() - 1)))
            .append(replacement.get());
        copiedLength = node.stop.getStopIndex() + 1;
      }
    }
    return result.append(source.getText(Interval.of(copiedLength, source.size() - 1))).toString();
  }

  /** The original name becomes an alias, so that the qualifiers of columns stay valid. */
  private Optional<String> replaceRelation(SqlGrammar.QualifiedNameContext node) {
    QualifiedName name = Tokens.readQualifiedName(node);
    String alias =
        node.getParent() instanceof SqlGrammar.TablePrimaryContext table && table.alias == null
            ? " AS " + Tokens.quoteName(name.name())
            : "";
    return findCurrentName(name.schemaName(), name.name())
        .filter(_ -> name.schemaName() != null || !isCommonTable(node, name.name()))
        .map(
            current ->
                Tokens.quoteName(current.schemaName())
                    + "."
                    + Tokens.quoteName(current.localName())
                    + alias);
  }

  /** An alias has no schema, so {@code schema.table.column} becomes {@code table.column}. */
  private Optional<String> removeSchema(SqlGrammar.ColumnReferenceContext column) {
    List<ParserRuleContext> parts = column.getRuleContexts(ParserRuleContext.class);
    int tableIndex = parts.size() - (column.star == null ? 2 : 1);
    if (tableIndex < 1) {
      return Optional.empty();
    }
    String tableName = Tokens.readName(parts.get(tableIndex));
    return findCurrentName(Tokens.readName(parts.get(tableIndex - 1)), tableName)
        .map(_ -> Tokens.quoteName(tableName) + "." + column.stop.getText());
  }

  private Optional<RelationName> findCurrentName(@Nullable String schemaName, String localName) {
    return renamedDependencies.stream()
        .filter(item -> item.matchesReference(schemaName, localName))
        .map(View.Dependency::name)
        .findFirst();
  }

  /** Without RECURSIVE, a common table sees only those before it. */
  private static boolean isCommonTable(ParserRuleContext reference, String name) {
    for (ParserRuleContext node = reference; node.getParent() != null; node = node.getParent()) {
      if (node.getParent() instanceof SqlGrammar.QueryContext query) {
        List<SqlGrammar.CommonTableContext> tables = query.commonTable();
        int visibleCount =
            query.RECURSIVE() == null && tables.contains(node)
                ? tables.indexOf(node)
                : tables.size();
        if (tables.subList(0, visibleCount).stream()
            .anyMatch(table -> Tokens.readName(table.name()).equals(name))) {
          return true;
        }
      }
    }
    return false;
  }
}
