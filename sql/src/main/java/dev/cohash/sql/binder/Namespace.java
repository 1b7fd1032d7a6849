package dev.cohash.sql.binder;

import static dev.cohash.sql.syntax.Errors.createError;

import dev.cohash.common.error.SqlState;
import dev.cohash.common.plan.Expression;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The names that FROM items make visible.
 *
 * @param fields the columns that an unqualified name can refer to, in the order of {@code *}
 */
record Namespace(List<Relation> relations, List<Field> fields) {
  static final Namespace EMPTY = new Namespace(List.of(), List.of());

  /**
   * A FROM item that has a name.
   *
   * @param schemaName by which a reference may qualify a table or view without an alias, or null
   * @param primaryKey the values of a table's primary key; empty for any other item
   */
  record Relation(
      @Nullable String schemaName, String name, List<Field> fields, List<Expression> primaryKey) {
    boolean conflictsWith(Relation other) {
      return name.equals(other.name)
          && (schemaName == null
              || other.schemaName == null
              || schemaName.equals(other.schemaName));
    }
  }

  static Namespace fromRelation(String name, List<Field> fields, List<Expression> primaryKey) {
    return fromRelation(new Relation(null, name, fields, primaryKey));
  }

  static Namespace fromRelation(Relation relation) {
    return new Namespace(List.of(relation), relation.fields());
  }

  Namespace appendNamespace(Namespace other) {
    for (Relation relation : other.relations) {
      if (relations.stream().anyMatch(relation::conflictsWith)) {
        throw createError(
            SqlState.DUPLICATE_ALIAS,
            "table name \"%s\" specified more than once",
            relation.name());
      }
    }
    return new Namespace(
        Stream.concat(relations.stream(), other.relations.stream()).toList(),
        Stream.concat(fields.stream(), other.fields.stream()).toList());
  }

  Optional<Relation> findRelation(String name) {
    return relations.stream().filter(relation -> relation.name().equals(name)).findFirst();
  }

  /** Returns every column, including those that only a qualified name reaches. */
  Stream<Field> streamAllFields() {
    return Stream.concat(
        fields.stream(), relations.stream().flatMap(relation -> relation.fields().stream()));
  }

  /** Returns the only one of {@code fields} that is called {@code name}; 42702 for several. */
  static Optional<Field> findField(List<Field> fields, String name) {
    List<Field> matches = fields.stream().filter(field -> field.name().equals(name)).toList();
    if (matches.size() > 1) {
      throw createError(SqlState.AMBIGUOUS_COLUMN, "column reference \"%s\" is ambiguous", name);
    }
    return matches.stream().findFirst();
  }
}
