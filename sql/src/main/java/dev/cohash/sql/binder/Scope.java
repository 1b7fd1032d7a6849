package dev.cohash.sql.binder;

import static dev.cohash.sql.syntax.Errors.createError;
import static dev.cohash.sql.syntax.Errors.createUnsupportedError;

import com.google.common.collect.Lists;
import dev.cohash.common.catalog.View;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Variable;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What names mean at one point of a statement.
 *
 * @param parent the scope of the enclosing query
 * @param calls collects the aggregate and window calls of the SELECT that this scope belongs to
 * @param randomCalls collects the calls of {@code random()}; null where there can be none
 * @param view the view whose text is being bound
 */
record Scope(
    @Nullable Scope parent,
    Namespace namespace,
    Map<String, CommonTable> commonTables,
    Clause clause,
    @Nullable SelectCalls calls,
    @Nullable RandomCalls randomCalls,
    @Nullable View view) {

  static Scope createRoot(@Nullable View view) {
    return new Scope(null, Namespace.EMPTY, Map.of(), Clause.FROM, null, null, view);
  }

  /** Returns the scope of a query inside this one, whose FROM clause gives {@code names}. */
  Scope enterQuery(Namespace names, Clause newClause, @Nullable SelectCalls newCalls) {
    return new Scope(this, names, commonTables, newClause, newCalls, null, view);
  }

  Scope collectRandomCalls(RandomCalls collector) {
    return new Scope(parent, namespace, commonTables, clause, calls, collector, view);
  }

  Scope enterClause(Clause newClause) {
    return new Scope(parent, namespace, commonTables, newClause, calls, randomCalls, view);
  }

  Scope addCommonTable(String name, CommonTable table) {
    Map<String, CommonTable> extended = new HashMap<>(commonTables);
    extended.put(name, table);
    return new Scope(parent, namespace, extended, clause, calls, randomCalls, view);
  }

  /** Returns {@code calls} for a kind of function that only a select list or ORDER BY may call. */
  SelectCalls getSelectCalls(SqlState errorState, String functionKind) {
    if (calls == null || clause != Clause.SELECT) {
      throw createError(
          errorState, "%s are not allowed in %s", functionKind, clause.getDescription());
    }
    return calls;
  }

  boolean hasVisibleColumns() {
    return !namespace.fields().isEmpty() || (parent != null && parent.hasVisibleColumns());
  }

  /** Resolves {@code [[schema.]table.]column}. */
  Expression resolveColumn(List<String> names) {
    String name = names.getLast();
    if (names.size() > 1) {
      Namespace.Relation relation = resolveRelation(names.subList(0, names.size() - 1));
      return Namespace.findField(relation.fields(), name)
          .orElseThrow(
              () -> createUndefinedError(relation.name() + "." + name, name, relation.fields()))
          .value();
    }
    for (Scope scope = this; scope != null; scope = scope.parent) {
      Optional<Field> field = Namespace.findField(scope.namespace.fields(), name);
      if (field.isPresent()) {
        return field.get().value();
      }
    }
    if (namespace.findRelation(name).isPresent()) {
      throw createUnsupportedError("the whole-row reference \"" + name + "\"", "List the columns.");
    }
    throw createUndefinedError('"' + name + '"', name, namespace.fields());
  }

  /** Resolves {@code [schema.]table}. */
  Namespace.Relation resolveRelation(List<String> qualifier) {
    String name = qualifier.getLast();
    String schemaName = qualifier.size() > 1 ? qualifier.get(qualifier.size() - 2) : null;
    for (Scope scope = this; scope != null; scope = scope.parent) {
      List<Namespace.Relation> matches =
          scope.namespace.relations().stream()
              .filter(
                  relation ->
                      relation.name().equals(name)
                          && (schemaName == null || schemaName.equals(relation.schemaName())))
              .toList();
      if (matches.size() > 1) {
        throw createError(SqlState.AMBIGUOUS_ALIAS, "table reference \"%s\" is ambiguous", name);
      }
      if (!matches.isEmpty()) {
        return matches.getFirst();
      }
    }
    if (schemaName != null && view != null) {
      // A view of format 1 to 3 may have any schema before a table name or alias.
      return resolveRelation(List.of(name));
    }
    throw createError(
        SqlState.UNDEFINED_TABLE,
        "missing FROM-clause entry for table \"%s\"",
        String.join(".", qualifier));
  }

  /** Returns the innermost scope that defines one of {@code variables}, or else this one. */
  Scope findDefiningScope(Set<Variable> variables) {
    for (Scope scope = this; scope != null; scope = scope.parent) {
      if (scope.computesAny(variables)
          || scope
              .namespace
              .streamAllFields()
              .anyMatch(field -> variables.contains(field.value()))) {
        return scope;
      }
    }
    return this;
  }

  /** Returns whether an enclosing query defines {@code variable}. */
  @SuppressWarnings("ReferenceEquality") // Scopes of different queries can be equal.
  boolean isOuterVariable(Variable variable) {
    return findDefiningScope(Set.of(variable)) != this;
  }

  /** Returns whether one of {@code variables} is an aggregate or GROUPING call of this query. */
  boolean computesAny(Set<Variable> variables) {
    return calls != null
        && !(Collections.disjoint(variables, calls.aggregates().values())
            && Collections.disjoint(variables, calls.groupingMasks().values()));
  }

  private static SqlException createUndefinedError(
      String reference, String name, List<Field> candidates) {
    return new SqlException(
        SqlState.UNDEFINED_COLUMN,
        "column " + reference + " does not exist",
        Spelling.createHint("column", name, Lists.transform(candidates, Field::name)));
  }
}
