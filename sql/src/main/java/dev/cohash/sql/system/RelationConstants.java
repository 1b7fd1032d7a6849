package dev.cohash.sql.system;

import static dev.cohash.sql.system.CatalogNames.getSpellings;

import com.google.common.collect.ImmutableSortedMap;
import dev.cohash.common.catalog.RelationName;
import dev.cohash.common.catalog.Schema;
import dev.cohash.common.catalog.View;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.plan.Literal;
import dev.cohash.sql.type.PseudoTypes;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Resolves the regclass constants of one statement. One in a permanent view keeps its meaning, so
 * that no role can make a check of privileges in the view refer to a relation of its own.
 */
public final class RelationConstants {
  private final SystemCatalog catalog;
  private final Map<String, Long> oidsByText = new HashMap<>();

  public RelationConstants(SystemCatalog catalog) {
    this.catalog = catalog;
  }

  /** Returns the {@link View#constantIds} of the statement's own text. */
  public @Nullable Map<String, Long> getRecordedIds() {
    Map<String, Long> ids = new HashMap<>();
    oidsByText.forEach(
        (text, oid) ->
            findRelation(oid)
                .filter(relation -> !Schema.isReservedName(relation.name().schemaName()))
                .ifPresent(relation -> ids.put(text, getStoredId(relation))));
    return ids.isEmpty() ? null : ImmutableSortedMap.copyOf(ids);
  }

  public boolean hasTemporaryRelation() {
    return oidsByText.values().stream()
        .flatMap(oid -> findRelation(oid).stream())
        .anyMatch(relation -> relation.name().isTemporary());
  }

  /** {@code byName} resolves {@code text} in the current catalog. */
  Literal resolveConstant(String text, Supplier<Literal> byName) {
    View view = catalog.findEnclosingView().orElse(null);
    if (view == null) {
      Literal reference = byName.get();
      if (reference.value() instanceof Long oid) {
        oidsByText.put(text, oid);
      }
      return reference;
    }
    return findStoredRelation(view, text)
        .or(() -> findDependency(view, text))
        .map(relation -> new Literal(PseudoTypes.REGCLASS, relation.oid()))
        .orElseGet(byName);
  }

  private Optional<Relation> findStoredRelation(View view, String text) {
    Long id = view.constantIds() == null ? null : view.constantIds().get(text);
    if (id == null) {
      return Optional.empty();
    }
    for (Relation relation : catalog.getRelations()) {
      if (getStoredId(relation) == id) {
        return Optional.of(relation);
      }
    }
    throw new SqlException(
        SqlState.UNDEFINED_TABLE,
        "relation \"%s\", which view \"%s\" names, was dropped".formatted(text, view.name()),
        "Create the view again.");
  }

  /** Serves the views of formats 1 to 4, and the text arguments of functions. */
  private Optional<Relation> findDependency(View view, String text) {
    String spelling = text.contains("\"") ? text : text.toLowerCase(Locale.ROOT);
    return view.dependencies().stream()
        .filter(dependency -> !view.name().isTemporary() && hasSpelling(dependency, spelling))
        .flatMap(
            dependency ->
                catalog.getRelations().stream()
                    .filter(relation -> relation.name().equals(dependency.name())))
        .findFirst();
  }

  private static boolean hasSpelling(View.Dependency dependency, String text) {
    RelationName name = dependency.originalName();
    return getSpellings(name.localName()).stream()
        .anyMatch(
            local ->
                (dependency.isUnqualified() && text.equals(local))
                    || getSpellings(name.schemaName()).stream()
                        .anyMatch(schema -> text.equals(schema + "." + local)));
  }

  private Optional<Relation> findRelation(long oid) {
    return catalog.getRelations().stream().filter(relation -> relation.oid() == oid).findFirst();
  }

  /** The OID of a view is its position in the catalog, which changes. */
  private long getStoredId(Relation relation) {
    return relation.table() != null
        ? relation.oid()
        : catalog.getSession().catalog().findView(relation.name()).map(View::id).orElse(0L);
  }
}
